"""Typed Numba decorators. Importing this module imports Numba, which takes about 0.5 s."""

from collections.abc import Callable
from typing import ParamSpec, TypeVar, cast

import numba

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def compile_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile `function` on first use. The result is cached on disk and releases the GIL."""
    return cast(Callable[Parameters, Result], numba.njit(cache=True, nogil=True)(function))
