"""Records a replica's stage times, log writes, collections and stalls, and saves them at exit."""

import atexit
import gc
import resource
import time
from array import array
from collections import defaultdict
from pathlib import Path

import numpy as np

from cerise.raft.member import RaftMember
from cerise.reservations.server import ReplicaServer
from cerise.reservations.snapshots import Snapshotter

_MIN_STALL_SECONDS = 0.003
# By name, alternating Unix times and durations in seconds.
_samples = defaultdict(lambda: array("d"))


def record_sample(name, seconds):
    _samples[name].extend((time.time(), seconds))


def _time_calls(owner, method_name, name, min_seconds=0.0):
    method = getattr(owner, method_name)

    def call_method(*arguments):
        start_seconds = time.monotonic()
        method(*arguments)
        seconds = time.monotonic() - start_seconds
        if seconds >= min_seconds:
            record_sample(name, seconds)

    setattr(owner, method_name, call_method)


def install_probe(path: Path) -> None:
    finish_write = RaftMember._finish_write
    collection_start_seconds = 0.0
    next_sample_seconds = 0.0

    def finish_timed_write(member, write, start_time):
        nonlocal next_sample_seconds
        now = time.monotonic()
        record_sample("write" if member.is_leader else "follower_write", now - start_time)
        if now > next_sample_seconds and member.is_leader:
            next_sample_seconds = now + 0.25
            usage = resource.getrusage(resource.RUSAGE_THREAD)
            record_sample("total_user", usage.ru_utime)
            record_sample("total_system", usage.ru_stime)
            record_sample(
                "total_wait", int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
            )
        finish_write(member, write, start_time)

    def time_collection(phase, _details):
        nonlocal collection_start_seconds
        if phase == "stop":
            record_sample("gc", time.monotonic() - collection_start_seconds)
        collection_start_seconds = time.monotonic()

    RaftMember._finish_write = finish_timed_write
    ReplicaServer.record_latency = lambda _server, stage, seconds: record_sample(stage, seconds)
    _time_calls(RaftMember, "run_step", "slow_step", _MIN_STALL_SECONDS)
    _time_calls(Snapshotter, "start_snapshot", "freeze")
    gc.callbacks.append(time_collection)
    atexit.register(
        lambda: np.savez(
            path,
            **{name: np.array(values).reshape(-1, 2) for name, values in list(_samples.items())},
        )
    )
