"""Queries leave the event loop to the request path, however many arrive or fail."""

import asyncio
import gc
import itertools
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import Flag, Status
from cerise.reservations.node import job_pacer, server
from cerise.reservations.node.job_pacer import JobPacer
from cerise.reservations.queries import curtailed_sites
from cerise.reservations.queries.scheduler import Caller, QueryScheduler
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.sealed_file import UnreadableFileError
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import Selection
from cerise.transport.calls import CallTable
from tests.support.event_loop import run_in_loop


def raise_error():
    raise UnavailableError("no result")


def read_merged_file():
    raise UnreadableFileError(SimpleNamespace(name="merged"))


@pytest.mark.parametrize(
    ("create_job", "message"),
    [
        pytest.param(raise_error, "no result", id="loop"),
        pytest.param(lambda: raise_error, "no result", id="thread"),
        pytest.param(
            lambda: read_merged_file,
            "sealed file merged cannot be read now; repeat the call",
            id="error-with-other-arguments",
        ),
    ],
)
@run_in_loop
async def test_failed_call_leaves_no_reference_cycle(monkeypatch, create_job, message):
    """A full collection of the cycles of 1,000 failed calls takes longer than an election."""

    def handle_call(_replica, _call, reply):
        scheduler.add_query(Caller((0, None)), create_job, reply)

    def send_call(_kind, *parts):
        handler = partial(server.ReplicaServer._handle_call, host, None)
        replica.handle_call(b"".join(parts), lambda _method, request: handler(request))
        return True

    async def fail_call():
        try:
            await gateway.call(0, (msgspec.msgpack.encode(control.ListShifts()),), 5)
        except UnavailableError as error:
            return str(error)

    host = object.__new__(server.ReplicaServer)
    host._loop, host._replica, host._call_count = asyncio.get_running_loop(), None, 0
    host._failure = None
    host._context = SimpleNamespace(stop_event=asyncio.Event())
    host._query_pacer = JobPacer(SimpleNamespace(total_seconds=0.0))
    host._check_gateway, scheduler = lambda _: None, QueryScheduler(host)
    gateway = CallTable(send_call, "replica")
    replica = CallTable(lambda kind, *parts: gateway.handle_reply(kind, b"".join(parts)), "gateway")
    monkeypatch.setattr(server, "handle_call", handle_call)
    gc.collect()
    gc.disable()
    try:
        with ThreadPoolExecutor(1) as host._executor:
            host._executors = {"queries": host._executor}
            assert [await fail_call() for _ in range(20)] == [message] * 20
        await asyncio.sleep(0)
        errors = [each for each in gc.get_objects() if isinstance(each, UnavailableError)]
    finally:
        gc.enable()

    assert sum(str(error) == message for error in errors) <= 1


@pytest.mark.parametrize(
    ("python_seconds", "job_seconds", "expected_period_seconds"),
    [
        pytest.param(0.001, 0.001, 0.003, id="short-jobs"),
        pytest.param(0.001, 0.1, 0.1, id="long-jobs"),
        pytest.param(0.09, 0.1, 0.11, id="loop-with-other-work"),
    ],
)
def test_jobs_take_a_bounded_share_of_the_loop(
    monkeypatch, python_seconds, job_seconds, expected_period_seconds
):
    def sleep(seconds):
        clock.now += seconds

    def run_job():
        starts.append(clock.now)
        sleep(job_seconds)
        timer.total_seconds += python_seconds

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(job_pacer, "time", clock)
    monkeypatch.setattr(job_pacer, "_sleep", sleep)
    pacer, starts = JobPacer(timer := SimpleNamespace(total_seconds=0.0)), []

    for _ in range(10):
        pacer.run_job(run_job)

    assert starts[0] == 0
    periods_seconds = [end - start for start, end in itertools.pairwise(starts)]
    assert periods_seconds == pytest.approx([expected_period_seconds] * 9)


def test_line_listing_builds_no_hash_set_of_ids(monkeypatch):
    """NumPy's allocates for each value, under the one lock of a replica's heap."""
    frozen_rows = np.zeros(6, ROW_DTYPE)
    frozen_rows["id_low"] = frozen_rows["site_key"] = 9, 1, 5, 3, 7, 11
    frozen_rows["status"] = Status.REVOKED
    frozen_rows["flags"][:4] = Flag.CURTAILING
    live_rows = frozen_rows[:2].copy()
    live_rows["flags"], live_rows["revision"] = 0, 1
    view = StoreView(Selection(), Catalog(), live_rows, [frozen_rows])
    monkeypatch.delattr(np, "isin")

    sample = curtailed_sites._update_sample(view, FileSet().search_index, live_rows[:0], [])

    assert sorted(sample["site_key"].tolist()) == [3, 5]
