"""Counts a large store toward a new counter or site share, while the region keeps deciding.

A count reads the shifts as of one entry, a few pages in each job. Every replica counts, and all
find the same corrections (`usage_corrections.py`). So a new leader commits the remaining ones.
"""

import itertools
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

import numpy as np
import structlog

from cerise.protocol.codes import SINK_COUNTER_BASE, Kind
from cerise.protocol.records import Records, copy_prefixes, view_bytes
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state import recounting
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.usage_corrections import (
    RESTORED_PAIRS,
    SITE_SHARE,
    Subject,
    copy_usage,
    encode_corrections,
    list_subjects,
)
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.sealed_file import run_file_job
from cerise.reservations.table.scanning import Selection

if TYPE_CHECKING:
    from cerise.reservations.state.state_machine import StateMachine

_PAIRS_PER_COMMAND = 128
_STEPS_PER_JOB = 16
_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)


def _create_pair_commands(replacements: Records) -> Iterator[LeaderCommand]:
    for source in np.unique(replacements["source"]).tolist():
        rows = replacements.compress(replacements["source"] == source)
        keys = copy_prefixes(rows.repeat(2), KEY_DTYPE)
        for name in ("id_high", "id_low"):
            keys[name][::2] = rows[f"replaced_{name}"]
        for part in np.split(keys, range(0, len(keys), 2 * _PAIRS_PER_COMMAND))[1:]:
            yield LeaderCommand(int(Kind.PAIR_SHIFTS), source, view_bytes(part))


def _start_count(machine: "StateMachine", subject: Subject) -> Iterator[list[LeaderCommand]]:
    """Copy the present state. Return steps for a background thread. The last has the commands."""
    counter, configuration = subject.counter, machine.configuration
    registers, current_interval = machine.register_array.copy(), machine.lines.current_interval
    view, outcomes = (
        machine.store.create_view(Selection()),
        machine.unprotected.list_outcomes().copy(),
    )
    booked, region, create_machine = copy_usage(machine, counter), machine.region, type(machine)

    def iterate_steps() -> Iterator[list[LeaderCommand]]:
        target, unpaired = create_machine(region), recounting.UnpairedReplacements()
        target.register_array[:], target.lines.current_interval = registers, current_interval
        target.apply_configuration(configuration)
        pinned_view = replace(view, catalog=Catalog(x.pin_content() for x in view.catalog.files))
        if counter == SITE_SHARE:
            pages = recounting.count_site_usage(target, pinned_view)
        elif counter == RESTORED_PAIRS:
            selection = Selection(source=region, start_interval=current_interval)
            pages = recounting.iterate_holding_rows(pinned_view, selection)
        else:
            if counter > SINK_COUNTER_BASE:
                target.lines.add_sinks([counter])
                target.refresh_arrays()
            pages = recounting.count_counter_usage(
                target, pinned_view, outcomes, counter, [counter]
            )
        for rows in pages:
            if counter != SITE_SHARE:
                unpaired.add_rows(rows)
            yield []
        counted = copy_usage(target, counter)
        yield [
            *_create_pair_commands(unpaired.list_rows()),
            *(
                LeaderCommand(int(Kind.CORRECT_USAGE), region, memoryview(data))
                for data in encode_corrections(subject, current_interval, booked, counted)
            ),
        ]

    return iterate_steps()


def _run_steps(steps: Iterator[list[LeaderCommand]]) -> list[LeaderCommand]:
    return next(filter(None, itertools.islice(steps, _STEPS_PER_JOB)), [])


class UsageCounts:
    """Belongs to one StateMachine, and is in no snapshot. It runs one count at a time."""

    def __init__(self) -> None:
        # The results of the finished counts whose subjects still await a correction.
        self.commands: dict[Subject, list[LeaderCommand]] = {}
        # The highest key that a correction has had. The rows up to it are exact.
        self.corrected_keys: dict[Subject, int] = {}
        self._count: tuple[Subject, Iterator[list[LeaderCommand]]] | None = None
        self._is_job_running = False
        self._start_seconds = 0.0

    @property
    def is_counting(self) -> bool:
        return self._count is not None

    def advance(self, machine: "StateMachine", host: ReplicaHost, now: float) -> None:
        """Start the next job, if one is due. Call it between entries."""
        subjects = list_subjects(machine)
        for subject in self.commands.keys() - subjects:
            del self.commands[subject]
        if self._count is not None and self._count[0] not in subjects:
            self.close()
        uncounted = [each for each in subjects if each not in self.commands]
        if uncounted and self._count is None and now >= self._start_seconds:
            self._count = uncounted[0], _start_count(machine, uncounted[0])
            _logger.info("recount_started", counter=uncounted[0].counter)
        if self._count is not None and not self._is_job_running:
            self._start_job(host, self._count, now)

    def close(self) -> None:
        """Release the count's descriptors, which keep deleted files on the disk."""
        self._count = None

    def _start_job(
        self, host: ReplicaHost, count: tuple[Subject, Iterator[list[LeaderCommand]]], now: float
    ) -> None:
        subject, steps = count

        def finish_job(commands: list[LeaderCommand] | None) -> None:
            self._is_job_running = False
            if self._count is not count:
                return
            if commands is None:
                self._count, self._start_seconds = None, now + _RETRY_SECONDS
            elif commands:
                self._count, self.commands[subject] = None, commands

        self._is_job_running = True
        host.run_job("recounts", partial(run_file_job, partial(_run_steps, steps)), finish_job)
