"""The system's clocks, for hosts and metrics. A protocol kernel gets its time from its caller."""

import time
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from cerise.jit import compile_view_subroutine, define_primitive

_INT64 = ir.IntType(64)
_CLOCK_MONOTONIC = time.CLOCK_MONOTONIC


def _generate_read_clock(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    timespec = cgutils.alloca_once(builder, ir.LiteralStructType([_INT64, _INT64]))
    function_type = ir.FunctionType(cgutils.int32_t, [cgutils.int32_t, _INT64])
    function = cgutils.get_or_insert_function(builder.module, function_type, "clock_gettime")
    clock_id = context.cast(builder, arguments[0], signature.args[0], types.int32)
    builder.call(function, [clock_id, builder.ptrtoint(timespec, _INT64)])
    seconds, nanoseconds = cgutils.unpack_tuple(builder, builder.load(timespec), 2)
    return builder.add(builder.mul(seconds, _INT64(1_000_000_000)), nanoseconds)


@define_primitive(lambda _clock_id: types.int64, _generate_read_clock)
def read_clock_ns(clock_id: int) -> int:
    """Return the time of a clock such as `time.CLOCK_REALTIME`."""
    return time.clock_gettime_ns(clock_id)


@compile_view_subroutine
def read_monotonic_ns() -> int:
    """Return `time.monotonic_ns()`."""
    return read_clock_ns(_CLOCK_MONOTONIC)
