"""Records a node's stage times, log writes, collections and stalls, and saves them at exit."""

import atexit
import gc
import os
import resource
import time
from array import array
from collections import defaultdict
from pathlib import Path

import numpy as np
from alternation import switch_if_due

from cerise.bench.resources import read_scheduler_seconds

_MIN_STALL_SECONDS = 0.003
_MIN_GATEWAY_STALL_SECONDS = 0.015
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


def probe_replica(is_alternating: bool) -> None:
    from cerise.raft.driver.member import RaftMember
    from cerise.reservations.node.server import ReplicaServer
    from cerise.reservations.state.snapshotter import Snapshotter

    finish_write = RaftMember._finish_write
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
            record_sample("total_wait", read_scheduler_seconds(os.getpid())[1])
        if is_alternating:
            switch_if_due()
        finish_write(member, write, start_time)

    RaftMember._finish_write = finish_timed_write
    ReplicaServer.record_latency = lambda _server, stage, seconds: record_sample(stage, seconds)
    _time_calls(RaftMember, "run_step", "slow_step", _MIN_STALL_SECONDS)
    _time_calls(Snapshotter, "start_snapshot", "freeze")


def probe_gateway() -> None:
    from cerise.gateway.dispatcher import Dispatcher

    handle_tick = Dispatcher.handle_tick
    previous = (time.monotonic(), 0.0, 0.0)

    def handle_timed_tick(dispatcher, now):
        nonlocal previous
        current = (now, time.thread_time(), read_scheduler_seconds(os.getpid())[1])
        seconds, cpu_seconds, wait_seconds = (a - b for a, b in zip(current, previous, strict=True))
        previous = current
        record_sample("gateway_tick", seconds)
        if seconds > _MIN_GATEWAY_STALL_SECONDS:
            record_sample("stall_cpu", cpu_seconds)
            record_sample("stall_wait", wait_seconds)
            record_sample("stall_other", seconds - cpu_seconds - wait_seconds)
        handle_tick(dispatcher, now)

    Dispatcher.handle_tick = handle_timed_tick


def save_samples_at_exit(path: Path) -> None:
    """Also time the garbage collector."""
    collection_start_seconds = 0.0

    def time_collection(phase, _details):
        nonlocal collection_start_seconds
        if phase == "stop":
            record_sample("gc", time.monotonic() - collection_start_seconds)
        collection_start_seconds = time.monotonic()

    def save_samples():
        gc.callbacks.remove(time_collection)
        np.savez(path, **{name: np.array(rows).reshape(-1, 2) for name, rows in _samples.items()})

    gc.callbacks.append(time_collection)
    atexit.register(save_samples)
