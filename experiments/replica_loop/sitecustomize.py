"""Changes and times the replicas of a benchmark that `run.py` starts."""

import ctypes
import gc
import json
import os
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

STALL_SECONDS = 0.003
SAMPLES = defaultdict(list)


def wrap_method(owner, name):
    def install(wrapper):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments: wrapper(original, *arguments))

    return install


def apply_variants(settings):
    import asyncio
    from functools import partial

    from cerise.raft.core.leader import Leader
    from cerise.raft.driver import node
    from cerise.raft.storage import ring_syncer, segmented_log, syncer
    from cerise.reservations.state.snapshotter import Snapshotter
    from cerise.reservations.store import shift_store
    from cerise.transport.connection import Connection

    class InlineSyncer:
        def write_durably(self, descriptor, data, offset, callback):
            os.pwritev(descriptor, [data], offset, os.RWF_DSYNC)
            asyncio.get_running_loop().call_soon(callback, None)

        def close(self):
            pass

    intervals = {key: float(value) for key, value in settings.items() if key.endswith("_seconds")}
    node.RaftOptions = partial(node.RaftOptions, **intervals)
    if "both_followers" in settings:
        wrap_method(Leader, "_select_delayed_followers")(lambda call, self, _: call(self, False))
    if "unpaused_input" in settings:
        Connection.join_group = lambda *_: None
    if "syncer" in settings:
        syncers = {"thread": syncer.ThreadSyncer, "inline": InlineSyncer}
        ring_syncer.RingSyncer = syncers[settings["syncer"]]
    if "write" in settings:
        from log_writes import select_writes

        select_writes(settings["write"])
    if "no_snapshots" in settings:
        shift_store.MIN_TABLE_CAPACITY = 2**19
        Snapshotter.start_snapshot = lambda *_: None
    if "one_segment" in settings:
        segmented_log.MIN_SEGMENT_BYTES = segmented_log.MAX_SEGMENT_BYTES = 48 << 20
    if "short_slice" in settings:
        # sched_setattr on x86-64: a slice of 0.1 ms for this thread, and not for its children.
        attributes = struct.pack("IIQiIQQQ", 48, 0, 1, 0, 0, 100_000, 0, 0)
        if ctypes.CDLL(None).syscall(314, 0, attributes, 0) != 0:
            raise OSError("sched_setattr failed")
    if "switch_interval" in settings:
        sys.setswitchinterval(float(settings["switch_interval"]))


def install_probes():
    from cerise.raft.driver.member import RaftMember
    from cerise.reservations.node.server import ReplicaServer

    schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    arrival_times = {}

    def record_sample(name, *values):
        SAMPLES[name].append((time.monotonic(), *values))

    ReplicaServer.record_latency = lambda _, stage, seconds: record_sample(stage, seconds)

    @wrap_method(RaftMember, "_finish_write")
    def time_write(original, member, write, start_time):
        record_sample("write", time.monotonic() - start_time)
        original(member, write, start_time)

    @wrap_method(ReplicaServer, "_handle_requests")
    def sample_request(original, server, connection, kind, payload):
        if len(arrival_times) < 3:
            arrival_times[payload[:16]] = time.monotonic()
        original(server, connection, kind, payload)

    @wrap_method(ReplicaServer, "send_to_gateway")
    def time_responses(original, server, gateway_index, kind, payload):
        original(server, gateway_index, kind, payload)
        for shift_id in list(filter(bytes(payload).__contains__, arrival_times)):
            record_sample("answer", time.monotonic() - arrival_times.pop(shift_id))

    def read_times():
        queued_seconds = int(os.pread(schedstat, 64, 0).split()[1]) / 1e9
        return time.monotonic(), time.thread_time(), queued_seconds

    @wrap_method(RaftMember, "run_step")
    def time_step(original, member):
        before = member.is_leader and read_times()
        original(member)
        if before and time.monotonic() - before[0] > STALL_SECONDS:
            record_sample("stall", *map(float.__sub__, read_times(), before))

    @wrap_method(RaftMember, "begin_stop")
    def save_samples(original, member):
        Path(os.environ["SAMPLE_DIRECTORY"], str(os.getpid())).write_text(json.dumps(SAMPLES))
        original(member)


@wrap_method(gc, "freeze")
def prepare_replica(freeze):
    if sys._getframe(2).f_code.co_name == "run_replica":
        items = os.environ["REPLICA_VARIANT"].split(",")
        apply_variants(dict(item.partition("=")[::2] for item in items))
        install_probes()
    freeze()
