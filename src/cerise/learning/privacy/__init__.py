"""Differential privacy: sampling, noise, accounting and the record of spent budget."""
