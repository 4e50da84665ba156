"""What the operators read in a run: the event feed, the stored shifts and the settlement totals."""

import asyncio
from functools import partial
from pathlib import Path

import numpy as np

from cerise.bench.faults.control_room import create_client, retry_call
from cerise.bench.load.record import STORED_DTYPE, Observations, Rows, concatenate_rows, select_rows
from cerise.client import AsyncClient
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import Status
from cerise.protocol.control import ListShifts, ShiftFilter, ShiftPage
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

    async def read_settlement(self, window: range) -> list[float]:
        """Return each operator's settled MWh in `window`."""
        topology = self._observations.topology
        period = ShiftFilter(start_interval=window.start, end_interval=window.stop)
        energies_mwh = [0.0] * len(topology.operators)
        for index in range(len(topology.operators)):
            async with create_client(self._directory, TokenRole.OPERATOR, index) as client:
                for region in topology.regions:
                    totals = await retry_call(partial(client.read_totals, region.name, period))
                    energies_mwh[index] += sum(total.energy_mwh for total in totals)
        return energies_mwh

    async def record_peer_acceptances(self, source: int) -> None:
        """Note which shifts of the stopped region `source` its neighbors list as accepted."""
        observations, topology = self._observations, self._observations.topology

        for index, direction in enumerate(topology.list_directions()):
            if direction.source != source:
                continue
            owner_index = direction.owner_index
            async with create_client(self._directory, TokenRole.CONTROL, owner_index) as client:
                # Unlike an export, a listing does not await the outcomes of the stopped region.
                channel = client._get_channel(direction.destination)
                page = ShiftPage(b"", b"", has_more=True)
                while page.has_more:
                    call = ListShifts(filter=ShiftFilter(direction=index), cursor=page.next_cursor)
                    timeout_seconds = client.timeout_seconds
                    page = await retry_call(partial(channel.call, call, ShiftPage, timeout_seconds))
                    rows = np.frombuffer(page.rows, STORED_DTYPE)
                    is_own = (rows["marker"] == observations.marker) & (rows["source"] == source)
                    numbers = rows["number"][is_own & (rows["status"] == Status.ACCEPTED)]
                    observations.peer_accepted_numbers.update(numbers.tolist())

    async def read_shifts(self) -> Rows:
        """Return the run's shifts, refused ones included, as their source regions list them."""
        observations, topology = self._observations, self._observations.topology

        async def read_pages(client: AsyncClient, region: str) -> list[Rows]:
            pages = []
            async for page in client.scan_shifts(region, ShiftFilter(include_refused=True)):
                rows = np.frombuffer(page, STORED_DTYPE)
                pages.append(select_rows(rows, rows["marker"] == observations.marker))
            return pages

        async def read_region(region: str) -> list[Rows]:
            pages = []
            for index in range(len(topology.operators)):
                async with create_client(self._directory, TokenRole.OPERATOR, index) as client:
                    pages += await retry_call(partial(read_pages, client, region))
            return pages

        regions = await asyncio.gather(*(read_region(region.name) for region in topology.regions))
        return concatenate_rows([page for pages in regions for page in pages], STORED_DTYPE)
