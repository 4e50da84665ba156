"""Scalar state that Python and kernels share, declared once as a class with annotated fields.

Python reads a field of such an object as a plain int, float or bool, several times as fast as a
field of a NumPy record. A kernel gets a NumPy record of the same memory. Both use attribute syntax,
so a plain function (`jit.register_functions`) runs compiled on the one and uncompiled on the other.
"""

import ctypes
import functools
import inspect
from typing import Any, Self, TypeVar, cast

import numpy as np

_CTYPE_BY_ANNOTATION: dict[type, Any] = {
    int: ctypes.c_int64,
    float: ctypes.c_double,
    bool: ctypes.c_bool,
}


class Registers(ctypes.Structure):
    """The base of a class with `define_registers`. Every field starts as zero."""

    def __new__(cls, *_arguments: Any, **_options: Any) -> Self:
        # The garbage collector cannot see an array's base. An object that held a view of itself
        # would never be freed, so views refer to a separate buffer.
        buffer = bytearray(ctypes.sizeof(cls))
        registers = cls.from_buffer(buffer)
        registers._buffer = buffer
        return registers


RegistersT = TypeVar("RegistersT", bound=Registers)


def define_registers(cls: type[RegistersT]) -> type[RegistersT]:
    """Store the annotated fields of `cls` in shared memory, behind those of its base classes.

    An undecorated subclass may add methods, and attributes that only Python uses.
    """
    annotations = inspect.get_annotations(cls)
    cls._fields_ = [(name, _CTYPE_BY_ANNOTATION[kind]) for name, kind in annotations.items()]
    return cls


@functools.cache
def create_dtype(cls: type[Registers]) -> np.dtype[Any]:
    """Return the record type with the layout of `cls`. Numba types a repeated one much sooner."""
    fields = [field for base in reversed(cls.__mro__) for field in vars(base).get("_fields_", ())]
    layout = {
        "names": [name for name, _ in fields],
        "formats": [np.dtype(ctype) for _, ctype in fields],
        "offsets": [getattr(cls, name).offset for name, _ in fields],
        "itemsize": ctypes.sizeof(cls),
        "aligned": True,
    }
    return np.dtype((np.record, np.dtype(layout)))  # type: ignore[call-overload]


def view_as_record(registers: RegistersT, cls: type[RegistersT] | None = None) -> RegistersT:
    """Return `registers` for a kernel: all fields, or only those of its base class `cls`."""
    dtype = create_dtype(cls or type(registers))
    record: RegistersT = np.frombuffer(vars(registers).get("_buffer", registers), dtype, 1)[0]
    return record


def view_for_kernels(value: Any) -> Any:
    """Return `value` with NumPy views in place of its registers and ctypes arrays.

    It converts the items of named tuples recursively, and leaves anything else as it is.
    """
    if isinstance(value, Registers):
        return view_as_record(value)
    if isinstance(value, ctypes.Array):
        item_type: Any = value._type_
        is_record = issubclass(item_type, Registers)
        dtype = create_dtype(item_type) if is_record else np.dtype(item_type)
        return np.frombuffer(cast(bytes, value), dtype)
    if isinstance(value, tuple):
        return type(value)(*map(view_for_kernels, value))
    return value
