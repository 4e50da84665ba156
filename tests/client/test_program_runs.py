"""Unnamed processes with one command line may be different programs, or restarts of one."""

import contextlib
import multiprocessing
import os
import signal

import pytest
from msgspec.structs import replace

from cerise.client import Client
from cerise.client.request_log import Claim, RequestLog
from cerise.protocol.shifts import Shift, format_shift_id
from tests.client.test_request_log import (
    FROM_SOUTH,
    create_fields,
    create_request,
    credentials,
    read_program_name,
    site,
)
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["credentials", "site"]
pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")


@contextlib.contextmanager
def start_run(monkeypatch, function):
    """Call `function` in a process of another run, which lives until the block ends."""

    def run_process():
        monkeypatch.setattr("cerise.client.request_log.get_run_id", os.getpid)
        _client = function()
        os.kill(os.getpid(), signal.SIGSTOP)

    process = multiprocessing.get_context("fork").Process(target=run_process)
    process.start()
    try:
        assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
        yield
    finally:
        process.kill()
        process.join()


def book_shift(site, request, is_closed=False, **options):
    client = site.create_client(kind=Client, **options)
    client.request_shift(request)
    if is_closed:
        client.close()
    return client


@pytest.mark.parametrize("callback", [None, print])
@pytest.mark.parametrize("is_closed", [False, True])
@run_in_loop
async def test_shift_is_left_to_its_requester_until_that_process_ends(
    site, monkeypatch, callback, is_closed
):
    request = create_request()
    run = start_run(
        monkeypatch, lambda: book_shift(site, request, is_closed, on_revocation=callback)
    )
    async with site.create_client() as monitor:
        with run:
            assert not await site.revoke_shift(monitor, request.id)

        await wait_until_true(lambda: site.acknowledged_ids == [request.id])


@pytest.mark.parametrize(
    "options", [{"program_name": "loads"}, {"acknowledges_foreign_shifts": True}]
)
@run_in_loop
async def test_declared_listener_acknowledges_for_a_live_process_without_a_callback(
    site, monkeypatch, options
):
    request = create_request()
    with start_run(monkeypatch, lambda: book_shift(site, request, on_revocation=None, **options)):
        async with site.create_client(**options) as listener:
            assert await site.revoke_shift(listener, request.id)


@run_in_loop
async def test_replacement_is_acknowledged_while_the_requesting_process_lives(site, monkeypatch):
    request = create_request()
    with start_run(monkeypatch, lambda: book_shift(site, request, on_revocation=None)):
        async with site.create_client(on_revocation=None) as other:
            await other.request_shift(create_request(replaces=request.id))

    assert site.acknowledged_ids == [request.id]


@run_in_loop
async def test_explicit_acknowledgement_ends_the_wait_of_another_run(site, monkeypatch):
    async with site.create_client(on_revocation=None) as requester:
        shift = await requester.request_shift(create_request())
        monkeypatch.setattr("cerise.client.request_log.get_run_id", os.getpid)
        async with site.create_client() as monitor:
            assert not await site.revoke_shift(monitor, shift.id)

            await requester.acknowledge_revocation(shift.id, "north")
            await wait_until_true(lambda: not monitor._revocations._awaited)


@pytest.mark.parametrize("outcome", ["stopped", "filtered", "closed"])
@run_in_loop
async def test_monitor_waits_for_the_restart_of_an_ended_requester(site, monkeypatch, outcome):
    request = create_request()
    with start_run(monkeypatch, lambda: book_shift(site, request)):
        pass
    async with (
        site.create_client() as monitor,
        site.create_client(revocation_filter=lambda _: outcome != "filtered") as restarted,
    ):
        assert not await site.revoke_shift(monitor, request.id)

        if outcome == "closed":
            await restarted.close()
        else:
            restarted._revocations.handle_revocation(
                Shift(request.id, "revoked", "curtailed", source="north")
            )
        await wait_until_true(lambda: request.id in site.acknowledged_ids)


@pytest.mark.parametrize("other_program", ["scheduler", "monitor"])
@run_in_loop
async def test_restart_waits_for_no_client_of_another_source_or_command(
    site, monkeypatch, other_program
):
    request = replace(create_request(), **FROM_SOUTH)
    with start_run(monkeypatch, lambda: book_shift(site, request)):
        pass
    async with site.create_client(other_program) as other, site.create_client() as restarted:
        other.subscribe(["south"] * (other_program == "monitor"))

        assert await site.revoke_shift(restarted, request.id, "south")


def test_idle_fork_does_not_keep_an_ended_run_alive(credentials, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    fields, (reader, writer) = create_fields(), os.pipe()

    def book_and_fork():
        RequestLog(credentials[0], False).record_requests(7, [fields])
        if not (process_id := os.fork()):
            os.close(writer)
            os.kill(os.getpid(), signal.SIGSTOP)
            os._exit(0)
        os.waitpid(process_id, os.WUNTRACED)
        os.write(writer, str(process_id).encode())

    with start_run(monkeypatch, book_and_fork):
        process_id = int(os.read(reader, 16))
    try:
        log = RequestLog(credentials[0], True)
        assert log.resolve_claim(7, format_shift_id(*fields[:2]), True, "north") is Claim.OWN
    finally:
        os.kill(process_id, signal.SIGKILL)
        os.close(reader)
        os.close(writer)


RUN_PROGRAM = """
import multiprocessing, sys
from cerise.client.program_identity import get_run_id
def print_run_ids(depth):
    print(get_run_id(), flush=True)
    if depth:
        context = multiprocessing.get_context(sys.argv[1])
        worker = context.Process(target=print_run_ids, args=(depth - 1,))
        worker.start()
        worker.join()
if __name__ == "__main__":
    print_run_ids(2)
"""


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_workers_share_a_run_that_a_restart_does_not(tmp_path, start_method):
    (tmp_path / "main.py").write_text(RUN_PROGRAM)

    first, second = (
        read_program_name("main.py", start_method, directory=tmp_path).split() for _ in range(2)
    )
    assert first == [first[0]] * 3
    assert second == [second[0]] * 3 != first
