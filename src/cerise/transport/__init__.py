"""Framed messages over TLS."""
