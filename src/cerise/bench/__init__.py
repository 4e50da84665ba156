"""Benchmarks and history checkers."""
