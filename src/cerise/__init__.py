"""Cerise Grid: durable load shifts and threshold-encrypted federated training."""
