"""Topology, routes and the alliance manifest."""
