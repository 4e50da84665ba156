"""Only the program that requested a shift acknowledges its revocation, also after a restart."""

import asyncio
import errno
import inspect
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
import zipapp
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, Client, ShiftRequest, create_shift_id
from cerise.client.request_log import Claim, RequestLog
from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_SECONDS, Kind
from cerise.protocol.shifts import Shift, format_shift_id, parse_shift_id
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true
from tests.support.known_bugs import KnownBugError, check_required_behavior

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
START = datetime.now(UTC) + timedelta(hours=1)
FROM_SOUTH = {"source": "south", "destination": "north"}


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"))
    return cluster.alliance, issue_test_token(cluster)


class Site:
    """The clients of one site, whose gateways give every request `status`."""

    def __init__(self, credentials, monkeypatch, state_path):
        self.credentials, self.acknowledged_ids, self.stopped_ids = credentials, [], []
        self.status = "accepted"
        self._monkeypatch, self._state_path = monkeypatch, state_path
        monkeypatch.setattr("cerise.client.async_client.RegionChannel", self._create_channel)
        monkeypatch.setattr("cerise.client.revocations._RETRY_SECONDS", 0.01)

    def _create_channel(self, *_arguments):
        async def resolve_requests(requests, *_arguments, **_options):
            (fields,) = requests
            shift_id, is_request = format_shift_id(*fields[:2]), fields[5] == Kind.RESERVE
            self.acknowledged_ids += [] if is_request else [shift_id]
            return [Shift(shift_id, self.status if is_request else "revoked", source="north")]

        return mock.Mock(
            maintain_connection=asyncio.Event().wait, resolve_requests=resolve_requests
        )

    def create_client(self, program="scheduler", machine="first", kind=AsyncClient, **options):
        self._monkeypatch.setenv("XDG_STATE_HOME", str(self._state_path / machine))
        self._monkeypatch.setattr(
            "cerise.client.request_log.get_default_program_name", lambda: program
        )
        options.setdefault("on_revocation", lambda shift: self.stopped_ids.append(shift.id))
        return kind(*self.credentials, **options)

    async def revoke_shift(self, client, shift_id, source="north"):
        """Return whether `client` acknowledges after its callback."""
        handler = client._revocations
        handler.handle_revocation(Shift(shift_id, "revoked", "curtailed", source=source))
        await wait_until_true(lambda: (source, shift_id) in handler._known_keys)
        await wait_until_true(lambda: not handler._unacknowledged_by_source.get(source))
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
        await wait_until_true(lambda: not second._revocations._awaited)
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


@pytest.mark.parametrize(
    ("options", "is_acknowledged"),
    [
        ({}, True),
        ({"program": "monitor"}, False),
        ({"program": "listener", "acknowledges_foreign_shifts": True}, True),
    ],
)
@pytest.mark.parametrize("has_ended", [False, True])
@run_in_loop
async def test_polling_or_ended_program_keeps_its_shift_with_a_warning(
    site, caplog, options, is_acknowledged, has_ended
):
    async with site.create_client(on_revocation=print if has_ended else None) as requester:
        shift = await requester.request_shift(create_request())
        if has_ended:
            await requester.close()
        async with site.create_client(**options) as second:
            assert await site.revoke_shift(second, shift.id) == is_acknowledged

    assert ("acknowledges_foreign_shifts=True" in caplog.text) != is_acknowledged


@pytest.mark.parametrize("is_filtered", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
@run_in_loop
async def test_listener_warns_and_waits_until_the_open_program_stops_or_disclaims(
    site, monkeypatch, caplog, is_restarted, is_filtered
):
    monkeypatch.setattr("cerise.client.revocations._WAIT_WARNING_SECONDS", 0.02)
    request = create_request()
    if is_restarted:
        async with site.create_client() as earlier:
            await earlier.request_shift(request)
    async with (
        site.create_client(revocation_filter=lambda _: not is_filtered) as requester,
        site.create_client("listener", acknowledges_foreign_shifts=True) as listener,
    ):
        if not is_restarted:
            await requester.request_shift(request)

        assert not await site.revoke_shift(listener, request.id)
        await wait_until_true(lambda: "another open client" in caplog.text)
        assert not site.acknowledged_ids
        requester._revocations.handle_revocation(Shift(request.id, "revoked", source="north"))
        await wait_until_true(lambda: site.acknowledged_ids and not listener._revocations._awaited)


@pytest.mark.parametrize("outcome", ["stopped", "filtered", "closed"])
@run_in_loop
async def test_listener_waits_for_a_restart_with_another_command(site, outcome):
    async with site.create_client("loads book") as earlier:
        shift = await earlier.request_shift(create_request())
    async with (
        site.create_client("resume", revocation_filter=lambda _: outcome != "filtered") as later,
        site.create_client("listener", acknowledges_foreign_shifts=True) as listener,
    ):
        assert not await site.revoke_shift(listener, shift.id)

        if outcome == "closed":
            await later.close()
        else:
            later._revocations.handle_revocation(Shift(shift.id, "revoked", source="north"))
        await wait_until_true(lambda: site.acknowledged_ids == [shift.id])


@pytest.mark.parametrize("is_subscribed", [False, True])
@run_in_loop
async def test_listener_waits_only_for_other_programs_that_listen_to_the_source(
    site, is_subscribed
):
    async with site.create_client("booking") as earlier:
        shift = await earlier.request_shift(replace(create_request(), **FROM_SOUTH))
    async with (
        site.create_client("unrelated") as other,
        site.create_client("listener", acknowledges_foreign_shifts=True) as listener,
    ):
        other.subscribe(["south"] * is_subscribed)

        assert await site.revoke_shift(listener, shift.id, "south") != is_subscribed


@run_in_loop
async def test_takeover_acknowledges_more_shifts_than_a_client_remembers(site, monkeypatch):
    monkeypatch.setattr("cerise.client.revocations._MAX_KNOWN_COUNT", 2)
    monkeypatch.setattr("cerise.client.revocations._BATCH_SIZE", 1)
    async with site.create_client() as old, site.create_client() as new:
        shift_ids = {(await old.request_shift(create_request())).id for _ in range(5)}
        for shift_id in shift_ids:
            assert not await site.revoke_shift(new, shift_id)
        await old.close()

        await wait_until_true(lambda: set(site.acknowledged_ids) == shift_ids)


@run_in_loop
async def test_forked_worker_that_makes_no_call_does_not_keep_a_closed_client_open(site):
    worker = multiprocessing.get_context("fork").Process(target=signal.pause)
    async with site.create_client() as client:
        shift = await client.request_shift(create_request())
        worker.start()
    try:
        async with site.create_client() as reopened:
            await site.revoke_shift(reopened, shift.id)
            await wait_until_true(lambda: site.acknowledged_ids == [shift.id])
    finally:
        worker.kill()
        worker.join()


NAME_PROGRAM = (
    "from cerise.client.program_identity import get_default_program_name as get_name\n"
    "print(get_name())"
)


def read_program_name(*arguments, directory, source=None, **variables):
    return subprocess.check_output(
        [sys.executable, *arguments], cwd=directory, input=source, env=os.environ | variables
    )


@pytest.mark.parametrize("form", ["zipapp", "launcher"])
def test_programs_with_a_common_main_module_have_different_names(tmp_path, form):
    names = set()
    (tmp_path / "launcher.py").write_text("import sys; __import__(sys.argv[1] + '.__main__')")
    for name in ("loads", "monitor"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "__main__.py").write_text(NAME_PROGRAM)
        zipapp.create_archive(tmp_path / name)
        arguments = [f"{name}.pyz"] if form == "zipapp" else ["launcher.py", name]
        names.add(read_program_name(*arguments, directory=tmp_path))

    assert len(names) == 2


@pytest.mark.parametrize(
    "arguments", [["main.py"], ["-m", "main"], ["-m", "app.main"], ["-c", "import app.main"]]
)
def test_scripts_with_one_name_in_different_directories_are_different_programs(tmp_path, arguments):
    names = set()
    for name in ("loads", "monitor"):
        (tmp_path / name / "app").mkdir(parents=True)
        for path in ("main.py", "app/main.py"):
            (tmp_path / name / path).write_text(f"{NAME_PROGRAM}  # {name}")
        names.add(read_program_name(*arguments, directory=tmp_path / name))

    assert len(names) == 2


def test_only_an_identical_command_is_the_same_program(tmp_path):
    (script := tmp_path / "main.py").write_text(f"{NAME_PROGRAM}\nimport os; os.chdir('/')")
    (tmp_path / "other").mkdir()
    expected = read_program_name(script, "run", directory=tmp_path)
    session = {"INVOCATION_ID": "7", "SYSTEMD_EXEC_PID": "8", "SSH_TTY": "9", "OLDPWD": "/"}
    session |= {"TRIGGER_TIMER_REALTIME_USEC": "1", "STY": "2", "HOSTNAME": "3", "UNLISTED": "4"}

    assert read_program_name(script, "run", directory=tmp_path, **session) == expected
    names = [
        expected,
        read_program_name(script, "monitor", directory=tmp_path),
        read_program_name(script, "run", directory=tmp_path / "other"),
        *(read_program_name("-c", f"{NAME_PROGRAM} # {x}", directory=tmp_path) for x in "ab"),
        *(read_program_name("-", directory=tmp_path, source=NAME_PROGRAM.encode()) for _ in "ab"),
    ]
    assert len(set(names)) == len(names)


def test_modules_of_a_package_that_imports_the_client_are_different_programs(tmp_path):
    (package := tmp_path / "app").mkdir()
    (package / "__init__.py").write_text("import cerise.client")
    for name in ("loads", "monitor"):
        (package / f"{name}.py").write_text(NAME_PROGRAM)

    names = {read_program_name("-m", x, directory=tmp_path) for x in ("app.loads", "app.monitor")}
    assert len(names) == 2


def test_arguments_that_are_removed_before_the_import_distinguish_programs(tmp_path):
    (tmp_path / "main.py").write_text(f"import sys; sys.argv.pop()\n{NAME_PROGRAM}")

    names = {read_program_name("main.py", x, directory=tmp_path) for x in ("loads", "monitor")}
    assert len(names) == 2


def test_subprocess_is_another_program(tmp_path):
    (tmp_path / "monitor.py").write_text(NAME_PROGRAM)
    source = f"{NAME_PROGRAM}\nimport subprocess as s, sys; s.run([sys.executable, 'monitor.py'])"

    assert len(set(read_program_name("-c", source, directory=tmp_path).splitlines())) == 2


SET_AUTHKEY = "import multiprocessing; multiprocessing.current_process().authkey = b'manager'\n"


@pytest.mark.parametrize("start_method", [None, "spawn", "forkserver"])
def test_subprocess_with_the_same_authkey_is_another_program(tmp_path, start_method):
    (tmp_path / "loads.py").write_text(
        f"{SET_AUTHKEY}{NAME_PROGRAM}\nimport subprocess, sys\n"
        "subprocess.run([sys.executable, 'monitor.py'], check=True)"
    )
    launcher = (
        f"if __name__ == '__main__':\n    context = multiprocessing.get_context({start_method!r})\n"
        f"    arguments = {NAME_PROGRAM!r}, {{'__name__': '__main__'}}\n"
        "    context.Process(target=exec, args=arguments).start()"
    )
    (tmp_path / "monitor.py").write_text(SET_AUTHKEY + (launcher if start_method else NAME_PROGRAM))

    loads_name, monitor_name = read_program_name("loads.py", directory=tmp_path).splitlines()
    assert loads_name != monitor_name


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a restart changes variables too")
def test_roles_that_differ_only_in_a_variable_are_different_programs(tmp_path):
    (tmp_path / "main.py").write_text(NAME_PROGRAM)

    names = {read_program_name("main.py", directory=tmp_path, ROLE=x) for x in ("loads", "monitor")}
    with check_required_behavior():
        assert len(names) == 2


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="it may be another program")
def test_release_in_a_new_working_directory_is_the_same_program(tmp_path):
    names, link = set(), tmp_path / "current"
    for release in ("release-1", "release-2"):
        (tmp_path / release).mkdir()
        (tmp_path / release / "worker.py").write_text(NAME_PROGRAM)
        link.unlink(missing_ok=True)
        link.symlink_to(release)
        names.add(read_program_name("-m", "worker", directory=link, PWD=str(link)))

    with check_required_behavior():
        assert len(names) == 1


@pytest.mark.parametrize("kind", [AsyncClient, Client])
@pytest.mark.parametrize(
    ("program", "program_name", "is_acknowledged"),
    [("release-2", "loads", True), ("release-1", "monitor", False), ("release-1", None, False)],
)
@run_in_loop
async def test_program_name_replaces_the_invocation(
    site, kind, program, program_name, is_acknowledged
):
    request = create_request()
    requester = site.create_client("release-1", kind=kind, program_name="loads")
    for call in (lambda: requester.request_shift(request), requester.close):
        if inspect.isawaitable(result := call()):
            await result

    async with site.create_client(program, program_name=program_name) as second:
        assert await site.revoke_shift(second, request.id) == is_acknowledged


def test_empty_program_name_is_refused(site):
    with pytest.raises(InputError, match="program_name is empty"):
        site.create_client(program_name="")


@pytest.mark.parametrize("is_responsible", [False, True])
@run_in_loop
async def test_unrecorded_shift_is_acknowledged_only_on_request(site, caplog, is_responsible):
    async with site.create_client(acknowledges_foreign_shifts=is_responsible) as client:
        assert await site.revoke_shift(client, create_shift_id()) == is_responsible

    assert ("acknowledges_foreign_shifts=True" in caplog.text) != is_responsible


@pytest.mark.parametrize("is_open", [False, True])
@run_in_loop
async def test_replacement_leaves_the_old_shift_to_its_open_requester(site, caplog, is_open):
    async with site.create_client() as requester:
        shift = await requester.request_shift(create_request())
        if not is_open:
            await requester.close()
        async with site.create_client("other", on_revocation=None) as other:
            await other.request_shift(create_request(replaces=shift.id))

    assert site.acknowledged_ids == ([] if is_open else [shift.id])
    assert (f"{shift.id} may still hold capacity" in caplog.text) == is_open


@run_in_loop
async def test_client_without_a_writable_directory_acknowledges_its_own_shifts(
    site, tmp_path, caplog
):
    (tmp_path / "first").write_text("")
    async with site.create_client() as client:
        shift = await client.request_shift(create_request())

        assert await site.revoke_shift(client, shift.id)
    assert "XDG_STATE_HOME" in caplog.text


@pytest.mark.parametrize(
    ("status", "options", "expected_count"),
    [
        ("accepted", {}, 1),
        ("unknown", {}, 1),
        ("refused", {}, 0),
        ("rejected", {}, 0),
        ("accepted", {"acknowledges_foreign_shifts": True}, 0),
        ("accepted", {"on_revocation": None}, 0),
    ],
)
@run_in_loop
async def test_memory_has_only_the_unwritten_entries_that_a_revocation_needs(
    site, tmp_path, status, options, expected_count
):
    (tmp_path / "first").write_text("")
    site.status = status
    async with site.create_client(**options) as client:
        await client.request_shift(create_request())

        assert sum(map(len, client._request_log._unwritten.values())) == expected_count


def test_user_without_a_home_directory_creates_no_file(credentials, monkeypatch, tmp_path, caplog):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("XDG_STATE_HOME")
    monkeypatch.delenv("HOME", raising=False)
    monkeypatch.setattr("pwd.getpwuid", mock.Mock(side_effect=KeyError))

    RequestLog(credentials[0], True).record_requests(7, [create_fields()])

    assert not list(tmp_path.iterdir())
    assert "XDG_STATE_HOME" in caplog.text


def create_fields(age_hours=0, end_hours=1, delay_hours=0):
    """Return a request whose window ends `end_hours` after its creation, plus `delay_hours`."""
    time_ns = time.time_ns() - age_hours * 3600 * 10**9
    with mock.patch("time.time_ns", return_value=time_ns):
        id_halves = parse_shift_id(create_shift_id())
    start_interval = (time_ns // 10**9 + end_hours * 3600) // INTERVAL_SECONDS
    options = delay_hours * 3600 // INTERVAL_SECONDS, 0, 0, b"", 0, 0
    return *id_halves, 1, start_interval, 1, Kind.RESERVE, 0, options


def test_entries_are_by_site_and_outlast_their_window_only(credentials, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    kept = [create_fields(48, 48), create_fields(20, 1, 19), create_fields(168, 216)]
    expired = [create_fields(3, 1), create_fields(75, 48)]
    RequestLog(credentials[0], False).record_requests(7, kept + expired)
    log = RequestLog(credentials[0], True)
    log.record_requests(7, [create_fields()])

    claims = [log.resolve_claim(7, format_shift_id(*each[:2]), True) for each in kept + expired]
    assert claims == [Claim.OWN] * 3 + [Claim.FOREIGN] * 2
    assert log.resolve_claim(8, format_shift_id(*kept[0][:2]), True) is Claim.FOREIGN
    assert len(list(log.directory.iterdir())) == 5


@pytest.fixture
def create_log(credentials, monkeypatch, tmp_path):
    def create_log(program="scheduler"):
        monkeypatch.setattr("cerise.client.request_log.get_default_program_name", lambda: program)
        return RequestLog(credentials[0], True)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    return create_log


def record_shift(log, site_key=7):
    fields = create_fields()
    log.record_requests(site_key, [fields])
    return format_shift_id(*fields[:2])


def test_program_is_open_only_for_the_sites_of_its_open_clients(create_log):
    ended, fleet, listener = create_log(), create_log(), create_log("listener")
    shift_ids = {site_key: record_shift(ended, site_key) for site_key in (7, 8, 9)}
    ended.release_lock()
    fleet.acquire_lock(8)
    fleet.acquire_lock(9)

    claims = [listener.resolve_claim(*each, True) for each in shift_ids.items()]
    assert claims == [Claim.FOREIGN, Claim.OPEN_CLIENT, Claim.OPEN_CLIENT]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_listener_waits_until_every_open_client_has_disclaimed(create_log, is_restarted, order):
    logs, listener = [create_log(), create_log()], create_log("listener")
    shift_id = record_shift(requester := create_log() if is_restarted else logs[0])
    requester.release_lock()
    for log in logs:
        log.acquire_lock(7)

    for index in order:
        assert listener.resolve_claim(7, shift_id, True) is Claim.OPEN_CLIENT
        logs[index].resolve_claim(7, shift_id, False)
    assert listener.resolve_claim(7, shift_id, True) is Claim.FOREIGN


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.EIO, errno.EACCES])
@pytest.mark.parametrize("is_listener", [False, True])
@run_in_loop
async def test_client_retries_after_a_read_error(site, caplog, error_number, is_listener):
    error = OSError(error_number, os.strerror(error_number))
    async with (
        site.create_client() as requester,
        site.create_client("listener", acknowledges_foreign_shifts=True) as listener,
    ):
        shift = await requester.request_shift(create_request())
        with mock.patch("cerise.client.request_log.open", side_effect=error, create=True):
            assert not await site.revoke_shift(listener if is_listener else requester, shift.id)
        if is_listener:
            await requester.close()

        await wait_until_true(lambda: site.acknowledged_ids == [shift.id])
    assert "cannot read" in caplog.text


def test_directory_of_another_user_has_no_record(create_log):
    with mock.patch("cerise.client.request_log.open", side_effect=PermissionError, create=True):
        assert create_log().resolve_claim(7, create_shift_id(), True) is Claim.FOREIGN


def test_file_of_another_user_has_no_record(create_log, monkeypatch):
    log = create_log()
    shift_id = record_shift(log, 7)
    monkeypatch.setattr("os.geteuid", lambda: os.getuid() + 1)

    def open_file(path, *_arguments, **_options):
        raise PermissionError if os.access(path, os.F_OK) else FileNotFoundError

    with mock.patch("cerise.client.request_log.open", open_file, create=True):
        assert log.resolve_claim(7, shift_id, True) is Claim.FOREIGN


def test_request_locks_every_site_again_after_the_directory_is_deleted(create_log):
    requester, listener = create_log(), create_log("listener")
    requester.acquire_lock(7)
    requester.acquire_lock(8)
    shutil.rmtree(requester.directory)

    for site_key in (7, 8):
        shift_id = record_shift(requester, site_key)
        assert listener.resolve_claim(site_key, shift_id, True) is Claim.OPEN_CLIENT


def test_idle_requester_keeps_its_shift_after_the_lock_file_is_deleted(create_log):
    requester, listener = create_log(), create_log("listener")
    shift_id = record_shift(requester)
    (requester.directory / "lock").unlink()

    assert listener.resolve_claim(7, shift_id, True) is Claim.OPEN_CLIENT


def test_entries_share_files_at_a_low_request_rate(create_log):
    log, (id_high, _, *fields) = create_log(), create_fields()
    log.record_requests(7, [(id_high, id_low, *fields) for id_low in range(64)])

    assert len(list(log.directory.glob("*/*"))) <= 4


def test_growing_log_takes_few_blocks_and_finds_every_entry(create_log):
    log, (id_high, _, *fields) = create_log(), create_fields()
    for id_low in range(3000):
        log.record_requests(7, [(id_high, id_low, *fields)])
        if id_low % 20 == 0:
            assert len(list(log.directory.glob("*/*"))) <= 1 + id_low / 25
    log.release_lock()

    restarted = create_log()
    claims = {restarted.resolve_claim(7, format_shift_id(id_high, x), True) for x in range(3000)}
    assert claims == {Claim.OWN}


@pytest.mark.parametrize("batch_size", [10, 103, 1700])
def test_log_takes_two_blocks_and_at_most_200_bytes_for_each_request(create_log, batch_size):
    log, (id_high, _, *fields) = create_log(), create_fields()
    for start in range(0, 3400, batch_size):
        end = start + batch_size
        log.record_requests(7, [(id_high, id_low, *fields) for id_low in range(start, end)])

        file_blocks = sum(-(-path.stat().st_size // 4096) for path in log.directory.glob("*/*"))
        assert 4096 * (1 + file_blocks) <= 8192 + 200 * end


def test_rare_requests_for_a_distant_window_share_directories(create_log):
    log, (id_high, id_low, *fields) = create_log(), create_fields(end_hours=40)
    for minute in range(600):
        log.record_requests(7, [(id_high - (60_000 * minute << 16), id_low, *fields)])

    assert len(list(log.directory.glob("*/*"))) <= 10


SPAWNING_PROGRAM = """
import multiprocessing, os, sys
from cerise.client.program_identity import get_default_program_name
def get_name():
    return get_default_program_name()
def main():
    os.environ["DATABASE_URL"] = "sqlite://"
    os.chdir("/")
    with multiprocessing.get_context(sys.argv[1]).Pool(1) as pool:
        print(get_name(), pool.apply(get_name), sep="\\n")
"""


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
@pytest.mark.parametrize("init_source", ["", "import cerise.client"])
def test_spawned_worker_of_a_package_has_its_program_name(tmp_path, start_method, init_source):
    (package := tmp_path / "site_tools" / "agent").mkdir(parents=True)
    (package / "__init__.py").write_text(init_source)
    (package / "service.py").write_text(SPAWNING_PROGRAM)
    (package / "__main__.py").write_text("from .service import main; main()")

    output = read_program_name("-m", "site_tools.agent", start_method, directory=tmp_path)
    parent_name, worker_name = output.splitlines()
    assert parent_name == worker_name
    assert parent_name.endswith(b" site_tools")


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
def test_worker_that_imports_the_main_module_has_its_program_name(tmp_path, start_method):
    (tmp_path / "main.py").write_text(
        f"{NAME_PROGRAM}\nimport multiprocessing\nif __name__ == '__main__':\n"
        f"    multiprocessing.get_context({start_method!r}).Process().start()"
    )

    parent_name, worker_name = read_program_name("-m", "main", directory=tmp_path).splitlines()
    assert parent_name == worker_name


def test_workers_of_a_launcher_without_a_client_are_named_by_its_arguments(tmp_path):
    (tmp_path / "launcher.py").write_text(
        "import multiprocessing\nif __name__ == '__main__':\n"
        "    context = multiprocessing.get_context('spawn')\n"
        f"    context.Process(target=exec, args=({NAME_PROGRAM!r}, {{}})).start()"
    )

    first, second, other = (read_program_name("launcher.py", x, directory=tmp_path) for x in "aab")
    assert first == second != other


def test_lookup_reads_a_small_part_of_a_burst(credentials, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    id_high, _, *fields = create_fields()
    log = RequestLog(credentials[0], False)
    log.record_requests(7, [(id_high, id_low, *fields) for id_low in range(10_000)])

    sizes = [path.stat().st_size for path in log.directory.glob("*/*")]
    assert sum(sizes) == 200_000
    assert max(sizes) < sum(sizes) / 32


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


def test_run_whose_worker_has_exited_is_alive_again_with_its_next_worker(
    create_log, credentials, monkeypatch
):
    """Case `remembered_run_frees_live_worker`."""

    def create_worker_log():
        monkeypatch.setattr("cerise.client.request_log.get_run_id", lambda: 1)
        return RequestLog(credentials[0], False)

    monitor = create_log()
    first_worker = create_worker_log()
    first_id = record_shift(first_worker)
    first_worker._run_lock.release_ranges()
    assert monitor.resolve_claim(7, first_id, True) is Claim.OWN
    time.sleep(0.05)

    second_id = record_shift(create_worker_log())

    assert monitor.resolve_claim(7, second_id, True) is Claim.OPEN_CLIENT


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="an orphan may still run the load")
def test_restart_acknowledges_beside_an_idle_orphaned_worker(create_log, credentials, monkeypatch):
    """Case `orphaned_worker_blocks_restart`."""
    restart = create_log()
    monkeypatch.setattr("cerise.client.request_log.get_run_id", lambda: 1)
    orphan = RequestLog(credentials[0], False)
    shift_id = record_shift(orphan)
    orphan.release_lock()

    claim = restart.resolve_claim(7, shift_id, True)

    with check_required_behavior():
        assert claim is Claim.OWN


def test_further_source_takes_one_lock_for_all_sites(create_log):
    """Case `fleet_second_source_blocks_loop`. Each lock costs time in proportion to the others."""
    log = create_log()
    for site_key in range(100):
        log.record_subscription(site_key, "north")
    lock_count = len(log._client_locks.range_names)

    for site_key in range(100):
        log.record_subscription(site_key, "south")

    assert len(log._client_locks.range_names) == lock_count + 1
