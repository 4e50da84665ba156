"""Kernels that other kernels call through a pointer.

A stage is a loop kernel `(state, data, *integers) -> status`. `state` is a reference, `data` a
contiguous uint8 view, and up to three int64 follow. Caller and stage are compiled and cached
separately, so neither imports the other, and an edit of one does not recompile the other.
"""

import functools
import inspect
from collections.abc import Callable
from typing import Any, Self, cast

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils, errors

from cerise.jit import compile_view_subroutine, define_primitive
from cerise.native.buffers import BYTES_TYPE
from cerise.native.reference import get_reference_address

# Any status from OK upward is a success, to which a stage may give a meaning.
OK = 0
# The stage has changed nothing, and Python must handle this input.
NEEDS_PYTHON = -1
# The stage has changed nothing, and the frame's connection must close.
MALFORMED = -2
# The stage has changed nothing, and can take the frame later.
BUSY = -3

NO_DATA = np.zeros(0, np.uint8)
_INTEGER_COUNT = 3
# A row of a StageTable holds the addresses of the code and of the state.
_CODE_COLUMN, _STATE_COLUMN = range(2)
_INT64 = ir.IntType(64)


@functools.cache
def _count_integers(kernel: Callable[..., int]) -> int:
    return len(inspect.signature(kernel).parameters) - 2


@functools.cache
def _compile_kernel(kernel: Callable[..., int], state_type: Any) -> int:
    """Return the address of the code. A new leader binds its stages while requests wait."""
    dispatcher = cast(Any, kernel)
    signature = (state_type, BYTES_TYPE, *[types.int64] * _count_integers(kernel))
    dispatcher.compile(signature)
    result = dispatcher.overloads[signature]
    if types.unliteral(result.signature.return_type) != types.int64:
        raise TypeError(
            f"stage {dispatcher.__name__} returns {result.signature.return_type}, not int64"
        )
    return int(result.library.get_pointer_to_function(result.fndesc.llvm_func_name))


class Stage:
    """A kernel with its state. Construction compiles the kernel, or loads it from the cache."""

    def __init__(self, kernel: Callable[..., int], state: Any) -> None:
        self._kernel, self._state = kernel, state
        self._integer_count = _count_integers(kernel)
        if not 0 <= self._integer_count <= _INTEGER_COUNT:
            raise TypeError(
                f"stage {kernel.__name__} must take state, data and 0 to {_INTEGER_COUNT} integers"
            )
        code_address = (
            -1 if numba.config.DISABLE_JIT else _compile_kernel(kernel, numba.typeof(state))
        )
        self.addresses = code_address, get_reference_address(state)

    def __call__(self, data: Any = NO_DATA, *integers: int) -> int:
        """Call the kernel from Python. Missing integers are 0."""
        padded = (*integers, *[0] * _INTEGER_COUNT)
        return self._kernel(self._state, data, *padded[: self._integer_count])


class StageTable(np.ndarray[Any, Any]):
    """An array of stages, for the state of the kernel that calls them. All begin unbound."""

    stages: list[Stage | None]

    def __new__(cls, stage_count: int) -> Self:
        table = np.zeros((stage_count, 2), np.int64).view(cls)
        table.stages = [None] * stage_count
        return table

    def bind(self, index: int, stage: Stage | None) -> None:
        """Have `call_stage` call `stage`, which the table keeps alive. None unbinds `index`."""
        self[index] = (0, 0) if stage is None else stage.addresses
        self.stages[index] = stage


@compile_view_subroutine
def is_stage_bound(table: Any, index: int) -> bool:
    return bool(table[index, _CODE_COLUMN] != 0)


def _type_call_stage(_table: Any, _index: Any, data: Any, *integers: Any) -> Any:
    is_bytes = isinstance(data, types.Array) and data.copy(readonly=False) == BYTES_TYPE
    if not is_bytes or len(integers) > _INTEGER_COUNT:
        raise errors.TypingError(
            f"a stage takes {BYTES_TYPE} and up to {_INTEGER_COUNT} integers, not {data, *integers}"
        )
    return types.int64


def _generate_call_stage(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    index, *integers = (
        context.cast(builder, arguments[position], signature.args[position], types.int64)
        for position in (1, *range(3, len(arguments)))
    )
    # The caller removes the arguments, so a stage may declare fewer than it is passed.
    integers += [_INT64(0)] * (_INTEGER_COUNT - len(integers))
    table = context.make_array(signature.args[0])(context, builder, arguments[0])
    row = builder.gep(table.data, [builder.mul(index, _INT64(2))])
    code_address, state_address = (
        builder.load(builder.gep(row, [_INT64(column)])) for column in (_CODE_COLUMN, _STATE_COLUMN)
    )
    argument_types = (types.voidptr, BYTES_TYPE, *[types.int64] * _INTEGER_COUNT)
    convention = context.call_conv
    function_type = convention.get_function_type(types.int64, argument_types)
    result = cgutils.alloca_once(builder, _INT64)
    builder.store(_INT64(NEEDS_PYTHON), result)
    with builder.if_then(builder.icmp_unsigned("!=", code_address, _INT64(0)), likely=True):
        function = builder.inttoptr(code_address, function_type.as_pointer())
        values = (builder.inttoptr(state_address, cgutils.voidptr_t), arguments[2], *integers)
        outcome, status = convention.call_function(
            builder, function, types.int64, argument_types, values
        )
        with cgutils.if_unlikely(builder, outcome.is_error):
            convention.return_status_propagate(builder, outcome)
        builder.store(status, result)
    return builder.load(result)


@define_primitive(_type_call_stage, _generate_call_stage)
def call_stage(table: Any, index: int, data: Any, *integers: int) -> int:
    """Return the status of the stage at `index` of a StageTable, or NEEDS_PYTHON if it is unbound.

    An exception in the stage propagates through the calling kernel.
    """
    stage = table.stages[index]
    return NEEDS_PYTHON if stage is None else int(stage(data, *integers))
