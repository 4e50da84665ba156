"""Copies of a load that repeats every day."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore

DAYS = np.random.default_rng(0).uniform(50, 150, (200, 24))


def create_load(name, day):
    return Series(name, SeriesKind.LOAD, "kW", 1_704_067_200, 3600, np.tile(day, 10))


@pytest.mark.parametrize("copy", [3 * DAYS[0] + 7, np.roll(DAYS[0], 10), DAYS[0].round(2)])
def test_altered_copy_is_refused_and_other_regular_loads_are_not(tmp_path, copy):
    store = HistoryStore(tmp_path)
    timers = [power * (np.arange(24) < 8) for power in (1.0, 3.0)]
    store.append_series(create_load(f"m{index}", day) for index, day in enumerate([*DAYS, *timers]))

    with pytest.raises(InputError, match="copy of 'm0'"):
        store.append_series([create_load("other", copy)])


def test_copy_of_a_load_from_the_previous_release_is_refused(tmp_path, monkeypatch):
    store = HistoryStore(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("cerise.learning.history.shapes._hash_repeated_days", lambda chunk: iter(()))
        store.append_series([create_load("depot", DAYS[0])])

    with pytest.raises(InputError, match="copy of 'depot'"):
        store.append_series([create_load("other", 3 * DAYS[0])])
    store.append_series([create_load("other", DAYS[1])])


def test_copy_of_a_partly_regular_load_from_the_previous_release_is_refused(tmp_path, monkeypatch):
    store = HistoryStore(tmp_path)
    load = create_load("depot", DAYS[0])
    irregular_days = replace(load, first_start=load.end, values=DAYS[1:19].ravel())
    earlier_days = replace(irregular_days, first_start=load.first_start - 18 * 86_400)
    with monkeypatch.context() as patch:
        patch.setattr("cerise.learning.history.shapes._hash_repeated_days", lambda chunk: iter(()))
        store.append_series([earlier_days, load, irregular_days])

    # The first refusal rolls the new index back, and the second uses the committed one.
    for day_index in (20, 21):
        with pytest.raises(InputError, match="copy of 'depot'"):
            store.append_series([create_load("other", 3 * DAYS[0])])
        store.append_series([create_load(f"m{day_index}", DAYS[day_index])])
