"""A curtailment works in bounded steps, takes turns, and selects what a naive model selects."""

import itertools
import math
import random
from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest

from cerise.config.topology import Interface
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.leader import curtailment, curtailment_scheduler
from cerise.reservations.leader.background_scans import BackgroundScans
from cerise.reservations.node import victim_counts
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.checkpoints import CHECKPOINT_KIND
from cerise.reservations.store import load_bounds, row_files, shift_store, view
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.table.scanning import Selection
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CENTRAL_TO_SOUTH,
    NORTH,
    SOUTH,
    create_change,
    create_request,
)
from tests.reservations.test_curtailment import StubLeader
from tests.reservations.test_sinks import send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior

PAGE_ROW_COUNT = 4
INTERFACE_COUNTER = 253


@pytest.fixture(autouse=True)
def _use_small_pages(monkeypatch):
    for category in row_files.GROUP_ROW_COUNTS:
        monkeypatch.setitem(row_files.GROUP_ROW_COUNTS, category, PAGE_ROW_COUNT)
    monkeypatch.setattr(view, "_PAGE_ROW_COUNT", PAGE_ROW_COUNT)
    monkeypatch.setattr(shift_store, "MAX_CARRIED_ROW_COUNT", 0)
    for name, value in {
        "_STEP_ROW_COUNT": 2 * PAGE_ROW_COUNT,
        "_MIN_PAGE_ROW_COUNT": 1,
        "_FIRST_SPAN_ROW_COUNT": PAGE_ROW_COUNT,
        "_MAX_SPAN_ROW_COUNT": 4 * PAGE_ROW_COUNT,
    }.items():
        monkeypatch.setattr(curtailment, name, value)
    monkeypatch.setattr(curtailment_scheduler, "_MIN_COMMAND_COUNT", 1)
    monkeypatch.setattr(curtailment_scheduler, "_CHECKPOINT_VICTIM_COUNT", 1)


@pytest.fixture
def read_counts(monkeypatch):
    """The number of rows of each read from a sealed file."""
    counts, scan_groups = [], SealedFile.scan_groups

    def count_rows(*arguments):
        rows, page_count = scan_groups(*arguments)
        counts.append(len(rows))
        return rows, page_count

    monkeypatch.setattr(SealedFile, "scan_groups", count_rows)
    return counts


class TickedLeader:
    def __init__(self, region):
        self.region, self._seconds = region, 0.0
        self.restart()

    def restart(self):
        self._scans = BackgroundScans(self.region.machine, self.region)
        self.has_sent_checkpoint = False

    def run_tick(self, elapsed_seconds=0.11):
        """Commit the tick's command, and return the `id_low` of its shifts."""
        self._seconds += elapsed_seconds
        if (command := self._scans.take_command(self._seconds)) is None:
            return []
        self.region.commit(commands=[command])
        if command.kind == CHECKPOINT_KIND:
            self.has_sent_checkpoint = True
            return []
        return np.frombuffer(command.keys, KEY_DTYPE)["id_low"].tolist()


def get_id(request):
    return request["id_low"].item()


def is_accepted(region, request):
    pages = region.machine.store.create_view(Selection(source=NORTH)).iterate_pages()
    rows = np.concatenate(list(pages))
    return rows["status"][rows["id_low"] == get_id(request)].item() == Status.ACCEPTED


def set_limit(region, limit_kw, **fields):
    region.commit(changes=[create_change(SetLimit, limit_kw=limit_kw, curtail=True, **fields)])


def book_shifts(grid, source, destination, count, **options):
    requests = []
    for start in range(0, count, 10):
        batch_size = min(count - start, 10)
        requests += [
            grid.create_request(destination.index, 1, **options) for _ in range(batch_size)
        ]
        source.commit(requests[start:])
        grid.exchange_messages()
    source.take_snapshot()
    return requests


def select_naively(shifts, limits_kw, weight=1):
    """`shifts` are (request, the request that it replaces or None), from the oldest."""

    def get_load(request):
        start, count, power_kw = request[["start_interval", "interval_count", "power_kw"]].item()
        return Counter(dict.fromkeys(range(start, start + count), math.ceil(weight * power_kw)))

    total_kw, kept_ids, victim_ids = Counter(), set(), set()
    for request, replaced in shifts:
        added_kw = get_load(request)
        if replaced is not None and get_id(replaced) in kept_ids:
            added_kw -= get_load(replaced)
        if all(total_kw[each] + kw <= limits_kw.get(each, np.inf) for each, kw in added_kw.items()):
            total_kw += added_kw
            kept_ids.add(get_id(request))
        else:
            victim_ids.add(get_id(request))
    return victim_ids


def check_victim_count(region, counter, expected_count):
    """Require that every step's count is a lower bound, and right if it is called exact."""
    if not ((excess_kw := region.machine.lines.compute_excess_kw(counter)) > 0).any():
        return
    scan = curtailment.VictimScan(region.machine, counter, excess_kw, is_by_start=False)
    while scan.is_planning:
        scan.create_step()()
        assert scan.min_victim_count <= expected_count
    assert scan.min_victim_count == expected_count or not scan.is_count_exact


@pytest.mark.parametrize("seed", range(40))
def test_victims_are_those_of_a_naive_model_across_seals_and_elections(seed):
    generator, grid = random.Random(seed), ScriptedGrid(limit_kw=100_000)
    north, central, south = grid.regions

    def create_random_request(**options):
        # The IDs are out of order within the admission window.
        time_ms = grid.time_ms + generator.choice([0, 0, generator.randint(-50_000, 50_000)])
        start, count = START_INTERVAL + generator.randint(3, 12), generator.randint(1, 4)
        power_kw = generator.choice([1, 7, 30, 200])
        return create_request(time_ms, south.index, power_kw, start, count, **options)

    shifts, own_requests = [], []
    for _ in range(50):
        source, request = generator.choice([north, central]), create_random_request()
        assert grid.decide(source, request)["status"] == Status.ACCEPTED
        shifts.append((request, None))
        own_requests += [request] * (source is central)
        grid.time_ms += generator.choice([1, 1, 500, 9000])
        if generator.random() < 0.2:
            central.take_snapshot()
    replacements = [
        (create_random_request(replaces=x), x) for x in generator.sample(own_requests, 3)
    ]
    for request, _ in replacements:
        central.submit(request)
    shifts += sorted(replacements, key=lambda pair: pair[0][["id_high", "id_low"]].item())
    choices = generator.choice([[0], [100], [700, 1000], [0, 50, 400, 900], [0, *[800] * 5]])
    intervals = generator.sample(range(START_INTERVAL + 3, START_INTERVAL + 16), 9)
    limits_kw = {interval: generator.choice(choices) for interval in intervals}
    for interval, limit_kw in limits_kw.items():
        set_limit(central, limit_kw, start_interval=interval, end_interval=interval + 1)
    check_victim_count(central, CENTRAL_TO_SOUTH, len(select_naively(shifts, limits_kw)))
    leader, selected_ids = TickedLeader(central), []

    for _ in range(1000):
        if not central.machine.lines.list_exceeded_directions():
            break
        selected_ids += (ids := leader.run_tick())
        grid.time_ms += 1
        if generator.random() < 0.1:
            central.take_snapshot()
        if ids and generator.random() < 0.1:
            leader.restart()

    assert sorted(selected_ids) == sorted(select_naively(shifts, limits_kw))


@pytest.mark.parametrize("seed", range(30))
def test_victims_that_are_revoked_early_are_those_of_a_naive_model(seed):
    """Few windows and powers, so that most seeds prove victims before the passes have ended."""
    generator = random.Random(seed)
    weight = generator.choice([0.5, 1, 1, 2.5])
    interface = Interface("exports", CENTRAL, (CENTRAL_TO_SOUTH,), (int(1000 * weight),), 10**6)
    grid = ScriptedGrid(limit_kw=100_000, interfaces=(interface,))
    north, central, south = grid.regions
    windows = [(generator.randint(3, 4), generator.randint(1, 3)) for _ in range(3)]
    shifts, own_requests, loads_kw = [], [], Counter()

    def create_random_request(**options):
        time_ms = grid.time_ms + generator.choice([0, 0, 0, generator.randint(-3000, 3000)])
        start, count = generator.choice(windows) if generator.random() < 0.95 else (3, 9)
        power_kw = generator.choices([1, 2, 3, 60], [20, 5, 5, 1])[0]
        start += START_INTERVAL
        loads_kw.update(dict.fromkeys(range(start, start + count), weight * power_kw))
        return create_request(time_ms, south.index, power_kw, start, count, **options)

    for _ in range(200):
        source, request = generator.choice([north, central]), create_random_request()
        assert grid.decide(source, request)["status"] == Status.ACCEPTED
        shifts.append((request, None))
        own_requests += [request] * (source is central)
        grid.time_ms += generator.choice([1, 1, 500])
        if generator.random() < 0.03:
            central.take_snapshot()
    replacements = [
        (create_random_request(replaces=x), x) for x in generator.sample(own_requests, 3)
    ]
    for request, _ in replacements:
        central.submit(request)
    shifts += sorted(replacements, key=lambda pair: pair[0][["id_high", "id_low"]].item())
    limits_kw = {x: int(kw * generator.choice([0.2, 0.5, 0.5, 0.9])) for x, kw in loads_kw.items()}
    counter = CENTRAL_TO_SOUTH if weight == 1 else INTERFACE_COUNTER
    for start, limit_kw in limits_kw.items():
        set_limit(
            central, limit_kw, direction=counter, start_interval=start, end_interval=start + 1
        )
    check_victim_count(central, counter, len(select_naively(shifts, limits_kw, weight)))
    leader, selected_ids = TickedLeader(central), []

    for _ in range(3000):
        if not central.machine.lines.list_exceeded_directions():
            break
        selected_ids += (ids := leader.run_tick())
        grid.time_ms += 1
        if generator.random() < 0.03:
            central.take_snapshot()
        if ids and generator.random() < 0.05:
            leader.restart()

    assert sorted(selected_ids) == sorted(select_naively(shifts, limits_kw, weight))


@pytest.mark.parametrize(
    ("power_kw", "interval_count", "count"), [(100, 1, 1), (10, 2, 10)], ids=["large", "long"]
)
@pytest.mark.parametrize("is_covered", [True, False])
def test_newest_shifts_stay_if_the_oldest_are_the_victims(
    monkeypatch, power_kw, interval_count, count, is_covered
):
    grid, next_interval = ScriptedGrid(), START_INTERVAL + 3
    _, central, south = grid.regions
    oldest = [grid.book_shift(central, south, 30)]
    for _ in range(count):
        oldest.append(grid.create_request(south.index, power_kw, interval_count=interval_count))
        grid.decide(central, oldest[-1])
    if not is_covered:
        monkeypatch.setattr(load_bounds, "_MAX_UPDATE_ROW_COUNT", 0)
    central.take_snapshot()
    # Only the newest file is read.
    monkeypatch.setattr(load_bounds, "_MAX_UPDATE_ROW_COUNT", 1)
    book_shifts(grid, central, south, 90)
    set_limit(central, 120)
    set_limit(central, 9, start_interval=next_interval)
    leader = TickedLeader(central)

    selected_ids = {each for _ in range(100) for each in leader.run_tick()}

    assert selected_ids == set(map(get_id, oldest[1:]))


def test_accepted_shifts_stay_if_the_undecided_ones_are_the_victims():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 100)
    accepted = book_shifts(grid, central, south, 60, start_interval=START_INTERVAL + 3)
    undecided = [grid.create_request(south.index, 1) for _ in range(50)]
    central.commit(undecided)
    set_limit(central, 100)
    set_limit(central, 0, start_interval=START_INTERVAL + 3)
    leader = TickedLeader(central)

    selected_ids = {each for _ in range(200) for each in leader.run_tick()}

    assert selected_ids == set(map(get_id, accepted + undecided))


def test_cancellation_during_the_scan_spares_no_newer_shift_than_it_must():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    shifts = book_shifts(grid, central, south, 100)
    set_limit(central, 50)
    leader = TickedLeader(central)
    assert leader.run_tick() == []

    for request in shifts[55:60]:
        grid.decide(central, request, Kind.CANCEL)
    central.take_snapshot()
    selected_ids = {each for _ in range(100) for each in leader.run_tick()}

    assert selected_ids <= set(map(get_id, shifts[50:]))
    assert central.machine.lines.list_exceeded_directions() == []


@pytest.mark.parametrize("tick_count", [1, 5])
def test_cancellation_between_revocations_spares_the_oldest_victims(tick_count):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    large = grid.book_shift(central, south, 100)
    shifts = book_shifts(grid, central, south, 200)
    set_limit(central, 110)
    leader, selected_ids = TickedLeader(central), []
    while not selected_ids:
        selected_ids += leader.run_tick()
    selected_ids += [each for _ in range(tick_count) for each in leader.run_tick()]

    grid.decide(central, large, Kind.CANCEL)
    for _ in range(200):
        leader.run_tick()

    statuses = [central.get_status(request) for request in shifts]
    assert statuses == [Status.ACCEPTED] * 110 + [Status.REVOKED] * 90


def test_withdrawn_limit_revokes_nothing_more(monkeypatch):
    """The case `withdrawn_limit_revokes_for_100_ms`."""
    monkeypatch.setattr(curtailment_scheduler, "MAX_SCAN_KEY_COUNT", 1)
    grid, first = ScriptedGrid(), START_INTERVAL + 2
    _, central, south = grid.regions
    book_shifts(grid, central, south, 20, interval_count=2)
    newer = book_shifts(grid, central, south, 20, start_interval=first + 1)
    set_limit(central, 0, start_interval=first, end_interval=first + 1)
    set_limit(central, 20, start_interval=first + 1, end_interval=first + 2)
    leader = TickedLeader(central)
    while not leader.run_tick():
        pass

    set_limit(central, 1000, start_interval=first, end_interval=first + 1)

    assert set(leader.run_tick(0.01)) <= set(map(get_id, newer))


def create_grid_with_interface():
    """Return a grid with 100 shifts on each line of central's interface, and the newer hundred."""
    directions = CENTRAL_TO_NORTH, CENTRAL_TO_SOUTH
    grid = ScriptedGrid(interfaces=(Interface("exports", CENTRAL, directions, (1000, 1000), 999),))
    north, central, south = grid.regions
    book_shifts(grid, central, south, 100)
    return grid, book_shifts(grid, central, north, 100)


@pytest.mark.parametrize("tick_count", [0, 2])
def test_interface_keeps_what_fits_once_the_victims_of_its_line_are_gone(monkeypatch, tick_count):
    monkeypatch.setattr(curtailment_scheduler, "MAX_SCAN_KEY_COUNT", 1)
    monkeypatch.setattr(curtailment, "_STEP_ROW_COUNT", 1000)
    grid, shifts = create_grid_with_interface()
    central = grid.regions[CENTRAL]
    leader = TickedLeader(central)
    set_limit(central, 0)
    for _ in range(tick_count):
        leader.run_tick()

    set_limit(central, 90, direction=INTERFACE_COUNTER)
    for _ in range(300):
        leader.run_tick()

    statuses = [central.get_status(request) for request in shifts]
    assert statuses == [Status.ACCEPTED] * 90 + [Status.REVOKED] * 10


def test_interface_waits_for_no_line_that_is_empty_in_its_interval():
    grid, _ = create_grid_with_interface()
    north, central, _ = grid.regions
    later = book_shifts(grid, central, north, 2, start_interval=START_INTERVAL + 9)
    leader = TickedLeader(central)
    set_limit(central, 0)
    set_limit(central, 1, direction=INTERFACE_COUNTER, start_interval=START_INTERVAL + 9)

    for _ in range(10):
        leader.run_tick()

    assert central.get_status(later[1]) == Status.REVOKED
    assert CENTRAL_TO_SOUTH in central.machine.lines.list_exceeded_directions()


def test_interface_at_zero_waits_for_no_line():
    grid, shifts = create_grid_with_interface()
    central = grid.regions[CENTRAL]
    leader = TickedLeader(central)
    set_limit(central, 0)
    set_limit(central, 0, direction=INTERFACE_COUNTER)

    for _ in range(6):
        leader.run_tick()

    assert central.get_status(shifts[-1]) == Status.REVOKED
    assert CENTRAL_TO_SOUTH in central.machine.lines.list_exceeded_directions()


@pytest.mark.parametrize("limit_kw", [0, 150, 395])
def test_no_step_reads_more_than_a_few_pages(read_counts, limit_kw):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 400)
    set_limit(central, limit_kw)
    leader, selected_ids, step_counts = TickedLeader(central), [], []

    while central.machine.lines.list_exceeded_directions():
        read_counts.clear()
        selected_ids += leader.run_tick()
        step_counts.append(sum(read_counts))

    assert len(selected_ids) == 400 - limit_kw
    assert max(step_counts) <= 6 * PAGE_ROW_COUNT
    assert sum(step_counts) <= 4 * len(selected_ids) + 20 * PAGE_ROW_COUNT


def test_interval_that_fits_is_not_read_back_to_the_victims_of_another(read_counts):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    earlier = book_shifts(grid, central, south, 20)
    later = book_shifts(grid, central, south, 400, start_interval=START_INTERVAL + 30)
    set_limit(central, 18, end_interval=START_INTERVAL + 30)
    set_limit(central, 398, start_interval=START_INTERVAL + 30)
    leader = TickedLeader(central)
    read_counts.clear()

    selected_ids = {each for _ in range(300) for each in leader.run_tick()}

    assert selected_ids == set(map(get_id, earlier[-2:] + later[-2:]))
    assert sum(read_counts) <= 200


def test_limit_of_zero_revokes_the_earliest_shift_first():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    (running,) = book_shifts(grid, central, south, 1, start_interval=START_INTERVAL + 1)
    book_shifts(grid, central, south, 200, start_interval=START_INTERVAL + 30)
    set_limit(central, 0)
    leader = TickedLeader(central)

    while not (ids := leader.run_tick()):
        pass

    assert ids[0] == get_id(running)


@pytest.mark.parametrize("limit_kw", [0, 200])
def test_first_revocation_follows_a_few_pages(read_counts, limit_kw):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 400)
    set_limit(central, limit_kw)
    leader = TickedLeader(central)
    read_counts.clear()

    while not leader.run_tick():
        pass

    assert sum(read_counts) <= 15 * PAGE_ROW_COUNT


@pytest.mark.parametrize("is_restarted", [False, True])
def test_running_shifts_of_a_mixed_load_are_revoked_after_a_few_pages(
    monkeypatch, read_counts, is_restarted
):
    monkeypatch.setattr(load_bounds, "_MAX_UNSAVED_ROW_COUNT", 1)
    grid, running = ScriptedGrid(limit_kw=10_000), []
    _, central, south = grid.regions
    grid.book_shift(central, south, 100)
    grid.decide(central, grid.create_request(south.index, 1, interval_count=200))
    for _ in range(40):
        for count in (1, 3):
            running += book_shifts(grid, central, south, 5, interval_count=count)
    book_shifts(grid, central, south, 600, start_interval=START_INTERVAL + 30)
    if is_restarted:
        central.restore_snapshot(central.take_snapshot())
    set_limit(central, 100)
    leader = TickedLeader(central)
    read_counts.clear()

    while not (ids := leader.run_tick()):
        pass

    assert ids[0] == get_id(running[-1])
    assert sum(read_counts) <= 20 * PAGE_ROW_COUNT


@pytest.mark.parametrize("limit_kw", [0, 50])
@pytest.mark.parametrize("revoked_count", [200, 320])
def test_new_leader_continues_a_curtailment_after_a_few_pages(read_counts, limit_kw, revoked_count):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 400)
    set_limit(central, limit_kw)
    revoke_shifts(leader := TickedLeader(central), revoked_count)
    central.take_snapshot()
    leader.restart()
    read_counts.clear()

    while not leader.run_tick():
        pass

    assert sum(read_counts) <= 15 * PAGE_ROW_COUNT


def revoke_shifts(leader, count):
    selected_ids = []
    while len(selected_ids) < count:
        selected_ids += leader.run_tick()
    return selected_ids


def test_new_leaders_continue_a_proof_without_reading_its_victims_again(read_counts):
    grid, row_counts = ScriptedGrid(), []
    _, central, south = grid.regions
    book_shifts(grid, central, south, 1000)
    set_limit(central, 50)
    leader = TickedLeader(central)

    for _ in range(4):
        revoke_shifts(leader, 60)
        central.take_snapshot()
        leader.restart()
        read_counts.clear()
        revoke_shifts(leader, 1)
        row_counts.append(sum(read_counts))

    assert max(row_counts) <= 1.5 * row_counts[0]


def test_continued_proof_subtracts_the_shifts_that_it_has_passed_over():
    """Only the long shifts are proven."""
    grid, shifts, selected_ids = ScriptedGrid(), [], []
    _, central, south = grid.regions
    for count in (3, 1) * 20:
        shifts += book_shifts(grid, central, south, 5, interval_count=count)
    set_limit(central, 40)
    leader = TickedLeader(central)

    while central.machine.lines.list_exceeded_directions():
        selected_ids += leader.run_tick()
        if leader.has_sent_checkpoint:
            leader.restart()

    assert sorted(selected_ids) == list(map(get_id, shifts[40:]))


def test_new_leader_ignores_the_checkpoint_of_an_earlier_equal_limit():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 400)
    set_limit(central, 50)
    revoke_shifts(leader := TickedLeader(central), 300)
    set_limit(central, 1000)
    newest = grid.book_shift(central, south, 1)
    set_limit(central, 50)
    leader.restart()

    assert revoke_shifts(leader, 1)[0] == get_id(newest)


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="only a window with long shifts is proven early"
)
def test_short_running_shifts_are_revoked_after_a_few_pages(read_counts):
    grid = ScriptedGrid(limit_kw=10_000)
    _, central, south = grid.regions
    for _ in range(40):
        book_shifts(grid, central, south, 9, interval_count=3)
        (short,) = book_shifts(grid, central, south, 1)
    set_limit(central, 100)
    leader, row_counts = TickedLeader(central), {}
    read_counts.clear()

    while get_id(short) not in row_counts:
        row_counts |= dict.fromkeys(leader.run_tick(), sum(read_counts))

    with check_required_behavior():
        assert row_counts[get_id(short)] <= 20 * PAGE_ROW_COUNT


def test_participant_counts_an_accepted_replacement_and_its_shift_once():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 100)
    others = book_shifts(grid, central, south, 40)
    replacement = grid.create_request(south.index, 100, replaces=base)
    north.submit(replacement)
    for region in (central, south):
        north.send_to(region)
        region.send_to(north)
    # The acceptance arrives without the revocation that follows it.
    while north.create_chunk(central, 1).messages and not is_accepted(central, replacement):
        central.commit(chunks=[north.create_chunk(central, 1)])
    assert is_accepted(central, base) and is_accepted(central, replacement)
    set_limit(central, 110)
    leader = TickedLeader(central)

    selected_ids = {each for _ in range(100) for each in leader.run_tick()}

    assert selected_ids == set(map(get_id, others[10:]))


@pytest.mark.parametrize("direction", [CENTRAL_TO_NORTH, CENTRAL_TO_SOUTH])
@pytest.mark.parametrize("limit_kw", [0, 100])
def test_large_curtailment_delays_no_later_one(direction, limit_kw):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    destination = north if direction == CENTRAL_TO_NORTH else south
    book_shifts(grid, central, south, 600, start_interval=START_INTERVAL + 30)
    running = grid.book_shift(central, destination, 300, start_interval=START_INTERVAL + 1)
    set_limit(central, limit_kw, start_interval=START_INTERVAL + 30)
    leader = TickedLeader(central)
    leader.run_tick()

    set_limit(central, 0, direction=direction, end_interval=START_INTERVAL + 2)
    for _ in range(4):
        leader.run_tick()

    assert central.get_status(running) == Status.REVOKED
    assert central.machine.lines.list_exceeded_directions() == [CENTRAL_TO_SOUTH]


def test_scan_does_not_read_the_unacknowledged_replaced_shifts(read_counts):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    for request in book_shifts(grid, central, south, 200):
        central.submit(grid.create_request(south.index, 1, replaces=request))
        grid.exchange_messages()
    central.take_snapshot()
    grid.time_ms += 1000
    newest = grid.book_shift(central, south, 1)
    set_limit(central, 200)
    leader = TickedLeader(central)
    read_counts.clear()

    while not (ids := leader.run_tick()):
        pass

    assert ids == [get_id(newest)]
    assert sum(read_counts) <= 15 * PAGE_ROW_COUNT


@pytest.mark.parametrize("limit_kw", [0, 100])
def test_repetitions_of_a_large_preview_share_one_limited_count(monkeypatch, limit_kw):
    monkeypatch.setattr(victim_counts, "MAX_SHIFT_COUNT", 40)
    monkeypatch.setattr(victim_counts, "LISTED_SHIFT_COUNT", 10)
    grid = ScriptedGrid()
    _, central, south = grid.regions
    shifts, leader = book_shifts(grid, central, south, 300), StubLeader(central)
    change = create_change(SetLimit, limit_kw=limit_kw, curtail=True, preview=True)

    leader.serve_change(change)
    leader.serve_change(change)
    leader.finish_jobs()

    first, second = leader.results
    assert first is second
    if limit_kw == 0:
        assert first.has_more_shifts and 40 <= first.shift_count < 60
    else:
        assert (first.has_more_shifts, first.shift_count) == (False, 200)
    assert [each.id_low for each in first.victims] == list(map(get_id, shifts[:-11:-1]))


@pytest.mark.parametrize("is_preview", [False, True])
@pytest.mark.parametrize("limit_kw", [0, 100])
def test_slow_count_ends_in_time_with_a_lower_bound(is_preview, limit_kw):
    grid = ScriptedGrid(limit_kw=10_000)
    _, central, south = grid.regions
    shifts, leader = book_shifts(grid, central, south, 1000), StubLeader(central)
    leader.get_monotonic_seconds = itertools.count(step=0.05).__next__

    leader.serve_change(
        create_change(SetLimit, limit_kw=limit_kw, curtail=True, preview=is_preview)
    )

    assert leader.finish_jobs() <= 61
    (result,) = leader.results
    assert result.has_more_shifts and (900 if limit_kw else 20) <= result.shift_count <= 900
    assert bool(result.victims) == is_preview
    assert {each.id_low for each in result.victims} <= set(map(get_id, shifts[100:]))


def test_committed_limit_is_answered_after_a_bounded_count(monkeypatch):
    monkeypatch.setattr(victim_counts, "_MAX_STEP_COUNT", 3)
    grid = ScriptedGrid()
    _, central, south = grid.regions
    book_shifts(grid, central, south, 300)
    leader = StubLeader(central)

    leader.serve_change(create_change(SetLimit, limit_kw=100, curtail=True))

    assert leader.finish_jobs() == 3
    assert [(x.status, x.has_more_shifts) for x in leader.results] == [("pending", True)]


def create_booked_sinks(count):
    """Return a grid, and the names of its sinks that each have three shifts."""
    grid, names = ScriptedGrid(), [f"hall-{index}" for index in range(count)]
    for index, name in enumerate(names):
        send_offer(grid, 10, name, owner_index=index % 8, price=1)
        grid.regions[NORTH].commit([grid.create_request(SOUTH, 1, sink=name) for _ in range(3)])
    grid.exchange_messages()
    return grid, names


def test_new_leader_finds_an_overbooked_sink_within_a_few_ticks():
    grid, names = create_booked_sinks(100)
    send_offer(grid, 0, names[0], owner_index=0, curtail=True)
    leader = TickedLeader(grid.regions[SOUTH])

    assert sum(len(leader.run_tick()) for _ in range(5)) == 3


def test_tick_reads_the_load_of_few_of_many_curtailed_sinks(monkeypatch):
    monkeypatch.setattr(curtailment_scheduler, "MAX_SCAN_KEY_COUNT", 1)
    monkeypatch.setattr(curtailment_scheduler, "_SINK_COUNT_PER_TICK", 4)
    monkeypatch.setattr(curtailment, "_STEP_ROW_COUNT", 1000)
    grid, names = create_booked_sinks(60)
    for index, name in enumerate(names):
        send_offer(grid, 0, name, owner_index=index % 8, curtail=True)
    leader, lines = TickedLeader(grid.regions[SOUTH]), grid.regions[SOUTH].machine.lines
    compute_excess_kw = Mock(wraps=lines.compute_excess_kw)
    monkeypatch.setattr(lines, "compute_excess_kw", compute_excess_kw)
    selected_ids = []

    for _ in range(300):
        compute_excess_kw.reset_mock()
        selected_ids += leader.run_tick()
        assert compute_excess_kw.call_count <= 5

    assert len(selected_ids) == 180
