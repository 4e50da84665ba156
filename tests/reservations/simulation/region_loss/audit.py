"""What the clients do once the faults have ended, to get the final answers that are checked."""

import math

from cerise.protocol import control
from cerise.protocol.codes import Kind, Status
from cerise.protocol.sink_names import compute_counter
from tests.reservations.simulation.grid import START_INTERVAL, check_replica
from tests.reservations.simulation.region_loss.record import LIMIT
from tests.reservations.simulation.region_loss.workload import (
    END_INTERVAL,
    SPARE_INTERVAL,
    create_totals_call,
)


def _convert_sink_report(sink, start_interval, count):
    """A sink reports its held power as booked, so a hold that stays fails the recount."""
    limit_kw, reserved_kw = [0] * count, [0] * count
    for period in sink.periods:
        for index in range(
            period.start_interval - start_interval, period.end_interval - start_interval
        ):
            limit_kw[index], reserved_kw[index] = period.limit_kw, period.reserved_kw
    columns = limit_kw, reserved_kw, [0] * count, [False] * count
    counter = compute_counter(sink.name)
    return control.DirectionReport(
        counter, *columns, {}, [], [], sink.unconfirmed, sink.recovery_epoch
    )


class Audit:
    def __init__(self, run):
        self._run, self._record, self._workload = run, run.record, run.workload
        self._sites, self._control_room = run.sites, run.control_room

    def _look_up_shifts(self):
        for shift in self._record.shifts.values():
            self._sites.submit(shift, Kind.LOOKUP, repeat_probability=1)
        self._run.wait_for_clients()

    def _release_revoked_shifts(self):
        """Look up every shift, and acknowledge revocations, until no line has any excess."""

        def acknowledge(shift):
            self._sites.submit(shift, Kind.ACKNOWLEDGE_REVOCATION, repeat_probability=1)

        def is_released():
            self._look_up_shifts()
            shifts = self._record.shifts.values()
            revoked = [shift for shift in shifts if shift.answers[-1].is_unacknowledged]
            for shift in revoked:
                acknowledge(shift)
            return not revoked and not any(x.last_status == Status.CANCELLING for x in shifts)

        def is_idle():
            has_excess = any(
                any(each.held_kw) or any(map(int.__gt__, each.booked_kw, each.limit_kw))
                for each in self._list_lines()
            )
            return is_released() and not has_excess

        self._sites.handle_silent_site = acknowledge
        self._run.wait_until(is_idle, "releases")

    def _read_exports(self, calls):
        results = []
        for region, call in calls:
            self._control_room.read_export(region, call, results, repeat_probability=1)
        self._run.wait_for_clients()
        return results

    def _list_lines(self):
        start_interval = self._run.get_current_interval()
        count = END_INTERVAL + 1 - start_interval
        call = control.ListLines(start_interval=start_interval, interval_count=count)
        exports = self._read_exports((region, call) for region in self._run.regions)
        reports = [report for export in exports for report in export.pages[0].directions]
        if self._record.sink_names:
            call = control.ListSinks(start_interval=start_interval, interval_count=count)
            exports = self._read_exports((region, call) for region in self._run.regions)
            sinks = (sink for export in exports for sink in export.pages[0].sinks)
            reports += [_convert_sink_report(sink, start_interval, count) for sink in sinks]
        return reports

    def confirm_lines(self):
        """Follow the manual after overlapping losses, and then fill the lines again."""
        self._workload.fill_lines()
        self._workload.fill_lines(SPARE_INTERVAL)
        self._run.wait_for_clients()
        reports = [report for report in self._list_lines() if report.unconfirmed]
        self._look_up_shifts()
        for shift in self._record.shifts.values():
            if shift.last_status != Status.ACCEPTED:
                self._record.stop_load(shift)
        self._release_revoked_shifts()
        for report in reports:
            limit_kw = self._record.list_possible_values((report.direction, LIMIT), math.inf)[-1]
            self._control_room.change_setting(report.direction, LIMIT, limit_kw, 1)
        self._run.wait_for_clients()
        for report in reports:
            self._control_room.confirm_direction(report)
        self._run.wait_for_clients()
        self._record.unconfirmed_directions.clear()
        for direction in self._record.counter_regions:
            self._record.update_limit(direction)
        self._workload.fill_lines()
        self._run.wait_for_clients()
        self._probe_lines()

    def _probe_lines(self):
        """Request a shift on each open line. It must be accepted."""
        reports, directions = self._list_lines(), self._run.topology.list_directions()
        open_counters = {x.direction for x in reports if x.limit_kw[-1] and not x.closed[-1]}
        lines = [
            line
            for direction, line in enumerate(directions)
            if open_counters.issuperset(self._record.list_charges([direction]))
        ]
        shifts = [self._sites.create_shift(x.source, x.destination, 1, END_INTERVAL) for x in lines]
        for shift in shifts:
            self._sites.submit(shift, repeat_probability=1)
        self._run.wait_for_clients()
        for shift in shifts:
            assert shift.last_status == Status.ACCEPTED, f"a line is unusable: {shift.answers}"

    def check_record(self):
        checker = self._run.checker
        checker.check_settings(self._list_lines())
        if self._record.declarations:
            # A recovered leader reruns the attestations in its next scan.
            self._run.simulation.run_for(0.4)
            reports = self._list_lines()
            exports = self._read_exports((x, control.ScanShifts()) for x in self._run.regions)
            checker.check_declarations(reports, exports)
        self._workload.fill_lines()
        self._run.wait_for_clients()
        self._release_revoked_shifts()
        self._probe_lines()
        checker.check_answers()
        if len(self._record.counter_regions) > self._run.topology.direction_count:
            # The probes hold their destinations' counters until the decisions arrive there.
            self._run.simulation.run_for(0.1)
        # The listing takes simulated time, in which the next interval may begin.
        start_interval = self._run.get_current_interval()
        checker.check_ledgers(self._list_lines(), start_interval)
        owners = [(region, None) for region in self._run.regions]
        owners += [(region, counter) for counter, region in self._record.counter_regions.items()]
        calls = [
            (region, call)
            for region, direction in owners
            for call in (
                control.ScanShifts(filter=control.ShiftFilter(direction=direction, caller_index=0)),
                create_totals_call(direction, START_INTERVAL + 1),
                create_totals_call(direction, END_INTERVAL),
            )
        ]
        checker.check_exports(self._read_exports(calls))
        self._run.wait_until(
            lambda: all(x.get_leader() for x in self._run.deployment.groups), "leaders"
        )
        for group in self._run.deployment.groups:
            check_replica(
                group.get_leader().application.machine, self._record.shifts, self._run.topology
            )
