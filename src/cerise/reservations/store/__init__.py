"""Shift storage: a live hash table, frozen tables that are being sealed, and sorted files."""
