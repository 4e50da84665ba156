"""Raft consensus: core, storage and driver."""
