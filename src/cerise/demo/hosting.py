"""One operator's site plans a job into another operator's sink, and both export the bill."""

import asyncio
import time
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

import numpy as np

from cerise.client import AsyncClient, SinkOffer
from cerise.config.alliance import Alliance
from cerise.config.units import format_power
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.learning.history.series import Series, SeriesKind
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import get_interval_start
from cerise.site.controller import Site, get_home_region
from cerise.site.forecasts import ForecastSource
from cerise.site.setpoints import Setpoint
from cerise.site.settings import Job, SiteSettings
from cerise.site.simulator import MAX_SITE_COUNT, issue_identities
from cerise.site.view import AllianceView

_SINK_NAME = "hall-1"
_POWER_KW = 2000
_HOME_PRICE, _SINK_PRICE = 180.0, 42.5
# After the load generator's intervals, and within the time in which no share applies.
_LEAD_HOURS = 5
_POLL_SECONDS = 0.1


async def _ignore_setpoints(_setpoints: list[Setpoint]) -> None:
    """The site has no equipment."""


async def run_hosted_job(path: Path, alliance: Alliance, narrate: Callable[[str], None]) -> None:
    def connect_operator(role: TokenRole, index: int) -> AsyncClient:
        return AsyncClient(alliance, load_default_token(path, alliance, role, index))

    view, names = AllianceView(alliance), [each.name for each in alliance.topology.operators]
    # No simulated site has this number.
    (identity,) = issue_identities(path, alliance, [MAX_SITE_COUNT])
    buyer_index = read_unverified_principal(identity.token).operator_index
    owner_index = (buyer_index + 1) % len(names)
    home = get_home_region(alliance, identity.token)
    region = view.list_destinations(home)[0]
    start_seconds = (int(time.time()) // 3600 + _LEAD_HOURS) * 3600
    start = get_interval_start(start_seconds // INTERVAL_SECONDS)
    end = start + timedelta(hours=1)

    offer = SinkOffer(power_kw=10 * _POWER_KW, start=start, end=end, price=_SINK_PRICE)
    async with connect_operator(TokenRole.CONTROL, owner_index) as client:
        while (await client.change_sink(_SINK_NAME, region, offer)).status == "pending":
            await asyncio.sleep(_POLL_SECONDS)
    narrate(
        f"{names[owner_index]} offers {format_power(offer.power_kw)} of its sink {_SINK_NAME} in "
        f"{region}, at {_SINK_PRICE:g} EUR/MWh"
    )

    values = np.full(24, _HOME_PRICE)
    prices = Series(home, SeriesKind.PRICE, "EUR/MWh", start_seconds, 3600, values, home)
    settings = SiteSettings(
        kind="data_center",
        power_cap_kw=_POWER_KW,
        movable_kw=_POWER_KW,
        sinks={region: _SINK_NAME},
    )
    job = Job(
        name="render", energy_kwh=_POWER_KW, max_power_kw=_POWER_KW, release=start, deadline=end
    )
    async with Site(
        view,
        identity.token,
        settings,
        prices=ForecastSource(lambda _: {home: prices}, INTERVAL_SECONDS, is_meter=False),
        meter=ForecastSource(lambda _: {}, INTERVAL_SECONDS, is_meter=True),
        apply_setpoints=_ignore_setpoints,
    ) as site:
        site.replace_jobs([job], start_seconds)
        setpoint = (await site.decide_interval(start_seconds)).setpoint
    hosted_kw = round(sum(load.power_kw for load in setpoint.remote_loads))
    narrate(
        f"{identity.name} pays {_HOME_PRICE:g} EUR/MWh in {home}, and plans "
        f"{format_power(hosted_kw)} of its job in {_SINK_NAME}"
    )

    for index in (buyer_index, owner_index):
        async with connect_operator(TokenRole.OPERATOR, index) as client:
            rows = await client.settle_sinks(start, end, region, _SINK_NAME)
        narrate(
            f"{names[index]} exports {sum(row.energy_mwh for row in rows):g} MWh in {_SINK_NAME}, "
            f"for {sum(row.amount for row in rows):.2f} EUR"
        )
