"""Cerise Grid: durable load shifts and threshold-encrypted federated training."""

__version__ = "0.6.0"
