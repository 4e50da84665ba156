"""Typed Numba decorators. Importing this module imports Numba, which takes about 0.5 s."""

import functools
import inspect
import warnings
from collections.abc import Callable
from types import ModuleType
from typing import ParamSpec, TypeVar, cast

import numba
import numba.extending
from numba.core import errors
from numba.core.typing import templates

from cerise.kernel_cache import KernelCache
from cerise.subroutine_compiler import SubroutineCompiler

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

# Numba warns whenever it ranks overloads for records whose fields are a prefix of another's. It
# always compiles and selects the exact overload, so the conversion is never used.
warnings.filterwarnings(
    "ignore", ".* has been considered a subtype of Record", errors.NumbaExperimentalFeatureWarning
)


def _create_cached_dispatcher(
    function: Callable[Parameters, Result], **options: bool
) -> Callable[Parameters, Result]:
    dispatcher = numba.njit(**options)(function)
    dispatcher._cache = KernelCache(function)
    return cast(Callable[Parameters, Result], dispatcher)


def compile_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile `function` on first use. The result is cached on disk and releases the GIL."""
    return _create_cached_dispatcher(function, nogil=True)


def compile_loop_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile a short kernel that an event loop calls, and that allocates no array.

    It keeps the GIL, which a background thread would be slow to give back, and does no reference
    counting.
    """
    return _create_cached_dispatcher(function, _nrt=False)


def compile_subroutine(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile a function that only kernels call, and that allocates no array.

    It is always inlined, because a call would copy the descriptor of every array that it is given.
    """
    return _create_subroutine(function, forceinline=True)


def compile_cold_subroutine(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile a subroutine that is not forced inline: a large one, off the most common path."""
    return _create_subroutine(function, forceinline=False)


def compile_view_subroutine(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Let kernels call a small function that returns an array view. Python runs it uncompiled.

    Without reference counting, a compiled function may return only an array that it was given. So
    this one is copied into its callers before their types are inferred.
    """
    numba.extending.overload(function, inline="always", strict=False, jit_options={"_nrt": True})(
        functools.wraps(function)(lambda *_arguments: function)
    )
    return function


def define_primitive(
    get_result_type: Callable[..., object], generate_code: Callable[..., object]
) -> Callable[[Callable[Parameters, Result]], Callable[Parameters, Result]]:
    """Return a decorator that gives a Python function an implementation in LLVM IR for kernels.

    `get_result_type` takes the arguments' types. `generate_code` takes Numba's context, the IR
    builder, the signature and the arguments' values.
    """

    def register_primitive(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
        def type_call(
            _template: object, arguments: tuple[object, ...], _keywords: object
        ) -> object:
            return templates.signature(get_result_type(*arguments), *arguments)

        attributes = {"key": function, "generic": type_call}
        template = type(function.__name__, (templates.AbstractTemplate,), attributes)
        templates.infer_global(function, numba.types.Function(template))
        numba.extending.lower_builtin(function, numba.types.VarArg(numba.types.Any))(generate_code)
        return function

    return register_primitive


def register_functions(module: ModuleType) -> None:
    """Let kernels call the plain functions of `module`, which then need not import Numba."""
    for _, function in inspect.getmembers(module, inspect.isfunction):
        if function.__module__ == module.__name__:
            numba.extending.register_jitable(_nrt=False, forceinline=True)(function)


def _create_subroutine(
    function: Callable[Parameters, Result], **options: bool
) -> Callable[Parameters, Result]:
    options |= {"_nrt": False, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    dispatcher = numba.njit(pipeline_class=SubroutineCompiler, **options)(function)
    return cast(Callable[Parameters, Result], dispatcher)
