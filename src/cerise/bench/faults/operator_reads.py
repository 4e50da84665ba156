"""What the operators read in a run: the event feed, the stored shifts and the settlement totals."""

import asyncio
from functools import partial
from pathlib import Path

import numpy as np

from cerise.bench.faults.control_room import create_client, retry_call
from cerise.bench.load.line_state import get_interval_time
from cerise.bench.load.record import (
    STORED_DTYPE,
    Observations,
    Rows,
    SinkReading,
    concatenate_rows,
    get_row_bytes,
    select_rows,
)
from cerise.client import AsyncClient
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.control import ShiftFilter
from cerise.protocol.shifts import parse_shift_id

_EVENT_POLL_SECONDS = 0.5


class OperatorReader:
    """Calls are repeated until they are answered, so the caller sets the timeout."""

    def __init__(self, cluster_directory: Path, observations: Observations) -> None:
        # Set once no shift of the run changes any more.
        self.is_settled = False
        self._directory = cluster_directory
        self._observations = observations

    async def follow_events(self, operator_index: int) -> None:
        """Read the operator's feed by its cursor, until it has every event of the settled run."""
        events = self._observations.events_by_operator.setdefault(operator_index, [])
        cursor = None
        async with create_client(self._directory, TokenRole.OPERATOR, operator_index) as client:
            while True:
                was_settled = self.is_settled
                batch = await retry_call(partial(client.read_events, cursor, limit=10_000))
                cursor = batch.cursor
                for event in batch.events:
                    marker, number = divmod(parse_shift_id(event.shift.id)[1], 2**32)
                    if marker != self._observations.marker:
                        continue
                    if event.attested_line is None:
                        events.append((number, event.shift.status == "accepted"))
                    else:
                        self._observations.attested_numbers.append(number)
                if not batch.has_more:
                    if was_settled and not batch.unavailable_regions:
                        return
                    await asyncio.sleep(_EVENT_POLL_SECONDS)

    async def record_settlement(self, window: range) -> None:
        """Read the settled MWh in `window`, of each operator and of each line direction."""
        observations, topology = self._observations, self._observations.topology

        async def sum_totals(client: AsyncClient, region: int, direction: int | None) -> float:
            selection = ShiftFilter(
                direction=direction, start_interval=window.start, end_interval=window.stop
            )
            name = topology.regions[region].name
            totals = await retry_call(partial(client.read_totals, name, selection))
            return sum(total.energy_mwh for total in totals)

        observations.first_settled_interval = window.start
        for index in range(len(topology.operators)):
            async with create_client(self._directory, TokenRole.OPERATOR, index) as client:
                regions = range(len(topology.regions))
                energies_mwh = [await sum_totals(client, region, None) for region in regions]
            observations.settled_mwh.append(sum(energies_mwh))
        for index, line in enumerate(topology.list_directions()):
            async with create_client(
                self._directory, TokenRole.CONTROL, line.owner_index
            ) as client:
                energy_mwh = await sum_totals(client, line.source, index)
            observations.settled_mwh_by_direction.append(energy_mwh)
        for index in range(len(topology.operators)) if observations.sink_name else ():
            await self._record_sink_settlement(index, window)

    async def _record_sink_settlement(self, reader_index: int, window: range) -> None:
        observations, topology = self._observations, self._observations.topology
        start, end = map(get_interval_time, (window.start, window.stop))
        async with create_client(self._directory, TokenRole.OPERATOR, reader_index) as client:
            rows = await retry_call(partial(client.settle_sinks, start, end))
        observations.sink_settlements += [
            SinkReading(
                topology.get_region_index(row.region),
                reader_index,
                topology.get_operator_index(row.operator) << SITE_INDEX_BITS | row.site_index,
                row.energy_mwh,
                row.amount,
            )
            for row in rows
            if row.sink == observations.sink_name
        ]

    async def record_export(self, region: int) -> None:
        """Keep what `region` exports of the run's shifts. A recovery must not change it."""
        rows = await self._read_region(region, ShiftFilter())
        self._observations.exports.append(get_row_bytes(rows).tobytes())

    async def read_shifts(self) -> Rows:
        """Return the run's shifts, refused ones included, as their source regions list them."""
        selection = ShiftFilter(include_refused=True)
        regions = range(len(self._observations.topology.regions))
        parts = await asyncio.gather(*(self._read_region(each, selection) for each in regions))
        return concatenate_rows(parts, STORED_DTYPE)

    async def _read_region(self, region: int, selection: ShiftFilter) -> Rows:
        observations, topology = self._observations, self._observations.topology

        async def read_pages(client: AsyncClient) -> list[Rows]:
            pages = []
            async for page in client.scan_shifts(topology.regions[region].name, selection):
                rows = np.frombuffer(page, STORED_DTYPE)
                pages.append(select_rows(rows, rows["marker"] == observations.marker))
            return pages

        pages = []
        for index in range(len(topology.operators)):
            async with create_client(self._directory, TokenRole.OPERATOR, index) as client:
                pages += await retry_call(partial(read_pages, client))
        return concatenate_rows(pages, STORED_DTYPE)
