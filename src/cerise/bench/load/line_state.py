"""Reads the cluster's own account of its lines, as a client does."""

import time
from datetime import UTC, datetime
from pathlib import Path

from cerise.bench.load.record import LineState
from cerise.client.blocking import Client
from cerise.config.alliance import load_alliance
from cerise.errors import UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.protocol.lines import find_direction

_TIMEOUT_SECONDS = 120.0


def get_interval_time(interval: int) -> datetime:
    return datetime.fromtimestamp(interval * INTERVAL_SECONDS, UTC)


def read_line_state(cluster_directory: Path, intervals: range | None = None) -> LineState:
    """Return every direction's state in `intervals`, by default the whole horizon."""
    current = int(time.time()) // INTERVAL_SECONDS
    intervals = intervals or range(current, current + HORIZON_INTERVAL_COUNT + 1)
    alliance = load_alliance(cluster_directory)
    token = load_default_token(cluster_directory, alliance, TokenRole.VIEWER)
    with Client(alliance, token, timeout_seconds=_TIMEOUT_SECONDS) as client:
        listing = client.list_lines(get_interval_time(intervals.start), len(intervals))
    for region, error in listing.unavailable_regions.items():
        raise UnavailableError(f"cannot read the lines of region {region}: {error}")
    lines = sorted(
        listing.lines, key=lambda line: find_direction(alliance.topology, line.line, line.source)
    )
    return LineState(
        intervals.start,
        [[interval.limit_kw for interval in line.intervals] for line in lines],
        [[interval.booked_kw for interval in line.intervals] for line in lines],
        [[interval.held_kw for interval in line.intervals] for line in lines],
    )
