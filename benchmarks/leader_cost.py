"""Measure the CPU time of each region's leader on the traffic of `cerise bench shifts`.

Usage: python benchmarks/leader_cost.py --rate 600000 --batch-size 500

The six leaders run in turn on one core, in simulated time, with real sealed files but no Raft,
sockets or followers. So the entries and frames are the same in every run, whatever the machine's
load. Times are nanoseconds of the thread's CPU time for each request of the whole alliance.
"""

import argparse
import gc
import heapq
import itertools
import json
import math
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from cerise.bench.load import workload
from cerise.bench.load.record import Action
from cerise.config.alliance import Alliance, Node, Role
from cerise.config.topology_file import load_topology
from cerise.native.frames import create_frame_queue, take_frames
from cerise.native.registers import view_for_kernels
from cerise.protocol.changes import SinkOffer
from cerise.protocol.codes import INTERVAL_MS, MAX_POWER_KW, Flag, Kind, Status
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE, copy_prefixes
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK, FrameKind
from cerise.protocol.sinks import encode_sink_change
from cerise.raft.core.clock import ClockReading
from cerise.raft.interface import Entry
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters, get_clock_time_ms
from cerise.reservations.destinations import (
    DESTINATION_COUNT,
    MAX_SLOT_COUNT,
    get_gateway_destination,
    get_peer_destination,
)
from cerise.reservations.host import TICK_SECONDS
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.node.replica import Replica
from cerise.reservations.precompile import load_kernels
from cerise.reservations.state.batch import FORMAT_VERSION
from cerise.reservations.statistics import create_statistics
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.precompile import load_store_kernels

START_TIME_MS = 6_000_000 * INTERVAL_MS
COMMIT_SECONDS = 0.004
ONE_WAY_SECONDS = 0.015
# Background jobs return after a fixed time, so that a faster one changes no entry.
JOB_SECONDS = {"sealing": 0.4, "tables": 0.1, "maintenance": 1.0}
SINK_NAME = "benchmark"
KIND_BY_ACTION = {Action.CANCEL: Kind.CANCEL, Action.TIMED_LOOKUP: Kind.LOOKUP}


class EventLoop:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._numbers = itertools.count()

    def call_later(self, delay_seconds, callback):
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._numbers), callback))

    def run_until(self, end_seconds):
        while self._events[0][0] < end_seconds:
            self.now, _, callback = heapq.heappop(self._events)
            callback()


class SimulatedNode:
    """The ReplicaHost and RaftHandle of one leader, which counts its time and bytes."""

    is_leader = has_free_disk = True
    term, epoch, snapshot_index = 1, 0, 0

    def __init__(self, loop, nodes, alliance, region, directory, entry_seconds):
        self._loop, self._nodes, self._region = loop, nodes, region
        self._entry_seconds = entry_seconds
        self._log_indexes = itertools.count(1)
        self.entries = []
        self.elapsed_ns, self.byte_counts, self.counts = Counter(), Counter(), Counter()
        self.files = DirectoryStorage(directory)
        self.frames, self.statistics = create_frame_queue(DESTINATION_COUNT), create_statistics()
        self.state = StatusRegisters(is_leader=True, announced_term=1, failover_time=math.inf)
        clock = ClockRegisters(offset_ms=START_TIME_MS, disagreement_offset_ms=math.nan)
        self.shared = view_for_kernels(SharedArrays(self.state, clock))
        self.clock = SimpleNamespace(
            get_time_ms=partial(get_clock_time_ms, clock),
            get_reading=lambda _now: ClockReading(),
            confirm_by_readings=lambda _now, _readings: None,
        )
        self.snapshot_store = SimpleNamespace()
        self.core = SimpleNamespace(is_failing_over=lambda _now: False)
        self.replica = Replica(alliance, region, self, self)
        self.call_later(0, "callbacks", self.replica.handle_leadership_change)
        loop.call_later(entry_seconds * region / 6, self._propose_entry)

    def run_stage(self, stage, function, *arguments):
        self.state.now, start_ns = self._loop.now, time.thread_time_ns()
        result = function(*arguments)
        self.elapsed_ns[stage] += time.thread_time_ns() - start_ns
        return result

    def call_later(self, delay_seconds, stage, function, *arguments):
        self._loop.call_later(delay_seconds, partial(self.run_stage, stage, function, *arguments))

    def _propose_entry(self):
        self._loop.call_later(self._entry_seconds, self._propose_entry)
        while self.state.is_proposal_requested:
            self.state.is_proposal_requested = False
            if payload := self.run_stage("propose", self.replica.take_proposal):
                self.byte_counts["log"] += len(payload)
                self.counts["entries"] += 1
                time_ms = self.clock.get_time_ms(self._loop.now)
                entry = Entry(next(self._log_indexes), self.term, time_ms, payload)
                self.entries.append((time_ms, payload))
                self.call_later(COMMIT_SECONDS, "apply", self.replica.apply_entries, [entry])
            else:
                break

    def request_proposal(self):
        self.state.is_proposal_requested = True

    def request_read(self, callback):
        self.call_later(COMMIT_SECONDS, "callbacks", callback, True)

    def bind_stages(self, **_stages):
        pass

    def bind_leader_stages(self, _stages):
        pass

    def report_storage(self, _has_storage, _is_degraded):
        pass

    def get_clock_state(self):
        return "synchronized"

    def save_snapshot(self, snapshot):
        self.snapshot_index = snapshot.log_index
        self.counts["snapshots"] += 1

    def get_monotonic_seconds(self):
        return self._loop.now

    def get_read_budget(self):
        return 2500

    def schedule_tick(self):
        self.call_later(TICK_SECONDS, "tick", self.replica.handle_tick)

    def run_job(self, queue, job, handle_result):
        def finish_job():
            result = self.run_stage(f"thread_{queue}", job)
            self.call_later(JOB_SECONDS.get(queue, 0.002), "callbacks", handle_result, result)

        self._loop.call_later(0, finish_job)

    def flush_frames_now(self):
        self.flush_frames()

    def flush_frames(self):
        for destination, kind, payload in take_frames(self.frames):
            if destination < get_peer_destination(0, 0):
                self.send_to_gateway(destination - get_gateway_destination(0), kind, payload)
            else:
                source = destination - get_peer_destination(0, 0)
                self._send_to_peer(*divmod(source, MAX_SLOT_COUNT), payload)

    def _send_to_peer(self, region, slot, payload):
        self.byte_counts["peers"] += len(payload)
        self.counts["peer_frames"] += 1
        # A higher region is a spare connection.
        if slot == 0 and region < len(self._nodes):
            peer = self._nodes[region]
            handle_frame = peer.replica.handle_stream_frame
            peer.call_later(ONE_WAY_SECONDS, "receive", handle_frame, self._region, 0, payload)

    def send_to_gateway(self, gateway_index, kind, payload):
        self.byte_counts["gateways"] += len(payload)
        self.counts["gateway_frames"] += 1
        if kind == FrameKind.ANSWERS or (kind == FrameKind.REVOCATIONS and gateway_index == 0):
            self._loop.call_later(0, partial(self._handle_responses, kind, bytes(payload)))

    def _handle_responses(self, kind, payload):
        responses = np.frombuffer(payload, RESPONSE_DTYPE)
        if kind == FrameKind.ANSWERS:
            for status, count in enumerate(np.bincount(responses["status"]).tolist()):
                if count > 0:
                    self.counts[Status(status).name.lower()] += count
            return
        responses = responses.compress(responses["flags"] & Flag.UNACKNOWLEDGED.value != 0)
        if len(responses) > 0:
            requests = copy_prefixes(responses, REQUEST_DTYPE)
            requests.view(np.uint8).reshape(len(requests), -1)[:, 20:] = 0
            requests["kind"] = Kind.ACKNOWLEDGE_REVOCATION
            self.call_later(0.005, "receive", self.replica.handle_requests, 0, requests.tobytes())


def convert_schedule(schedule):
    """Return the requests of `schedule` as a gateway forwards them, with random IDs."""
    requests = np.zeros(len(schedule), REQUEST_DTYPE)
    for prefix in ("", "replaced_"):
        is_set = schedule["replaced_marker"] != 0 if prefix else True
        id_highs = schedule[f"{prefix}id_high"] + np.uint64(START_TIME_MS << 16)
        id_lows = (schedule[f"{prefix}number"] + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        requests[f"{prefix}id_high"] = id_highs * is_set
        requests[f"{prefix}id_low"] = id_lows * is_set
    for name in ("site_key", "power_kw", "interval_count", "destination", "min_power_kw"):
        requests[name] = schedule[name]
    requests["start_interval"] = schedule["start"] + START_TIME_MS // INTERVAL_MS + 1
    requests["max_delay_intervals"] = schedule["max_delay"]
    requests["alternative_count"] = schedule["alternative_count"]
    requests["alternative_destinations"] = schedule["alternatives"]
    requests["tag"] = np.arange(len(requests))
    requests["kind"] = Kind.RESERVE
    for action, kind in KIND_BY_ACTION.items():
        requests["kind"][schedule["action"] == action] = kind
    return requests


def schedule_frames(nodes, topology, arguments):
    """Give each leader one frame of each gateway for each entry."""
    load = workload.Workload(
        mix=workload.Mix.ACCEPTED,
        rate=arguments.rate,
        site_count=1200 if arguments.batch_size > 1 else 90_000,
        duration_seconds=arguments.duration,
        batch_size=arguments.batch_size,
        seed=0,
        traffic=workload.Traffic(arguments.traffic),
        sink_name=SINK_NAME if arguments.sinks else None,
    )
    message_count = round(load.request_count / load.batch_size)
    partition = workload.Partition(0, 1, list(range(load.site_count)), message_count)
    schedule = workload.generate_schedule(load, topology, partition)
    schedule["id_high"] += np.uint64(1000 << 16)
    schedule["replaced_id_high"] += np.uint64(1000 << 16)
    requests = convert_schedule(schedule)
    is_first = np.arange(len(requests)) % arguments.batch_size == 0
    requests["route_mask"][~is_first] = CONTINUES_BATCH_MASK
    steps = (schedule["time"] * 1000 / arguments.entry_ms).astype(np.int64)
    frame_numbers = steps * arguments.gateways + schedule["site_key"] // 6 % arguments.gateways
    for region, node in enumerate(nodes):
        indexes = np.flatnonzero(schedule["source"] == region)
        indexes = indexes[np.argsort(frame_numbers[indexes], kind="stable")]
        for frame in np.split(indexes, np.flatnonzero(np.diff(frame_numbers[indexes])) + 1):
            step, gateway_index = divmod(int(frame_numbers[frame[0]]), arguments.gateways)
            seconds = 1 + (step + 1) * arguments.entry_ms / 1000
            payload = requests.take(frame).tobytes()
            node.call_later(
                seconds, "receive", node.replica.handle_requests, gateway_index, payload
            )


def measure_leaders(arguments, directory):
    topology = load_topology(arguments.topology)
    regions = range(len(topology.regions))
    gateways = tuple(
        Node(f"gateway{region}-{index}", Role.GATEWAY, region, index, "", 0, 0, 0, 0)
        for region in regions
        for index in range(arguments.gateways)
    )
    alliance = Alliance(
        "benchmark", 1, 0, topology, gateways, "", (), active_version=FORMAT_VERSION
    )
    loop, nodes = EventLoop(), []
    for region in regions:
        (path := directory / str(region)).mkdir()
        nodes.append(SimulatedNode(loop, nodes, alliance, region, path, arguments.entry_ms / 1000))
    for node in nodes if arguments.sinks else ():
        offer = encode_sink_change(topology, SINK_NAME, SinkOffer(power_kw=MAX_POWER_KW))
        offer = msgspec.structs.replace(offer, caller_index=0, caller_time_ms=START_TIME_MS)
        node.call_later(0.5, "callbacks", handle_call, node.replica, offer, lambda _result: None)
    schedule_frames(nodes, topology, arguments)
    gc.freeze()
    # The first third fills the tables and the heap.
    loop.run_until(1 + arguments.duration / 3)
    for node in nodes:
        for counter in (node.elapsed_ns, node.byte_counts, node.counts):
            counter.clear()
    loop.run_until(1 + arguments.duration)
    return nodes


def summarize_nodes(nodes, request_count):
    def divide_counts(name):
        total = sum((getattr(node, name) for node in nodes), Counter())
        return {key: round(total[key] / request_count) for key in sorted(total)}

    times_ns = divide_counts("elapsed_ns")
    return {
        "loop_ns": sum(value for key, value in times_ns.items() if not key.startswith("thread")),
        "thread_ns": sum(value for key, value in times_ns.items() if key.startswith("thread")),
        "ns_by_stage": times_ns,
        "bytes": divide_counts("byte_counts"),
        "counts": dict(sum((node.counts for node in nodes), Counter())),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=600_000)
    parser.add_argument("--batch-size", type=int, default=500)
    parser.add_argument("--gateways", type=int, default=2, help="in each region")
    parser.add_argument("--traffic", choices=list(workload.Traffic), default="real")
    parser.add_argument("--duration", type=float, default=15, help="simulated seconds")
    parser.add_argument("--entry-ms", type=float, default=8)
    parser.add_argument("--topology", type=Path)
    parser.add_argument("--sinks", action="store_true", help="book one without alternatives")
    parser.add_argument("--entries-path", type=Path, help="for benchmarks/apply_cost.py")
    arguments = parser.parse_args()
    retain_freed_memory()
    load_kernels()
    load_store_kernels()
    with tempfile.TemporaryDirectory() as directory:
        nodes = measure_leaders(arguments, Path(directory))
    request_count = arguments.rate * arguments.duration * 2 / 3
    busiest = max(nodes, key=lambda node: node.elapsed_ns["apply"] + node.elapsed_ns["propose"])
    if arguments.entries_path is not None:
        content = busiest.replica.machine.region, busiest.entries
        arguments.entries_path.write_bytes(msgspec.msgpack.encode(content))
    for name, selected in (("busiest", [busiest]), ("all", nodes)):
        print(json.dumps({"leaders": name, **summarize_nodes(selected, request_count)}))


if __name__ == "__main__":
    main()
