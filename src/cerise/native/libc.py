"""C functions for kernels."""

import ctypes
from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils

from cerise.jit import define_primitive

LIBC = ctypes.CDLL(None, use_errno=True)
# The C types of a pointer, of `int`, and of `size_t` or `long`.
ADDRESS, INT, SIZE = types.intp, types.intc, types.intp


def declare_function(name: str, signature: Any, library: ctypes.CDLL = LIBC) -> Any:
    """Return a C function for kernels. It is linked by name, so that they can be cached."""
    binding.add_symbol(name, ctypes.cast(library[name], ctypes.c_void_p).value)
    return types.ExternalFunction(name, signature)


def _generate_get_errno(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> Any:
    function_type = ir.FunctionType(cgutils.int32_t.as_pointer(), [])
    function = cgutils.get_or_insert_function(builder.module, function_type, "__errno_location")
    return builder.load(builder.call(function, []))


@define_primitive(lambda: INT, _generate_get_errno)
def get_errno() -> int:
    """Return the error number of this thread's last failed C function."""
    return ctypes.get_errno()
