"""Requests that show whether a cluster serves."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.client import Client, Shift, ShiftRequest
from cerise.config.alliance import load_alliance
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from tests.support.clusters import wait_until

TWO_REGIONS = ("north", "south")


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
    """Return the first decision that does not depend on how fast this machine is."""

    def request_once() -> Shift | None:
        start = datetime.now(UTC) + start_delay
        request = ShiftRequest(
            source=source,
            destination=destination,
            power_kw=power_kw,
            start=start,
            end=start + timedelta(hours=1),
        )
        shift = client.request_shift(request)
        return None if shift.reason in ("timeout", "region_unreachable", "contended") else shift

    shift = wait_until(request_once)
    assert shift is not None
    return shift
