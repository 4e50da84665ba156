"""Numba kernels: everything that runs once for each shift. They read and write only flat arrays."""

from cerise.config import version_rules
from cerise.jit import register_functions

register_functions(version_rules)
