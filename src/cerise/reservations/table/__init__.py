"""Shift rows, their hash index, and the flat arrays that every kernel works on."""

from cerise.config import version_rules
from cerise.jit import register_functions

register_functions(version_rules)
