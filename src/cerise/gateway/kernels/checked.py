"""Decorators for kernels that read bytes from the network. A bad index raises IndexError."""

from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar, cast

from cerise.jit import compile_loop_kernel, compile_subroutine

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def _enable_bounds_checks(kernel: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    cast(Any, kernel).targetoptions["boundscheck"] = True
    return kernel


def compile_checked_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Apply `compile_loop_kernel`, with bounds checks."""
    return _enable_bounds_checks(compile_loop_kernel(function))


def compile_checked_subroutine(
    function: Callable[Parameters, Result],
) -> Callable[Parameters, Result]:
    """Apply `compile_subroutine`, with bounds checks."""
    return _enable_bounds_checks(compile_subroutine(function))
