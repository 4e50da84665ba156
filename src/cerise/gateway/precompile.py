"""`python -m cerise.gateway.precompile` fills Numba's cache."""

from cerise.gateway import dispatcher
from cerise.transport.batch import table


def load_kernels() -> None:
    """Compile every kernel of a gateway, or load it from the cache."""
    dispatcher.load_kernels()
    table.load_kernels()


if __name__ == "__main__":
    load_kernels()
