"""Only the program that requested a shift acknowledges its revocation, also after a restart."""

import asyncio
import multiprocessing
import os
import signal
import time
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, Client, ShiftRequest, create_shift_id
from cerise.client.request_log import Requester, RequestLog
from cerise.protocol.codes import Kind
from cerise.protocol.shifts import Shift, format_shift_id, parse_shift_id
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
START = datetime.now(UTC) + timedelta(hours=1)


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"))
    return cluster.alliance, issue_test_token(cluster)


class Site:
    """The clients of one site, whose gateways accept everything."""

    def __init__(self, credentials, monkeypatch, state_path):
        self.credentials, self.acknowledged_ids, self.stopped_ids = credentials, [], []
        self._monkeypatch, self._state_path = monkeypatch, state_path
        monkeypatch.setattr("cerise.client.async_client.RegionChannel", self._create_channel)
        monkeypatch.setattr("cerise.client.revocations._RETRY_SECONDS", 0.01)

    def _create_channel(self, *_arguments):
        async def resolve_requests(requests, *_arguments, **_options):
            (fields,) = requests
            shift_id, is_request = format_shift_id(*fields[:2]), fields[5] == Kind.RESERVE
            self.acknowledged_ids += [] if is_request else [shift_id]
            return [Shift(shift_id, "accepted" if is_request else "revoked", source="north")]

        return mock.Mock(
            maintain_connection=asyncio.Event().wait, resolve_requests=resolve_requests
        )

    def create_client(self, program="scheduler", machine="first", kind=AsyncClient, **options):
        self._monkeypatch.setenv("XDG_STATE_HOME", str(self._state_path / machine))
        self._monkeypatch.setattr("cerise.client.request_log._get_program_name", lambda: program)
        options.setdefault("on_revocation", lambda shift: self.stopped_ids.append(shift.id))
        return kind(*self.credentials, **options)

    async def revoke_shift(self, client, shift_id):
        """Return whether `client` acknowledges after its callback."""
        handler = client._revocations
        handler.handle_revocation(Shift(shift_id, "revoked", "curtailed", source="north"))
        await wait_until_true(lambda: ("north", shift_id) in handler._known_keys)
        await wait_until_true(lambda: not handler._unacknowledged_by_source.get("north"))
        assert self.stopped_ids[-1] == shift_id
        return shift_id in self.acknowledged_ids


@pytest.fixture
def site(credentials, monkeypatch, tmp_path):
    return Site(credentials, monkeypatch, tmp_path)


def create_request(**fields):
    window = {"start": START, "end": START + timedelta(minutes=5)}
    return ShiftRequest(source="north", destination="south", power_kw=1, **window, **fields)


@pytest.mark.parametrize(
    ("options", "acknowledges_after_close"),
    [
        ({}, True),
        ({"program": "monitor"}, False),
        ({"program": "monitor", "acknowledges_foreign_shifts": True}, True),
        ({"machine": "second"}, False),
    ],
)
@run_in_loop
async def test_second_client_leaves_a_shift_to_its_requester(
    site, options, acknowledges_after_close
):
    async with site.create_client() as requester, site.create_client(**options) as second:
        shift = await requester.request_shift(create_request())

        assert not await site.revoke_shift(second, shift.id)
        await requester.close()
        await wait_until_true(lambda: not second._revocations._keys_by_requester)
        await wait_until_true(
            lambda: not second._revocations._unacknowledged_by_source.get("north")
        )

    assert site.acknowledged_ids == [shift.id] * acknowledges_after_close


@run_in_loop
async def test_stopped_process_keeps_its_shift_and_its_restart_acknowledges(site):
    def run_requester():
        client = site.create_client(kind=Client)
        client.request_shift(request)
        os.kill(os.getpid(), signal.SIGSTOP)

    request = create_request()
    process = multiprocessing.get_context("fork").Process(target=run_requester)
    process.start()
    try:
        os.waitpid(process.pid, os.WUNTRACED)
        async with site.create_client() as restarted:
            assert not await site.revoke_shift(restarted, request.id)
            process.kill()
            await wait_until_true(lambda: site.acknowledged_ids == [request.id])
    finally:
        process.kill()
        process.join()


@run_in_loop
async def test_client_without_a_callback_leaves_its_shifts_to_any_program_of_the_machine(site):
    async with site.create_client(on_revocation=None) as requester:
        shift = await requester.request_shift(create_request())
        async with site.create_client("listener") as listener:
            assert await site.revoke_shift(listener, shift.id)


@pytest.mark.parametrize("is_responsible", [False, True])
@run_in_loop
async def test_unrecorded_shift_is_acknowledged_only_on_request(site, caplog, is_responsible):
    async with site.create_client(acknowledges_foreign_shifts=is_responsible) as client:
        assert await site.revoke_shift(client, create_shift_id()) == is_responsible

    assert ("acknowledges_foreign_shifts=True" in caplog.text) != is_responsible


@pytest.mark.parametrize("is_open", [False, True])
@run_in_loop
async def test_replacement_leaves_the_old_shift_to_its_open_requester(site, is_open):
    async with site.create_client() as requester:
        shift = await requester.request_shift(create_request())
        if not is_open:
            await requester.close()
        async with site.create_client("other", on_revocation=None) as other:
            await other.request_shift(create_request(replaces=shift.id))

    assert site.acknowledged_ids == ([] if is_open else [shift.id])


@run_in_loop
async def test_client_without_a_writable_directory_acknowledges_its_own_shifts(
    site, tmp_path, caplog
):
    (tmp_path / "first").write_text("")
    async with site.create_client() as client:
        shift = await client.request_shift(create_request())

        assert await site.revoke_shift(client, shift.id)
    assert "XDG_STATE_HOME" in caplog.text


def test_entries_are_by_site_and_outlast_the_horizon_only(credentials, monkeypatch, tmp_path):
    def create_id(age_hours):
        with mock.patch("time.time_ns", return_value=time.time_ns() - age_hours * 3600 * 10**9):
            return create_shift_id()

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    shift_ids = [create_id(48), create_id(50)]
    RequestLog(credentials[0], False).record_requests(7, map(parse_shift_id, shift_ids))
    log = RequestLog(credentials[0], True)
    log.record_requests(7, [parse_shift_id(create_shift_id())])

    assert [log.find_requester(7, each) for each in shift_ids] == [Requester(False), None]
    assert log.find_requester(8, shift_ids[0]) is None
    assert len(list(log.directory.iterdir())) == 3


@pytest.mark.parametrize("source", ["north", None])
@run_in_loop
async def test_revocation_during_the_fetch_of_a_sink_name_overrides_a_lookup(site, source):
    async def fetch_sink_names(_region_index):
        client._revocations.handle_revocation(replace(shift, status="revoked", reason="curtailed"))

    shift = Shift(create_shift_id(), "accepted", None, (), "north", "south", 1, sink="#7")
    async with site.create_client() as client:
        client._resolve_requests = mock.AsyncMock(return_value=[shift])
        client._fetch_sink_names = fetch_sink_names

        assert (await client.get_shift(shift.id, source)).status == "revoked"
