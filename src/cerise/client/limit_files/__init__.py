"""Reads files of line limits. Unlike the rest of the client, it imports NumPy."""
