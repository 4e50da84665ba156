"""`python -m cerise.transport.engine.precompile` fills Numba's cache."""

from cerise.transport.engine.engine import load_kernels

if __name__ == "__main__":
    load_kernels()
