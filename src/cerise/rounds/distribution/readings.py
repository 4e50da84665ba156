"""How a site's readings reach its own operator's history.

Neither side records what was sent. The site compares digests of both stores and sends the periods
that differ, so it resumes after an outage, a lost answer or a restored disk on either side.
"""

import asyncio
import base64
import hashlib
import time
from dataclasses import replace
from typing import Annotated, Literal

import msgspec
import numpy as np

from cerise.errors import AuthorizationError, CeriseError, InputError
from cerise.identity.principal import Principal, TokenRole
from cerise.learning.history.privacy_ids import FORWARDED_NAME_PREFIX
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import CHUNK_SECONDS, HistoryStore
from cerise.transport.http.messages import Request, Response

READINGS_PATH = "/v1/readings"
# Finer readings are averaged.
STEP_SECONDS = 300
# Two years.
PERIOD_COUNT = 27
MAX_UPLOAD_BYTES = 3 << 20
MAX_POWER_KW = 1e8
# The uploads of this period share a transaction.
_BATCH_SECONDS = 1.0
# The bits of a NaN that no arithmetic yields. Release 0.3.0 reads it as any missing value.
_INCOMPLETE_BITS = 0x7FF8_0000_0000_0001


class Period(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Mean power in kW from Unix time `start`, as little-endian float64. NaN is missing.

    The NaN of _INCOMPLETE_BITS erases a stored value, since only some of the meters have one.
    """

    start: Annotated[int, msgspec.Meta(multiple_of=STEP_SECONDS)]
    interval_seconds: Literal[300, 600, 900, 1200, 1800, 3600]
    values: bytes


_upload_decoder = msgspec.json.Decoder(
    Annotated[list[Period], msgspec.Meta(max_length=PERIOD_COUNT)]
)
_Upload = tuple[list[Series], asyncio.Future[CeriseError | None]]


def get_forwarded_range() -> tuple[int, int]:
    """Return the start and end of the last PERIOD_COUNT periods of CHUNK_SECONDS."""
    end = (int(time.time()) // CHUNK_SECONDS + 1) * CHUNK_SECONDS
    return end - PERIOD_COUNT * CHUNK_SECONDS, end


def split_periods(series: Series, coverage: Series | None = None) -> dict[str, Period]:
    """Return, by a digest of its times and values, each forwarded period that has readings.

    `coverage` has the grid of `series`, and is not NaN wherever any meter has a value.
    """
    periods = {}
    first_start, end = get_forwarded_range()
    first_start = max(first_start, series.first_start - series.first_start % CHUNK_SECONDS)
    for start in range(first_start, min(end, series.end), CHUNK_SECONDS):
        covered = (coverage or series).select_range(start, start + CHUNK_SECONDS).trim_missing()
        if len(covered.values):
            part = series.select_range(covered.first_start, covered.end)
            known = part.trim_missing()
            canonical = np.nan_to_num(known.resample(STEP_SECONDS).values.astype("<f4"), nan=np.inf)
            digest = hashlib.sha256(b"%d %b" % (known.first_start, canonical.tobytes())).digest()
            values = part.values.astype("<f8")
            values.view("<u8")[np.isnan(values) & ~np.isnan(covered.values)] = _INCOMPLETE_BITS
            periods[base64.b64encode(digest[:12]).decode()] = Period(
                part.first_start,
                part.interval_seconds,  # type: ignore[arg-type]
                values.tobytes(),
            )
    return periods


def _list_incomplete_masks(parts: list[Series]) -> list[Series]:
    return [
        replace(part, values=np.where(is_incomplete, 1.0, np.nan))
        for part in parts
        if (is_incomplete := part.values.view("<u8") == _INCOMPLETE_BITS).any()
    ]


def _format_series_name(principal: Principal) -> str:
    if principal.role is not TokenRole.SITE:
        raise AuthorizationError("only a site token can send readings")
    return f"{FORWARDED_NAME_PREFIX}{principal.site_index}"


def _decode_period(name: str, period: Period) -> Series:
    values = np.frombuffer(period.values, "<f8", len(period.values) // 8)
    series = Series(name, SeriesKind.LOAD, "kW", period.start, period.interval_seconds, values)
    start, end = get_forwarded_range()
    if series.first_start < start - CHUNK_SECONDS or series.end > end + CHUNK_SECONDS:
        raise InputError(f"the period from start={period.start} is not within the last two years")
    if len(period.values) % 8 or (np.abs(values) > MAX_POWER_KW).any():
        raise InputError(f"values must be float64 of at most {MAX_POWER_KW:g} kW")
    return series


class ReadingReceiver:
    """The operator's side. A site's token decides which one series it reads and writes."""

    def __init__(self, store: HistoryStore) -> None:
        self._store = store
        self._uploads: list[_Upload] = []
        self._has_uploads = asyncio.Event()

    async def handle_digests(self, request: Request[Principal]) -> Response:
        name = _format_series_name(request.principal)
        return Response(msgspec.json.encode(await asyncio.to_thread(self._list_digests, name)))

    async def handle_upload(self, request: Request[Principal]) -> Response:
        """Answer once all periods are durable. If one is refused, none is stored."""
        name = _format_series_name(request.principal)
        parts = [_decode_period(name, period) for period in request.parse_body(_upload_decoder)]
        result: asyncio.Future[CeriseError | None] = asyncio.Future()
        self._uploads.append((parts, result))
        self._has_uploads.set()
        if error := await asyncio.shield(result):
            raise error
        return Response(b"{}")

    async def run(self) -> None:
        """Store uploads until cancelled."""
        while await self._has_uploads.wait():
            self._has_uploads.clear()
            uploads, self._uploads = self._uploads, []
            errors = await asyncio.to_thread(self._store_uploads, [parts for parts, _ in uploads])
            for (_, result), error in zip(uploads, errors, strict=True):
                result.set_result(error)
            await asyncio.sleep(_BATCH_SECONDS)

    def _list_digests(self, name: str) -> list[str]:
        try:
            series = self._store.read_series(name, interval_seconds=STEP_SECONDS)
        except KeyError:
            return []
        return list(split_periods(series))

    def _store_uploads(self, uploads: list[list[Series]]) -> list[CeriseError | None]:
        """Store `uploads` together, or else each half, so that one refusal affects no other."""
        try:
            parts = [part for upload in uploads for part in upload]
            self._store.append_series(parts, replace_values=True, is_forwarded=True)
            if masks := _list_incomplete_masks(parts):
                self._store.erase_values(masks)
        except InputError as error:
            if len(uploads) > 1:
                middle = len(uploads) // 2
                return self._store_uploads(uploads[:middle]) + self._store_uploads(uploads[middle:])
            return [error]
        except CeriseError as error:
            return [error] * len(uploads)
        return [None] * len(uploads)
