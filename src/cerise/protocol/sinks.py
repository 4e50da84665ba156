"""Sinks as users see them. Clients and the HTTP API pass their own way to execute a call."""

from collections import Counter
from collections.abc import Awaitable
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Protocol, TypeVar

import msgspec

from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.protocol import control, sink_names
from cerise.protocol.changes import (
    LimitChange,
    LimitConfirmation,
    SinkOffer,
    convert_to_interval,
    encode_change,
)
from cerise.protocol.codes import INTERVAL_MS, SINK_COUNTER_BASE
from cerise.protocol.lines import (
    LineChangeResult,
    describe_result,
    get_operator_name,
    split_site_key,
)
from cerise.protocol.shifts import get_interval_start
from cerise.protocol.times import AwareTime

# A spreadsheet reads no such text as a formula.
CONTRACT_PATTERN = "([A-Za-z0-9][A-Za-z0-9 ._:/#-]{0,63})?"
_FIRST_DAY = date(1970, 1, 1)

SinkChange = SinkOffer | LimitConfirmation
_Result = TypeVar("_Result")


class RegionCaller(Protocol):
    """Executes a call in the region of the sinks."""

    def __call__(
        self, call: control.ControlCall, result_type: type[_Result], /
    ) -> Awaitable[_Result]: ...


class SinkPeriod(msgspec.Struct, frozen=True, gc=False):
    """A time in which the offer and its use are constant. `price` is for each MWh."""

    start: AwareTime
    end: AwareTime
    power_kw: int
    reserved_kw: int
    free_kw: int
    price: float


class SinkStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One sink. An `unconfirmed` one takes no shifts until its owner confirms `recovery_epoch`."""

    sink: str
    region: str
    owner: str
    # Those who may book it, besides the owner. It is empty if all may.
    operators: list[str]
    contract: str
    # The times at which something is offered or reserved.
    periods: list[SinkPeriod]
    unconfirmed: bool
    recovery_epoch: int
    # For the owner, `operator/site_index` of each site that has yet to acknowledge a revocation.
    unacknowledged_sites: list[str]


class SinkListing(msgspec.Struct, frozen=True):
    """The sinks that could be read, and the error of each region that did not answer."""

    sinks: list[SinkStatus]
    unavailable_regions: dict[str, str] = {}


class SinkSettlement(msgspec.Struct, frozen=True, gc=False):
    """What one site has reserved of one sink on one UTC day, and owes its owner."""

    sink: str
    region: str
    owner: str
    contract: str
    operator: str
    site_index: int
    day: date
    energy_mwh: float
    amount: float


def _encode_price(price: float) -> int:
    scaled = Decimal(str(price)) * control.PRICE_SCALE
    if not abs(price) * control.PRICE_SCALE <= control.MAX_PRICE or scaled % 1:
        bound = control.MAX_PRICE // control.PRICE_SCALE
        raise InputError(
            f"price={price} is invalid; use -{bound} to {bound}, with at most 3 decimals"
        )
    return int(scaled)


def encode_sink_change(topology: Topology, name: str, change: SinkChange) -> control.LineChange:
    counter = sink_names.compute_counter(name)
    if isinstance(change, LimitConfirmation):
        return encode_change(topology, counter, change)
    fields = {x: getattr(change, x) for x in LimitChange.__struct_fields__ if x != "limit_kw"}
    limit = encode_change(topology, counter, LimitChange(limit_kw=change.power_kw, **fields))
    indexes = tuple(sorted({*map(topology.get_operator_index, change.operators or ())}))
    return control.OfferSink(
        **msgspec.structs.asdict(limit),
        name=sink_names.normalize_name(name),
        operator_indexes=None if change.operators is None else indexes,
        contract=change.contract,
        price=None if change.price is None else _encode_price(change.price),
    )


async def change_sink(
    execute: RegionCaller, topology: Topology, region_index: int, name: str, change: SinkChange
) -> LineChangeResult:
    """Return a result whose `line` is the sink, and whose two ends are its region."""
    call, region = encode_sink_change(topology, name, change), topology.regions[region_index].name
    result = await execute(call, control.ChangeResult)
    return describe_result(
        topology, call, result, (sink_names.normalize_name(name), region, region)
    )


async def list_sinks(
    execute: RegionCaller,
    topology: Topology,
    region_index: int,
    start: datetime | None,
    interval_count: int,
) -> list[SinkStatus]:
    """Return the region's sinks that the token's operator owns or may book."""
    start_interval = convert_to_interval("start", start, round_up=False)
    reports: list[control.SinkReport] = []
    name: str | None = ""
    while name is not None:
        call = control.ListSinks(
            start_interval=start_interval, interval_count=interval_count, first_name=name
        )
        page = await execute(call, control.SinkPage)
        reports, name = reports + page.sinks, page.next_name
    return [_describe_sink(topology, region_index, report) for report in reports]


async def read_sink(
    execute: RegionCaller, name: str, start_interval: int, interval_count: int
) -> control.SinkReport:
    """Return one sink, or raise InputError unless the token's operator may book it."""
    name = sink_names.normalize_name(name)
    call = control.ListSinks(
        start_interval=start_interval, interval_count=interval_count, first_name=name
    )
    reports = (await execute(call, control.SinkPage)).sinks
    if not reports or reports[0].name != name:
        raise InputError(f"sink={name!r} is not offered to you there; see `cerise sink list`")
    return reports[0]


def _describe_sink(topology: Topology, region_index: int, report: control.SinkReport) -> SinkStatus:
    periods = [
        SinkPeriod(
            get_interval_start(each.start_interval),
            get_interval_start(each.end_interval),
            each.limit_kw,
            each.reserved_kw,
            0 if report.unconfirmed else max(each.limit_kw - each.reserved_kw, 0),
            each.price / control.PRICE_SCALE,
        )
        for each in report.periods
    ]
    sites = (split_site_key(topology, key) for key in report.unacknowledged_site_keys)
    return SinkStatus(
        sink=report.name,
        region=topology.regions[region_index].name,
        owner=get_operator_name(topology, report.owner_index),
        operators=[get_operator_name(topology, index) for index in report.operator_indexes],
        contract=report.contract,
        periods=periods,
        unconfirmed=report.unconfirmed,
        recovery_epoch=report.recovery_epoch,
        unacknowledged_sites=["{}/{}".format(*site) for site in sites],
    )


def create_settlement_filter(
    name: str | None, start: datetime, end: datetime | None
) -> control.ShiftFilter:
    """Both times are rounded down to an interval, so that adjacent periods add up."""
    end_interval = convert_to_interval("end", end, round_up=False)
    return control.ShiftFilter(
        direction=SINK_COUNTER_BASE if name is None else sink_names.compute_counter(name),
        start_interval=convert_to_interval("start", start, round_up=False),
        end_interval=end_interval,
        end_time_ms=end_interval and end_interval * INTERVAL_MS,
    )


async def settle_sinks(
    execute: RegionCaller, topology: Topology, region_index: int, shift_filter: control.ShiftFilter
) -> list[SinkSettlement]:
    """Return the settlement of the token's operator in the region, as an owner and as a buyer.

    Sums are exact until they are rounded to 6 decimals, so both parties get the same figures.
    """
    energies = Counter[tuple[str, int, str, int, int]]()
    amounts = Counter[tuple[str, int, str, int, int]]()
    page = control.ShiftPage(b"", b"", has_more=True)
    while page.has_more:
        call = control.SettleSinks(filter=shift_filter, cursor=page.next_cursor)
        page = await execute(call, control.ShiftPage)
        for total in page.sink_totals:
            key = total.name, total.owner_index, total.contract, total.site_key, total.day
            energies[key] += total.energy_kw_ms
            amounts[key] += total.energy_kw_ms * total.price
    settlements = []
    for key, energy_kw_ms in sorted(energies.items()):
        name, owner_index, contract, site_key, day = key
        settlements.append(
            SinkSettlement(
                name,
                topology.regions[region_index].name,
                get_operator_name(topology, owner_index),
                contract,
                *split_site_key(topology, site_key),
                _FIRST_DAY + timedelta(day),
                round(energy_kw_ms / control.KW_MS_PER_MWH, 6),
                round(amounts[key] / (control.KW_MS_PER_MWH * control.PRICE_SCALE), 6),
            )
        )
    return settlements
