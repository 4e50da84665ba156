"""The options with which `shift`, `line` and `events` find a cluster and a token."""

import asyncio
import contextlib
import functools
import math
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar

import click

from cerise.cli.common import cluster_option, format_option
from cerise.client import AsyncClient
from cerise.config.alliance import Alliance, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.config.topology import Topology
from cerise.config.units import format_time, parse_duration_seconds, parse_time_seconds
from cerise.errors import AuthorizationError, InputError, UnknownNameError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import MAX_TOKEN_LENGTH, TokenRole
from cerise.paths import path_exists
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import MAX_INTERVAL, parse_start_seconds

REFUSED_EXIT_CODE = 3
_MANIFEST_ROLES = (TokenRole.VIEWER, TokenRole.CONTROL, TokenRole.OPERATOR, TokenRole.SITE)

_Result = TypeVar("_Result")


class ClusterAccess:
    """A manifest, and either an explicit token or the tokens in the cluster directory."""

    def __init__(
        self, directory: Path, token: str | None, operator: str | None, timeout_seconds: float
    ) -> None:
        self.alliance = load_alliance(directory)
        self._is_refreshed = False
        self._directory = directory
        self._token = token
        self._timeout_seconds = timeout_seconds
        self._operator_index: int | None = None
        if operator is not None:
            try:
                self._operator_index = self.alliance.topology.get_operator_index(operator)
            except UnknownNameError:
                self._operator_index = self.topology.get_operator_index(operator)

    @property
    def topology(self) -> Topology:
        """The first use asks a gateway for a newer manifest, in which a name may mean more."""
        if not self._is_refreshed:
            self._is_refreshed = True
            # The caller may have an event loop.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(asyncio.run, self._refresh_manifest()).result()
        return self.alliance.topology

    def find_token(self, *roles: TokenRole, owner_index: int | None = None) -> str:
        """Return the explicit token, or the stored one of the first role that has one."""
        if self._token is not None:
            return self._token
        operator_index = owner_index if self._operator_index is None else self._operator_index
        *preferred_roles, last_role = roles
        for role in preferred_roles:
            with contextlib.suppress(AuthorizationError):
                return load_default_token(self._directory, self.alliance, role, operator_index)
        return load_default_token(self._directory, self.alliance, last_role, operator_index)

    def list_tokens(self, role: TokenRole) -> list[tuple[int | None, str]]:
        """Return (None, the selected token), or else each operator's index and stored token."""
        tokens: list[tuple[int | None, str]] = []
        if self._token is None and self._operator_index is None:
            for index in range(len(self.topology.operators)):
                with contextlib.suppress(AuthorizationError):
                    tokens.append((index, self.find_token(role, owner_index=index)))
        return tokens or [(None, self.find_token(role))]

    def list_departed_operators(self, role: TokenRole) -> list[int]:
        """Return the operators whose stored token `list_tokens` omits because they have left."""
        if self._token is not None or self._operator_index is not None:
            return []
        directory = ClusterDirectory(self._directory)
        return [
            index
            for index, operator in enumerate(self.topology.operators)
            if not operator.active and path_exists(directory.get_token_path(operator.name, role))
        ]

    def create_client(self, token: str, *, is_site_daemon: bool = False) -> AsyncClient:
        client = AsyncClient(
            self._directory,
            token,
            timeout_seconds=self._timeout_seconds,
            is_site_daemon=is_site_daemon,
        )
        client.adopt_alliance(self.alliance)
        return client

    def adopt_alliance(self, alliance: Alliance) -> None:
        """Switch to a client's manifest if its revision is higher."""
        if alliance.revision > self.alliance.revision:
            self.alliance = alliance

    async def _refresh_manifest(self) -> None:
        """Try each stored token until a gateway accepts one, since any of them may have expired."""
        tokens: dict[str, None] = {}
        for role in _MANIFEST_ROLES:
            with contextlib.suppress(AuthorizationError):
                tokens[self.find_token(role)] = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_seconds):
                for token in tokens:
                    with contextlib.suppress(AuthorizationError, InputError):
                        client = self.create_client(token)
                        if await client.refresh_manifest():
                            self.adopt_alliance(client.alliance)
                            return

    def run_client(
        self,
        token: str,
        use: Callable[[AsyncClient], Awaitable[_Result]],
        *,
        is_site_daemon: bool = False,
    ) -> _Result:
        """Return `await use(client)` for a new client."""
        # Not the task's result, whose repr Python 3.11 builds when it restores the SIGINT handler.
        results: list[_Result] = []

        async def run() -> None:
            async with self.create_client(token, is_site_daemon=is_site_daemon) as client:
                results.append(await use(client))
                self.adopt_alliance(client.alliance)

        asyncio.run(run())
        return results[0]


def access_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add the options, and pass them to `function` as its first argument, a ClusterAccess."""

    @cluster_option
    @click.option(
        "--token",
        envvar="CERISE_TOKEN",
        show_envvar=True,
        help="Access token. Default: the one that the directory holds for this command.",
    )
    @click.option("--token-file", type=click.File("rb"), help="Read the token from this file.")
    @click.option("--operator", help="Use this operator's token from the directory.")
    @click.option("--timeout", default="5s", show_default=True, help="How long to keep retrying.")
    @format_option
    @functools.wraps(function)
    def run_command(
        cluster_directory: Path,
        token: str | None,
        token_file: Any,
        operator: str | None,
        timeout: str,
        **options: Any,
    ) -> None:
        if token_file is not None:
            token = token_file.read(2 * MAX_TOKEN_LENGTH).decode("utf-8-sig", "replace")
        if token is not None and operator is not None:
            raise InputError("--operator selects a stored token; omit it, or omit the token")
        timeout_seconds = parse_duration_seconds(timeout)
        function(ClusterAccess(cluster_directory, token, operator, timeout_seconds), **options)

    return run_command


def window_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add --start, --end and --duration, for `parse_window`."""
    for name, description in (
        ("--duration", "Length of the window, such as 15m or 1h30m."),
        ("--end", "End of the window, instead of --duration."),
        ("--start", "RFC 3339 time, or now, +10m or -1h for the start of that 5-minute interval."),
    ):
        function = click.option(name, help=description)(function)
    return function


def parse_window(
    start: str | None,
    end: str | None,
    duration: str | None,
    now_seconds: float | None = None,
    parse_seconds: Callable[[str, float | None], float] = parse_start_seconds,
) -> tuple[datetime | None, datetime | None]:
    """Return the start and the end that were given. A duration counts from `start` or from now."""
    if end is not None and duration is not None:
        raise InputError("--end and --duration exclude each other; pass one of them")
    start_seconds = parse_seconds(start or "now", now_seconds)
    end_seconds = None if end is None else parse_seconds(end, now_seconds)
    if duration is not None:
        end_seconds = start_seconds + parse_duration_seconds(duration)
    if end_seconds is not None and end_seconds <= start_seconds and (start or duration):
        raise InputError("the window is empty; end it after its start")
    return (
        None if start is None and duration is None else _convert_time(start_seconds),
        None if end_seconds is None else _convert_time(end_seconds),
    )


def parse_interval_range(
    start: str | None, end: str | None, duration: str | None
) -> tuple[datetime, int]:
    """Return the start and the interval count of a listing."""
    start_time, end_time = parse_window(start or "now", end, duration or (None if end else "1h"))
    if start_time is None or end_time is None:
        raise RuntimeError("parse_window dropped a bound that it was given")
    first_interval = int(start_time.timestamp() // INTERVAL_SECONDS)
    return start_time, math.ceil(end_time.timestamp() / INTERVAL_SECONDS) - first_interval


def parse_change_window(
    start: str | None, end: str | None, duration: str | None
) -> tuple[datetime | None, datetime | None]:
    """Return the exact bounds of a line change, which only its region can round safely."""
    now_seconds = time.time()
    start_time, end_time = parse_window(start, end, duration, now_seconds, parse_time_seconds)
    # The caller's present may be the region's future.
    return None if start_time == _convert_time(now_seconds) else start_time, end_time


def parse_moment(text: str) -> datetime:
    """Return the exact time that `text` names."""
    return _convert_time(parse_time_seconds(text))


@functools.lru_cache(maxsize=4096)
def format_moment(moment: datetime | None) -> str | None:
    return None if moment is None else format_time(moment.timestamp())


def report_unavailable_regions(errors: dict[str, str]) -> None:
    """Print on standard error which regions a result lacks."""
    for region, message in errors.items():
        print(f"error: region {region} is missing from the result: {message}", file=sys.stderr)


def _convert_time(unix_seconds: float) -> datetime:
    if not 0 <= unix_seconds <= MAX_INTERVAL * INTERVAL_SECONDS:
        raise InputError("the time is out of range; use a time from 1970 to 9998")
    return datetime.fromtimestamp(unix_seconds, UTC)
