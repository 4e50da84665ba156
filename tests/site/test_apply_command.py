"""No process of an unsuccessful `apply_command` acts after a later call has succeeded."""

import asyncio
import contextlib
import sys
import threading
from pathlib import Path
from unittest import mock

import pytest

from cerise.concurrency import cancel_tasks
from cerise.errors import CeriseError
from cerise.site import apply_command
from cerise.site.apply_command import ApplyCommand
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

DAEMON_SCRIPT = """
import asyncio, pathlib, sys
from cerise.site.daemon import SiteDaemon, SiteDirectory
asyncio.run(SiteDaemon(SiteDirectory(pathlib.Path(sys.argv[1])))._apply_setpoints([]))
"""


def create_directory(cluster, path, wrapper="", ending="wait"):
    """The first call starts a slow tool, which writes its process ID to `pid`."""
    tool = "sh -c 'echo $$ > pid.tmp; mv pid.tmp pid; exec sleep 20'"
    script = (
        f"cd {path}; test -e pid && exit 0; {wrapper} {tool} & "
        f"until test -e pid; do sleep 0.01; done; {ending}"
    )
    directory = SiteDirectory(path / "site")
    settings = DaemonSettings(
        kind="data_center", power_cap_kw=1, apply_command=("sh", "-c", script)
    )
    directory.create_files(cluster.path, issue_test_token(cluster), settings)
    return directory


def is_tool_running(path):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return bool(Path(f"/proc/{int((path / 'pid').read_text())}/cmdline").read_bytes())
    return False


@pytest.mark.parametrize("wrapper", ["", "setsid", "env -i"])
@pytest.mark.parametrize("fault", ["cancellation", "exit_code", "sigkill"])
@run_in_loop
async def test_success_follows_the_end_of_every_earlier_call(
    idle_cluster, tmp_path, wrapper, fault
):
    ending = "exit 1" if fault == "exit_code" else "wait"
    directory = create_directory(idle_cluster, tmp_path, wrapper, ending)
    if fault == "exit_code":
        with pytest.raises(CeriseError, match="code 1"):
            await SiteDaemon(directory)._apply_setpoints([])
    elif fault == "cancellation":
        task = asyncio.create_task(SiteDaemon(directory)._apply_setpoints([]))
        await wait_until_true((tmp_path / "pid").exists)
        await cancel_tasks([task])
    else:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", DAEMON_SCRIPT, directory.path
        )
        await wait_until_true((tmp_path / "pid").exists)
        process.kill()
        await process.wait()

    await SiteDaemon(directory)._apply_setpoints([])

    assert not is_tool_running(tmp_path)


@run_in_loop
async def test_background_process_of_a_successful_call_keeps_running(idle_cluster, tmp_path):
    daemon = SiteDaemon(create_directory(idle_cluster, tmp_path, ending="exit 0"))

    await daemon._apply_setpoints([])
    await daemon._apply_setpoints([])

    assert is_tool_running(tmp_path)


@run_in_loop
async def test_failed_calls_share_scans_off_the_event_loop(tmp_path, monkeypatch):
    threads, release_event = [], threading.Event()
    commands = [ApplyCommand(["false"], tmp_path / str(index)) for index in range(20)]
    read_process_table = apply_command._read_process_table

    def read_after_release():
        threads.append(threading.current_thread())
        release_event.wait(60)
        return read_process_table()

    monkeypatch.setattr(apply_command, "_read_process_table", read_after_release)
    calls = asyncio.gather(*(x.run_command(tmp_path) for x in commands), return_exceptions=True)
    await wait_until_true(lambda: all(each._session_ids for each in commands))
    release_event.set()

    assert all("code 1" in str(each) for each in await calls)
    assert 1 <= len(threads) <= 2 and threading.current_thread() not in threads


@run_in_loop
async def test_repeated_scans_use_a_tenth_of_the_time(monkeypatch):
    now, cpu_seconds = 100.0, 0.0

    def advance_time(seconds):
        nonlocal now
        now += seconds

    def read_process_table():
        nonlocal cpu_seconds
        cpu_seconds += 0.05
        advance_time(0.05)

    clocks = mock.Mock(monotonic=lambda: now, thread_time=lambda: cpu_seconds, sleep=advance_time)
    monkeypatch.setattr(apply_command, "time", clocks)
    monkeypatch.setattr(apply_command, "_read_process_table", read_process_table)
    scanner = apply_command._ProcessScanner()

    for _ in range(100):
        await scanner.scan_processes()

    assert now - 100 == pytest.approx(10 * cpu_seconds - 2, abs=0.5)
