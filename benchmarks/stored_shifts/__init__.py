"""Benchmarks of real processes that hold millions of shifts."""
