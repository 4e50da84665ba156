"""Runs the core with its application, storage and connections."""
