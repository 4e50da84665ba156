"""The blocking client across signals, forks and `close`."""

import asyncio
import concurrent.futures
import contextlib
import multiprocessing
import os
import threading
import time
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest

from cerise.client import AsyncClient, Client, ShiftRequest, create_shift_id
from cerise.client.request_log import RequestLog
from cerise.protocol.shifts import Shift, parse_shift_id
from tests.support.clusters import create_cluster, issue_test_token, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
CONTEXT = multiprocessing.get_context("fork")
OLD_ID, NEW_ID = create_shift_id(), create_shift_id()


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"))
    # An earlier run of this program requested the shift.
    fields = *parse_shift_id(OLD_ID), 1, 0, 1, 0, 0, None
    RequestLog(cluster.alliance, has_callback=True).record_requests(1, [fields])
    return cluster.alliance, issue_test_token(cluster, site_index=1)


@pytest.fixture
def events(monkeypatch):
    """Replace the gateways. A forked process gets a revocation when it connects."""
    queue, process_id = CONTEXT.SimpleQueue(), os.getpid()

    def create_channel(_gateways, _tracker, _token, handle_revocation, _handle_shift_change):
        async def maintain_connection():
            if os.getpid() != process_id:
                handle_revocation(Shift(OLD_ID, "revoked", "curtailed", source="north"))
            await asyncio.Event().wait()

        async def resolve_requests(*_arguments, **_options):
            handle_revocation(Shift(OLD_ID, "revoked", "replaced", source="north"))
            return [Shift(NEW_ID, "accepted", source="north")]

        return mock.Mock(maintain_connection=maintain_connection, resolve_requests=resolve_requests)

    async def acknowledge_shifts(_client, keys):
        queue.put("acknowledgement")
        return [Shift(shift_id, "revoked") for _, shift_id in keys]

    monkeypatch.setattr("cerise.client.async_client.RegionChannel", create_channel)
    monkeypatch.setattr(AsyncClient, "_acknowledge_shifts", acknowledge_shifts)
    monkeypatch.setattr("cerise.client.revocations._RETRY_SECONDS", 0.02)
    return queue


def read_event(events):
    wait_until(lambda: not events.empty(), 10)
    return events.get()


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_replacement_is_acknowledged_only_if_the_call_returns(credentials, events, is_interrupted):
    get_result = concurrent.futures.Future.result

    def interrupt_return(future):
        if isinstance(get_result(future), Shift):
            time.sleep(0.05)
            raise InterruptedError

    start = datetime.now(UTC) + timedelta(hours=1)
    request = ShiftRequest(
        source="north",
        destination="south",
        power_kw=1,
        start=start,
        end=start + timedelta(minutes=5),
        replaces=OLD_ID,
    )
    with Client(*credentials, on_revocation=lambda _: events.put("callback")) as client:
        if is_interrupted:
            with (
                mock.patch("concurrent.futures.Future.result", interrupt_return),
                pytest.raises(InterruptedError),
            ):
                client.request_shift(request)
            assert read_event(events) == "callback"
            wait_until(lambda: not events.empty())
        else:
            assert client.request_shift(request).status == "accepted"
    assert read_event(events) == "acknowledgement"


def request_shift(client, shift_id=OLD_ID, replaces=None):
    start = datetime.now(UTC) + timedelta(hours=1)
    end = start + timedelta(minutes=5)
    client.request_shift(
        ShiftRequest(
            source="north",
            destination="south",
            power_kw=1,
            start=start,
            end=end,
            id=shift_id,
            replaces=replaces,
        )
    )


@contextlib.contextmanager
def fork_worker(function):
    """Call `function` in a child, which then stays alive."""
    worker = CONTEXT.Process(target=lambda: (function(), time.sleep(60)), daemon=True)
    worker.start()
    try:
        yield worker
    finally:
        worker.kill()
        worker.join()


def assert_no_event(events, seconds=0.3):
    time.sleep(seconds)
    assert events.empty()


def test_child_without_a_call_receives_no_revocation(credentials, events):
    with (
        Client(*credentials, on_revocation=lambda _: events.put("callback")),
        fork_worker(lambda: None),
    ):
        assert_no_event(events, 2)


def test_child_acknowledges_once_its_parent_has_closed(credentials, events):
    with (
        Client(*credentials, on_revocation=lambda _: events.put("callback")) as client,
        fork_worker(lambda: client.subscribe([])),
    ):
        assert read_event(events) == "callback"
        assert_no_event(events)
        client.close()
        assert read_event(events) == "acknowledgement"


def test_child_acknowledges_in_a_region_without_its_parent(credentials, events):
    def receive_revocation():
        client.subscribe(["south"])
        push_revocation(client, "south")

    with (
        Client(*credentials, on_revocation=lambda _: None) as client,
        fork_worker(receive_revocation),
    ):
        assert read_event(events) == "acknowledgement"
        assert_no_event(events)


def test_child_does_not_write_to_a_reused_descriptor(credentials, events, tmp_path):
    def reuse_descriptor():
        os.dup2(file.fileno(), client._ownership_file.descriptor)
        request_shift(client)
        events.put("response")

    with (
        (tmp_path / "log").open("w+b") as file,
        Client(*credentials, on_revocation=lambda _: None) as client,
        fork_worker(reuse_descriptor),
    ):
        assert {read_event(events), read_event(events)} == {"response", "acknowledgement"}
        assert not file.read()


def push_revocation(client, source="north"):
    thread, revocation = client._get_thread(), Shift(OLD_ID, "revoked", "curtailed", source=source)
    thread._loop.call_soon_threadsafe(thread.client._revocations.handle_revocation, revocation)


@pytest.mark.parametrize("is_own_shift", [False, True])
def test_worker_acknowledges_only_its_own_shifts(credentials, events, is_own_shift):
    def run_worker():
        start = datetime.now(UTC) + timedelta(hours=1)
        client.request_shift(
            ShiftRequest(
                source="north",
                destination="south",
                power_kw=1,
                start=start,
                end=start + timedelta(minutes=5),
                id=OLD_ID if is_own_shift else create_shift_id(),
            )
        )
        time.sleep(30)

    with Client(*credentials, on_revocation=lambda _: events.put("callback")) as client:
        worker = CONTEXT.Process(target=run_worker, daemon=True)
        worker.start()
        assert read_event(events) == "callback"
        if is_own_shift:
            assert read_event(events) == "acknowledgement"
        time.sleep(0.3)
        assert events.empty()
        worker.kill()


def test_fork_waits_for_the_event_loop(credentials):
    lock, is_locked = threading.Lock(), threading.Event()

    def hold_lock():
        with lock:
            is_locked.set()
            time.sleep(0.3)

    with Client(*credentials) as client:
        client._get_thread()._loop.call_soon_threadsafe(hold_lock)
        assert is_locked.wait(10)
        child = CONTEXT.Process(target=lambda: os._exit(lock.locked()))
        child.start()
        child.join()
    assert child.exitcode == 0


def test_call_during_close_raises(credentials, monkeypatch):
    errors, is_closing = [], threading.Event()

    async def close_slowly(_client):
        is_closing.set()
        await asyncio.sleep(0.2)

    def look_up_shift():
        is_closing.wait(10)
        with pytest.raises(RuntimeError, match="closed") as error:
            client.get_shift(OLD_ID, "north")
        errors.append(error)

    monkeypatch.setattr(AsyncClient, "close", close_slowly)
    with Client(*credentials) as client:
        caller = threading.Thread(target=look_up_shift, daemon=True)
        caller.start()
    caller.join(5)
    assert errors


def test_parent_does_not_acknowledge_its_childs_shift(credentials, events):
    def book_shift():
        request_shift(client)
        events.put("response")

    def stop_load(_shift):
        events.put("callback")
        if os.getpid() != process_id:
            time.sleep(30)

    process_id = os.getpid()
    with Client(*credentials, on_revocation=stop_load) as client:
        with fork_worker(book_shift):
            assert {read_event(events), read_event(events)} == {"callback", "response"}
            push_revocation(client)
            assert read_event(events) == "callback"
            assert_no_event(events, 1)
        assert read_event(events) == "acknowledgement"


def test_shift_that_two_processes_requested_waits_for_both_callbacks(credentials, events):
    def stop_load(_shift):
        events.put("callback")
        if os.getpid() == process_id:
            stop_event.wait(10)

    process_id, stop_event = os.getpid(), threading.Event()
    with Client(*credentials, on_revocation=stop_load) as client:
        request_shift(client)
        with fork_worker(lambda: request_shift(client)):
            assert [read_event(events), read_event(events)] == ["callback"] * 2
            assert_no_event(events)
            stop_event.set()
            assert read_event(events) == "acknowledgement"


@pytest.mark.parametrize("trigger", ["eviction", "replacement"])
def test_parent_waits_for_the_callback_of_the_requester(credentials, events, monkeypatch, trigger):
    def book_shifts():
        request_shift(client)
        for _ in range(300 if trigger == "eviction" else 0):
            request_shift(client, create_shift_id())
        events.put("response")

    def stop_load(_shift):
        if os.getpid() != process_id:
            stop_event.wait(30)

    monkeypatch.setattr("cerise.client.ownership._BUCKET_COUNT", 1)
    process_id, stop_event = os.getpid(), CONTEXT.Event()
    with Client(*credentials, on_revocation=stop_load) as client, fork_worker(book_shifts):
        assert read_event(events) == "response"
        if trigger == "eviction":
            push_revocation(client)
        else:
            request_shift(client, create_shift_id(), replaces=OLD_ID)
        assert_no_event(events, 1)
        stop_event.set()
        assert read_event(events) == "acknowledgement"


def test_child_with_the_creators_process_id_starts_a_thread(credentials, events):
    def call_client():
        with mock.patch("os.getpid", return_value=process_id):
            client.subscribe([])
        events.put("response")

    process_id = os.getpid()
    with Client(*credentials) as client, fork_worker(call_client):
        assert read_event(events) == "response"


def test_parent_subscribes_to_the_region_of_an_ended_worker(credentials, events):
    def subscribe_region():
        client.subscribe(["south"])
        events.put("response")

    with Client(*credentials, on_revocation=lambda _: None) as client:
        list_subscriptions = client._get_thread().client._list_subscriptions
        with fork_worker(subscribe_region):
            assert read_event(events) == "response"
            time.sleep(1.5)
            assert list_subscriptions() == ["north"]
        wait_until(lambda: list_subscriptions() == ["north", "south"], 10)


def test_second_replacement_follows_the_acknowledgement_of_another_process(credentials, events):
    def book_shift():
        request_shift(client)
        events.put("response")

    def stop_load(_shift):
        if os.getpid() != process_id:
            stop_event.wait(30)

    process_id, stop_event = os.getpid(), CONTEXT.Event()
    with Client(*credentials, on_revocation=stop_load) as client, fork_worker(book_shift):
        assert read_event(events) == "response"
        request_shift(client, NEW_ID, replaces=OLD_ID)
        timer = threading.Timer(1, stop_event.set)
        timer.start()

        request_shift(client, create_shift_id(), replaces=NEW_ID)

        timer.cancel()
        assert stop_event.is_set()


def test_replacement_of_an_inherited_shift_waits_for_the_parents_callback(credentials, events):
    def replace_shifts():
        request_shift(client, NEW_ID, replaces=OLD_ID)
        events.put("first response")
        request_shift(client, create_shift_id(), replaces=NEW_ID)
        events.put("second response")

    def stop_load(_shift):
        if os.getpid() == process_id:
            stop_event.wait(10)

    process_id, stop_event = os.getpid(), threading.Event()
    with (
        Client(*credentials, on_revocation=stop_load, timeout_seconds=60) as client,
        fork_worker(replace_shifts),
    ):
        push_revocation(client)
        assert read_event(events) == "first response"
        assert_no_event(events, 1)
        stop_event.set()
        assert [read_event(events), read_event(events)] == ["acknowledgement"] * 2
        wait_until(lambda: read_event(events) == "second response", 10)


def test_listing_does_not_wait_for_the_callback_of_another_process(credentials, events):
    def list_shifts():
        request_shift(client, NEW_ID, replaces=OLD_ID)
        with mock.patch.object(AsyncClient, "_gather_regions", return_value=({}, {})):
            client.list_shifts()
        events.put("response")

    stop_event = threading.Event()
    with Client(
        *credentials, on_revocation=lambda _: stop_event.wait(15), timeout_seconds=60
    ) as client:
        request_shift(client)
        with fork_worker(list_shifts):
            assert read_event(events) == "response"
        stop_event.set()
