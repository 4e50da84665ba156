"""Counts a large store toward a new counter or site share, while the region keeps deciding.

A count reads the shifts as of one entry, a few pages in each job. A new leader starts again,
and keeps the corrections that are committed (`state/usage_corrections.py`).
"""

import itertools
from collections import deque
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

import numpy as np
import structlog

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import SINK_COUNTER_BASE, Kind
from cerise.protocol.records import Records, copy_prefixes, view_bytes
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state import recounting
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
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

# An entry counts a store of this size in about 5 ms.
MAX_SMALL_ROW_COUNT = 10_000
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


def _start_count(machine: StateMachine, subject: Subject) -> Iterator[list[LeaderCommand]]:
    """Copy the present state. Return steps for a background thread. The last has the commands."""
    counter, configuration = subject.counter, machine.configuration
    registers, current_interval = machine.register_array.copy(), machine.lines.current_interval
    view, outcomes = (
        machine.store.create_view(Selection()),
        machine.unprotected.list_outcomes().copy(),
    )
    booked = copy_usage(machine, counter)

    def iterate_steps() -> Iterator[list[LeaderCommand]]:
        target, unpaired = StateMachine(machine.region), recounting.UnpairedReplacements()
        target.register_array[:], target.lines.current_interval = registers, current_interval
        target.apply_configuration(configuration)
        pinned_view = replace(view, catalog=Catalog(x.pin_content() for x in view.catalog.files))
        if counter == SITE_SHARE:
            pages = recounting.count_site_usage(target, pinned_view)
        elif counter == RESTORED_PAIRS:
            selection = Selection(source=machine.region, start_interval=current_interval)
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
                LeaderCommand(int(Kind.CORRECT_USAGE), machine.region, memoryview(data))
                for data in encode_corrections(subject, current_interval, booked, counted)
            ),
        ]

    return iterate_steps()


def _run_steps(steps: Iterator[list[LeaderCommand]]) -> list[LeaderCommand]:
    return next(filter(None, itertools.islice(steps, _STEPS_PER_JOB)), [])


class Recounts:
    """Belongs to one term. It runs one count at a time."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._commands: deque[LeaderCommand] = deque()
        self._count: tuple[Subject, Iterator[list[LeaderCommand]]] | None = None
        self._is_job_running = self._has_deferred = self._has_turn = False
        self._start_seconds = 0.0
        # Their commands may be unapplied, so another count would add the same usage again.
        self._finished_subjects: set[Subject] = set()

    @property
    def is_busy(self) -> bool:
        return self._count is not None or bool(self._commands)

    def take_command(self, now: float) -> LeaderCommand | None:
        """Continue counting. Return a command at every second call at most, to commit in order."""
        machine = self._machine
        if not (self._has_deferred or machine.get_register("defers_recounts")):
            is_large = machine.store.count_rows() > MAX_SMALL_ROW_COUNT
            if is_large and applies_version_7_rules(machine.entry_version):
                self._has_deferred = True
                return LeaderCommand(int(Kind.DEFER_RECOUNTS), machine.region, memoryview(b""))
        if not self.is_busy and now >= self._start_seconds:
            subjects = (x for x in list_subjects(machine) if x not in self._finished_subjects)
            if subject := next(subjects, None):
                self._count = subject, _start_count(machine, subject)
                _logger.info("recount_started", counter=subject.counter)
        if self._count is not None and not self._is_job_running:
            self._start_job(*self._count, now)
        self._has_turn = bool(self._commands) and not self._has_turn
        return self._commands.popleft() if self._has_turn else None

    def close(self) -> None:
        """Release the count's descriptors, which keep deleted files on the disk."""
        self._count = None

    def _start_job(
        self, subject: Subject, steps: Iterator[list[LeaderCommand]], now: float
    ) -> None:
        def finish_job(commands: list[LeaderCommand] | None) -> None:
            self._is_job_running = False
            if commands is None:
                self._count, self._start_seconds = None, now + _RETRY_SECONDS
            elif commands:
                self._count = None
                self._commands += commands
                self._finished_subjects.add(subject)
                _logger.info("recount_finished", counter=subject.counter)

        self._is_job_running = True
        job = partial(run_file_job, partial(_run_steps, steps))
        self._host.run_job("recounts", job, finish_job)
