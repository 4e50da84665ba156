"""Reads the sealed rows that an entry will need, so that no replica's apply waits for a disk."""
