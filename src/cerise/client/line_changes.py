"""Completes line changes, and loads the schedules of many directions."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from cerise.config.topology import Topology
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.protocol.changes import LineChange, OnExcess, ScheduleChange
from cerise.protocol.lines import LineChangeResult, LoadResult, get_direction_names

POLL_SECONDS = 0.25
# In each region. A gateway serves 8 calls of an owner at once, and the others are for listings.
_CONCURRENT_CALL_COUNT = 6


class LineClient(Protocol):
    timeout_seconds: float

    async def change_line(self, line: str, source: str, change: LineChange) -> LineChangeResult: ...


class _WithdrawnFileError(InputError):
    def __init__(self, message: str, withdrawals: list[ScheduleChange]) -> None:
        super().__init__(message)
        self.withdrawals = withdrawals


async def repeat_change(
    client: LineClient, first_result: LineChangeResult, change: LineChange
) -> LineChangeResult:
    send_change = partial(client.change_line, first_result.line, first_result.source, change)
    return await repeat_call(send_change, first_result, client.timeout_seconds)


async def repeat_call(
    send_change: Callable[[], Awaitable[LineChangeResult]],
    first_result: LineChangeResult,
    timeout_seconds: float,
) -> LineChangeResult:
    """Repeat a change within `timeout_seconds`, while it awaits only other regions."""
    deadline_seconds, result = time.monotonic() + timeout_seconds, first_result
    while result.awaits_regions and time.monotonic() < deadline_seconds:
        await asyncio.sleep(POLL_SECONDS)
        result = await send_change()
    return replace(
        result, shift_count=first_result.shift_count, has_more_shifts=first_result.has_more_shifts
    )


def read_schedules(
    path: Path,
    topology: Topology,
    *,
    on_excess: OnExcess,
    preview: bool,
    reason: str,
    actor: str,
    **file_options: str | None,
) -> dict[int, ScheduleChange]:
    """Return the change of each direction in the file. `file_options` are a FileOptions' fields."""
    # They import NumPy and Arrow, which the client's other users do not need.
    from cerise.client.limit_files.reader import list_withdrawals, read_limit_file
    from cerise.client.limit_files.rows import FileOptions

    try:
        schedules = read_limit_file(path, topology, FileOptions(**file_options))
    except InputError as error:
        if not preview and (withdrawals := list_withdrawals(path)):
            raise _WithdrawnFileError(str(error), withdrawals) from None
        raise
    return {
        direction: replace(each, on_excess=on_excess, preview=preview, reason=reason, actor=actor)
        for direction, each in schedules.items()
    }


async def _record_withdrawals(
    withdrawals: list[ScheduleChange], topology: Topology, get_client: Callable[[int], LineClient]
) -> list[str]:
    """Send `withdrawals` to the caller's directions, and return the unavailable regions.

    A withdrawn document need not have a series that names its directions.
    """
    names_by_region = defaultdict(list)
    for direction in (*range(len(topology.list_directions())), *topology.list_interface_counters()):
        line, region, _ = get_direction_names(topology, direction)
        names_by_region[region].append((direction, line))

    async def send_withdrawals(region: str) -> str | None:
        try:
            for direction, line in names_by_region[region]:
                with contextlib.suppress(AuthorizationError):
                    for change in withdrawals:
                        # The region answers once it has committed the invalid change.
                        with contextlib.suppress(InputError):
                            await get_client(direction).change_line(line, region, change)
        except UnavailableError:
            return region
        return None

    return [*filter(None, await asyncio.gather(*map(send_withdrawals, names_by_region)))]


async def load_limit_file(
    read_file: Callable[[Topology], dict[int, ScheduleChange]],
    get_topology: Callable[[], Topology],
    get_client: Callable[[int], LineClient],
) -> tuple[LoadResult, dict[int, ScheduleChange]]:
    """Load the schedules of `read_file`, and return them too.

    The topology decides which counter a border names, and a preview may bring a newer one from the
    region that would apply the change. The file is then read again, before anything has changed.
    """
    while True:
        topology = get_topology()
        try:
            schedules = await asyncio.to_thread(read_file, topology)
        except _WithdrawnFileError as error:
            if regions := await _record_withdrawals(error.withdrawals, topology, get_client):
                raise UnavailableError(
                    f"{error}; {', '.join(regions)} did not record the withdrawal, so load it again"
                ) from None
            raise InputError(str(error)) from None
        loader = ScheduleLoader(topology, schedules, get_client)
        try:
            await loader.preview_schedules()
        except (AuthorizationError, InputError):
            if get_topology() == topology:
                raise
        if get_topology() == topology:
            return await loader.commit_schedules(), schedules


class ScheduleLoader:
    """Changes nothing unless every reachable region finds its directions valid and none refused."""

    def __init__(
        self,
        topology: Topology,
        schedules: dict[int, ScheduleChange],
        get_client: Callable[[int], LineClient],
    ) -> None:
        self._topology = topology
        self._schedules = schedules
        self._clients = {direction: get_client(direction) for direction in schedules}
        self._results: dict[int, LineChangeResult] = {}
        self._errors: dict[str, str] = {}

    async def preview_schedules(self) -> None:
        await self._run_step(self._schedules, self._preview_direction)

    async def commit_schedules(self) -> LoadResult:
        """Call this after `preview_schedules`."""
        is_refused = any(result.status == "refused" for result in self._results.values())
        if not (is_refused or any(each.preview for each in self._schedules.values())):
            previewed, self._results = list(self._results), {}
            await self._run_step(previewed, self._commit_direction, may_raise=False)
            waiting = [key for key, result in self._results.items() if result.awaits_regions]
            await asyncio.gather(*map(self._repeat_direction, waiting))
        results = [result for _, result in sorted(self._results.items())]
        statuses = {result.status for result in results}
        if "refused" in statuses:
            return LoadResult("refused", results, self._errors)
        is_pending = "pending" in statuses or bool(self._errors)
        return LoadResult("pending" if is_pending else "applied", results, self._errors)

    def _get_names(self, direction: int) -> tuple[str, str]:
        return get_direction_names(self._topology, direction)[:2]

    async def _send_change(self, direction: int, change: ScheduleChange) -> None:
        client = self._clients[direction]
        self._results[direction] = await client.change_line(*self._get_names(direction), change)

    async def _preview_direction(self, direction: int) -> None:
        change = self._schedules[direction]
        if not change.preview and change.on_excess == "curtail":
            # This only checks for errors, so the region need not look for the shifts to revoke.
            change = replace(change, on_excess="cap")
        await self._send_change(direction, replace(change, preview=True))

    async def _commit_direction(self, direction: int) -> None:
        await self._send_change(direction, self._schedules[direction])

    async def _repeat_direction(self, direction: int) -> None:
        client, result = self._clients[direction], self._results[direction]
        # The first result stays true: the region has the change.
        with contextlib.suppress(UnavailableError):
            self._results[direction] = await repeat_change(
                client, result, self._schedules[direction]
            )

    async def _run_step(
        self,
        directions: Iterable[int],
        send_direction: Callable[[int], Awaitable[None]],
        *,
        may_raise: bool = True,
    ) -> None:
        """Call `send_direction` for each direction, but for none of a region after its failure."""

        async def run_worker(region: str, remaining: Iterator[int]) -> None:
            for direction in remaining:
                if region in self._errors:
                    return
                try:
                    await send_direction(direction)
                except (AuthorizationError, InputError, UnavailableError) as error:
                    message = "{} from {}: {}".format(*self._get_names(direction), error)
                    self._errors.setdefault(region, message)
                    if may_raise and not isinstance(error, UnavailableError):
                        failures.append(type(error)(message))

        failures: list[Exception] = []
        directions_by_region = defaultdict(list)
        for direction in directions:
            directions_by_region[self._get_names(direction)[1]].append(direction)
        queues = {region: iter(each) for region, each in directions_by_region.items()}
        await asyncio.gather(
            *(run_worker(*each) for each in queues.items() for _ in range(_CONCURRENT_CALL_COUNT))
        )
        if failures:
            raise failures[0]
