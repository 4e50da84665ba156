"""One member of a group, without I/O: the core, plus applying, pacing and snapshots."""
