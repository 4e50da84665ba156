"""Threshold CKKS."""
