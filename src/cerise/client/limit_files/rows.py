"""What the readers of all formats take and return."""

from dataclasses import dataclass
from typing import NamedTuple

from cerise.config.units import MAX_POWER_KW
from cerise.errors import InputError

# More than the most steps of every direction.
MAX_ROW_COUNT = 1_000_000


@dataclass(frozen=True)
class FileOptions:
    """What a file may leave open."""

    # For times without a UTC offset, and for the days of an A61 document.
    timezone: str | None = None
    # `dmy` or `mdy`.
    date_order: str | None = None
    # `point` or `comma`.
    decimal: str | None = None
    # The line that an A61 document applies to, if several join its areas.
    line: str | None = None


class FileRow(NamedTuple):
    """One limit. The times are Unix seconds, and `location` starts an error message."""

    direction: int
    start_seconds: int
    end_seconds: int
    limit_kw: int
    location: str
    document: str = ""
    revision: int = 0
    # The areas, and any single line between them, whose capacity an A61 series gives.
    border: str = ""


def round_limit(limit_kw: float, location: str) -> int:
    """Return `limit_kw` rounded down, apart from the error of its binary representation."""
    if not 0 <= limit_kw <= MAX_POWER_KW:
        raise InputError(
            f"{location}: the limit is missing or out of range; use 0 to {MAX_POWER_KW // 1000} MW"
        )
    return int(limit_kw + 1e-6)
