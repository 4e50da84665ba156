"""Meter and price history: the file readers and an operator's private store."""
