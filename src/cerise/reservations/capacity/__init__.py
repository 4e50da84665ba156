"""Kernels that book line capacity, and that choose routes and starts within it."""
