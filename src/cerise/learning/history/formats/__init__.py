"""Parsers for the file formats that `cerise.learning.history.readers` accepts."""
