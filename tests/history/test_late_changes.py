"""Late readings, and renames or removals beside other users of a store."""

import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime
from unittest import mock

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.quality import iterate_fits
from cerise.site.readings import Reading, store_readings

START = int(time.time()) // 86_400 * 86_400 - 9 * 86_400 - 600


@pytest.fixture
def store(tmp_path):
    return HistoryStore(tmp_path / "history")


def post_samples(store, powers_kw_by_minute, age_days=0, replace_values=False, meter="a"):
    readings = [
        Reading(datetime.fromtimestamp(START + 60 * minute, UTC), power_kw)
        for minute, power_kw in powers_kw_by_minute.items()
    ]
    with mock.patch("time.time", return_value=time.time() - age_days * 86_400):
        store_readings(store, meter, readings, replace_values)


def test_late_samples_join_their_neighbors(store):
    post_samples(store, {minute: 100 for minute in range(21) if minute % 10 != 5}, age_days=8)
    post_samples(store, {5: 900, 15: 900})
    assert store.read_series("a").values.tolist() == [100, 260, 100, 260]


def test_late_sample_fills_a_gap(store):
    post_samples(store, {0: 10, 30: 30, 45: 40}, age_days=8)
    post_samples(store, {15: 20})
    assert store.read_series("a").values.tolist() == [10] * 3 + [20] * 3 + [30] * 3


def test_late_samples_do_not_overwrite_means_of_deleted_readings(store):
    post_samples(store, dict.fromkeys(range(21), 100), age_days=8)
    post_samples(store, {5000: 1})
    with closing(sqlite3.connect(store.path.with_name("readings.sqlite3"))) as connection:
        # Release 0.3.0 runs this statement.
        connection.execute("DELETE FROM readings WHERE received < ?", (time.time() - 7 * 86_400,))
        connection.commit()
    with pytest.raises(InputError, match="set replace"):
        post_samples(store, {5: 900, 15: 900})
    assert store.read_series("a").values.tolist() == [100] * 4
    post_samples(store, {5: 900, 10: 900}, replace_values=True)
    assert store.read_series("a").values.tolist() == [100, 900, 100, 100]


def test_posted_readings_follow_a_rename_and_are_erased(store):
    post_samples(store, {0: 12.34, 5: 12.34})
    store.rename_meter("a", "b", {})
    post_samples(store, {10: 1}, meter="b")
    assert store.read_series("b").values == pytest.approx([12.34] * 2)
    store.remove_series(["b"])
    data = store.path.with_name("readings.sqlite3").read_bytes()
    assert np.array(12.34, ">f8").tobytes() not in data


def add_loads(store, *names):
    generator = np.random.default_rng(0)
    store.append_series(
        Series(name, SeriesKind.LOAD, "kW", START, 3600, generator.uniform(1, 9, 240))
        for name in names
    )


def test_scoring_skips_a_meter_that_is_renamed_meanwhile(store, tmp_path):
    add_loads(store, "a", "b", "c")
    fits = iterate_fits(tmp_path)
    assert next(fits)[0] == "a"
    store.rename_meter("b", "d", {})
    assert [name for name, _ in fits] == ["c"]


@pytest.mark.parametrize("first_round", [None, 1])
@pytest.mark.parametrize("new_name", ["b", "c"])
def test_only_one_of_two_concurrent_renames_succeeds(store, monkeypatch, new_name, first_round):
    add_loads(store, "a", "b")
    first_rounds = {compute_site_id("a"): first_round} if first_round else {}
    open_transaction = store._open_transaction

    def open_after_other_rename(mode, *arguments):
        if mode == "IMMEDIATE":
            HistoryStore(store.path.parent).rename_meter("a", "d", first_rounds)
        return open_transaction(mode, *arguments)

    monkeypatch.setattr(store, "_open_transaction", open_after_other_rename)
    with pytest.raises(InputError, match="no stored series is named 'a'"):
        store.rename_meter("a", new_name, first_rounds)
    assert [summary.name for summary in store.list_series()] == ["b", "d"]
