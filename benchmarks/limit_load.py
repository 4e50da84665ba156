"""Measure `cerise line load` with 48 hours of quarter hours for every direction.

Usage: python -m benchmarks.limit_load cluster|state [--regions N] [--lines N] [--loads N]

`cluster` times the command on local regions, while a site books shifts. `state` republishes
every 15 simulated minutes on scripted regions, and reports CPU time and the size of the settings.
"""

import argparse
import itertools
import json
import random
import statistics
import string
import tempfile
import threading
import time
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec

from cerise.client import Client, ShiftRequest
from cerise.config.units import format_time
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import INTERVAL_MS
from cerise.protocol.control import SetSchedule
from cerise.reservations.state.validation import check_change, check_limit_form
from tests.reservations.scripted import ScriptedGrid
from tests.support.clusters import issue_test_token, run_cerise_json, run_cluster

STEP_COUNT = 192


def format_topology(region_names: str, line_count: int) -> str:
    pairs = itertools.cycle(itertools.combinations(region_names, 2))
    tables = [f'[[region]]\nname = "{name}"\ngateway_count = 1' for name in region_names]
    tables += [
        f'[[line]]\nname = "line{index}"\nregions = {list(next(pairs))}\nlimit_mw = 400'
        for index in range(line_count)
    ]
    tables += [f'[[operator]]\nname = "owner-{name}"' for name in region_names]
    return "\n".join([*tables, "[training]\nenabled = false"])


def measure_cluster(region_names: str, line_count: int, load_count: int) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory, "grid"), format_topology(region_names, line_count)) as cluster,
        Client(cluster.alliance, issue_test_token(cluster)) as site,
    ):
        start = datetime.now(UTC) + timedelta(hours=1)
        window = {"start": start, "end": start + timedelta(minutes=5)}

        def book_shifts(stop_event: threading.Event, results: list[tuple[float, str]]) -> None:
            while not stop_event.wait(0.01):
                request = ShiftRequest(source="a", destination="b", power_kw=1, **window)
                start_seconds, status = time.monotonic(), site.request_shift(request).status
                results.append((time.monotonic() - start_seconds, status))

        def sum_terms() -> int:
            with Client(cluster.alliance, issue_test_token(cluster, TokenRole.VIEWER)) as viewer:
                regions = [viewer.get_health(name).replicas for name in region_names]
            return sum(max(each.term for each in replicas if each) for replicas in regions)

        topology, path = cluster.alliance.topology, Path(directory, "limits.csv")
        for is_loading in [False, True] * load_count:
            first_seconds = time.time() // 900 * 900
            times = [format_time(first_seconds + 900 * each) for each in range(STEP_COUNT + 1)]
            rows = [
                f"{line.line_name},{topology.regions[line.source].name},{step_start},{step_end},"
                f"{random.uniform(100, 400):.1f}\n"
                for line in topology.list_directions()
                for step_start, step_end in itertools.pairwise(times)
            ]
            path.write_text("line,from,start,end,limit_mw\n" + "".join(rows))
            stop_event, results, term_sum = threading.Event(), [], sum_terms()
            thread = threading.Thread(target=book_shifts, args=(stop_event, results))
            thread.start()
            start_seconds, status = time.monotonic(), "no load"
            try:
                if is_loading:
                    status = run_cerise_json("line", "load", "--cluster", cluster.path, path)[
                        "status"
                    ]
                else:
                    time.sleep(4)
            finally:
                seconds = time.monotonic() - start_seconds
                stop_event.set()
                thread.join()
            latencies_ms = [1000 * latency for latency, _ in results]
            report = {
                "status": status,
                "seconds": round(seconds, 2),
                "elections": sum_terms() - term_sum,
                "shifts": len(results),
                "not_accepted": sum(status != "accepted" for _, status in results),
                "median_ms": round(statistics.median(latencies_ms), 1),
                "max_ms": round(max(latencies_ms), 1),
            }
            print(json.dumps(report), flush=True)


def measure_state(load_count: int) -> None:
    grid = ScriptedGrid()
    owner, peer = grid.regions[:2]
    owner_times, peer_times = [], []
    for number in range(1, load_count + 1):
        grid.time_ms += 3 * INTERVAL_MS
        for region in grid.regions:
            region.commit()
        starts = range(grid.time_ms // INTERVAL_MS, 2**32, 3)[:STEP_COUNT]
        steps = tuple((start, start + 3, random.randrange(100_000, 400_000)) for start in starts)
        change = SetSchedule(
            change_id=uuid.uuid4().hex, direction=0, actor="", reason="", steps=steps, cap=True
        )
        start_seconds = time.thread_time()
        check_limit_form(change)
        check_change(change, owner.machine.lines)
        owner.commit(changes=[change])
        owner_times.append(time.thread_time() - start_seconds)
        chunk, start_seconds = owner.create_chunk(peer), time.thread_time()
        peer.commit(chunks=[chunk])
        peer_times.append(time.thread_time() - start_seconds)
        grid.exchange_messages()
        if number in (96, 7 * 96, 30 * 96, load_count):
            owner_size, peer_size = (
                len(msgspec.msgpack.encode(each.machine.line_replication.create_image()))
                for each in (owner, peer)
            )
            report = {
                "days": number / 96,
                "owner_ms": round(1000 * statistics.median(owner_times[-96:]), 2),
                "peer_ms": round(1000 * statistics.median(peer_times[-96:]), 2),
                "owner_bytes": owner_size,
                "peer_bytes": peer_size,
            }
            print(json.dumps(report), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=["cluster", "state"])
    parser.add_argument("--regions", type=int, default=6)
    parser.add_argument("--lines", type=int, default=127)
    parser.add_argument("--loads", type=int, help="default: 3, or for `state` those of a year")
    arguments = parser.parse_args()
    if arguments.subject == "cluster":
        measure_cluster(
            string.ascii_lowercase[: arguments.regions], arguments.lines, arguments.loads or 3
        )
    else:
        measure_state(arguments.loads or 365 * 96)


if __name__ == "__main__":
    main()
