"""Identity, retention, sealed files and the reads that use them."""

import errno
import random

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.errors import CeriseError, StorageError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.records import SHIFT_DTYPE, join_records
from cerise.reservations import events
from cerise.reservations.batch import create_configuration, decode_batch, encode_message
from cerise.reservations.records import (
    join_rows,
)
from cerise.reservations.store import sealing, view
from cerise.reservations.store.directory import DirectoryStorage
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, NORTH_TO_CENTRAL, change_fields


@pytest.fixture
def grid():
    return ScriptedGrid(refusal_retention_seconds=600, retention_seconds=3600)


def scan_shifts(region, **conditions):
    selection = region.machine.select_retained()._replace(**conditions)
    return join_rows(list(region.machine.store.create_view(selection).iterate_pages()))


def read_all_events(region, cursor=0):
    pages, has_more = [], True
    while has_more:
        selection = region.machine.select_retained()._replace(after_stamp=cursor)
        page = events.read_events(
            region.machine.store.create_view(selection), region.machine.get_register("stamp")
        )
        pages.append(np.frombuffer(page.rows, SHIFT_DTYPE))
        cursor, has_more = page.next_cursor, page.has_more
    return join_records(pages, SHIFT_DTYPE)


@pytest.mark.parametrize(
    ("offset_ms", "expected"),
    [
        (60_002, (Status.REJECTED, Reason.CLOCK_AHEAD)),
        (-60_002, (Status.REFUSED, Reason.EXPIRED)),
        (-600_002, (Status.FORGOTTEN, Reason.NONE)),
    ],
)
def test_unseen_id_outside_the_admission_window_is_not_executed(grid, offset_ms, expected):
    north = grid.regions[NORTH]
    request = change_fields(
        grid.create_request(CENTRAL, 1000), id_high=(grid.time_ms + offset_ms) << 16 | 0x7000
    )

    assert north.submit(request)[["status", "reason"]].item() == expected
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0


def test_refusals_are_forgotten_before_acceptances_and_their_files_are_dropped(grid):
    north, central, _ = grid.regions
    accepted = grid.book_shift(north, central, 400_000)
    refused = grid.create_request(CENTRAL, 1)
    north.submit(refused)
    assert len(north.take_snapshot().file_names) == 2

    grid.time_ms += 700_000
    north.commit()
    assert len(north.take_snapshot().file_names) == 1
    assert (north.get_status(refused), north.get_status(accepted)) == (
        Status.FORGOTTEN,
        Status.ACCEPTED,
    )

    grid.time_ms += 14 * INTERVAL_MS
    assert north.get_status(accepted) == Status.FORGOTTEN
    assert north.take_snapshot().file_names == ()


def test_longer_windows_do_not_revive_a_forgotten_id(grid):
    north = grid.regions[NORTH]
    request = grid.create_request(CENTRAL, 400_001)
    north.submit(request)
    grid.time_ms += 700_000
    north.commit()
    longer = replace(
        create_configuration(grid.alliance, NORTH),
        revision=2,
        admission_window_seconds=9000,
        refusal_retention_seconds=9000,
    )

    assert north.submit(request, configuration=longer)["status"] == Status.FORGOTTEN


@pytest.mark.parametrize("seed", range(4))
def test_store_agrees_with_a_dictionary_through_seals_merges_and_restarts(seed, monkeypatch):
    monkeypatch.setattr(sealing, "MERGE_FILE_COUNT", 3)
    monkeypatch.setattr(view, "_PAGE_ROW_COUNT", 7)
    monkeypatch.setattr(events, "MAX_PAGE_ROW_COUNT", 11)
    monkeypatch.setattr(events, "_MAX_SCANNED_ROW_COUNT", 5)
    generator = random.Random(seed)
    grid = ScriptedGrid(limit_kw=100_000, admission_window_seconds=2)
    north = grid.regions[NORTH]
    requests, expected_statuses, expected_events = [], [], []
    for _ in range(300):
        grid.time_ms += generator.choice([-1, -1, 50])
        index = (
            generator.randrange(len(requests)) if requests and generator.random() < 0.3 else None
        )
        if index is None:
            request = grid.create_request(
                CENTRAL, generator.choice([1, 200_000]), id_low=generator.getrandbits(64)
            )
            north.submit(request)
            requests.append(request)
            expected_statuses.append(
                Status.ACCEPTED if request["power_kw"] == 1 else Status.REFUSED
            )
            expected_events.append((request["id_low"][0], expected_statuses[-1]))
        elif expected_statuses[index] == Status.ACCEPTED:
            north.submit(requests[index], Kind.CANCEL)
            expected_statuses[index] = Status.CANCELLED
            expected_events.append((requests[index]["id_low"][0], Status.CANCELLED))
        if generator.random() < 0.2:
            north.restore_snapshot(north.take_snapshot())
        grid.exchange_messages(excluded=grid.regions[2:])

    keys = [request[["id_high", "id_low"]].item(0) for request in requests]
    expected_rows = sorted(
        (*key, status) for key, status in zip(keys, expected_statuses, strict=True)
    )
    assert scan_shifts(north)[["id_high", "id_low", "status"]].tolist() == expected_rows
    assert read_all_events(north)[["id_low", "status"]].tolist() == expected_events
    assert [north.submit(request)["status"] for request in requests] == expected_statuses
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == expected_statuses.count(Status.ACCEPTED)
    assert len(north.machine.store.files) < 20


def test_table_and_outbox_grow_under_one_large_batch(grid):
    north = grid.regions[NORTH]
    requests = np.repeat(change_fields(grid.create_request(CENTRAL, 1), route_mask=1), 100_000)
    requests["id_low"] = np.arange(len(requests))

    north.commit([requests])
    grid.exchange_messages()
    north.take_snapshot()

    assert np.all(scan_shifts(north)["id_low"] == requests["id_low"])
    assert (
        north.machine.get_register("accepted_count")
        == north.get_reserved_kw(NORTH_TO_CENTRAL)
        == 100_000
    )


@pytest.mark.parametrize("seed", range(20))
def test_damaged_file_never_gives_a_wrong_answer(grid, tmp_path, seed):
    north, central, _ = grid.regions
    north.files = DirectoryStorage(tmp_path)
    requests = [grid.book_shift(north, central, 1) for _ in range(9)]
    snapshot = north.take_snapshot()
    path = tmp_path / snapshot.file_names[0]
    generator = random.Random(seed)
    with path.open("r+b") as file:
        file.seek(generator.randrange(16, path.stat().st_size))
        damaged = bytes([file.read(1)[0] ^ 1 << generator.randrange(8)])
        file.seek(-1, 1)
        file.write(damaged)

    with pytest.raises(StorageError, match="damaged"):
        for request in requests:
            assert north.submit(request)[["status", "power_kw"]].item() == (Status.ACCEPTED, 1)
    with pytest.raises(StorageError, match="missing"):
        north.restore_snapshot(snapshot)


@pytest.mark.parametrize(
    "damage",
    [lambda data: data[:-1], lambda data: data[:-1] + b"\xff", lambda data: b"x" + data[1:]],
)
def test_restore_finds_a_damaged_file(grid, damage):
    north, central, _ = grid.regions
    grid.book_shift(north, central, 1)
    snapshot = north.take_snapshot()
    (name,) = snapshot.file_names
    north.files.contents[name] = damage(north.files.contents[name])

    with pytest.raises(StorageError, match="damaged"):
        north.restore_snapshot(snapshot)


def test_full_disk_delays_sealing_and_loses_nothing(grid, monkeypatch):
    north, central, _ = grid.regions
    accepted = grid.book_shift(north, central, 400_000)
    north.submit(grid.create_request(CENTRAL, 1))
    write_file = north.files.write_file

    def write_until_full(name, parts):
        write_file(name, parts)
        if len(north.files.contents) == 2:
            raise OSError(errno.ENOSPC, "no space left")

    with monkeypatch.context() as patcher:
        patcher.setattr(north.files, "write_file", write_until_full)
        assert north.take_snapshot() is None
    assert north.files.contents == {}
    north.restore_snapshot(north.take_snapshot())

    assert len(north.files.contents) == 2
    assert north.get_status(accepted) == Status.ACCEPTED


def test_entry_of_a_newer_format_is_refused_and_not_taken_for_damage():
    with pytest.raises(CeriseError, match=r"format_version=4.*upgrade") as raised:
        decode_batch(encode_message([4, "unknown", "fields"]))

    assert not isinstance(raised.value, StorageError)
