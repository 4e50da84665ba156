"""Registers have the same fields and values in Python and in a kernel."""

from typing import NamedTuple

import numba

from cerise.native.reference import create_reference, update_reference
from cerise.native.registers import Registers, define_registers, view_for_kernels


@define_registers
class Flag(Registers):
    is_set: bool


@define_registers
class Counter(Flag):
    count: int
    rate: float


class Counters(NamedTuple):
    total: Counter
    items: object


def add_items(counters):
    for item in counters.items:
        if item.is_set:
            counters.total.count += item.count
            counters.total.rate += item.rate
    counters.total.is_set = True


def create_counters():
    return Counters(Counter(), (Counter * 3)((True, 2, 0.5), (False, 4, 1.0), (True, 8, 2.0)))


def test_function_gives_the_same_result_compiled_and_uncompiled():
    compiled, uncompiled = create_counters(), create_counters()

    numba.njit(add_items)(create_reference(view_for_kernels(compiled)))
    add_items(uncompiled)

    for total in (compiled.total, uncompiled.total):
        assert (total.is_set, total.count, total.rate) == (True, 10, 2.5)


def test_updated_reference_uses_only_the_new_arrays():
    old, new = create_counters(), create_counters()
    reference = create_reference(view_for_kernels(old))

    update_reference(reference, view_for_kernels(new))
    numba.njit(add_items)(reference)

    assert (old.total.count, new.total.count) == (0, 10)
