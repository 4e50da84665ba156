"""Runs `apply_command`, so that no process of an unsuccessful call outlasts the next call.

A call has its own session, its ID in the environment, and the descriptor of a locked file that
holds this ID. The first two identify the processes to kill, also after a restart of the daemon.
The lock covers those that cannot be identified.
"""

import asyncio
import contextlib
import fcntl
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from cerise.errors import CeriseError
from cerise.paths import list_paths
from cerise.site.setpoints import EquipmentUnchangedError

APPLY_TIMEOUT_SECONDS = 60.0
# The lead of a decision covers a call of this duration.
FAST_APPLY_SECONDS = 5.0
# Declares that the call has changed nothing. It is outside the ranges of shells, signals, errno,
# sysexits.h, curl and systemd, so that a script does not pass it on by accident.
UNCHANGED_EXIT_CODE = 199
_CALL_ID_VARIABLE = "CERISE_APPLY_ID"
_CALL_ID_BYTES = 16
_FIRST_POLL_SECONDS = 0.002
_POLL_SECONDS = 0.05
# Scans of /proc use this share of the CPU, averaged over the window. They contend for the GIL.
_SCAN_CPU_SHARE = 0.1
_SCAN_WINDOW_SECONDS = 2.0


class _ProcessTable(NamedTuple):
    process_ids_by_session_id: dict[int, list[int]]
    session_ids_by_call_id: dict[bytes, set[int]]


def _read_process_table() -> _ProcessTable:
    table, prefix = _ProcessTable({}, {}), f"{_CALL_ID_VARIABLE}=".encode()
    for path in list_paths(Path("/proc"), "[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            state, _, _, session = (path / "stat").read_bytes().rpartition(b")")[2].split()[:4]
            if state != b"Z":
                table.process_ids_by_session_id.setdefault(int(session), []).append(int(path.name))
                for entry in (path / "environ").read_bytes().split(b"\0"):
                    if entry.startswith(prefix):
                        call_id = entry.removeprefix(prefix)
                        table.session_ids_by_call_id.setdefault(call_id, set()).add(int(session))
    return table


class _ProcessScanner:
    """Reads /proc in a thread. The sites of a fleet that ask before a scan starts share it."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "process-scanner")
        self._scan: Future[_ProcessTable] | None = None
        self._next_scan_time = 0.0

    async def scan_processes(self) -> _ProcessTable:
        """Return the result of a scan that starts after this call."""
        if self._scan is None or self._scan.running() or self._scan.done():
            self._executor.submit(self._wait_until_due)
            self._scan = self._executor.submit(self._read_table)
        return await asyncio.shield(asyncio.wrap_future(self._scan))

    def _wait_until_due(self) -> None:
        time.sleep(max(self._next_scan_time - time.monotonic(), 0))

    def _read_table(self) -> _ProcessTable:
        start_time = max(self._next_scan_time, time.monotonic() - _SCAN_WINDOW_SECONDS)
        cpu_start = time.thread_time()
        table = _read_process_table()
        self._next_scan_time = start_time + (time.thread_time() - cpu_start) / _SCAN_CPU_SHARE
        return table


_process_scanner = _ProcessScanner()


class ApplyCommand:
    """Calls `arguments` one at a time. Processes that a successful call leaves keep running."""

    def __init__(self, arguments: Sequence[str], lock_path: Path) -> None:
        self._arguments = arguments
        self._lock_path = lock_path
        # The sessions of unsuccessful calls that may still have a process.
        self._session_ids: set[int] = set()

    async def run_command(self, setpoints_path: Path) -> None:
        """Raise unless every earlier call has ended, and this one exits with 0 in time."""
        descriptor = os.open(self._lock_path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            await self._end_previous_call(descriptor)
            call_id = secrets.token_hex(_CALL_ID_BYTES)
            os.pwrite(descriptor, call_id.encode(), 0)
            await self._call_command(setpoints_path, descriptor, call_id)
            os.ftruncate(descriptor, 0)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        finally:
            os.close(descriptor)

    async def _end_previous_call(self, descriptor: int) -> None:
        call_id = os.pread(descriptor, 2 * _CALL_ID_BYTES, 0)
        try:
            async with asyncio.timeout(APPLY_TIMEOUT_SECONDS):
                while (call_id and await self._kill_processes(call_id)) or not _try_lock(
                    descriptor
                ):
                    await asyncio.sleep(_POLL_SECONDS)
        except TimeoutError:
            raise CeriseError(
                "a process of an earlier apply_command is still running and cannot be killed; "
                f"end it (it may have {self._lock_path} open)"
            ) from None

    async def _call_command(self, setpoints_path: Path, descriptor: int, call_id: str) -> None:
        # Popen uses vfork. uvloop would fork, which copies the page tables (journal/fleets.md).
        try:
            process = subprocess.Popen(
                [*self._arguments, setpoints_path],
                stdout=sys.stderr,
                env=os.environ | {_CALL_ID_VARIABLE: call_id},
                pass_fds=[descriptor],
                start_new_session=True,
            )
        except OSError as error:
            raise CeriseError(
                f"cannot start apply_command {self._arguments[0]!r}: {error.strerror}"
            ) from None
        try:
            async with asyncio.timeout(APPLY_TIMEOUT_SECONDS):
                exit_code = await _wait_for_exit(process)
        finally:
            if process.returncode != 0:
                self._session_ids.add(process.pid)
                if process.returncode is None:
                    with contextlib.suppress(PermissionError):
                        os.killpg(process.pid, signal.SIGKILL)
                await self._kill_processes(call_id.encode())
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(_wait_for_exit(process), 1)
        if exit_code:
            error_type = (
                EquipmentUnchangedError if exit_code == UNCHANGED_EXIT_CODE else CeriseError
            )
            raise error_type(f"apply_command exited with code {exit_code}")

    async def _kill_processes(self, call_id: bytes) -> bool:
        """Send SIGKILL to the processes of the call. Return whether there were any."""
        table = await _process_scanner.scan_processes()
        self._session_ids |= table.session_ids_by_call_id.get(call_id, set())
        # A call may have started this daemon.
        self._session_ids = {
            each
            for each in self._session_ids - {os.getsid(0)}
            if each in table.process_ids_by_session_id
        }
        for session_id in self._session_ids:
            for process_id in table.process_ids_by_session_id[session_id]:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    # The ID may have been reused since the scan.
                    if os.getsid(process_id) == session_id:
                        os.kill(process_id, signal.SIGKILL)
        return bool(self._session_ids)


async def _wait_for_exit(process: subprocess.Popen[bytes]) -> int:
    delay_seconds = _FIRST_POLL_SECONDS
    while (exit_code := process.poll()) is None:
        await asyncio.sleep(delay_seconds)
        delay_seconds = min(2 * delay_seconds, _POLL_SECONDS)
    return exit_code


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
