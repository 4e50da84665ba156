"""The replicated state of a region, and the log entries that change it."""
