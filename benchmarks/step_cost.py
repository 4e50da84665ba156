"""Report the longest step of a replica's event loop, with each collection at its maximum.

Usage:
    python -m benchmarks.step_cost [--small] [--profile]

The replicas are the servers' own code in the simulator, where one event stands for one iteration
of the loop. The time is this thread's CPU time, without the jobs that a server gives to threads.
The first region owns every collection. The exit code is 1 if a step exceeds MAX_STEP_MS.
"""

import argparse
import cProfile
import gc
import io
import pstats
import sys
import time
from unittest import mock

import numpy as np
from msgspec.structs import replace

from cerise.config.sharing import SharingSettings
from cerise.config.topology import (
    FULL_WEIGHT,
    MAX_LINE_COUNT,
    MAX_OPERATOR_COUNT,
    Interface,
    Line,
    Operator,
)
from cerise.errors import CeriseError, UnavailableError
from cerise.protocol import control
from cerise.protocol.capacity import ReadHints
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    SINK_COUNTER_BASE,
    SITE_INDEX_BITS,
    Kind,
    Status,
)
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.precompile import load_kernels
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.state.validation import MAX_OWNED_SINK_COUNT, MAX_STEP_COUNT
from cerise.reservations.store.precompile import load_store_kernels
from tests.reservations.simulation import grid as grid_module
from tests.reservations.support import change_fields, create_alliance, create_change, create_request
from tests.simulation.node import SimulatedNode

MAX_STEP_MS = 8
NEIGHBOR_COUNT = 4
# The direction to the last neighbor is in every interface.
INTERFACE_DIRECTION = 2 * (NEIGHBOR_COUNT - 1)
LONG_INTERVAL_COUNT = HORIZON_INTERVAL_COUNT - 6
FULL_SIZES = {
    "interface_count": 32,
    # Lines and interfaces share their numbers, and one line is added later.
    "line_count": MAX_LINE_COUNT - 17,
    "operator_count": MAX_OPERATOR_COUNT,
    "sinks_per_operator": MAX_OWNED_SINK_COUNT,
    "long_schedule_count": 3,
    "step_count": MAX_STEP_COUNT - 3 * control.MAX_SCHEDULE_STEP_COUNT,
    "site_count": 9000,
    "batch_size": 4000,
}
SMALL_SIZES = dict(zip(FULL_SIZES, (2, NEIGHBOR_COUNT, 2, 1, 1, 3000, 20, 20), strict=True))


class StepTimer:
    """Times the events of the simulated nodes."""

    def __init__(self, is_profiling):
        self._is_profiling = is_profiling
        self._depth, self._job_seconds = 0, 0.0
        self._longest_seconds, self._profile = 0.0, None
        self.longest_ms = {}

    def wrap_step(self, function):
        def run_step(*arguments):
            if self._depth > 0:
                return function(*arguments)
            self._depth, self._job_seconds = 1, 0.0
            profile = cProfile.Profile() if self._is_profiling else None
            start_seconds = time.thread_time()
            try:
                return profile.runcall(function, *arguments) if profile else function(*arguments)
            finally:
                self._depth = 0
                seconds = time.thread_time() - start_seconds - self._job_seconds
                if seconds > self._longest_seconds:
                    self._longest_seconds, self._profile = seconds, profile

        return run_step

    def wrap_job(self, job):
        def run_job():
            start_seconds = time.thread_time()
            try:
                return job()
            finally:
                self._job_seconds += time.thread_time() - start_seconds

        return run_job

    def report_phase(self, name):
        self.longest_ms[name] = milliseconds = 1000 * self._longest_seconds
        print(f"{milliseconds:8.1f} ms  {name}{' *' * (milliseconds > MAX_STEP_MS)}", flush=True)
        if self._profile and milliseconds > MAX_STEP_MS:
            output = io.StringIO()
            pstats.Stats(self._profile, stream=output).sort_stats("tottime").print_stats(6)
            print(output.getvalue().partition("ncalls")[2].rstrip())
        self._longest_seconds = 0.0


class Benchmark:
    def __init__(self, sizes, timer):
        self._sizes, self._timer = sizes, timer
        lines = [(0, 1 + index % NEIGHBOR_COUNT) for index in range(sizes.line_count)]
        interfaces = [
            Interface(f"interface{index}", 0, (INTERFACE_DIRECTION,), (FULL_WEIGHT,), 10**6)
            for index in range(sizes.interface_count)
        ]
        sharing = SharingSettings(operator_percent=50, site_percent=50, beyond_hours=0)
        alliance = create_alliance(lines, replica_count=1, sharing=sharing, interfaces=interfaces)
        operators = tuple(Operator(f"operator{index}") for index in range(sizes.operator_count))
        alliance = replace(alliance, topology=replace(alliance.topology, operators=operators))
        with mock.patch.object(grid_module, "create_alliance", return_value=alliance):
            self._grid = grid_module.SimulatedGrid(0)
        self._simulation, self._next_id = self._grid.simulation, 1
        self._replica = self._grid.groups[0].get_leader().application
        self._replica.host.send_to_gateway = self._record_responses
        self._statuses = {}

    def _record_responses(self, _gateway_index, kind, payload):
        if kind == FrameKind.ANSWERS:
            responses = np.frombuffer(payload, RESPONSE_DTYPE)
            self._statuses.update(responses[["id_low", "status"]].tolist())

    def _call_leader(self, call):
        for _ in range(100):
            results = []
            self._timer.wrap_step(handle_call)(self._replica, call, results.append)
            self._simulation.run_until(results.__len__)
            if not isinstance(results[0], UnavailableError):
                break
            self._simulation.run_for(0.1)
        if isinstance(results[0], CeriseError):
            raise results[0]
        return results[0]

    def _apply_change(self, change_type, direction, **fields):
        result = self._call_leader(create_change(change_type, direction, **fields))
        if result.status == "refused":
            raise AssertionError(f"a {change_type.__name__} was refused")

    def _create_requests(self, count, destination, interval_count, **fields):
        start_interval = self._grid.get_current_interval() + 3
        request = create_request(
            self._grid.get_time_ms(), destination, 1, start_interval, interval_count, **fields
        )
        site_indexes = np.arange(count)
        site_keys = site_indexes % self._sizes.operator_count << SITE_INDEX_BITS | site_indexes
        self._next_id += count
        ids = np.arange(self._next_id - count, self._next_id)
        return change_fields(request.repeat(count), id_low=ids, site_key=site_keys)

    def _submit_requests(self, requests, kind, expected_status):
        """Send `requests` in one frame, and repeat each until it has `expected_status`."""
        requests, self._statuses = change_fields(requests, kind=kind), {}
        for _ in range(400):
            self._timer.wrap_step(self._replica.handle_requests)(0, requests.tobytes())
            self._simulation.run_for(0.15)
            ids = requests["id_low"].tolist()
            requests = requests[[self._statuses.get(each) != expected_status for each in ids]]
            if len(requests) == 0:
                return
        statuses = {self._statuses.get(each) for each in requests["id_low"].tolist()}
        raise AssertionError(f"{len(requests)} requests of kind={kind} have statuses={statuses}")

    def _load_schedule(self, direction, first_index, count):
        first = self._grid.get_current_interval() + 1
        indexes = range(first_index, first_index + count)
        steps = tuple((first + 3 * x, first + 3 * x + 3, 300_000 + x % 97 * 1000) for x in indexes)
        self._apply_change(control.SetSchedule, direction, steps=steps)

    def _finish_phase(self, name, seconds=0.3):
        self._simulation.run_for(seconds)
        self._timer.report_phase(name)

    def fill_settings(self):
        sizes, part_count = self._sizes, control.MAX_SCHEDULE_STEP_COUNT
        self._finish_phase("first entries")
        for direction in range(0, 2 * sizes.line_count, 2):
            self._load_schedule(direction, 0, HORIZON_INTERVAL_COUNT // 3)
        self._finish_phase("SetSchedule of 48 hours")
        for direction in range(0, 2 * sizes.long_schedule_count, 2):
            for first_index in range(0, sizes.step_count, part_count):
                self._load_schedule(direction, first_index, part_count)
        self._finish_phase(f"SetSchedule of {part_count} steps")
        for _ in range(15):
            self._load_schedule(0, 0, 4)
        self._finish_phase("SetSchedule that trims the audit trail")
        names = {compute_counter(name): name for name in map("sink{}".format, range(2000))}
        names.pop(SINK_COUNTER_BASE, None)
        for index in range(sizes.operator_count * sizes.sinks_per_operator):
            counter, name = names.popitem()
            owner_index = index % sizes.operator_count
            fields = {"name": name, "caller_index": owner_index, "price": 1}
            self._apply_change(control.OfferSink, counter, limit_kw=1000, **fields)
        self._finish_phase("OfferSink")

    def run_requests(self):
        sizes = self._sizes
        for destination in range(1, 1 + NEIGHBOR_COUNT):
            requests = self._create_requests(sizes.site_count, destination, 3)
            self._submit_requests(requests, Kind.RESERVE, Status.ACCEPTED)
        self._finish_phase("short reservations of every site")
        self._finish_phase("idle")
        requests = self._create_requests(sizes.batch_size, NEIGHBOR_COUNT, LONG_INTERVAL_COUNT)
        for name, kind, status in (
            ("long reservations", Kind.RESERVE, Status.ACCEPTED),
            ("lookups", Kind.LOOKUP, Status.ACCEPTED),
            ("acknowledgements", Kind.ACKNOWLEDGE_REVOCATION, Status.ACCEPTED),
            ("long cancellations", Kind.CANCEL, Status.CANCELLED),
        ):
            self._submit_requests(requests, kind, status)
            self._finish_phase(name)
        options = {"max_delay_intervals": LONG_INTERVAL_COUNT - 3, "alternatives": [1, 2, 3]}
        requests = self._create_requests(sizes.batch_size, NEIGHBOR_COUNT, 3, **options)
        self._submit_requests(requests, Kind.RESERVE, Status.ACCEPTED)
        self._finish_phase("flexible reservations")

    def run_calls(self):
        start = self._grid.get_current_interval()
        window = {"start_interval": start, "end_interval": start + HORIZON_INTERVAL_COUNT}
        all_sinks = control.ShiftFilter(direction=SINK_COUNTER_BASE, caller_index=0, **window)
        for call in (
            control.GetStatus(),
            ReadHints(),
            control.ListLines(interval_count=HORIZON_INTERVAL_COUNT),
            control.ReadSchedule(direction=0),
            control.ListSinks(interval_count=HORIZON_INTERVAL_COUNT),
            control.ListSinkNames(),
            control.ScanShifts(),
            control.ListShifts(),
            control.SettleSinks(filter=all_sinks),
            control.ReadEvents(),
            control.ReadTotals(filter=control.ShiftFilter(**window)),
        ):
            self._call_leader(call)
            self._finish_phase(type(call).__name__, 0)
        for change_type, direction, fields in (
            (control.SetQuota, 0, {"operator_index": 0, "quota_kw": 100_000}),
            (control.SetClosed, 0, {"closed": True}),
            (control.ConfirmLimits, 0, {"recovery_epoch": 0}),
            (control.SetLimit, INTERFACE_DIRECTION, {"limit_kw": 0, "curtail": True}),
            (control.AcknowledgeSite, INTERFACE_DIRECTION, {"site_key": 0}),
            (control.AttestStopped, INTERFACE_DIRECTION, {"operator_index": 1, "site_index": 1}),
        ):
            self._apply_change(change_type, direction, **fields)
            self._finish_phase(change_type.__name__, 1)

    def _revise_manifest(self, name, **fields):
        alliance = self._grid.alliance
        topology = replace(alliance.topology, **fields)
        self._grid.alliance = replace(alliance, revision=alliance.revision + 1, topology=topology)
        for node in self._simulation.nodes:
            node.call_later(0, node.application.update_alliance, self._grid.alliance)
        self._finish_phase(name, 1)
        if self._replica.machine.configuration.revision != self._grid.alliance.revision:
            raise AssertionError(f"the log lacks revision={self._grid.alliance.revision}")

    def run_maintenance(self):
        self._revise_manifest("manifest without a new counter")
        lines = (*self._grid.alliance.topology.lines, Line("added", (0, 1), (1000, 1000)))
        self._revise_manifest("manifest with a new line", lines=lines)
        for _ in range(2):
            start_snapshot = self._timer.wrap_step(self._replica._snapshotter.start_snapshot)
            start_snapshot(self._replica.applied_index, 0)
            self._simulation.run_for(0.5)
        self._finish_phase("snapshot")
        machine = self._replica.machine
        interval = machine.lines.current_interval + 1
        self._timer.wrap_step(machine.lines.advance_interval)(interval, interval - 1000)
        self._timer.report_phase("new interval")


def run_benchmark(is_small, is_profiling=False):
    """Return the milliseconds of the longest step in each phase."""
    timer, run_job = StepTimer(is_profiling), SimulatedNode.run_in_background

    def run_untimed_job(node, job, handle_result):
        run_job(node, timer.wrap_job(job), handle_result)

    with (
        mock.patch.object(SimulatedNode, "_run", timer.wrap_step(SimulatedNode._run)),
        mock.patch.object(SimulatedNode, "run_in_background", run_untimed_job),
        mock.patch.object(grid_module.SimulatedGrid, "check_agreement", lambda *_: None),
        # Snapshots have their own phase.
        mock.patch.object(Snapshotter, "start_snapshot_if_due", lambda *_: None),
    ):
        benchmark = Benchmark(argparse.Namespace(**SMALL_SIZES if is_small else FULL_SIZES), timer)
        benchmark.fill_settings()
        benchmark.run_requests()
        benchmark.run_calls()
        benchmark.run_maintenance()
    return timer.longest_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--small", action="store_true", help="use small collections")
    parser.add_argument("--profile", action="store_true", help="explain, and slow, the long steps")
    options = parser.parse_args()
    load_kernels()
    load_store_kernels()
    retain_freed_memory()
    # A collection would traverse the objects of all replicas and of the simulator.
    gc.disable()
    sys.exit(int(max(run_benchmark(options.small, options.profile).values()) > MAX_STEP_MS))


if __name__ == "__main__":
    main()
