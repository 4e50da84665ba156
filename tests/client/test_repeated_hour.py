"""A window inside the hour that repeats when summer time ends."""

from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from cerise.client import LimitChange
from cerise.errors import InputError
from cerise.protocol.changes import encode_change
from tests.support.clusters import create_cluster

SUMMER_TIME = datetime(2027, 10, 31, 2, 40, tzinfo=ZoneInfo("Europe/Berlin"))
WINTER_TIME = SUMMER_TIME.replace(minute=20, fold=1)


def test_line_change_is_ordered_by_unix_time(tmp_path):
    topology = create_cluster(tmp_path).alliance.topology

    call = encode_change(topology, 0, LimitChange(limit_kw=1, start=SUMMER_TIME, end=WINTER_TIME))

    assert call.end_interval - call.start_interval == 8
    with pytest.raises(InputError, match="is not after start"):
        encode_change(topology, 0, LimitChange(limit_kw=1, start=WINTER_TIME, end=SUMMER_TIME))
