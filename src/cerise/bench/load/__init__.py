"""The load generator of `cerise bench shifts` and `cerise bench faults`, and its record."""
