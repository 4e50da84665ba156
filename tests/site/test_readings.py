"""Raw readings become interval means once, and reach the operator's history."""

import asyncio
import os
import random
import time
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest

from cerise.errors import AuthorizationError, InputError
from cerise.identity.principal import TokenRole
from cerise.learning.history.posted_readings import open_posted_readings
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore
from cerise.rounds.distribution.readings import ReadingReceiver, split_periods
from cerise.site.forwarding import ReadingForwarder
from cerise.site.readings import Reading, store_readings
from cerise.transport.http.messages import Request
from tests.support.event_loop import run_in_loop

START = int(time.time()) // 86_400 * 86_400 - 10 * 86_400


def create_reading(offset_seconds, *values, **fields):
    return Reading(datetime.fromtimestamp(START + offset_seconds, UTC), *values, **fields)


def test_jittered_samples_in_any_order_and_repeated_are_stored_once(tmp_path):
    store, generator = HistoryStore(tmp_path), random.Random(0)
    readings = [
        create_reading(offset + generator.uniform(-3, 3), 100.0 * (1 + offset // 300))
        for offset in range(0, 900, 10)
    ] * 2
    generator.shuffle(readings)

    results = [store_readings(store, "main", readings[index::6], False) for index in range(6)]

    assert sum(each.added_count for each in results) == 90
    series = store.read_series("main")
    assert series.first_start == START
    assert series.values == pytest.approx([100, 200, 300], abs=2)


def test_jittered_periods_keep_their_energy_and_a_gap_stays(tmp_path):
    store = HistoryStore(tmp_path)
    for offset, energy_kwh in ((2704, 30), (-2, 10), (903, 20)):
        reading = create_reading(offset, energy_kwh=energy_kwh, duration_seconds=900)
        store_readings(store, "main", [reading], False)

    np.testing.assert_equal(store.read_series("main").values, np.repeat([40, 80, np.nan, 120], 3))


@pytest.mark.parametrize(
    ("reading", "message"),
    [
        (create_reading(0, 6, duration_seconds=300), "set replace"),
        (create_reading(600, energy_kwh=5), "needs either"),
        (create_reading(600, 1e12), "check its unit"),
        (create_reading(12 * 86_400, 5), "in the future"),
    ],
)
def test_bad_reading_changes_nothing(tmp_path, reading, message):
    store = HistoryStore(tmp_path)
    first, second = (create_reading(offset, 5, duration_seconds=300) for offset in (0, 300))
    store_readings(store, "main", [first], False)

    with pytest.raises(InputError, match=message):
        store_readings(store, "main", [second, reading], False)

    assert store.read_series("main").values.tolist() == [5]
    assert store_readings(store, "main", [second], False).added_count == 1


@run_in_loop
async def test_operator_refuses_one_upload_and_stores_the_other_sites(tmp_path):
    store = HistoryStore(tmp_path)
    receiver = ReadingReceiver(store)
    task = asyncio.create_task(receiver.run())
    loads = [
        Series("imported", SeriesKind.LOAD, "kW", START, 900, values)
        for values in np.random.default_rng(0).uniform(1, 9, (3, 200))
    ]
    store.append_series([Series("site-1", SeriesKind.PRICE, "EUR/MWh", START, 900, np.ones(4))])
    requests = [
        Request(
            *({}, {}, b"", mock.Mock(role=TokenRole.SITE, site_index=index), None),
            msgspec.json.encode(list(split_periods(load).values())),
        )
        for index, load in enumerate(loads)
    ]

    results = await asyncio.gather(*map(receiver.handle_upload, requests), return_exceptions=True)

    assert "'site-1' is stored as a price" in str(results[1])
    assert [each.name for each in store.list_series()] == ["site-0", "site-1", "site-2"]
    assert store.list_unconfirmed_names() == {"site-0", "site-2"}
    digests = msgspec.json.decode((await receiver.handle_digests(requests[2])).body)
    assert digests == list(split_periods(loads[2]))
    requests[0].principal.role = TokenRole.VIEWER
    with pytest.raises(AuthorizationError):
        await receiver.handle_digests(requests[0])
    task.cancel()


def test_first_readings_sync_every_new_directory_entry(tmp_path):
    synced_paths, fsync = set(), os.fsync

    def record_fsync(descriptor):
        synced_paths.add(Path(f"/proc/self/fd/{descriptor}").readlink())
        fsync(descriptor)

    store = HistoryStore(tmp_path / "data" / "history")
    with mock.patch("os.fsync", record_fsync):
        store_readings(store, "main", [create_reading(0, 5, duration_seconds=300)], False)

    assert synced_paths >= {tmp_path, tmp_path / "data"}


@run_in_loop
async def test_operator_erases_a_partial_total_but_not_what_the_site_lacks(tmp_path):
    site_store, store = HistoryStore(tmp_path / "site"), HistoryStore(tmp_path / "operator")
    receiver = ReadingReceiver(store)
    task = asyncio.create_task(receiver.run())
    with mock.patch("cerise.site.forwarding.read_unverified_principal"):
        forwarder = ReadingForwarder(mock.Mock(), "", site_store)

    async def forward_meters(**meters):
        site_store.append_series(
            Series(name, SeriesKind.LOAD, "kW", START, 900, np.array(values, float))
            for name, values in meters.items()
        )
        periods = forwarder._read_periods()
        request = Request(
            *({}, {}, b"", mock.Mock(role=TokenRole.SITE, site_index=1), None),
            msgspec.json.encode(list(periods.values())),
        )
        await receiver.handle_upload(request)
        return store.read_series("site-1").values

    assert (await forward_meters(office=[1, 2, 3], hall=[90])).tolist() == [91, 2, 3]
    totals = await forward_meters(hall=[90, np.nan, 80, np.nan], office=[1, 2, 3, 4, 5])
    np.testing.assert_equal(totals, [91, np.nan, 83, 4, 5])
    totals = await forward_meters(hall=[np.nan] * 6 + [70], office=[np.nan] * 7 + [6])
    np.testing.assert_equal(totals, [91, np.nan, 83] + [np.nan] * 4 + [6])

    site_store.remove_series(["office", "hall"])
    assert (await forward_meters(office=[91, np.nan, np.nan, 9]))[2:4].tolist() == [83, 9]
    task.cancel()


def test_commit_of_posted_readings_syncs_the_deletion_of_its_journal(tmp_path):
    with open_posted_readings(tmp_path) as connection:
        (level,) = connection.execute("PRAGMA synchronous").fetchone()

    # SQLite's number for EXTRA.
    assert level == 3
