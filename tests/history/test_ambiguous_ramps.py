"""Two daily ramps of a load have the values of a register that resets at midnight."""

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.registers import is_cumulative
from cerise.learning.history.store import HistoryStore
from tests.history.support import write_text

RAMP_KWH = 100.0 + 20 * (np.arange(48) % 24) + 0.1 * (np.arange(48) == 30)


def test_daily_register_with_a_high_first_hour_is_cumulative():
    hourly_kwh = np.full((2, 24), 20.0)
    hourly_kwh[:, 0] = 100
    hourly_kwh[1, 6:8] = 20.1, 19.9
    totals = hourly_kwh.cumsum(axis=1).ravel()

    np.testing.assert_allclose(totals, RAMP_KWH)
    assert is_cumulative(totals)


def test_two_unequal_ramps_are_not_cumulative(tmp_path):
    """Only the user knows that, and says it once for this series and header row."""
    store = HistoryStore(tmp_path)

    def import_ramps(first_day, header="energy_kwh", name="depot", **arguments):
        start = 86_400 * (20_000 + first_day)
        rows = [f"{start + 3600 * hour},{value}" for hour, value in enumerate(RAMP_KWH)]
        path = write_text(tmp_path, "\n".join([f"timestamp,{header}", *rows]))
        import_files(store, [path], name=name, allow_duplicates=True, **arguments)

    with pytest.raises(InputError, match="--allow-rising"):
        import_ramps(0)
    assert store.list_series() == []
    import_ramps(0, allow_rising=True)
    import_ramps(2)
    assert store.read_series("depot").values.tolist() == 2 * RAMP_KWH.tolist()
    for arguments in ({"name": "mill"}, {"header": "reading_kwh"}):
        with pytest.raises(InputError, match="--allow-rising"):
            import_ramps(4, **arguments)
    store.remove_series(["depot"])
    with pytest.raises(InputError, match="--allow-rising"):
        import_ramps(0)
