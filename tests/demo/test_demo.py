"""The demonstration from start to end, and that its checks can fail."""

import tempfile
from pathlib import Path

import numpy as np
import pytest

from cerise.crypto.chunks import HEADER, ChunkKind
from cerise.demo.monitors import is_chunk_confidential
from cerise.demo.provisioning import REDUCED_SCALE
from cerise.demo.scenario import run_demo


def list_command_lines() -> list[bytes]:
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command_lines.append(path.read_bytes())
        except OSError:
            continue
    return command_lines


def test_demo_keeps_the_promises_and_leaves_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    narration: list[str] = []
    report = run_demo(8, REDUCED_SCALE, narration.append)
    assert [check.status for check in report.promises] == ["held"] * 5
    assert "replica" in report.killed_leader
    assert sum(line.startswith("FAULT") for line in narration) == 2
    assert list(tmp_path.iterdir()) == []
    assert not any(bytes(tmp_path) in command_line for command_line in list_command_lines())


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
