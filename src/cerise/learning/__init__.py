"""History, scheduling policy and differential privacy."""
