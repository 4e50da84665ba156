"""Reads of stored shifts and totals for clients. They run in background threads."""
