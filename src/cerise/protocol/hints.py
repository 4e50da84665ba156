"""The bytes of a hint, which a region's leader sends to the other leaders and to its gateways.

`reservations/capacity/hints.py` describes the runs, and `site_hints.py` the ranges after them.
"""

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT

RUN_DTYPE = np.dtype([("index", "<u2"), ("power_kw", "<i4")])
SHARE_ROW = 1 + MAX_OPERATOR_COUNT
# A run with this index precedes the ranges.
SEPARATOR_INDEX = 0xFFFF
OMITTED_SITE_KEY = 0xFFFF_FFFF
# What a site's share allows in each interval of a half-open range.
SITE_RANGE_DTYPE = np.dtype(
    [("site_key", "<u4"), ("start_interval", "<u4"), ("end_interval", "<u4"), ("allowed_kw", "<i4")]
)
