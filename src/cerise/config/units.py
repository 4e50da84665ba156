"""Parsers and formatters for power, durations and times as users type them."""

import re
import time
from datetime import UTC, datetime
from decimal import Decimal

from cerise.errors import InputError

MAX_POWER_KW = 2**31 - 1
_MAX_DURATION_SECONDS = 100 * 365 * 86_400
_NUMBER = r"(?:\d{1,30}(?:\.\d{0,30})?|\.\d{1,30})"
_KW_BY_UNIT = {"w": Decimal("0.001"), "kw": Decimal(1), "mw": Decimal(1000), "gw": Decimal(10**6)}
_SECONDS_BY_UNIT = {"ms": 0.001, "s": 1, "min": 60, "m": 60, "h": 3600, "d": 86_400}
_DURATION_TERM = rf"({_NUMBER})\s*({'|'.join(_SECONDS_BY_UNIT)})\s*"
# `datetime.fromisoformat` alone reads 14.30 as 0.3 s after 14:00, and takes any separator.
_TIME_PATTERN = re.compile(
    r"(\d{4}-\d\d-\d\d|\d{8})"
    r"([T ]\d\d((:?)\d\d(\4\d\d([.,]\d+)?)?)?( ?(Z|[+-]\d\d(:?[0-5]\d)?))?)?"
)


def convert_to_kw(power_kw: Decimal, description: str, *, allow_zero: bool) -> int:
    """Return `power_kw` as an integer in range. `description` starts the error message."""
    if not power_kw.is_finite() or power_kw > MAX_POWER_KW:
        raise InputError(f"{description} is out of range; use at most {MAX_POWER_KW} kW")
    if power_kw < 0 or (power_kw == 0 and not allow_zero):
        raise InputError(f"{description} is too low; use at least {int(not allow_zero)} kW")
    if power_kw != power_kw.to_integral_value():
        raise InputError(f"{description} is not a whole number of kW; round it to 1 kW")
    return int(power_kw)


def parse_power_kw(text: str, *, allow_zero: bool = False) -> int:
    """Return the kilowatts in `text`, such as `300MW` or `1.5 gw`. The unit is required."""
    match = re.fullmatch(rf"([+-]?{_NUMBER})\s*([kmg]?w)", text.strip().lower())
    if match is None:
        raise InputError(
            f"power={text!r} is not a number with a unit (W, kW, MW or GW); "
            "write for example 300MW or 1.5MW"
        )
    power_kw = Decimal(match[1]) * _KW_BY_UNIT[match[2]]
    return convert_to_kw(power_kw, f"power={text!r}", allow_zero=allow_zero)


def format_power(power_kw: int) -> str:
    """Return `power_kw` without rounding, in MW from 1000 kW."""
    return f"{power_kw} kW" if abs(power_kw) < 1000 else f"{Decimal(power_kw) / 1000} MW"


def parse_duration_seconds(text: str) -> float:
    """Return the seconds in `text`, such as `15m` or `1h30m`. Units: ms, s, m, min, h, d."""
    normalized = text.strip().lower()
    if re.fullmatch(f"(?:{_DURATION_TERM})+", normalized) is None:
        raise InputError(
            f"duration={text!r} is not a number with a unit (ms, s, m, h or d); "
            "write for example 15m or 1h30m"
        )
    terms = re.findall(_DURATION_TERM, normalized)
    seconds = float(sum(float(number) * _SECONDS_BY_UNIT[unit] for number, unit in terms))
    if seconds > _MAX_DURATION_SECONDS:
        raise InputError(f"duration={text!r} is out of range; use at most 100 years")
    return seconds


def parse_time_seconds(text: str, now_seconds: float | None = None) -> float:
    """Return the Unix time of `now`, `+10m`, `-1h` or an RFC 3339 time with an offset."""
    normalized = text.strip().upper()
    if now_seconds is None:
        now_seconds = time.time()
    if normalized == "NOW":
        return now_seconds
    if normalized.startswith(("+", "-")):
        offset_seconds = parse_duration_seconds(text.strip()[1:])
        return now_seconds + (offset_seconds if normalized[0] == "+" else -offset_seconds)
    try:
        if _TIME_PATTERN.fullmatch(normalized) is None:
            raise ValueError(text)
        moment = datetime.fromisoformat(normalized)
    except ValueError:
        raise InputError(
            f"time={text!r} is neither RFC 3339 nor relative; "
            "write for example 2030-01-31T14:05:00Z, +10m or now"
        ) from None
    if moment.tzinfo is None:
        raise InputError(f"time={text!r} has no UTC offset; append Z or an offset such as +01:00")
    return moment.timestamp()


def format_time(unix_seconds: float) -> str:
    """Return `unix_seconds` in RFC 3339, in UTC and to the second."""
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
