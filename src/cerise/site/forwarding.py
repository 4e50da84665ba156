"""Sends the site's total load to its own operator, however the readings entered its history."""

import asyncio
import contextlib
import math
import random
from dataclasses import replace

import msgspec
import numpy as np
import structlog

from cerise.errors import CeriseError, UnavailableError
from cerise.identity.principal import read_unverified_principal
from cerise.learning.history.series import Series, SeriesKind, sum_channels
from cerise.learning.history.store import HistoryStore
from cerise.rounds.distribution.readings import READINGS_PATH, STEP_SECONDS, Period, split_periods
from cerise.site.operator_link import connect_to_operator
from cerise.site.view import AllianceView

# The pause doubles from the first to the second with each exchange. The first readings of a new
# site thus appear at once, and a steady feed costs its operator four writes an hour.
_MIN_PAUSE_SECONDS = 1.0
_MAX_PAUSE_SECONDS = 900.0
_MAX_RETRY_SECONDS = 30.0
_TIMEOUT_SECONDS = 90.0
_MAX_RESPONSE_BYTES = 65_536
_logger = structlog.get_logger(__name__)


class ReadingForwarder:
    """Set `has_new_readings` to send sooner than the regular comparison would."""

    def __init__(self, view: AllianceView, token: str, store: HistoryStore) -> None:
        self._view = view
        self._store = store
        self._operator_index = read_unverified_principal(token).operator_index
        self.replace_token(token)
        self.has_new_readings = asyncio.Event()

    def replace_token(self, token: str) -> None:
        """Use `token`, which must be of the same site, from the next request."""
        self._headers = {"authorization": f"Bearer {token}"}

    async def run(self) -> None:
        """Forward until cancelled."""
        pause_seconds = retry_seconds = _MIN_PAUSE_SECONDS
        while True:
            self.has_new_readings.clear()
            try:
                await self.send_periods(await asyncio.to_thread(self._read_periods))
            except UnavailableError as error:
                _logger.warning("readings_not_forwarded", reason=str(error))
                await asyncio.sleep(retry_seconds * random.uniform(0.5, 1))
                retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
                continue
            except (CeriseError, msgspec.DecodeError) as error:
                _logger.error("readings_refused", reason=str(error))
            await asyncio.sleep(pause_seconds * random.uniform(0.9, 1))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_PAUSE_SECONDS - pause_seconds):
                    await self.has_new_readings.wait()
            pause_seconds = min(2 * pause_seconds, _MAX_PAUSE_SECONDS)
            retry_seconds = _MIN_PAUSE_SECONDS

    async def send_periods(self, periods: dict[str, Period]) -> None:
        """Upload those of `periods` whose digest the operator lacks."""
        if not periods:
            return
        connection = await connect_to_operator(self._view, self._operator_index, _TIMEOUT_SECONDS)

        async def call_operator(body: bytes | None) -> bytes:
            response = await connection.fetch(
                READINGS_PATH, self._headers, _MAX_RESPONSE_BYTES, _TIMEOUT_SECONDS, body
            )
            if response.error or response.status != 200:
                is_temporary = response.error or response.status >= 500
                message = response.error or response.body.decode(errors="replace")
                raise (UnavailableError if is_temporary else CeriseError)(message)
            return response.body

        with contextlib.closing(connection):
            digests = msgspec.json.decode(await call_operator(None), type=set[str])
            if missing := [period for digest, period in periods.items() if digest not in digests]:
                await call_operator(msgspec.json.encode(missing))

    def _read_periods(self) -> dict[str, Period]:
        meters: list[Series] = [
            replace(series, channel=summary.name)
            for summary in self._store.list_series(SeriesKind.LOAD)
            if summary.unit == "kW" and (series := self._store.find_series(summary.name))
        ]
        if not meters:
            return {}
        total = sum_channels("", meters)
        step_seconds = math.gcd(total.interval_seconds, total.first_start)
        total = total.resample(STEP_SECONDS if step_seconds % STEP_SECONDS else step_seconds)
        presences = [replace(each, values=np.isfinite(each.values) * 1.0) for each in meters]
        counts = sum_channels("", presences).resample(total.interval_seconds).values
        return split_periods(total, replace(total, values=np.where(counts > 0, counts, np.nan)))
