"""Offline evaluation of the policy on a price file and a load file, split by time."""
