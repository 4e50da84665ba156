"""Cluster creation and process supervision."""
