"""Local times. The rules come from the tzdata package, so no result depends on the host's files."""

import functools
import re
from datetime import datetime, timedelta, tzinfo
from importlib import resources
from zoneinfo import ZoneInfo

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.series import Timestamps

# Clocks change on a quarter hour.
_STEP_SECONDS = 900
_EPOCH = datetime(1970, 1, 1)


@functools.lru_cache
def load_timezone(name: str) -> tzinfo:
    """Return the zone of an IANA name in any letter case, or of an offset such as +10:00."""
    if re.fullmatch(r"[-+][01]\d(:?[0-5]\d)?", name):
        zone = datetime.fromisoformat(f"2000-01-01T00:00{name}").tzinfo
        assert zone is not None
        return zone
    package = resources.files("tzdata")
    for key in package.joinpath("zones").read_text().split():
        if key.lower() == name.lower():
            with package.joinpath(f"zoneinfo/{key}").open("rb") as file:
                return ZoneInfo.from_file(file, key)
    raise InputError(
        f"timezone={name!r} is unknown; use a name such as Europe/Berlin, or an offset "
        "such as +10:00"
    )


def convert_to_utc(local_seconds: Timestamps, name: str) -> list[Timestamps]:
    """Return the Unix times under the offset before a clock change, and under the one after it."""
    epoch = _EPOCH.replace(tzinfo=load_timezone(name))
    steps, indices = np.unique(local_seconds // _STEP_SECONDS, return_inverse=True)
    times = [epoch + timedelta(0, step * _STEP_SECONDS) for step in steps.tolist()]
    offsets = (
        np.array([time.replace(fold=fold).utcoffset() for time in times], "timedelta64[s]")
        for fold in (0, 1)
    )
    return [local_seconds - each.astype(np.int64)[indices] for each in offsets]
