"""The demonstration from start to end, and that its checks can fail."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from cerise.config.alliance import load_alliance
from cerise.config.topology_file import parse_topology
from cerise.crypto.chunks import HEADER, ChunkKind
from cerise.demo.monitors import is_chunk_confidential
from cerise.demo.provisioning import Scale, create_demo_cluster
from cerise.demo.scenario import run_demo
from cerise.rounds.operator.trainers import create_privacy_schedule
from tests.learning.operators import Operator
from tests.support.clusters import format_topology, wait_until

SETTINGS = """[sharing]
operator_percent = 50
[raft]
heartbeat_ms = 100
election_timeout_ms = 1000
[training]
period_seconds = 4
grace_seconds = 1
parameter_set = "insecure-test"
hidden_width = 8
"""
TOPOLOGY = parse_topology(format_topology(("north", "south"), operator_count=12, settings=SETTINGS))
SCALE = Scale(TOPOLOGY, 5, 12, 60)


def list_command_lines() -> list[bytes]:
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command_lines.append(path.read_bytes())
        except OSError:
            continue
    return command_lines


def test_every_generated_meter_trains(tmp_path: Path) -> None:
    topology = parse_topology(format_topology(operator_count=10, settings="[training]"))
    create_demo_cluster(tmp_path, Scale(topology, 3, 0, 0), 3600)
    schedule = create_privacy_schedule(load_alliance(tmp_path))

    operator = Operator(tmp_path / "nodes" / "operator-op0" / "data", schedule)

    assert len(operator.list_eligible()) == operator.charged.site_capacity == 3


def test_demo_keeps_the_promises_and_leaves_nothing() -> None:
    narration: list[str] = []
    report = run_demo(8, SCALE, narration.append)
    assert any("refused, line north-south has 80 MW free" in line for line in narration)
    assert any("as much as fits: accepted, 80 MW" in line for line in narration)
    first_start, later_start = (
        re.search(rf"south{terms}: accepted, 160 MW at (\S+)", "\n".join(narration))[1]
        for terms in ("", ", within two hours")
    )
    assert later_start != first_start
    assert any(line.endswith("plans 2 MW of its job in hall-1") for line in narration)
    assert sum(line.endswith("exports 2 MWh in hall-1, for 85.00 EUR") for line in narration) == 2
    assert [check.status for check in report.promises] == ["held"] * 5
    assert "a standby in south follows north" in narration
    assert "replica" in report.killed_leader
    assert sum(line.startswith("FAULT") for line in narration) == 2
    (path,) = (Path(line.rpartition(", in ")[2]) for line in narration if "processes" in line)
    assert not path.parent.exists()
    assert not any(bytes(path) in command_line for command_line in list_command_lines())


@pytest.mark.parametrize(
    ("kind", "holder_count", "magnitude", "expected"),
    [
        (ChunkKind.CONTRIBUTION, 1, 2**31, True),
        (ChunkKind.CONTRIBUTION, 1, 2**27, False),
        (ChunkKind.SUM, 10, 2**31, True),
        (ChunkKind.SUM, 9, 2**31, False),
    ],
)
def test_chunk_check_detects_plaintext_and_small_sums(
    kind: ChunkKind, holder_count: int, magnitude: int, expected: bool
) -> None:
    header = HEADER.pack(b"CRSC", 1, kind, 1, 2**holder_count - 1, 1, 1, bytes(32))
    body = np.random.default_rng(0).integers(-magnitude, magnitude, 16_000, np.int32)
    assert is_chunk_confidential(header + body.tobytes()) == expected


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_background_demo_ends_with_all_its_processes(tmp_path: Path, signal_number: int) -> None:
    program = (
        "import signal; signal.signal(signal.SIGINT, signal.SIG_IGN)\n"
        "from cerise.cli import demo; from tests.demo.test_demo import SCALE\n"
        "demo.choose_scale = lambda: SCALE; demo.command(['--duration', '600'])"
    )

    def count_processes(word: bytes = b"") -> int:
        return sum(bytes(tmp_path) in line and word in line for line in list_command_lines())

    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([sys.executable, "-c", program], env=environment) as process:
        try:
            wait_until(lambda: count_processes(b"\0bench\0"), 300)
            process.send_signal(signal_number)
            process.wait(60)
        finally:
            process.kill()

    wait_until(lambda: count_processes() == 0)
