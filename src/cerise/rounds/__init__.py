"""Encrypted training rounds."""
