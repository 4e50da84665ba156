"""Imported at the start of every Python process that the fault runner starts."""

from cerise.bench.faults.hooks import install_hooks

install_hooks()
