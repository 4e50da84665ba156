"""The disk and clock faults reach the functions that the servers call."""

import os
import subprocess
import sys
import threading
import time

import pytest

from cerise.bench.faults.hooks import STARTUP_DIRECTORY, Switch, map_switches

PROGRAM = """
import sys, time
from pathlib import Path
from cerise.raft.storage.directory import MemberDirectory
from tests.raft.test_write_queue import WriteQueue, create_parts, write_parts

queue = WriteQueue()
directory = MemberDirectory(Path(sys.argv[-1], "data"))
directory.create()
start = time.monotonic()
directory.write_file("state", 0, b"data")
middle = time.monotonic()
with (directory.path / "log-file").open("wb") as file:
    assert write_parts(queue, file.fileno(), create_parts(8)) == [0]
print(time.time(), min(middle - start, time.monotonic() - middle))
"""


@pytest.fixture
def tmp_path(tmp_path):
    (tmp_path / "north-replica-0").mkdir()
    return tmp_path / "north-replica-0"


def run_with_switch(tmp_path, switch, value, program=PROGRAM):
    map_switches(tmp_path)[switch] = value
    paths = filter(None, (os.environ.get("PYTHONPATH"), str(STARTUP_DIRECTORY)))
    return subprocess.run(
        [sys.executable, "-c", program, "node", "run", str(tmp_path)],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
        capture_output=True,
        text=True,
    )


def test_clock_offset_moves_the_wall_clock(tmp_path):
    result = run_with_switch(tmp_path, Switch.CLOCK_OFFSET_SECONDS, -86_400)
    assert float(result.stdout.split()[0]) == pytest.approx(time.time() - 86_400, abs=600)


def test_write_delay_slows_snapshots_and_the_log(tmp_path):
    result = run_with_switch(tmp_path, Switch.WRITE_DELAY_SECONDS, 0.2)
    assert float(result.stdout.split()[1]) >= 0.2


def test_hung_disk_blocks_writes_until_it_is_released(tmp_path):
    release = threading.Timer(2, map_switches(tmp_path).__setitem__, (Switch.IS_DISK_HUNG, 0))
    release_time = time.time() + 2
    release.start()
    result = run_with_switch(tmp_path, Switch.IS_DISK_HUNG, 1)
    assert float(result.stdout.split()[0]) >= release_time


def test_full_disk_fails_writes(tmp_path):
    assert "No space left on device" in run_with_switch(tmp_path, Switch.IS_DISK_FULL, 1).stderr


def test_faulty_operator_can_start(tmp_path):
    directory = tmp_path / "operator-alder"
    directory.mkdir()
    program = "from cerise.crypto.precompile import compile_kernels; compile_kernels()"

    assert run_with_switch(directory, Switch.IS_UPLOAD_CORRUPT, 1, program).returncode == 0
