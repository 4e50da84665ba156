"""Reads the cluster's own account of its lines, as a client does."""

import time
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from cerise.client.blocking import Client
from cerise.config.alliance import load_alliance
from cerise.errors import UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.protocol.lines import find_direction

_TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.25


@dataclass(frozen=True)
class LineState:
    """Tables indexed by `[direction, interval - first_interval]`, over the whole horizon."""

    first_interval: int
    limits_kw: list[list[int]]
    booked_kw: list[list[int]]
    held_kw: list[list[int]]


def read_line_state(cluster_directory: Path) -> LineState:
    """Return every direction's state from the current interval on."""
    alliance = load_alliance(cluster_directory)
    token = load_default_token(cluster_directory, alliance, TokenRole.VIEWER)
    start = datetime.now(UTC)
    with Client(alliance, token, timeout_seconds=_TIMEOUT_SECONDS) as client:
        listing = client.list_lines(start, HORIZON_INTERVAL_COUNT + 1)
    for region, error in listing.unavailable_regions.items():
        raise UnavailableError(f"cannot read the lines of region {region}: {error}")
    lines = sorted(
        listing.lines, key=lambda line: find_direction(alliance.topology, line.line, line.source)
    )
    return LineState(
        int(start.timestamp()) // INTERVAL_SECONDS,
        [[interval.limit_kw for interval in line.intervals] for line in lines],
        [[interval.booked_kw for interval in line.intervals] for line in lines],
        [[interval.held_kw for interval in line.intervals] for line in lines],
    )


def wait_for_settled_lines(cluster_directory: Path) -> LineState:
    """Return the state once nothing is held and it has stopped changing, or after a timeout."""
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    state = read_line_state(cluster_directory)
    while True:
        time.sleep(_POLL_SECONDS)
        previous_state, state = state, read_line_state(cluster_directory)
        if (state == previous_state and not np.any(state.held_kw)) or time.monotonic() > deadline:
            return state
