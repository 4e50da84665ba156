"""Times all Python that a node's event loop runs, and appends a report for each window."""

import asyncio
import json
import os
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

_WINDOW_SECONDS = 4.0
# By name: the number of calls, and their total and longest processor time in ns.
_costs = defaultdict(lambda: [0, 0, 0])
_run_handle = asyncio.Handle._run
_window = {}


def _time_call(name, function, *arguments):
    start_ns = time.thread_time_ns()
    function(*arguments)
    duration_ns, cost = time.thread_time_ns() - start_ns, _costs[name]
    cost[:] = cost[0] + 1, cost[1] + duration_ns, max(cost[2], duration_ns)


def _get_callback_name(handle):
    callback = handle._callback
    if isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
        callback = task.get_coro()
    elif getattr(callback, "__name__", "") in ("run_guarded", "_run_or_stop"):
        callback = handle._args[0]
    return getattr(getattr(callback, "func", callback), "__qualname__", "other")


def _wrap_engine(engine):
    phases = getattr(engine._continue_step.__self__, "_handler_by_phase", {})
    for phase, handler in phases.items():
        # The time of a phase is also part of the step's.
        phases[phase] = partial(_time_call, f"({handler.__name__})", handler)
        phases[phase].__name__ = handler.__name__
    engine._continue_step = partial(_time_call, "step", engine._continue_step)
    connection_class = sys.modules["cerise.transport.connection"].Connection
    handle_frame = connection_class.handle_frame
    connection_class.handle_frame = lambda self, kind, payload: _time_call(
        f"frame {kind}", handle_frame, self, kind, payload
    )


def _start_window(engine):
    _costs.clear()
    engine.call_counts.clear()
    engine.state.statistics.longest_ns = 0
    _window.update(start=time.monotonic(), loop=time.thread_time(), process=time.process_time())


def _write_report(engine):
    seconds = time.monotonic() - _window["start"]
    report = {
        "start": _window["start"],
        "loop_cores": (time.thread_time() - _window["loop"]) / seconds,
        "process_cores": (time.process_time() - _window["process"]) / seconds,
        "longest_ms": engine.state.statistics.longest_ns / 1e6,
        "calls": {cause: round(count / seconds) for cause, count in engine.call_counts.items()},
        "costs": {name: (n / seconds, ns / n, top) for name, (n, ns, top) in _costs.items()},
    }
    name = Path(sys.orig_argv[sys.orig_argv.index("run") + 1]).name
    with Path(os.environ["PYTHON_COSTS_DIRECTORY"], name).open("a") as file:
        print(json.dumps(report), file=file)


def _run_timed(handle):
    _time_call(_get_callback_name(handle), _run_handle, handle)
    if _window and time.monotonic() < _window["start"] + _WINDOW_SECONDS:
        return
    if waiter := getattr(getattr(handle._loop, "selector", None), "waiter", None):
        engine = waiter.__self__
        if engine.state.stages.stages[0] is not None:
            (_write_report if _window else _wrap_engine)(engine)
            _start_window(engine)


asyncio.Handle._run = _run_timed
