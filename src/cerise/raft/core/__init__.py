"""The Raft protocol, without I/O."""
