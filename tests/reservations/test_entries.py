"""The entry of cluster version 6, and the stage that applies it without Python."""

import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cerise.errors import CeriseError, StorageError
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.records import view_bytes
from cerise.reservations.entry import writer
from cerise.reservations.entry.layout import MAX_ENTRY_RECORD_COUNT, get_entry_header
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.batch import FORMAT_VERSION, Batch, Chunk, LeaderCommand, Resumption
from cerise.reservations.state.entry_codec import decode_batch, finish_entry
from cerise.reservations.state.snapshots import create_image
from tests.reservations.entries import create_full_batch
from tests.reservations.old_formats import encode_batch
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    change_fields,
    create_change,
)

EMPTY_BATCH = Batch(FORMAT_VERSION, 0, None, 0, [], [], [], memoryview(b""))


@pytest.mark.parametrize("version", [5, FORMAT_VERSION])
@pytest.mark.parametrize("record_count", [1, 100])
def test_batch_survives_its_encoding(version, record_count):
    batch = create_full_batch(version, record_count)

    assert decode_batch(encode_batch(batch)) == batch


def test_commands_keep_their_order_if_one_is_rare_content():
    keys = memoryview(bytes(20))
    commands = [
        LeaderCommand(Kind.FINISH_RESEND, 1, keys, (0, 0)),
        LeaderCommand(Kind.TIME_OUT, 0, keys),
    ]

    payload = encode_batch(replace(EMPTY_BATCH, commands=commands))

    assert decode_batch(payload).commands == commands


def test_header_counts_the_records():
    header = get_entry_header(np.frombuffer(encode_batch(create_full_batch(record_count=9)), "u1"))

    counts = header[["record_count", "request_count", "row_count", "command_count"]].item()
    assert counts == (9 + 9 + 9 + 2, 9, 9, 1)


def test_section_that_does_not_fit_changes_nothing():
    entry = np.zeros(512, np.uint8)
    writer.start_entry(entry, FORMAT_VERSION, 0, 0, 0)
    before = entry.tobytes()

    assert not writer.add_requests(entry, np.zeros(512, np.uint8))

    assert entry.tobytes() == before
    assert decode_batch(finish_entry(entry)) == EMPTY_BATCH


@pytest.mark.parametrize(
    "fields",
    [
        {"deferred_sequences": {1: [3, 3]}},
        {"hints": {0: bytes(5)}},
        {"hints": {255: b""}},
        {"responsive_peers": bytes([32])},
        {"resumptions": [Resumption(32, (0, 0), [])]},
        {"requests": memoryview(bytes(62))},
        {"commands": [LeaderCommand(Kind.TIME_OUT, 0, memoryview(bytes(8)))]},
    ],
    ids=",".join,
)
def test_malformed_entry_is_refused(fields):
    north = ScriptedGrid().regions[NORTH]
    payload = encode_batch(replace(EMPTY_BATCH, **fields))

    assert find_cause(north, payload) == "format"
    with pytest.raises(msgspec.DecodeError, match="malformed"):
        decode_batch(payload)


def test_entry_of_a_newer_version_is_not_taken_for_damage():
    with pytest.raises(CeriseError, match=r"format_version=99.*upgrade") as raised:
        decode_batch(encode_batch(EMPTY_BATCH)[:1] + bytes([99]))

    assert not isinstance(raised.value, StorageError)


def test_reader_stays_within_its_buffers_on_mutated_entries():
    result = subprocess.run(
        [sys.executable, "-m", "tests.reservations.entries", "50000"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"NUMBA_BOUNDSCHECK": "1"},
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stderr[-2000:]
    assert 1000 < int(result.stdout) < 49_000


def find_cause(region, payload, time_ms=None):
    """Offer `payload` to the stage. If that refuses it, the state must not have changed."""
    machine, time_ms = region.machine, time_ms or region.grid.time_ms
    machine.schedule_check(time_ms + 1)
    machine.python_entry_counts.clear()
    before = create_image(machine)
    if not machine.try_entry(payload, 1, time_ms):
        assert create_image(machine) == before
    (cause,) = machine.python_entry_counts or ["none"]
    return cause


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, "none"),
        ({"starts_term": True}, "none"),
        ({"commands": [LeaderCommand(Kind.TIME_OUT, NORTH, memoryview(bytes(20)))]}, "none"),
        ({"format_version": 5}, "format"),
        ({"chunks": [Chunk(3, (0, 0), 0, 0, 0, 0, memoryview(b""))]}, "format"),
        ({"epoch": 1}, "recovery"),
        ({"is_rolled_back": True}, "recovery"),
        ({"chunks": [Chunk(CENTRAL, (1, 0), 0, 0, 0, 0, memoryview(b""))]}, "recovery"),
        ({"chunks": [Chunk(CENTRAL, (0, 0), 9, 0, 0, 0, memoryview(b""))]}, "recovery"),
        ({"commands": [LeaderCommand(Kind.CONFIRM_LOG, NORTH, memoryview(b""))]}, "recovery"),
        ({"changes": [create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=1)]}, "rare_content"),
        ({"requests": memoryview(bytes(64 * (MAX_ENTRY_RECORD_COUNT + 1)))}, "short_array"),
        ({"requests": memoryview(bytes(64 * 2**15 + 64))}, "full_table"),
    ],
    ids=lambda value: value if isinstance(value, str) else ",".join(value),
)
def test_stage_leaves_rare_entries_to_python(fields, expected):
    grid = ScriptedGrid()
    batch = replace(EMPTY_BATCH, requests=view_bytes(grid.create_request(SOUTH, 1)))

    assert find_cause(grid.regions[NORTH], encode_batch(replace(batch, **fields))) == expected


def test_stage_leaves_a_new_interval_and_line_settings_to_python():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=1)])
    payload = encode_batch(replace(EMPTY_BATCH, chunks=[central.create_chunk(north)]))

    assert find_cause(north, payload) == "rare_content"
    assert (
        find_cause(north, encode_batch(EMPTY_BATCH), grid.time_ms + INTERVAL_MS) == "new_interval"
    )


def test_shift_is_booked_replaced_and_cancelled_without_python():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    for region in grid.regions:
        region.machine.apply_batch = None

    base = grid.book_shift(north, south, 1000)
    replacement = grid.book_shift(north, south, 2000, replaces=base)

    assert grid.decide(north, replacement, Kind.CANCEL)["status"] == Status.CANCELLED


def test_queue_of_outcomes_is_reused_without_python():
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    queue = north.machine.unprotected.queue

    for index in range(len(queue.outcomes) // 4000 + 1):
        ids = np.arange(4000) + 4000 * index
        requests = change_fields(grid.create_request(SOUTH, 1).repeat(4000), id_low=ids)
        north.commit([change_fields(requests, kind=Kind.CANCEL)], responsive_peers=[CENTRAL])
        assert len(north.machine.unprotected.list_outcomes()) == 4000
        grid.exchange_messages()

    assert north.machine.unprotected.queue is queue
    assert north.machine.unprotected.is_empty


def defer_in_python(messages, sequences):
    """Return the units of `sequences`, each of which is the index of one of `messages`."""
    has_options = [False, *(messages["kind"] == Kind.OPTIONS).tolist()]
    return {x: messages[x - has_options[x] : x + 1].tobytes() for x in sequences}


@pytest.mark.parametrize("seed", range(5))
def test_deferred_prepares_get_the_votes_of_undeferred_ones(seed):
    generator, grid = random.Random(seed), ScriptedGrid()
    north, central, _ = grid.regions
    requests = [
        grid.create_request(SOUTH, 2, min_power_kw=generator.randrange(2)) for _ in range(1500)
    ]
    north.commit([change_fields(request, route_mask=1) for request in requests])
    messages = np.frombuffer(north.create_chunk(central).messages, MESSAGE_DTYPE)
    prepares = np.flatnonzero(messages["kind"] == Kind.PREPARE).tolist()
    waiting = {}

    while (chunk := north.create_chunk(central, generator.randrange(1, 400))).messages:
        resumed = generator.sample(list(waiting), generator.randrange(len(waiting) + 1) // 2)
        in_chunk = [x for x in prepares if chunk.first_sequence <= x < chunk.end_sequence]
        deferred = [x for x in in_chunk if generator.random() < 0.7]
        resumptions = [Resumption(NORTH, (0, 0), resumed)]
        batch = replace(EMPTY_BATCH, chunks=[chunk], resumptions=resumptions)
        central.apply_entry(encode_batch(replace(batch, deferred_sequences={NORTH: deferred})))
        waiting = {x: unit for x, unit in waiting.items() if x not in resumed}
        waiting |= defer_in_python(messages, deferred)
        if generator.random() < 0.2:
            central.restore_snapshot(central.take_snapshot())
        streams = central.machine.streams
        assert list(streams.get_deferred_units(NORTH).items()) == list(waiting.items())
        assert streams.get_applied_sequence(NORTH) == min(waiting, default=chunk.end_sequence)
    resumptions = [Resumption(NORTH, (0, 0), list(waiting))]
    central.apply_entry(encode_batch(replace(EMPTY_BATCH, resumptions=resumptions)))

    rows = central.machine.store.live_rows
    expected = {x["id_low"].item(): x["min_power_kw"].item() for x in requests}
    assert dict(rows[["id_low", "min_power_kw"]].tolist()) == expected
    assert len(waiting) > 0 == len(central.machine.streams.get_deferred_units(NORTH))
