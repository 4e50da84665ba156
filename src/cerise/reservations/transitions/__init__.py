"""Kernels that change the status of one shift, and emit its messages and answers."""
