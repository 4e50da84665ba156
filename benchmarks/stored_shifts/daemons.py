"""A worker process that lists stored shifts on the schedule of site daemons.

It checks the rows without decoding them, so that one process can stand for hundreds of daemons.
"""

import asyncio
import contextlib
import random
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.stored_shifts.generation import FIRST_DAEMON_SITE_INDEX, NORTH, compute_site_keys
from cerise.bench.load.generator import issue_site_tokens
from cerise.bench.workers import (
    WorkerProcess,
    exit_with_parent,
    receive_from_parent,
    send_to_parent,
)
from cerise.client.channel import RegionChannel
from cerise.client.manifest import ManifestTracker
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role, load_alliance
from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.wire import ShiftChange
from cerise.runtime.process import raise_file_limit
from cerise.site.controller import SHIFT_TIMEOUT_SECONDS
from cerise.site.shift_watch import ShiftWatch

_DAEMONS_PER_PROCESS = 750


class DaemonPlan(msgspec.Struct):
    cluster_directory: str
    site_keys: list[int]
    # Each site lists again at once.
    is_flood: bool


class Listing(msgspec.Struct):
    """`start` and `end` are monotonic times. `row_count` is None after a failure."""

    start: float
    end: float
    row_count: int | None


async def _count_shifts(channel: RegionChannel, site_key: int) -> int:
    parts, page = [], control.ShiftPage(b"", b"", has_more=True)
    while page.has_more:
        call = control.ListShifts(cursor=page.next_cursor)
        page = await channel.call(call, control.ShiftPage, SHIFT_TIMEOUT_SECONDS)
        parts.append(page.rows)
    rows = np.frombuffer(b"".join(parts), SHIFT_DTYPE)
    if (rows["site_key"] != site_key).any() or len(set(rows["id_low"].tolist())) < len(rows):
        raise RuntimeError(f"the listing of site_key={site_key} has a foreign or repeated shift")
    return len(rows)


async def _list_repeatedly(
    channel: RegionChannel,
    watch: ShiftWatch,
    site_key: int,
    is_flood: bool,
    listings: list[Listing],
) -> None:
    """List once in each interval, after a gap and after a failure."""
    due_time = time.monotonic() + random.uniform(0, 1 if is_flood else INTERVAL_SECONDS)
    watch.record_listing()
    while True:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(watch.wait_until_listing_is_due(), due_time - time.monotonic())
        watch.record_listing()
        start_time, row_count = time.monotonic(), None
        with contextlib.suppress(UnavailableError):
            row_count = await _count_shifts(channel, site_key)
        listings.append(Listing(start_time, time.monotonic(), row_count))
        watch.record_result(row_count is None)
        if is_flood:
            continue
        if row_count is None:
            due_time = time.monotonic() + watch.draw_retry_delay()
        elif due_time <= start_time:
            due_time += INTERVAL_SECONDS


async def _run_daemons(plan: DaemonPlan) -> None:
    path = Path(plan.cluster_directory)
    tracker = ManifestTracker(load_alliance(path), lambda: None, None)
    gateways = tracker.alliance.list_nodes(Role.GATEWAY, NORTH)
    tokens = issue_site_tokens(path, [site_key << 8 | NORTH for site_key in plan.site_keys])

    def connect_site(token: str) -> tuple[RegionChannel, ShiftWatch]:
        def handle_change(change: ShiftChange) -> None:
            # The stored shifts lack the daemons' mark, so they would count as another program's.
            watch.record_change(change & ~ShiftChange.UNMARKED_CHANGED)

        watch = ShiftWatch()
        return RegionChannel(gateways, tracker, token, lambda _: None, handle_change), watch

    sites, listings = [connect_site(token) for token in tokens.values()], []
    async with asyncio.TaskGroup() as group:
        for channel, _ in sites:
            group.create_task(channel.maintain_connection())
        while not all(channel.is_watching for channel, _ in sites):
            await asyncio.sleep(0.1)
        for site, site_key in zip(sites, plan.site_keys, strict=True):
            group.create_task(_list_repeatedly(*site, site_key, plan.is_flood, listings))
        # The first report means that all sites are connected. The parent asks for the others.
        while True:
            send_to_parent(listings)
            listings.clear()
            await asyncio.to_thread(receive_from_parent, bool)


def start_daemons(
    stack: contextlib.ExitStack,
    cluster: LocalCluster,
    count: int,
    busy_count: int,
    is_flood: bool = False,
) -> list[WorkerProcess]:
    """The first `busy_count` daemons list sites that have thousands of shifts."""
    indexes = np.arange(count)
    site_keys = compute_site_keys(indexes, FIRST_DAEMON_SITE_INDEX * (indexes >= busy_count))
    workers = []
    for start in range(0, count, _DAEMONS_PER_PROCESS):
        workers.append(stack.enter_context(WorkerProcess(f"{__package__}.daemons")))
        keys = site_keys[start : start + _DAEMONS_PER_PROCESS].tolist()
        workers[-1].send_message(DaemonPlan(str(cluster.path), keys, is_flood))
    for worker in workers:
        worker.receive_message(list[Listing])
    return workers


def collect_listings(workers: list[WorkerProcess]) -> list[Listing]:
    """Return the listings since the last call."""
    for worker in workers:
        worker.send_message(True)
    return [each for worker in workers for each in worker.receive_message(list[Listing])]


if __name__ == "__main__":
    exit_with_parent()
    raise_file_limit()
    uvloop.run(_run_daemons(receive_from_parent(DaemonPlan)))
