"""Moves slow admissions and plans off the event loop, which a fleet's sites share.

A change first runs on a copy of the site's state, in a thread. HiGHS releases the GIL. The event
loop then repeats it on the real state, and reuses each result whose inputs are still the same. So
no thread shares mutable state, and a concurrent change costs only time.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar, cast

import msgspec

from cerise.errors import InputError
from cerise.site.settings import Job
from cerise.site.state import SiteState

# A plan for this many jobs without a minimum power takes about 0.1 s.
_MIN_SLOW_JOB_COUNT = 100
# Concurrent solves would share a core, and find worse plans within their timeout.
_executor = ThreadPoolExecutor(1, "solver")

_Result = TypeVar("_Result")


def is_slow_to_solve(jobs: Sequence[Job]) -> bool:
    return len(jobs) >= _MIN_SLOW_JOB_COUNT or any(job.min_power_kw for job in jobs)


def encode_solver_inputs(state: SiteState) -> bytes:
    """Return all fields of `state` that an admission or a plan reads."""
    limits = state.import_limits, state.export_limits
    energies = state.commitments, state.accounted_until, state.stored_kwh
    return msgspec.msgpack.encode((state.jobs, energies, limits))


async def run_in_solver_thread(action: Callable[[], object]) -> None:
    # The repetition on the event loop raises the same error.
    with contextlib.suppress(InputError):
        await asyncio.get_running_loop().run_in_executor(_executor, action)


class SolverResults:
    """The results of steps that change only the jobs' `is_admitted` and `segments`."""

    def __init__(self) -> None:
        self._entries: list[tuple[object, Any, list[Any]]] = []

    def get_or_compute(
        self, state: SiteState, arguments: object, compute: Callable[[], _Result]
    ) -> _Result:
        """Return `compute()`, or repeat the effect of one with equal `arguments` and `state`."""
        key = arguments, encode_solver_inputs(state)
        for stored_key, stored_result, outputs in self._entries:
            if stored_key == key:
                for progress, output in zip(state.jobs, outputs, strict=True):
                    progress.is_admitted, progress.segments = output
                return cast(_Result, stored_result)
        result = compute()
        self._entries.append((key, result, [(x.is_admitted, x.segments) for x in state.jobs]))
        return result
