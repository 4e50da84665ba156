"""Destroys the disks of a region under load, and recovers it as docs/operations.md says."""

import asyncio
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec

from cerise.bench.faults.control_room import ControlRoom
from cerise.bench.faults.operator_reads import OperatorReader
from cerise.bench.load.record import Observations
from cerise.cluster.backup import create_backup, restore_backup
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node
from cerise.protocol.shifts import parse_shift_id

_Result = TypeVar("_Result")
_RECOVERY_TIMEOUT = "10m"
CALL_TIMEOUT_SECONDS = 900.0


class RecoverySource(StrEnum):
    """What is left of the region's log."""

    EMPTY = "empty"
    BACKUP = "backup"
    SURVIVOR = "survivor"


class CallRunner(Protocol):
    def __call__(
        self, call: Coroutine[Any, Any, _Result], timeout_seconds: float, /
    ) -> _Result: ...


class _ListedShift(msgspec.Struct):
    id: str


class CommandResult(msgspec.Struct):
    error: str | None = None
    step: str = ""
    source_node: str | None = None
    unconfirmed_lines: list[str] = []
    accepted_shifts: list[_ListedShift] = []


def read_command_result(process: subprocess.Popen[bytes]) -> CommandResult:
    """Wait for `cerise region recover`."""
    output, error_output = process.communicate()
    if not output:
        return CommandResult(error_output.decode(errors="replace")[-3000:])
    return msgspec.json.decode(output, type=CommandResult)


class RegionLoss:
    """Appends to `observations`. `run_call` runs the coroutines of `control_room` and `reader`."""

    def __init__(
        self,
        cluster: LocalCluster,
        observations: Observations,
        control_room: ControlRoom,
        reader: OperatorReader,
        run_call: CallRunner,
    ) -> None:
        self._cluster = cluster
        self._observations = observations
        self._control_room = control_room
        self._reader = reader
        self._run_call = run_call

    @contextmanager
    def destroy_region(self, group: list[Node], source: RecoverySource) -> Iterator[None]:
        """Destroy the disks when the block ends. A backup is of the time when it begins."""
        directory = self._cluster.get_node_directory(group[0].name)
        with tempfile.TemporaryDirectory(prefix="cerise-backup-") as temporary_name:
            backup_path = Path(temporary_name, "backup")

            def replace_first_disk() -> None:
                if source is not RecoverySource.SURVIVOR:
                    shutil.rmtree(directory.data_directory)
                if source is RecoverySource.BACKUP:
                    restore_backup(backup_path, directory)

            if source is RecoverySource.BACKUP:
                create_backup(directory, backup_path)
            yield
            self.lose_and_recover(group, replace_first_disk, source is not RecoverySource.EMPTY)

    def lose_and_recover(
        self, group: list[Node], replace_first_disk: Callable[[], None], has_copy: bool
    ) -> None:
        """Kill `group`, delete every disk but the first, and return once the region serves."""
        cluster, region = self._cluster, group[0].region_index
        self.record_export(region)
        cluster.kill_node(*(node.name for node in group))
        replace_first_disk()
        for node in group[1:]:
            shutil.rmtree(cluster.get_node_directory(node.name).data_directory)
        # The command would start them in the background, where they would outlive a killed run.
        for node in group:
            cluster.start_node(node.name, wait=False)
        name, options = group[0].name, []
        if cluster.alliance.find_standby(region) is not None:
            options = ["--from", name] if has_copy else ["--discard-log"]
        result = self.recover_region(
            region, lambda: read_command_result(self.start_command(region, *options))
        )
        if result.error is None and result.source_node != (name if has_copy else None):
            failure = f"the recovery beside {name} started from {result.source_node}"
            self._observations.recovery_failures.append(failure)

    def record_export(self, region: int) -> None:
        self._run_call(self._reader.record_export(region), CALL_TIMEOUT_SECONDS)

    def recover_region(
        self, region: int, run_command: Callable[[], CommandResult]
    ) -> CommandResult:
        """Call `run_command` while the control room reads its settings, and record the result."""
        call = self._recover_and_read_settings(region, run_command)
        result, observations = self._run_call(call, CALL_TIMEOUT_SECONDS), self._observations
        failures, name = observations.recovery_failures, observations.topology.regions[region].name
        if result.error is not None:
            failures.append(f"the recovery of {name} failed: {result.error}")
        if result.unconfirmed_lines:
            failures.append(f"the recovery left {result.unconfirmed_lines} unconfirmed")
        for shift in result.accepted_shifts:
            marker, number = divmod(parse_shift_id(shift.id)[1], 2**32)
            if marker == observations.marker:
                observations.recovery_accepted_numbers.append(number)
        return result

    def start_command(self, region: int, *options: str) -> subprocess.Popen[bytes]:
        name = self._observations.topology.regions[region].name
        command = [sys.executable, "-P", "-m", "cerise", "region", "recover", name, "--confirm"]
        command += ["--cluster", str(self._cluster.path), "--wait", _RECOVERY_TIMEOUT, *options]
        pipe = subprocess.PIPE
        return subprocess.Popen([*command, "--format", "json"], stdout=pipe, stderr=pipe)

    async def _recover_and_read_settings(
        self, region: int, run_command: Callable[[], CommandResult]
    ) -> CommandResult:
        # It starts first, so that no later change overwrites a lost one before it is read.
        reading = asyncio.create_task(self._control_room.read_latest_settings(region))
        result = await asyncio.to_thread(run_command)
        if result.error is None:
            await reading
        reading.cancel()
        return result
