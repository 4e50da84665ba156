"""Topology, routes, settings and the alliance manifest. Imports nothing heavy."""
