"""Lets the exceeded counters take turns, both at scanning and at revoking."""

import math
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import Kind
from cerise.protocol.control import LimitSetting, LineChange
from cerise.protocol.records import Records, copy_prefixes, view_bytes
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.curtailment import VictimScan, read_retained_kw
from cerise.reservations.leader.stages.commands import MAX_SCAN_KEY_COUNT
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.checkpoints import Checkpoint, create_checkpoint_commands
from cerise.reservations.state.state_machine import StateMachine

RESCAN_SECONDS = 0.1
# A scan continues while it has fewer commands than this, which last for half a second.
_MIN_COMMAND_COUNT = 50
# A checkpoint follows this many victims, once the scan has left the span of the last one.
_CHECKPOINT_VICTIM_COUNT = 2**15
# Reading the load of every sink at once would occupy the leader.
_SINK_COUNT_PER_TICK = 32
_ROTATING_SINK_COUNT = 8
# An unfinished scan holds a few pages, so further sinks wait for one of these to finish.
_MAX_SINK_SCAN_COUNT = 16


def _create_curtail_commands(victims: Records) -> list[LeaderCommand]:
    """Return commands of one source each, in the order of their first victims."""
    keys, commands = copy_prefixes(victims, KEY_DTYPE), {}
    for source in np.unique(victims["source"]).tolist():
        indexes = np.flatnonzero(victims["source"] == source)
        for start in range(0, len(indexes), MAX_SCAN_KEY_COUNT):
            payload = view_bytes(keys.take(indexes[start : start + MAX_SCAN_KEY_COUNT]))
            commands[indexes[start]] = LeaderCommand(int(Kind.CURTAIL), source, payload)
    return [commands[index] for index in sorted(commands)]


class _Curtailment:
    """One scan of a counter, and the commands that it has yet to release."""

    def __init__(self, machine: StateMachine, counter: int, excess_kw: NDArray[np.int64]) -> None:
        self._machine, self._counter = machine, counter
        self._first_interval, self._is_exceeded = machine.lines.current_interval, excess_kw > 0
        self._thresholds_kw = read_retained_kw(machine, counter) - excess_kw
        self._epoch = machine.streams.get_own_epoch()
        checkpoint = machine.checkpoints.take_checkpoint(counter)
        if checkpoint is None or not self._resume_checkpoint(checkpoint, excess_kw):
            # The victims of a limit of 0 are known at once, so the next scan takes any later limit.
            offsets = np.flatnonzero(self._is_exceeded & (self._thresholds_kw > 0))
            if len(offsets) > 0 and self._is_exceeded[: offsets[0]].any():
                excess_kw[offsets[0] :] = 0
            self.scan = VictimScan(machine, counter, excess_kw, is_by_start=True)
        self._writes_checkpoints = applies_version_7_rules(machine.entry_version)
        self._saved_position, self._unsaved_count = self.scan.position, 0
        weakref.finalize(self, self.scan.close)
        self.commands: deque[LeaderCommand] = deque()
        self.has_read_all = self.was_drained = self.has_victims = False
        # When a failed read is repeated.
        self.resume_seconds = -math.inf
        # That of the line settings at the last comparison with them.
        self.checked_version = machine.lines.settings.version

    @property
    def needs_victims(self) -> bool:
        return len(self.commands) < _MIN_COMMAND_COUNT

    def create_step(self) -> Callable[[], list[LeaderCommand]]:
        """Return a background job that finds the next commands."""
        find_victims = self.scan.create_step(needs_victims=self.needs_victims)

        def find_commands() -> list[LeaderCommand]:
            victims, scan = find_victims(), self.scan
            self._unsaved_count += len(victims)
            commands = _create_curtail_commands(victims)
            is_due = self._writes_checkpoints and self._unsaved_count >= _CHECKPOINT_VICTIM_COUNT
            is_due &= scan.position != self._saved_position and not scan.is_finished
            if is_due and (record := scan.create_record()) is not None:
                self._saved_position, self._unsaved_count = scan.position, 0
                limits = self._is_exceeded.tobytes(), self._thresholds_kw.tobytes()
                checkpoint = Checkpoint(self._epoch, self._first_interval, *limits, record)
                commands += create_checkpoint_commands(self._counter, checkpoint)
            return commands

        return find_commands

    def _resume_checkpoint(self, checkpoint: Checkpoint, excess_kw: NDArray[np.int64]) -> bool:
        """Return False if an earlier leader would not have continued that scan either."""
        limits = self._first_interval, self._is_exceeded, self._thresholds_kw
        self._first_interval = checkpoint.first_interval
        self._is_exceeded = np.frombuffer(checkpoint.is_exceeded, np.bool_)
        self._thresholds_kw = np.frombuffer(checkpoint.thresholds_kw, np.int64)
        if checkpoint.epoch != self._epoch or self.is_outdated(excess_kw):
            self._first_interval, self._is_exceeded, self._thresholds_kw = limits
            return False
        self.scan = VictimScan(self._machine, self._counter, excess_kw, is_by_start=True)
        self.scan.resume_record(checkpoint.scan, checkpoint.first_interval)
        return True

    def is_outdated(self, excess_kw: NDArray[np.int64]) -> bool:
        """Return whether a limit has changed that matters, or another interval is exceeded."""
        offset = self._machine.lines.current_interval - self._first_interval
        was_exceeded = self._is_exceeded[offset:]
        thresholds_kw = read_retained_kw(self._machine, self._counter) - excess_kw
        is_changed = thresholds_kw[: len(was_exceeded)] != self._thresholds_kw[offset:]
        is_exceeded = excess_kw[: len(was_exceeded)] > 0
        return bool(np.where(was_exceeded, is_changed, is_exceeded).any())


class CurtailmentScheduler:
    """Belongs to one term. It runs one step of one scan at a time."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        # The exceeded counters that await their scan. Dictionaries are in the order of service.
        self._new_counters: dict[int, None] = {}
        self._curtailments: dict[int, _Curtailment] = {}
        self._scan_order: dict[int, None] = {}
        # The counter of the last command, while its curtailment exists.
        self._last_counter: int | None = None
        self._is_scanning = self._has_started_scan = False
        self._next_check_seconds = 0.0
        self._seen_version = machine.lines.settings.version
        self._unchecked_sinks: dict[int, None] = {}
        self._has_listed_sinks = False
        self._rotating_sinks: list[int] = []
        # The exceeded lines and interfaces at the last check, and those of them without a victim.
        self._exceeded_counters: set[int] = set()
        self._victimless_counters: set[int] = set()

    def get_due_seconds(self) -> float:
        is_busy = self._new_counters or self._curtailments or self._unchecked_sinks
        return 0.0 if is_busy else self._next_check_seconds

    def discard_scans(self, now: float) -> None:
        """Call at each tick at which no curtailment may run."""
        self._next_check_seconds = now + RESCAN_SECONDS
        for counter in list(self._curtailments):
            self._remove_curtailment(counter)
        self._new_counters.clear()
        self._unchecked_sinks.clear()
        self._has_listed_sinks = False

    def handle_tick(self, now: float) -> None:
        if now >= self._next_check_seconds:
            self._next_check_seconds = now + RESCAN_SECONDS
            lines = self._machine.lines
            counters = {*lines.list_exceeded_directions(), *self._curtailments}
            sinks = counters & lines.settings.sinks.keys()
            self._exceeded_counters = counters - sinks
            self._victimless_counters &= self._exceeded_counters
            for counter in sorted(self._exceeded_counters):
                self._check_counter(counter)
            self._unchecked_sinks |= dict.fromkeys([*self._take_due_sinks(), *sorted(sinks)])
        for counter in list(islice(self._unchecked_sinks, _SINK_COUNT_PER_TICK)):
            del self._unchecked_sinks[counter]
            self._check_counter(counter)
        if not self._is_scanning:
            self._start_step(now)

    def take_command(self, unapplied_changes: Sequence[LineChange]) -> LeaderCommand | None:
        """Skip the counters with a new limit in `unapplied_changes`, which may spare victims."""
        lines = self._machine.lines
        changing_counters = {
            change.direction
            for change in unapplied_changes
            if isinstance(change, LimitSetting) and change.change_id not in lines.records
        }
        for counter, curtailment in list(self._curtailments.items()):
            if counter in changing_counters:
                continue
            version = lines.settings.version
            if curtailment.commands and curtailment.checked_version != version:
                curtailment.checked_version = version
                self._check_counter(counter)
            if curtailment.commands and counter in self._curtailments:
                self._curtailments[counter] = self._curtailments.pop(counter)
                self._last_counter = counter
                return curtailment.commands.popleft()
        return None

    def return_command(self, command: LeaderCommand) -> None:
        """Take back the unproposed part of the last command."""
        if self._last_counter is not None:
            curtailment = self._curtailments[self._last_counter]
            curtailment.commands.appendleft(command)
            curtailment.was_drained = False

    def _take_due_sinks(self) -> list[int]:
        """Return all sinks at first, then the changed ones and a few others in rotation."""
        settings = self._machine.lines.settings
        counters = [] if self._has_listed_sinks else list(settings.sinks)
        self._has_listed_sinks = True
        if self._seen_version != settings.version:
            counters += [x for x, y in settings.sinks.items() if y.version > self._seen_version]
            self._seen_version = settings.version
        self._rotating_sinks = self._rotating_sinks or list(settings.sinks)
        counters += self._rotating_sinks[-_ROTATING_SINK_COUNT:]
        del self._rotating_sinks[-_ROTATING_SINK_COUNT:]
        return counters

    def _compute_due_excess_kw(self, counter: int) -> NDArray[np.int64]:
        """Return the excess that can be curtailed now, which is always that over a limit of 0."""
        excess_kw = self._machine.lines.compute_excess_kw(counter)
        if others := self._list_preceding_counters(counter):
            is_shared = np.any([read_retained_kw(self._machine, x) > 0 for x in others], axis=0)
            excess_kw[is_shared & (read_retained_kw(self._machine, counter) > excess_kw)] = 0
        return excess_kw

    def _list_preceding_counters(self, counter: int) -> list[int]:
        """Return the counters whose victims may leave room in `counter`, if it is an interface."""
        configuration, region = self._machine.configuration, self._machine.region
        interfaces = configuration.list_interfaces(region)
        if counter not in interfaces:
            return []

        def list_directions(each: int) -> set[int]:
            return set(interfaces[each].directions) if each in interfaces else {each}

        def may_share_shifts(other: int) -> bool:
            own, others = list_directions(counter), list_directions(other)
            # A shift in transit uses one direction that enters the region, and one that leaves it.
            sides = {configuration.directions[each][0] == region for each in own | others}
            return bool(own & others) or len(sides) > 1

        counters = self._exceeded_counters - self._victimless_counters
        return [other for other in counters if other < counter and may_share_shifts(other)]

    def _check_counter(self, counter: int) -> None:
        excess_kw = self._compute_due_excess_kw(counter)
        is_exceeded = bool((excess_kw > 0).any())
        if curtailment := self._curtailments.get(counter):
            # The next scan starts one check later, so that it sees the last command's effect.
            is_finished = curtailment.was_drained
            curtailment.was_drained = curtailment.has_read_all and not curtailment.commands
            if is_exceeded and not (is_finished or curtailment.is_outdated(excess_kw)):
                return
            self._remove_curtailment(counter)
        if is_exceeded:
            self._new_counters[counter] = None

    def _remove_curtailment(self, counter: int) -> None:
        del self._curtailments[counter]
        self._scan_order.pop(counter, None)
        if counter == self._last_counter:
            self._last_counter = None

    def _start_curtailment(self) -> int | None:
        """Create the scan of the next new counter, sinks last, and return that counter."""
        sinks = self._machine.lines.settings.sinks
        has_room = len(self._scan_order.keys() & sinks.keys()) < _MAX_SINK_SCAN_COUNT
        counter = min(self._new_counters, key=sinks.__contains__, default=None)
        if counter is None or (counter in sinks and not has_room):
            return None
        del self._new_counters[counter]
        excess_kw = self._compute_due_excess_kw(counter)
        if not (excess_kw > 0).any():
            return None
        self._curtailments[counter] = _Curtailment(self._machine, counter, excess_kw)
        return counter

    def _find_due_scan(self, now: float) -> int | None:
        for counter in self._scan_order:
            curtailment = self._curtailments[counter]
            is_due = curtailment.needs_victims or curtailment.scan.is_planning
            if is_due and now >= curtailment.resume_seconds:
                return counter
        return None

    def _start_step(self, now: float) -> None:
        # New and running scans alternate, so that neither kind can starve the other.
        counter = self._find_due_scan(now)
        if counter is None or not self._has_started_scan:
            new_counter = self._start_curtailment()
            self._has_started_scan = new_counter is not None
            counter = counter if new_counter is None else new_counter
        else:
            self._has_started_scan = False
        if counter is None:
            return
        curtailment = self._curtailments[counter]
        self._scan_order[counter] = self._scan_order.pop(counter, None)
        find_commands = curtailment.create_step()
        was_planning = curtailment.scan.is_planning

        def finish_step(commands: list[LeaderCommand]) -> None:
            self._is_scanning = False
            if was_planning and not curtailment.scan.is_planning:
                curtailment.commands.clear()
            curtailment.commands += commands
            curtailment.has_read_all = curtailment.scan.is_finished
            if curtailment.scan.read_error:
                curtailment.resume_seconds = now + RESCAN_SECONDS
            curtailment.has_victims |= bool(commands)
            if curtailment.has_victims:
                self._victimless_counters.discard(counter)
            elif curtailment.has_read_all:
                self._victimless_counters.add(counter)
            if curtailment.has_read_all:
                self._scan_order.pop(counter, None)

        self._is_scanning = True
        self._host.run_job("leader", find_commands, finish_step)
