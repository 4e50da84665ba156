"""A change of a region's settings or ledger costs in proportion to that change."""

import random
from unittest import mock

import numba
import numpy as np
import pytest
from msgspec.structs import replace

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import INTERVAL_MS, SINK_COUNTER_BASE, Kind
from cerise.reservations.capacity.site_usage import (
    count_site_rows,
    free_empty_site_rows,
    load_site_rows,
)
from cerise.reservations.capacity.work import compute_message_cost
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state import hints, lines, snapshots
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.state.ledger_arrays import create_ledger, resize_ledger
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.state.step_function import Step, StepFunction
from cerise.reservations.table.layout import RING_LENGTH
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, CHAIN, NORTH, create_alliance
from tests.reservations.test_schedules import commit_change, create_schedule
from tests.support.known_bugs import KnownBugError, check_required_behavior

ROW_BITS = 23


def create_steps(generator, count, gap_chance):
    steps, start = [], generator.randrange(600)
    for _ in range(count):
        version = (1, generator.randrange(3) + 3 * generator.randrange(2) + count)
        steps.append(Step(start, end := start + generator.randint(1, 3), 1, version, str(version)))
        start = end + (generator.random() < gap_chance)
    return steps


@pytest.mark.parametrize("seed", range(5))
def test_long_writes_equal_single_ones(seed):
    generator, together, singly = random.Random(seed), StepFunction(), StepFunction()
    for _ in range(12):
        steps = create_steps(generator, generator.randint(2, 700), generator.choice([0, 0.1]))
        for part in (steps, singly.steps[generator.randrange(50) :]):
            together.write_steps(part)
            for step in part:
                singly.write_step(step)
        together.drop_steps(floor_interval := generator.randrange(200))
        singly.drop_steps(floor_interval)

        assert together.steps == singly.steps
        for start in range(0, 2400, 150):
            expected_ids = {step.change_id for step in singly.steps if step.end > start}
            assert together.find_change_ids(start) == expected_ids


def test_copy_of_a_schedule_is_merged_without_single_writes():
    function, steps = StepFunction(), create_steps(random.Random(0), 3000, 0.1)

    with mock.patch.object(function, "write_step") as write_step:
        function.write_steps(steps)
        function.write_steps(steps)

    assert function.steps == steps and write_step.call_count == 0


def test_added_line_derives_only_itself_and_reaches_the_peers():
    grid, direction = ScriptedGrid(), 2 * len(CHAIN)
    central = grid.regions[CENTRAL]
    alliance = create_alliance(lines=(*CHAIN, (CENTRAL, NORTH)), limit_kw=777, revision=2)
    owned = central.machine.lines

    with mock.patch.object(owned, "_derive_direction", wraps=owned._derive_direction) as derive:
        central.commit(configuration=create_configuration(alliance, CENTRAL))
    grid.exchange_messages()

    assert derive.call_args_list == [mock.call(direction)]
    assert owned.read_cells(direction, START_INTERVAL, START_INTERVAL + 1)["limit_kw"] == 777
    for peer in set(grid.regions) - {central}:
        copy = peer.machine.line_replication.copies[CENTRAL]
        assert copy.get_value(direction, LIMIT_SUBJECT, START_INTERVAL, 0) == 777


def test_ledger_grows_in_place_and_keeps_each_counter():
    sinks = [SINK_COUNTER_BASE + number for number in range(1, 40)]
    ledger = resize_ledger(create_ledger(), [0, *sinks[:3]])
    ledger.cells["booked_kw"] = ledger.tolerated_kw[:] = np.arange(1, 5)[:, None]
    ledger.operator_kw[0], address = 9, ledger.cells.ctypes.data

    ledger = resize_ledger(resize_ledger(ledger, [0, *sinks]), [0, 2, 4, *sinks])

    expected_kw = np.array([1, 0, 0, 2, 3, 4] + [0] * 36)[:, None]
    assert (ledger.cells["booked_kw"] == expected_kw).all()
    assert (ledger.tolerated_kw == expected_kw).all()
    assert ledger.operator_kw.max(axis=(1, 2)).tolist() == [9, 0, 0, 0]
    assert ledger.owned_indexes[[0, 2, 4, *sinks]].tolist() == list(range(42))
    assert ledger.cells.ctypes.data == address


def add_site_rows(ledger, powers_kw):
    """Give site `i` a row that has `powers_kw[i]` everywhere. The rows are in reverse order."""
    keys, rows = np.arange(len(powers_kw)), np.repeat(np.int32(powers_kw)[::-1], RING_LENGTH)
    entries = (keys << 8 | CENTRAL_TO_SOUTH) << ROW_BITS | keys[::-1]
    return load_site_rows(ledger, (entries.tobytes(), rows.tobytes()))


def read_site_powers(ledger):
    entries = ledger.site_entries[: count_site_rows(ledger)].tolist()
    return {x >> ROW_BITS >> 8: ledger.site_kw[x & (1 << ROW_BITS) - 1].max() for x in entries}


@pytest.mark.parametrize("seed", range(10))
def test_freeing_site_rows_keeps_the_others(seed):
    generator = random.Random(seed)
    powers_kw = [generator.randrange(2) * (index + 1) for index in range(30)]
    start, end = sorted(generator.sample(range(40), 2))
    ledger = add_site_rows(create_ledger(), powers_kw)

    free_empty_site_rows(ledger, start, end)

    expected = {key: kw for key, kw in enumerate(powers_kw) if kw or not start <= 29 - key < end}
    assert read_site_powers(ledger) == expected
    assert not ledger.site_kw[len(expected) :].any()


def create_shared_region(powers_kw):
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=50, beyond_hours=0))
    machine = grid.regions[CENTRAL].machine
    machine.lines.ledger = add_site_rows(machine.lines.ledger, powers_kw)
    machine.refresh_arrays()
    return grid, machine


def test_site_rows_grow_in_place():
    owned = create_shared_region([1, 2, 3])[1].lines
    address = owned.ledger.site_kw.ctypes.data

    assert owned.reserve_site_rows(20_000)

    assert owned.ledger.site_kw.ctypes.data == address
    assert read_site_powers(owned.ledger) == {0: 1, 1: 2, 2: 3}


def test_each_interval_frees_a_slice_of_the_site_rows(monkeypatch):
    monkeypatch.setattr(lines, "_SITE_SLICE_COUNT", 4)
    grid, machine = create_shared_region([0] * 16)
    counts = []

    for _ in range(4):
        grid.time_ms += INTERVAL_MS
        grid.regions[CENTRAL].commit()
        counts.append(count_site_rows(machine.lines.ledger))

    assert counts == [12, 8, 4, 0]


def test_site_peaks_give_the_exact_hint_after_one_pass(monkeypatch):
    monkeypatch.setattr(hints, "_PEAK_SLICE_COUNT", 4)
    machine, peaks = create_shared_region(range(1000, 11_000, 1000))[1], hints.SitePeaks()
    encoded = []

    for _ in range(3):
        peaks.refresh_slice(machine.lines.ledger)
        encoded.append(hints.encode_hints(machine.arrays, [CENTRAL_TO_SOUTH], 1, peaks.peaks_kw))

    assert encoded[0] != encoded[1] != encoded[2]
    assert encoded[2] == hints.encode_hints(machine.arrays, [CENTRAL_TO_SOUTH], 1)


def test_snapshot_has_many_site_rows_in_a_prepared_buffer_and_encodes_them_in_parts():
    grid, machine = create_shared_region(list(range(1, 2001)))
    central, powers_kw = grid.regions[CENTRAL], read_site_powers(machine.lines.ledger)
    buffer = machine.site_row_buffer
    buffer.prepare_buffer(machine.lines.ledger, central)
    prepared = buffer._buffer

    image = replace(snapshots.create_image(machine), open_rows=bytes(1 << 19))

    assert image.site_rows[1].obj.base is prepared
    assert max(map(len, snapshots._encode_in_parts(replace(image, files=[])))) < 1 << 20
    assert len(snapshots.encode_image(image, machine.store.file_set, [])) < 1 << 20
    buffer.prepare_buffer(machine.lines.ledger, central)
    assert not np.shares_memory(buffer._buffer, prepared)
    central.restore_snapshot(central.take_snapshot())
    assert read_site_powers(central.machine.lines.ledger) == powers_kw


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a snapshot copies the whole ledger")
def test_snapshot_copies_no_unchanged_site_rows():
    machine = create_shared_region([1] * 1000)[1]
    first_rows = snapshots.create_image(machine).site_rows[1]

    second_rows = snapshots.create_image(machine).site_rows[1]

    with check_required_behavior():
        assert second_rows is first_rows or len(second_rows) < 1 << 20


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a new stream gets all settings at once"
)
def test_entry_that_restarts_a_stream_sends_a_part_of_the_schedules():
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    for index in range(8):
        commit_change(central, create_schedule(*range(3000), first=START_INTERVAL + 3000 * index))
    first_sequence = central.machine.streams.get_positions(NORTH)[1]

    central.machine.line_replication.restart_stream(NORTH)
    central.commit(configuration=central.machine.configuration)

    with check_required_behavior():
        assert central.machine.streams.get_positions(NORTH)[1] - first_sequence <= 4096


@pytest.mark.parametrize("kind", [Kind.WITNESS, Kind.REPORT_REFUSAL])
def test_refusal_costs_its_receiver_as_much_as_a_release(kind):
    """Case `future_refusals_stall_destination`."""
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(grid.book_shift(north, central, 1, interval_count=500), Kind.CANCEL)
    chunk = north.create_chunk(central)
    messages = np.frombuffer(chunk.messages, MESSAGE_DTYPE)[-1:].repeat(2)
    messages["kind"][1] = kind

    costs = [_compute_cost(north.machine.arrays, messages, index) for index in range(2)]

    assert costs[0] == costs[1] > 1


@numba.njit
def _compute_cost(state, messages, index):
    return compute_message_cost(state, messages[index])
