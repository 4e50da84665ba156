"""Checks a record against the promises. It shares no logic with the servers."""
