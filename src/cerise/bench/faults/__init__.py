"""Fault injection under load, and a checker that shares no logic with the servers."""
