"""The ports of local clusters avoid the kernel's ephemeral range."""

from pathlib import Path

import pytest

from cerise.cluster import ports


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_range"),
    [
        ("32768\t60999\n", range(10_000, 32_768)),
        (None, range(10_000, 32_768)),
        ("15000\t64000\n", range(10_000, 15_000)),
        ("1024\t40000\n", range(40_001, 65_536)),
        ("10000\t65535\n", range(1024, 10_000)),
        ("1024\t65535\n", range(10_000, 65_536)),
    ],
)
def test_allocated_ports_avoid_the_ephemeral_range_where_possible(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ephemeral_range, expected_range
) -> None:
    path = tmp_path / "ip_local_port_range"
    if ephemeral_range is not None:
        path.write_text(ephemeral_range)
    monkeypatch.setattr(ports, "_EPHEMERAL_RANGE_PATH", path)
    # A private cursor, because clusters of other tests use the machine's.
    monkeypatch.setattr(ports.os, "access", lambda *_arguments: False)
    monkeypatch.setattr(ports.tempfile, "gettempdir", lambda: str(tmp_path))
    monkeypatch.setattr(ports, "get_bind_error", lambda _host, _port: None)

    assert sorted(ports.allocate_ports(len(expected_range) - 1) + ports.allocate_ports(1)) == list(
        expected_range
    )
