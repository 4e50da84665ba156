"""Where an event feed starts."""

from datetime import datetime

import pytest

from cerise.errors import InputError
from cerise.protocol.events import FeedPosition, get_start_positions


def test_since_takes_a_datetime_as_it_takes_its_text() -> None:
    text = "2030-01-01T15:00:00.123+01:00"

    timestamps = get_start_positions(2, None, datetime.fromisoformat(text))

    assert (
        timestamps
        == get_start_positions(2, None, text)
        == [FeedPosition((1_893_506_400_123 << 20) - 1)] * 2
    )
    with pytest.raises(InputError, match=r"since=.* has no time zone"):
        get_start_positions(2, None, datetime(2030, 1, 1))
