"""Requests that show whether a cluster serves."""

import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.client import Client, Shift, ShiftRequest
from cerise.config.alliance import load_alliance
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole

TWO_REGIONS = ("north", "south")
_RECONNECTION_SECONDS = 5.0


def create_client(directory: Path) -> Client:
    alliance = load_alliance(directory)
    token = load_default_token(directory, alliance, TokenRole.SITE)
    return Client(alliance, token, timeout_seconds=30)


def request_shift(
    client: Client,
    source: str = "north",
    destination: str = "south",
    power_kw: int = 1000,
    start_delay: timedelta = timedelta(hours=1),
) -> Shift:
    """Send one request for an hour, and return its decision."""
    start = datetime.now(UTC) + start_delay
    request = ShiftRequest(
        source=source,
        destination=destination,
        power_kw=power_kw,
        start=start,
        end=start + timedelta(hours=1),
    )
    return client.request_shift(request)


def request_shift_after_outage(client: Client) -> Shift:
    """Return the first decision once the regions' streams have reconnected."""
    shift = request_shift(client)
    deadline = time.monotonic() + _RECONNECTION_SECONDS
    while shift.reason in ("timeout", "region_unreachable") and time.monotonic() < deadline:
        time.sleep(0.05)
        shift = request_shift(client)
    return shift
