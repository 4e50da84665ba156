"""Identity, retention, sealed files and the reads that use them."""

import contextlib
import errno
import gc
import random
import resource
from collections import Counter
from operator import itemgetter
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.errors import CeriseError, StorageError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import ReadEvents, ScanShifts, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.queries import events
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state.batch import create_configuration, encode_message
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from cerise.reservations.table.scanning import Selection
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    NORTH_TO_CENTRAL,
    change_fields,
    shrink_store,
)


@pytest.fixture
def grid():
    return ScriptedGrid(refusal_retention_seconds=600, retention_seconds=3600)


def read_pages(region, call):
    pages = [create_job(region.machine, call)()]
    while pages[-1].has_more:
        pages.append(create_job(region.machine, replace(call, cursor=pages[-1].next_cursor))())
    return np.frombuffer(b"".join(page.rows for page in pages), SHIFT_DTYPE)


def scan_shifts(region):
    return read_pages(region, ScanShifts(filter=ShiftFilter(include_refused=True)))


def list_categories(region):
    return {name.partition("-")[0] for name in region.take_snapshot().file_names}


def read_all_events(region):
    return read_pages(region, ReadEvents(filter=ShiftFilter(include_refused=True), limit=11))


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
    assert list_categories(north) == {"accepted", "refused", "totals"}

    grid.time_ms += 700_000
    north.commit()
    assert list_categories(north) == {"accepted", "totals"}
    assert (north.get_status(refused), north.get_status(accepted)) == (
        Status.FORGOTTEN,
        Status.ACCEPTED,
    )

    grid.time_ms += 14 * INTERVAL_MS
    assert north.get_status(accepted) == Status.FORGOTTEN
    north.take_snapshot()
    assert list_categories(north) == {"totals"}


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
@shrink_store()
def test_store_agrees_with_a_dictionary_through_seals_merges_and_restarts(seed, monkeypatch):
    monkeypatch.setattr(events, "MAX_READ_PAGE_COUNT", 5)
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
            north.take_snapshot()
        elif generator.random() < 0.05:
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
    assert len(north.machine.store.file_set.files) < 30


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


@pytest.mark.parametrize("page_index", range(6))
def test_damaged_page_is_found_and_never_gives_a_wrong_answer(grid, page_index):
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1)
    snapshot = north.take_snapshot()
    name = snapshot.file_names[0]
    assert len(north.files.contents[name]) == 6 * PAGE_SIZE

    north.files.flip_bit(name, page_index * PAGE_SIZE + 9)
    north.restore_snapshot(snapshot)
    north.take_snapshot()

    assert north.files.corrupt_names == {name}
    with contextlib.suppress(StorageError):
        assert north.submit(request)[["status", "power_kw"]].item() == (Status.ACCEPTED, 1)


def test_entry_that_needs_an_unreadable_row_sets_the_file_aside(grid, tmp_path):
    north, central, _ = grid.regions
    north.files = DirectoryStorage(tmp_path)
    request = grid.book_shift(north, central, 1)
    north.restore_snapshot(north.take_snapshot())
    (path,) = tmp_path.glob("accepted-*")
    path.write_bytes(b"")

    with pytest.raises(StorageError, match="damaged"):
        north.submit(request)

    assert not path.exists()


def test_file_that_cannot_be_opened_is_not_taken_for_corrupt(grid, tmp_path):
    north, central, _ = grid.regions
    north.files = DirectoryStorage(tmp_path)
    request = grid.book_shift(north, central, 1)
    snapshot = north.take_snapshot()
    north.restore_snapshot(snapshot)
    north.get_status(request)
    north.restore_snapshot(snapshot)
    # The finalizer of an unreferenced temporary directory needs a descriptor.
    gc.collect()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)

    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        with pytest.raises(OSError, match="open files"):
            north.submit(request)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)

    north.restore_snapshot(snapshot)
    assert north.get_status(request) == Status.ACCEPTED


def test_sealed_files_hold_no_descriptors(grid):
    north, central, _ = grid.regions
    descriptor_count = len(list(Path("/proc/self/fd").iterdir()))
    requests = []
    for _ in range(40):
        requests.append(grid.book_shift(north, central, 1))
        north.take_snapshot()

    north.restore_snapshot(north.take_snapshot())

    assert {north.get_status(request) for request in requests} == {Status.ACCEPTED}
    assert len(north.machine.store.file_set.rows.files) == len(scan_shifts(north)) == 40
    assert len(list(Path("/proc/self/fd").iterdir())) <= descriptor_count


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

    assert len(north.files.contents) == 3
    assert north.get_status(accepted) == Status.ACCEPTED


def test_entry_of_a_newer_format_is_refused_and_not_taken_for_damage():
    with pytest.raises(CeriseError, match=r"format_version=99.*upgrade") as raised:
        decode_batch(encode_message([99, "unknown", "fields"]))

    assert not isinstance(raised.value, StorageError)


@shrink_store()
def test_scan_of_a_distant_moment_skips_the_shifts_that_end_sooner():
    grid = ScriptedGrid(limit_kw=100_000, admission_window_seconds=2)
    north, requests = grid.regions[NORTH], []
    for _ in range(8):
        for lead_count in (2, 2, 100):
            requests.append(grid.create_request(CENTRAL, 1, START_INTERVAL + lead_count))
            north.submit(requests[-1])
        grid.exchange_messages()
        north.take_snapshot()
        grid.time_ms += 5000
    for request in requests[:3]:
        north.submit(request, Kind.CANCEL)
    grid.exchange_messages()
    for _ in range(8):
        north.take_snapshot()
        grid.time_ms += 5000
        north.commit()
    catalog = north.machine.store.file_set.rows
    moment = Selection(start_interval=START_INTERVAL + 100, end_interval=START_INTERVAL + 101)

    groups = catalog.iterate_groups(moment, itemgetter("start_interval"))

    assert sum(file.groups["record_count"][index] for _, file, index in groups) == 8 + 1
    assert Counter(file.info.category for file in catalog.files) == {"accepted": 2, "overlay": 2}
    assert len(scan_shifts(north)) == len(requests)
