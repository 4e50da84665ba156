"""Many site daemons in one process, with one token (docs/fleets.md)."""
