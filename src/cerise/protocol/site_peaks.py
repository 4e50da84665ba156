"""An upper bound on what each site holds, in a hint that omits site ranges.

It fills the PEAK_RANGE_COUNT ranges before the hint's last one. They have OMITTED_SITE_KEY, so only
gateways read them. Their other bytes are a hash table of 4-bit levels, each of which is the highest
peak of its sites, in fifteenths of the largest omitted usage, rounded up.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.hints import OMITTED_SITE_KEY, SITE_RANGE_DTYPE
from cerise.protocol.records import Records

PEAK_RANGE_COUNT = 128
_MAX_LEVEL = 15
_LEVELS_PER_RANGE = 24
_RANGE_DTYPE = np.dtype([("site_key", "<u4"), ("levels", "u1", _LEVELS_PER_RANGE // 2)])
_BUCKET_COUNT = PEAK_RANGE_COUNT * _LEVELS_PER_RANGE
# The golden section of _BUCKET_COUNT, which spreads the low site indexes of all operators evenly.
_OPERATOR_STRIDE = 1899


def _compute_bucket(site_key: Any) -> Any:
    operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
    return (operator_index * _OPERATOR_STRIDE + site_index) % _BUCKET_COUNT


def encode_peaks(
    site_keys: NDArray[np.int64], peaks_kw: NDArray[np.int32], omitted_kw: int
) -> Records:
    """Return the ranges. No site holds more than `omitted_kw` in an omitted interval."""
    site_levels = -(-_MAX_LEVEL * peaks_kw.astype(np.int64) // omitted_kw)
    levels = np.zeros(_BUCKET_COUNT, np.uint8)
    np.maximum.at(levels, _compute_bucket(site_keys), site_levels.clip(0, _MAX_LEVEL).astype("u1"))
    ranges = np.empty(PEAK_RANGE_COUNT, _RANGE_DTYPE)
    ranges["site_key"] = OMITTED_SITE_KEY
    ranges["levels"] = (levels[::2] | levels[1::2] << 4).reshape(PEAK_RANGE_COUNT, -1)
    return ranges.view(SITE_RANGE_DTYPE)


def read_peak_level(ranges: Records, site_key: int) -> int:
    """Return the level of what the site holds in the intervals that a hint's `ranges` omit."""
    if len(ranges) == 0 or ranges[-1]["site_key"] != OMITTED_SITE_KEY:
        return 0
    index, offset = divmod(_compute_bucket(site_key), _LEVELS_PER_RANGE)
    table = ranges[-1 - PEAK_RANGE_COUNT : -1].view(_RANGE_DTYPE)
    level: int = int(table["levels"][index, offset // 2]) >> 4 * (offset % 2) & _MAX_LEVEL
    return level


def compute_peak_kw(level: int, omitted_kw: int) -> int:
    """Return the most that a site of `level` holds, if no site holds more than `omitted_kw`."""
    return -(-level * omitted_kw // _MAX_LEVEL)
