"""Poison the model of a running local cluster, and restore a checkpoint with the commands."""
