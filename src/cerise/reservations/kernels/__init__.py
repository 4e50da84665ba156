"""Numba kernels: everything that runs once for each shift. They read and write only flat arrays."""
