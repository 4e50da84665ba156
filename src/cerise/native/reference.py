"""Passes a named tuple of arrays to kernels by reference.

Numba passes a tuple by value: it unboxes every array at each call from Python, and copies every
array's descriptor at each call between subroutines. A Reference stores the descriptors once.
"""

from typing import Any, TypeVar, cast

import numba
import numpy as np
from llvmlite import ir
from numba import extending as untyped_extending
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate

from cerise.jit import compile_loop_kernel

extending: Any = untyped_extending
_Tuple = TypeVar("_Tuple", bound=tuple[Any, ...])

_MAX_WORD_COUNT = 1024


class _ReferenceType(types.Type):  # type: ignore[misc]
    def __init__(self, target: Any) -> None:
        self.target = target
        super().__init__(f"Reference({target})")

    @property
    def mangling_args(self) -> Any:
        """Keep the fields of every record out of the symbol names."""
        return f"Reference{self.target.instance_class.__name__}", ()


# Any other field is a named tuple, which is stored in place.
_LOADED_TYPES = (types.Array, types.Record, _ReferenceType)
_types_by_class: dict[type, _ReferenceType] = {}
_store_functions_by_layout: dict[Any, Any] = {}


class _Reference:
    def __init__(self, target: tuple[Any, ...]) -> None:
        self._descriptors = np.empty(_MAX_WORD_COUNT, np.int64)
        if type(target) not in _types_by_class:
            _types_by_class[type(target)] = _ReferenceType(numba.typeof(target))
        self._numba_type_ = _types_by_class[type(target)]
        self._address = self._descriptors.ctypes.data
        update_reference(self, target)


def create_reference(target: _Tuple) -> _Tuple:
    """Return an argument that kernels use like `target`, and whose fields Python can read.

    A field is an array, a record, another named tuple or another reference.
    """
    return cast(_Tuple, _Reference(target))


def update_reference(reference: Any, target: tuple[Any, ...]) -> None:
    """Point `reference` at the arrays of `target`. No kernel may be using it.

    Its address stays, so the stages and references that contain it see the new arrays too.
    """
    if numba.config.DISABLE_JIT:
        target = _convert_to_record_arrays(target)
    else:
        _get_store_function(reference, target)(reference, target)
    # The descriptors hold bare addresses, so this also keeps the arrays alive.
    vars(reference).update(cast(Any, target)._asdict())


def _describe_layout(field: Any) -> Any:
    """Return a hashable value that determines the Numba type of `field`."""
    if isinstance(field, tuple):
        return type(field), *map(_describe_layout, field)
    if isinstance(field, _Reference):
        return field._numba_type_
    flags = field.flags
    # An empty array is contiguous in both orders, and Numba then chooses C.
    order = "C" if flags.c_contiguous else "F" if flags.f_contiguous else "A"
    return field.dtype, field.ndim, order, flags.writeable


def _get_store_function(reference: _Reference, target: tuple[Any, ...]) -> Any:
    """Numba's dispatcher would take milliseconds to type a tuple that contains a reference."""
    layout = reference._numba_type_, _describe_layout(target)
    if layout not in _store_functions_by_layout:
        signature = reference._numba_type_, numba.typeof(target)
        _store_functions_by_layout[layout] = cast(Any, _store_descriptors).compile(signature)
    return _store_functions_by_layout[layout]


def get_reference_address(reference: Any) -> int:
    """Return the pointer that a kernel receives for `reference`."""
    return int(reference._address)


def _convert_to_record_arrays(field: Any) -> Any:
    """Let uncompiled kernels use the fields of records as attributes."""
    if isinstance(field, tuple):
        return type(field)(*map(_convert_to_record_arrays, field))
    return field.view(np.recarray) if type(field) is np.ndarray and field.dtype.names else field


class _ReferenceModel(extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, reference: _ReferenceType) -> None:
        super().__init__(manager, reference, ir.IntType(8).as_pointer())


class _ReferenceAttributes(AttributeTemplate):  # type: ignore[misc]
    key = _ReferenceType

    def generic_resolve(self, reference: _ReferenceType, name: str) -> Any:
        field = reference.target[reference.target.fields.index(name)]
        return field if isinstance(field, _LOADED_TYPES) else _ReferenceType(field)


def _load_field(context: Any, builder: Any, reference: Any, pointer: Any, name: str) -> Any:
    target, index = reference.target, reference.target.fields.index(name)
    fields = builder.bitcast(pointer, context.get_value_type(target).as_pointer())
    field_pointer = cgutils.gep_inbounds(builder, fields, 0, index)
    if not isinstance(target[index], _LOADED_TYPES):
        return builder.bitcast(field_pointer, pointer.type)
    descriptor = builder.load(field_pointer)
    # No kernel changes a descriptor, so the compiler may keep it in registers.
    descriptor.set_metadata("invariant.load", builder.module.add_metadata([]))
    return descriptor


def _unbox_reference(_reference: Any, instance: Any, unboxer: Any) -> Any:
    address = unboxer.pyapi.object_getattr_string(instance, "_address")
    pointer = unboxer.pyapi.long_as_voidptr(address)
    unboxer.pyapi.decref(address)
    return extending.NativeValue(pointer)


def _type_store_value(_typing_context: Any, reference: Any, value: Any) -> Any:
    if value != reference.target:
        raise TypeError(f"{value} has other types of arrays than {reference.target}")

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        if context.get_abi_sizeof(arguments[1].type) > 8 * _MAX_WORD_COUNT:
            raise OverflowError(f"the descriptors of {value} exceed {_MAX_WORD_COUNT} words")
        builder.store(arguments[1], builder.bitcast(arguments[0], arguments[1].type.as_pointer()))
        return context.get_dummy_value()

    return types.none(reference, value), generate


extending.register_model(_ReferenceType)(_ReferenceModel)
extending.infer_getattr(_ReferenceAttributes)
extending.lower_getattr_generic(_ReferenceType)(_load_field)
extending.unbox(_ReferenceType)(_unbox_reference)
_store_value = extending.intrinsic(_type_store_value)


@compile_loop_kernel
def _store_descriptors(reference: _Reference, target: tuple[Any, ...]) -> None:
    _store_value(reference, target)
