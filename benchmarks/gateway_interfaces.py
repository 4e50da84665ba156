"""Times the export of millions of shifts on a new two-region cluster.

python benchmarks/gateway_interfaces.py [SHIFT_COUNT]
"""

import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np

from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Status
from cerise.protocol.records import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
)

OPERATOR_COUNT = 14
FRAME_SIZE = 1000
TOPOLOGY = f"""
region = [{{ name = "north" }}, {{ name = "south" }}]
line = [{{ name = "north-south", regions = ["north", "south"], limit_mw = 2000000 }}]
operator = [{", ".join(f'{{ name = "op{index}" }}' for index in range(OPERATOR_COUNT))}]
training = {{ enabled = false }}
"""
START = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=2)


def book_shifts(cluster: LocalCluster, operator_index: int, count: int) -> int:
    """Request `count` shifts of 1 kW for one hour, and return how many were accepted."""
    alliance, source = cluster.alliance, operator_index % 2
    gateway = alliance.list_nodes(Role.GATEWAY, source)[0]
    token = load_default_token(cluster.path, alliance, TokenRole.SITE, operator_index)
    operations = np.zeros(FRAME_SIZE, REQUEST_DTYPE)
    operations["power_kw"], operations["kind"] = 1, Kind.RESERVE
    operations["start_interval"] = START.timestamp() // INTERVAL_SECONDS
    operations["interval_count"], operations["destination"] = 12, 1 - source
    generator = np.random.default_rng(operator_index)
    connection = create_site_context(alliance).wrap_socket(
        socket.create_connection((gateway.host, gateway.port)),
        server_hostname=get_server_name(gateway),
    )
    accepted_count = 0
    with connection, connection.makefile("rb") as reader:

        def read_payload() -> bytes:
            return reader.read(wire.FRAME_HEADER.unpack(reader.read(wire.FRAME_HEADER.size))[0])

        connection.sendall(wire.encode_frame(wire.SiteFrame.HELLO, token.encode()))
        read_payload()
        for _ in range(-(-count // FRAME_SIZE)):
            random_bits = generator.integers(0, 2**62, FRAME_SIZE, np.uint64)
            operations["id_high"] = time.time_ns() // 10**6 << 16 | 0x7000 | random_bits >> 50
            operations["id_low"] = 1 << 63 | random_bits
            records = operations.view(np.uint8).reshape(FRAME_SIZE, -1)[
                :, : wire.REQUEST_RECORD.size
            ]
            connection.sendall(wire.encode_frame(wire.SiteFrame.REQUESTS, records.tobytes()))
            payload = b""
            while len(payload) < FRAME_SIZE * RESPONSE_DTYPE.itemsize:
                payload += read_payload()
            statuses = np.frombuffer(payload, RESPONSE_DTYPE)["status"]
            if np.any(statuses == Status.UNKNOWN):
                raise RuntimeError("a request was not decided in time; use a quieter machine")
            accepted_count += np.count_nonzero(statuses == Status.ACCEPTED)
    return accepted_count


def run_command(cluster: LocalCluster, *arguments: str) -> tuple[dict, float, int]:
    """Return the command's JSON document, its seconds and its peak MiB."""
    command = [sys.executable, "-m", "cerise", *arguments, "--cluster", str(cluster.path)]
    start_time = time.perf_counter()
    with subprocess.Popen([*command, "--format", "json"], stdout=subprocess.PIPE) as process:
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{arguments} failed: {output!r}")
    return msgspec.json.decode(output), time.perf_counter() - start_time, usage.ru_maxrss // 1024


def measure_export(cluster: LocalCluster, shift_count: int) -> None:
    with ThreadPoolExecutor(OPERATOR_COUNT) as executor:
        count = shift_count // OPERATOR_COUNT
        total = sum(
            executor.map(lambda index: book_shifts(cluster, index, count), range(OPERATOR_COUNT))
        )
    export = ("shift", "export", "--start", START.isoformat(), "--duration", "1h")
    for name, options in (
        ("a.parquet", ()),
        ("a.csv", ()),
        ("line.parquet", ("--line", "north-south")),
    ):
        path = cluster.path / name
        result, seconds, peak_mib = run_command(cluster, *export, *options, "--output", str(path))
        if result["row_count"] != total:
            raise RuntimeError(f"exported {result['row_count']} of {total} shifts")
        size_mb = path.stat().st_size / 1e6
        path.unlink()
        print(f"export of {total} to {name}: {seconds:.1f} s, {size_mb:.0f} MB, {peak_mib} MiB RSS")
    result, seconds, _ = run_command(cluster, *export, "--summary")
    if round(sum(row["energy_mwh"] for row in result["rows"]) * 1000) != total:
        raise RuntimeError("the summary does not add up")
    print(f"summary: {seconds:.1f} s; events: {run_command(cluster, 'events')[1]:.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        initialize_cluster(Path(directory) / "cluster", parse_topology(TOPOLOGY))
        with LocalCluster(Path(directory) / "cluster") as local_cluster:
            local_cluster.start()
            measure_export(local_cluster, int(sys.argv[1]) if len(sys.argv) > 1 else 10_000_000)
