"""Keeps the processes that stand for sites and for the network off the servers' cores.

In a deployment they run on other machines, so sharing cores would distort the measurement.
"""

import contextlib
import itertools
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

# With fewer cores, a reservation would starve the servers.
MIN_CORE_COUNT = 16
_PROXY_CORE_COUNT = 3
# The proxies use about one core at any rate. They give up one if the generators exceed this share.
_MAX_SPARE_GENERATOR_SHARE = 0.25
_TRANSFER_CORE_COUNT = 2


class CoreAllocation(NamedTuple):
    """`transfers` are for the sites that download models and for the aggregators' proxies."""

    generators: Sequence[int]
    proxies: Sequence[int]
    transfers: Sequence[int]
    servers: Sequence[int]


def allocate_cores(cores: Sequence[int], generator_count: int, has_rounds: bool) -> CoreAllocation:
    """Split `cores` into disjoint sets. The servers keep at least half."""
    if len(cores) < MIN_CORE_COUNT:
        return CoreAllocation(cores, cores, cores, cores)
    transfer_count = _TRANSFER_CORE_COUNT * has_rounds
    generator_count = min(generator_count, len(cores) // 2 - _PROXY_CORE_COUNT - transfer_count)
    proxy_count = _PROXY_CORE_COUNT - (generator_count > _MAX_SPARE_GENERATOR_SHARE * len(cores))
    bounds = itertools.accumulate((0, generator_count, proxy_count, transfer_count))
    return CoreAllocation(*(cores[start:end] for start, end in itertools.pairwise([*bounds, None])))


def restrict_processes(pids: Iterable[int], cores: Sequence[int]) -> None:
    """Limit every thread of `pids` to `cores`. A thread that chose one core itself keeps it."""
    for pid in pids:
        for path in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                if len(os.sched_getaffinity(int(path.name))) > 1:
                    os.sched_setaffinity(int(path.name), cores)


def pin_main_threads(pids: Iterable[int], cores: Sequence[int]) -> None:
    """Give each main thread one core. The order reverses, so the last of `pids` share cores."""
    for pid, core in zip(pids, itertools.cycle([*cores, *reversed(cores)])):
        os.sched_setaffinity(pid, [core])
