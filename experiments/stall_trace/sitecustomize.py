"""Appends a node's long calls, background jobs and loop samples to a file in TRACE_DIRECTORY."""

import asyncio
import concurrent.futures.thread
import gc
import json
import os
import resource
import threading
import time
from functools import partial
from pathlib import Path

_MIN_SECONDS = 0.002
_MIN_ITERATION_NS = 4_000_000
_SAMPLE_SECONDS = 0.5
_events = []
_node = {}
_run_handle = asyncio.Handle._run
_run_work_item = concurrent.futures.thread._WorkItem.run


def _get_name(function):
    if isinstance(task := getattr(function, "__self__", None), asyncio.Task):
        function = task.get_coro()
    while isinstance(function, partial):
        is_wrapper = function.args and callable(function.args[0])
        function = function.args[0] if is_wrapper else function.func
    return getattr(function, "__qualname__", "other")


def _time_call(kind, get_name, function, *arguments):
    start, cpu_start = time.time(), time.thread_time()
    try:
        return function(*arguments)
    finally:
        if _node and (seconds := time.time() - start) > _MIN_SECONDS:
            _events.append((start, seconds, kind, get_name(), time.thread_time() - cpu_start))


def _wrap_method(owner, name):
    method = getattr(owner, name)
    setattr(owner, name, lambda *values: _time_call("part", lambda: name, method, *values))


def _record_collection(phase, info):
    if phase == "start":
        _node["collection_start"] = time.time()
    elif (seconds := time.time() - _node["collection_start"]) > _MIN_SECONDS:
        _events.append((time.time() - seconds, seconds, "gc", str(info["generation"]), seconds))


def _start_trace(engine):
    raft_loop = (
        engine._continue_step.__self__ if hasattr(engine._continue_step, "__self__") else None
    )
    name = f"gateway-{os.getpid()}"
    if phases := getattr(raft_loop, "_handler_by_phase", None):
        name = raft_loop._host._directory.path.parent.parent.name
        for phase, handler in phases.items():
            phases[phase] = partial(_time_call, "phase", partial(_get_name, handler), handler)
            phases[phase].__name__ = handler.__name__
        _wrap_method(type(raft_loop._application._snapshotter), "start_snapshot")
        _node.update(member=raft_loop.member, reads=raft_loop._application.row_reader.header)
    path = Path(os.environ["TRACE_DIRECTORY"], name)
    _node.update(engine=engine, file=path.open("a"), sample_time=0.0)
    gc.callbacks.append(_record_collection)
    run_passes, statistics = engine._run_passes, engine.state.statistics

    def run_and_check(duration_ns):
        result = run_passes(duration_ns)
        if statistics.longest_ns > _MIN_ITERATION_NS:
            seconds, statistics.longest_ns = statistics.longest_ns / 1e9, 0
            _events.append((time.time() - seconds, seconds, "iteration", "", 0))
        return result

    engine._run_passes = run_and_check


def _write_sample(now):
    _node["sample_time"] = now + _SAMPLE_SECONDS
    queued_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    sample = {
        "loop": time.thread_time(),
        "process": time.process_time(),
        "queued": queued_ns / 1e9,
        "faults": resource.getrusage(resource.RUSAGE_THREAD).ru_minflt,
        "mib": int(Path("/proc/self/statm").read_text().split()[1]) / 256,
    }
    if member := _node.get("member"):
        state = member.state
        sample |= {"leads": state.is_leader, "term": state.term, "applied": state.applied_index}
        sample |= {"writes": state.log.durable_write_count, "write": state.step.write_seconds}
        sample |= {name: int(_node["reads"][name]) for name in ("loop_row_count", "loop_ns")}
    lines = [*_events, (now, 0, "sample", "", sample)]
    del _events[: len(lines) - 1]
    _node["file"].write("".join(json.dumps(line) + "\n" for line in lines))
    _node["file"].flush()


def _get_callback_name(handle):
    is_guard = getattr(handle._callback, "__name__", "") in ("run_guarded", "_run_or_stop")
    return _get_name(handle._args[0] if is_guard else handle._callback)


def _run_timed_handle(handle):
    _time_call("callback", partial(_get_callback_name, handle), _run_handle, handle)
    if _node:
        if (now := time.time()) > _node["sample_time"]:
            _write_sample(now)
        return
    waiter = getattr(getattr(handle._loop, "selector", None), "waiter", None)
    if waiter and waiter.__self__.state.stages[:, 0].any():
        _start_trace(waiter.__self__)


def _run_timed_work_item(item, *arguments):
    function = getattr(item, "fn", None) or item.task[0]
    name = f"{threading.current_thread().name.rpartition('_')[0]}:{_get_name(function)}"
    _time_call("job", lambda: name, _run_work_item, item, *arguments)


asyncio.Handle._run = _run_timed_handle
concurrent.futures.thread._WorkItem.run = _run_timed_work_item
