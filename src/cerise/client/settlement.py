"""The settlement summary of a period, from the regions' totals."""

import math
from collections import defaultdict
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from cerise.client.async_client import AsyncClient
from cerise.client.export import SHIFT_SCHEMA, ExportQuery, list_region_names
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.protocol.changes import convert_to_interval
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.control import RouteTotal, ShiftFilter
from cerise.protocol.lines import get_operator_name
from cerise.protocol.shifts import get_interval_start

SUMMARY_SCHEMA = pa.schema(
    {
        "operator": pa.string(),
        "source": pa.string(),
        "destination": pa.string(),
        "shift_count": pa.int64(),
        "energy_mwh": pa.float64(),
        "cancelled_mwh": pa.float64(),
        "replaced_mwh": pa.float64(),
        "held_mwh": pa.float64(),
        "overlap_mwh": pa.float64(),
    },
    metadata=SHIFT_SCHEMA.metadata,
)
# The fields of `protocol.sinks.SinkSettlement`.
SINK_SCHEMA = pa.schema(
    {
        **dict.fromkeys(("sink", "region", "owner", "contract", "operator"), pa.string()),
        "site_index": pa.int32(),
        "day": pa.date32(),
        "energy_mwh": pa.float64(),
        "amount": pa.float64(),
    },
    metadata=SHIFT_SCHEMA.metadata,
)
_ENERGY_NAMES = [name for name in SUMMARY_SCHEMA.names if name.endswith("_mwh")]


class EnergySummary:
    """Shift counts and MWh by operator, source and destination."""

    def __init__(self) -> None:
        # The values from `shift_count` on that add up to each row.
        self._parts: dict[tuple[int, int, int], list[tuple[float, ...]]] = defaultdict(list)

    async def add_region(
        self, client: AsyncClient, region: str, direction: int | None, query: ExportQuery
    ) -> None:
        """Add the region's own shifts, or those on its `direction`, that the client may read.

        Totals cover whole intervals. An interval that the period cuts needs its shifts.
        """

        async def read_totals(shift_filter: ShiftFilter) -> list[RouteTotal]:
            totals = await client.read_totals(region, shift_filter)
            return [total for total in totals if query.source_index in (None, total.source)]

        outer = query.create_summary_filter(direction)
        inner = msgspec.structs.replace(
            outer,
            start_interval=convert_to_interval("start", query.start, round_up=True),
            end_interval=convert_to_interval("end", query.end, round_up=False),
        )
        totals = await read_totals(outer)
        for total in totals:
            key = (total.operator_index, total.source, total.destination)
            self._parts[key].append((total.shift_count, *[0] * len(_ENERGY_NAMES)))
        for total in totals if inner == outer else await read_totals(inner):
            key = (total.operator_index, total.source, total.destination)
            self._parts[key].append((0, *(getattr(total, name) for name in _ENERGY_NAMES)))
        cut_intervals = {
            outer.start_interval if outer.start_interval != inner.start_interval else None,
            inner.end_interval if outer.end_interval != inner.end_interval else None,
        }
        for interval in filter(None, cut_intervals):
            await self._add_cut_interval(client, region, direction, query, interval)

    async def _add_cut_interval(
        self,
        client: AsyncClient,
        region: str,
        direction: int | None,
        query: ExportQuery,
        interval: int,
    ) -> None:
        start, end = get_interval_start(interval), get_interval_start(interval + 1)
        query = replace(
            query, start=max(start, query.start or start), end=min(end, query.end or end)
        )
        try:
            async for page in client.scan_pages(region, query.create_summary_filter(direction)):
                rows, energies_mwh = query.measure_page(page)
                operators = rows["site_key"].astype(int) >> SITE_INDEX_BITS
                packed = (operators << 8 | rows["source"]) << 8 | rows["destination"]
                keys, indexes = np.unique(packed, return_inverse=True)
                sums = (np.bincount(indexes, each) for each in energies_mwh)
                for key, *sums_mwh in zip(keys.tolist(), *sums, strict=True):
                    group = (key >> 16, key >> 8 & 0xFF, key & 0xFF)
                    self._parts[group].append((0, *sums_mwh))
        except InputError as error:
            raise InputError(
                f"the period cuts the 5-minute interval from {start.isoformat()}: {error}"
            ) from None

    def create_table(self, topology: Topology) -> pa.Table:
        """Return the groups that have a shift, with SUMMARY_SCHEMA. Energy is rounded to 1 Wh."""
        region_names, rows = list_region_names(topology), []
        for (operator_index, *regions), parts in sorted(self._parts.items()):
            shift_count, *energies_mwh = map(math.fsum, zip(*parts, strict=True))
            names = (
                get_operator_name(topology, operator_index),
                *(region_names[x] for x in regions),
            )
            values = (*names, int(shift_count), *(round(each, 6) for each in energies_mwh))
            rows.append(dict(zip(SUMMARY_SCHEMA.names, values, strict=True)))
        return pa.Table.from_pylist(rows, SUMMARY_SCHEMA)
