"""The region-loss scenario in which owners set most limits as caps and schedules.

Beyond that scenario's checks, a cap that peers store is never lost and admits nothing above it, no
cap revokes a shift, and a schedule is restored whole or not at all.
"""

import itertools
import math

from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from tests.reservations.simulation.grid import START_INTERVAL
from tests.reservations.simulation.region_loss import scenario
from tests.reservations.simulation.region_loss.audit import Audit
from tests.reservations.simulation.region_loss.checker import Checker
from tests.reservations.simulation.region_loss.control_room import ControlRoom
from tests.reservations.simulation.region_loss.record import LIMIT, Change, Record
from tests.reservations.simulation.region_loss.workload import END_INTERVAL, LIMIT_KW

# A schedule has its limit in the intervals of all shifts, and its own ID in each of these.
_MARKED_INTERVALS = range(END_INTERVAL + 5, END_INTERVAL + 45)
_RETRY_SECONDS = 0.06
_EXTRA_CAPS_PER_SECOND = 4


class ScheduleRecord(Record):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        # By change ID, when the owner learned that peers store the cap.
        self.stored_seconds = {}

    def list_possible_limits(self, direction, start_seconds, end_seconds=math.inf):
        """Return the changes that can have been the latest, with None for the initial limit."""
        changes = [None]
        for change in self.changes[direction, LIMIT]:
            stored_seconds = self.stored_seconds.get(change.call.change_id, math.inf)
            if min(change.applied_seconds, stored_seconds) < start_seconds:
                changes = []
            if change.sent_seconds <= end_seconds:
                changes.append(change)
        return changes

    def start_load(self, shift, answer):
        super().start_load(shift, answer)
        if shift.base is not None or not shift.is_running or self.counts["overlapping_losses"]:
            return
        for cell in shift.load_kw:
            changes = self.list_possible_limits(
                cell[0], shift.start_seconds, answer.received_seconds
            )
            limit_kw = max(each.allowed_kw if each else LIMIT_KW for each in changes)
            is_over = self.load_kw[cell] > limit_kw and cell[1] >= self._get_current_interval()
            assert not is_over, f"admitted above a stored cap: shift {shift.id_low}, {cell}"


class ScheduleControlRoom(ControlRoom):
    def change_setting(self, direction, subject, allowed_kw, repeat_probability=0.9):
        # The audit repeats a limit until it is applied, which a cap may never be.
        is_plain = subject != LIMIT or repeat_probability == 1
        # A sink takes only offers.
        if is_plain or direction in self._record.sink_names or self._generator.random() < 0.15:
            super().change_setting(direction, subject, allowed_kw, repeat_probability)
        else:
            is_cap, is_schedule = self._generator.choice([(1, 1), (1, 1), (1, 0), (0, 1)])
            self.set_limit(direction, allowed_kw, bool(is_cap), is_schedule, repeat_probability)

    def set_limit(self, direction, limit_kw, is_cap, is_schedule, repeat_probability):
        if (key := (direction, LIMIT)) in self._busy_keys:
            return
        fields = {"cap": is_cap, "curtail": not is_cap}
        call = self._create_call(control.SetLimit, direction, limit_kw=limit_kw, **fields)
        call = replace(call, end_interval=_MARKED_INTERVALS.start)
        if is_schedule:
            call = self._create_call(control.SetSchedule, direction, steps=(), **fields)
            steps = [(each, each + 1, limit_kw) for each in range(START_INTERVAL, END_INTERVAL + 1)]
            change_index = int(call.change_id[-12:], 16)
            steps += [(each, each + 1, change_index) for each in _MARKED_INTERVALS]
            call = replace(call, steps=tuple(steps))
        self._busy_keys.add(key)
        self._record.changes[key].append(change := Change(call, limit_kw, self._simulation.now))
        self._record.update_limit(direction)
        (self._submit_cap if is_cap else self._submit_change)(change, repeat_probability, key)

    def _submit_cap(self, change, repeat_probability, key):
        """Repeat the cap only until it is stored, as the command line does."""

        def send_call():
            call = replace(change.call)
            self._generator.choice(self._deployment.gateways[region]).call(call, handle_result)

        def handle_result(result):
            assert not isinstance(result, InputError), f"{change.call} is invalid: {result}"
            is_stored = not isinstance(result, UnavailableError) and result.stored
            if not is_stored and self._generator.random() < repeat_probability:
                self._simulation.call_later(_RETRY_SECONDS, send_call)
                return
            self.open_count -= 1
            self._busy_keys.discard(key)
            if is_stored:
                self._record.stored_seconds[change.call.change_id] = self._simulation.now
                self._record.counts[f"stored_{result.status}_caps"] += 1
                if result.status == "applied":
                    change.applied_seconds = self._simulation.now
                    self._record.update_limit(change.call.direction)
                self.handle_result(region)

        region = self._record.counter_regions[change.call.direction]
        self.open_count += 1
        send_call()


class ScheduleChecker(Checker):
    def _was_lowered(self, direction, start_seconds, end_seconds):
        """Only a limit that is no cap explains a curtailment."""
        changes = self._record.changes[direction, LIMIT]
        limits = [(LIMIT_KW, False)]
        for change in changes:
            if change.applied_seconds < start_seconds:
                limits = []
            if change.sent_seconds <= end_seconds:
                limits.append((change.allowed_kw, change.call.cap))
        pairs = itertools.combinations(limits, 2)
        return any(earlier[0] > later[0] and not later[1] for earlier, later in pairs)

    def check_settings(self, reports):
        super().check_settings(reports)
        for report in reports:
            changes = self._record.list_possible_limits(report.direction, math.inf)
            limits_kw = [each.allowed_kw if each else LIMIT_KW for each in changes]
            assert report.limit_kw[-1] in limits_kw, f"a stored cap is lost: {report.direction}"

    def check_schedule(self, direction, steps):
        """Check the steps from the current interval on."""
        marked = [x for x in steps if x.end_interval in _MARKED_INTERVALS[1:]]
        if marked:
            is_whole = len(marked) == len(_MARKED_INTERVALS) - 1
            assert is_whole and len({(x.limit_kw, x.timestamp) for x in marked}) == 1, (
                f"a schedule of line {direction} is incomplete: {marked}"
            )
            self._counts["checked_schedules"] += 1
        used = [x for x in steps if x.start_interval <= END_INTERVAL]
        assert len({(x.limit_kw, x.timestamp) for x in used}) == 1, (
            f"line {direction} has parts of several changes: {used}"
        )


class ScheduleAudit(Audit):
    def _list_lines(self):
        """Raise each limit that only a pending cap leaves exceeded, so that audits can end."""
        reports = super()._list_lines()
        for index, report in enumerate(reports):
            if not report.capped_intervals:
                continue
            changes = self._record.list_possible_limits(report.direction, math.inf)
            assert (
                any(x and x.call.cap and x.applied_seconds == math.inf for x in changes)
                or (self._record.counts["overlapping_losses"])
            ), f"line {report.direction} exceeds an applied limit"
            self._record.counts["exceeded_caps"] += 1
            limits_kw = [LIMIT_KW] * (len(report.limit_kw) - 1) + report.limit_kw[-1:]
            reports[index] = replace(report, limit_kw=limits_kw)
        return reports

    def check_record(self):
        super().check_record()
        for direction, region in self._record.counter_regions.items():
            if direction in self._record.sink_names:
                continue
            (export,) = self._read_exports([(region, control.ReadSchedule(direction=direction))])
            self._run.checker.check_schedule(direction, export.pages[0].steps)


class ScheduleScenario(scenario.RegionLossScenario):
    record_type, control_room_type = ScheduleRecord, ScheduleControlRoom
    checker_type, audit_type = ScheduleChecker, ScheduleAudit

    def _start_load(self, duration_seconds, *arguments):
        """Also cap lines of the region that is lost next."""

        def change_limit():
            regions = self.record.counter_regions.items()
            owned = [counter for counter, region in regions if region == self.workload.target]
            limit_kw = self.generator.choice([100, 400, LIMIT_KW, LIMIT_KW])
            self.control_room.change_setting(self.generator.choice(owned), LIMIT, limit_kw)

        for _ in range(min(round(duration_seconds * _EXTRA_CAPS_PER_SECOND), 4)):
            self.simulation.call_later(self.generator.uniform(0, duration_seconds), change_limit)
        super()._start_load(duration_seconds, *arguments)


def run_random_scenario(seed):
    return scenario.run_random_scenario(seed, seed % 3 == 2, ScheduleScenario)
