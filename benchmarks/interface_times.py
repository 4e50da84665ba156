"""Times the clients, the HTTP API and the commands on small and large inputs.

python benchmarks/interface_times.py [SHIFT_COUNT]

It starts a three-region cluster, and prints each time with a count of the results. It also runs on
release 0.2.0, selected with PYTHONPATH.
"""

import asyncio
import http.client
import json
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.client import AsyncClient, Client, Shift, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole

TOPOLOGY = """
region = [{ name = "north" }, { name = "central" }, { name = "south" }]
line = [
    { name = "north-central", regions = ["north", "central"], limit_mw = 2000000 },
    { name = "central-south", regions = ["central", "south"], limit_mw = 2000000 },
]
operator = [{ name = "small" }, { name = "large" }, { name = "other" }, { name = "web" }]
training = { enabled = false }
"""
SMALL, LARGE, OTHER, WEB = range(4)
START = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=2)
INTERVAL = timedelta(minutes=5)
generator = random.Random(1)


def create_requests(count: int, is_flexible: bool = False) -> list[ShiftRequest]:
    """Return requests with random powers and windows, over one line or two."""
    requests = []
    for _ in range(count):
        start = START + generator.randrange(144) * INTERVAL
        requests.append(
            ShiftRequest(
                source="north",
                destination=generator.choice(("central", "south")),
                power_kw=generator.randint(2, 2000),
                start=start,
                end=start + generator.randint(1, 24) * INTERVAL,
                min_power_kw=1 if is_flexible else None,
                latest_start=start + 12 * INTERVAL if is_flexible else None,
            )
        )
    return requests


def report_time(
    name: str, action: Callable[..., object], repeat_count: int, prepare: Callable = tuple
) -> None:
    """Print the median time of `action(*prepare())`, and what its calls returned."""
    durations, results = [], Counter()
    for _ in range(repeat_count):
        arguments = prepare()
        start_time = time.perf_counter()
        result = action(*arguments)
        durations.append(time.perf_counter() - start_time)
        if isinstance(result, Shift):
            result = [result]
        results.update(
            (each.reason or each.status for each in result)
            if isinstance(result, list)
            else [str(result)]
        )
    print(f"{name:42} {1000 * statistics.median(durations):9.2f} ms  {dict(results)}", flush=True)


def get_token(cluster: LocalCluster, operator_index: int, role: TokenRole = TokenRole.SITE) -> str:
    return load_default_token(cluster.path, cluster.alliance, role, operator_index)


def measure_batches(name: str, request_shifts: Callable, shift_count: int) -> None:
    for size, repeat_count in ((1, 200), (100, 30), (10_000, 3), (shift_count, 1)):
        report_time(
            f"{name}, batch of {size}",
            request_shifts,
            repeat_count,
            lambda size=size: (create_requests(size),),
        )


def measure_blocking_client(cluster: LocalCluster, shift_count: int) -> None:
    with Client(cluster.alliance, get_token(cluster, LARGE)) as client:
        measure_batches("Client", client.request_shifts, shift_count)
        report_time("Client, list_shifts", lambda: len(client.list_shifts().shifts), 3)
        for count in (12, 288):
            report_time(
                f"Client, list_lines of {count} intervals",
                lambda count=count: len(client.list_lines(None, count).lines),
                20,
            )
    with Client(cluster.alliance, get_token(cluster, SMALL)) as client:
        ids = [shift.id for shift in client.request_shifts(create_requests(100))]
        report_time("Client, get_shift", lambda: client.get_shift(ids[0], "north"), 200)
        report_time("Client, get_shift without source", lambda: client.get_shift(ids[0]), 200)
        report_time("Client, cancel_shift", lambda: client.cancel_shift(ids.pop(), "north"), 90)
    with (
        Client(cluster.alliance, get_token(cluster, OTHER)) as client,
        ThreadPoolExecutor(32) as executor,
    ):
        report_time(
            "Client, 10000 singles on 32 threads",
            lambda requests: list(executor.map(client.request_shift, requests)),
            1,
            lambda: (create_requests(10_000),),
        )


def measure_async_client(cluster: LocalCluster, shift_count: int) -> None:
    client = AsyncClient(cluster.alliance, get_token(cluster, OTHER))

    async def request_concurrently(requests: list[ShiftRequest]) -> list[Shift]:
        return await asyncio.gather(*map(client.request_shift, requests))

    with asyncio.Runner() as runner:
        run = runner.get_loop().run_until_complete
        measure_batches("AsyncClient", lambda each: run(client.request_shifts(each)), shift_count)
        report_time(
            "AsyncClient, 10000 flexible",
            lambda requests: run(client.request_shifts(requests)),
            3,
            lambda: (create_requests(10_000, is_flexible=True),),
        )
        for count in (100, 1000, 10_000):
            report_time(
                f"AsyncClient, gather of {count}",
                lambda requests: run(request_concurrently(requests)),
                3,
                lambda count=count: (create_requests(count),),
            )
        run(client.close())


def measure_http(cluster: LocalCluster) -> None:
    gateway = cluster.alliance.list_nodes(Role.GATEWAY, 0)[0]
    context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
    connection = http.client.HTTPSConnection(gateway.host, gateway.http_port, context=context)
    tokens = {index: get_token(cluster, index) for index in (LARGE, WEB)}

    def send_request(path: str, body: bytes | None = None, operator_index: int = WEB) -> bytes:
        headers = {"Authorization": f"Bearer {tokens[operator_index]}"}
        connection.request("GET" if body is None else "POST", path, body, headers)
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{path}: {response.read()!r}")
        return response.read()

    def create_items(count: int) -> list[dict]:
        return [
            {
                "id": each.id,
                "destination": each.destination,
                "power_kw": each.power_kw,
                "start": each.start.isoformat(),
                "duration_seconds": (each.end - each.start).seconds,
            }
            for each in create_requests(count)
        ]

    def count_accepted(*arguments) -> str:
        return f"{send_request(*arguments).count(b'accepted')} accepted"

    def list_all_shifts() -> int:
        count, cursor = 0, ""
        while cursor is not None:
            page = json.loads(send_request(f"/v1/shifts?cursor={cursor}", None, LARGE))
            count, cursor = count + len(page["shifts"]), page.get("next_cursor")
        return count

    report_time(
        "HTTP, one shift",
        count_accepted,
        200,
        lambda: ("/v1/shifts", json.dumps(create_items(1)[0]).encode()),
    )
    for size in (10, 1000):
        report_time(
            f"HTTP, batch of {size}",
            count_accepted,
            30,
            lambda size=size: (
                "/v1/shift-batches",
                json.dumps({"shifts": create_items(size)}).encode(),
            ),
        )
    (item,) = create_items(1)
    send_request("/v1/shifts", json.dumps(item).encode())
    report_time("HTTP, lookup", lambda: count_accepted(f"/v1/shifts/{item['id']}"), 200)
    report_time("HTTP, list of all shifts", list_all_shifts, 3)
    report_time("HTTP, 1000 events", lambda: count_accepted("/v1/events"), 20)
    for count in (12, 288):
        path = f"/v1/lines?interval_count={count}"
        report_time(
            f"HTTP, lines of {count} intervals",
            lambda path=path: send_request(path).count(b"free_kw"),
            20,
        )


def measure_commands(cluster: LocalCluster, shift_count: int) -> None:
    def run_command(text: str) -> str:
        arguments = text.split()
        if not text.startswith("--"):
            arguments += ["--cluster", str(cluster.path)]
        command = [sys.executable, "-m", "cerise", *arguments]
        result = subprocess.run(command, stdout=subprocess.PIPE, cwd=cluster.path, check=True)
        return f"{len(result.stdout.splitlines())} lines"

    request = "shift request --from north --to south --power 1MW --start +9h --duration 15m"
    limit = "line set-limit north-central --from north --limit"
    events = f"events --operator large --limit {shift_count}"
    for name, text, repeat_count in (
        ("--version", "--version", 5),
        ("shift request", request, 5),
        ("line list", "line list", 5),
        ("line show, 24 hours", "line show north-central --duration 24h", 3),
        ("line set-limit", f"{limit} 1999GW", 3),
        ("line set-limit --preview --curtail", f"{limit} 1GW --preview --curtail", 1),
        ("shift list, small", "shift list --operator small", 3),
        ("shift list, large", "shift list --operator large", 1),
        ("shift list, large, JSON", "shift list --operator large --format json", 1),
        ("events, 1000", "events --operator large", 3),
        ("events, large", events, 1),
        ("shift export, small", "shift export --operator small", 3),
        ("shift export, all, CSV", "shift export", 1),
        ("shift export, all, Parquet", "shift export --output all.parquet", 1),
        ("shift export --summary", "shift export --summary --start now --duration 24h", 1),
    ):
        report_time(f"cerise {name}", lambda text=text: run_command(text), repeat_count)


def main() -> None:
    shift_count = int(sys.argv[1]) if len(sys.argv) > 1 else 100_000
    with tempfile.TemporaryDirectory() as directory:
        initialize_cluster(Path(directory) / "cluster", parse_topology(TOPOLOGY))
        with LocalCluster(Path(directory) / "cluster") as cluster:
            cluster.start()
            measure_blocking_client(cluster, shift_count)
            measure_async_client(cluster, shift_count)
            measure_http(cluster)
            measure_commands(cluster, shift_count)


if __name__ == "__main__":
    main()
