"""Tells a region that has never started, and so has no shift, from one that is down.

A shift is accepted only after every other region of its route has committed a message from its
source, and its source one from each of them.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Alliance
from cerise.errors import UnavailableError
from cerise.protocol.control import LineReport


async def have_never_started(
    alliance: Alliance,
    region_indexes: Collection[int],
    read_report: Callable[[int], Awaitable[LineReport]],
) -> bool:
    """Return whether the other regions show that no shift has a route through `region_indexes`."""
    silent_indexes, heard_indexes = set(region_indexes), set[int]()

    async def ask_region(index: int) -> None:
        try:
            indexes = (await read_report(index)).heard_region_indexes
        except UnavailableError:
            indexes = None
        if indexes is None:
            silent_indexes.add(index)
        else:
            heard_indexes.update(indexes)

    others = set(alliance.list_joined_regions()) - silent_indexes
    tasks = [asyncio.create_task(ask_region(index)) for index in others]
    try:
        for next_reply in asyncio.as_completed(tasks):
            await next_reply
            if heard_indexes & silent_indexes:
                return False
    finally:
        await cancel_tasks(tasks)
    # Two silent neighbors could have shifts that nobody else knows.
    lines = alliance.topology.lines
    has_silent_line = any(silent_indexes.issuperset(line.region_indexes) for line in lines)
    return bool(others - silent_indexes) and not has_silent_line
