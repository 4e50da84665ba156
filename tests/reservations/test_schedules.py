"""Caps and schedules in the replicated state, at peers and after recoveries."""

import itertools
import random

import msgspec
import pytest
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import ReadSchedule, SetLimit, SetSchedule
from cerise.reservations.node import line_schedules
from cerise.reservations.node.line_schedules import read_schedule
from cerise.reservations.state import audit_trail
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.state.step_function import Step, StepFunction
from cerise.reservations.state.validation import check_change, check_limit_form
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, SOUTH, create_change
from tests.reservations.test_line_replication import read_settings, rebuild_region

BOOKED_INTERVAL = START_INTERVAL + 2


def create_schedule(*limits_kw, first=BOOKED_INTERVAL, length=1, **fields):
    """None leaves a gap."""
    steps = tuple(
        (first + index * length, first + (index + 1) * length, limit_kw)
        for index, limit_kw in enumerate(limits_kw)
        if limit_kw is not None
    )
    return create_change(SetSchedule, steps=steps, **fields)


def commit_change(region, change):
    check_change(change, region.machine.lines)
    return region.commit(changes=[change])[0]


def list_limits(region, count, first=BOOKED_INTERVAL):
    cells = region.machine.lines.read_cells(CENTRAL_TO_SOUTH, first, first + count)
    return cells["limit_kw"].tolist()


def read_steps(region, **fields):
    return read_schedule(region.machine, ReadSchedule(direction=CENTRAL_TO_SOUTH, **fields))


def create_booked_grid(*powers_kw, **options):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    return grid, central, [grid.book_shift(north, south, each, **options) for each in powers_kw]


def settle_curtailments(grid):
    for region in grid.regions:
        region.run_bulk_work()
    grid.exchange_messages()


def list_statuses(grid, requests):
    return [grid.regions[0].get_status(request) for request in requests]


def test_steps_written_together_equal_those_written_one_by_one():
    generator, together, singly = random.Random(0), StepFunction(), StepFunction()
    for index in generator.sample(range(1, 300), 299):
        bounds = sorted(generator.sample(range(60), generator.randint(2, 6)))
        steps = [
            Step(start, end, generator.randrange(9), (0, index))
            for start, end in itertools.pairwise(bounds)
            if generator.random() < 0.9
        ]
        if generator.random() < 0.1:
            together, singly = StepFunction(), StepFunction()
        together.write_steps(steps)
        for step in steps:
            singly.write_step(step)
        assert together.steps == singly.steps


def test_schedule_sets_its_steps_and_keeps_the_limits_between_them():
    _, central, _ = create_booked_grid()
    commit_change(central, create_schedule(1, 2, 3, 4))

    result = commit_change(central, create_schedule(9, 10, None, 30, first=START_INTERVAL + 1))

    assert result.status == "applied"
    assert list_limits(central, 7, START_INTERVAL) == [400_000, 9, 10, 2, 30, 4, 400_000]


def test_schedule_changes_no_interval_that_has_passed():
    _, central, _ = create_booked_grid()

    commit_change(central, create_schedule(1, 2, first=START_INTERVAL - 3, length=2))

    assert list_limits(central, 5, START_INTERVAL - 3) == [400_000] * 3 + [2, 400_000]


def test_refused_schedule_changes_no_interval():
    _, central, _ = create_booked_grid(300)

    result = commit_change(central, create_schedule(5, 299, first=BOOKED_INTERVAL - 1))

    assert (result.status, result.excess[0].interval) == ("refused", BOOKED_INTERVAL)
    assert list_limits(central, 2, BOOKED_INTERVAL - 1) == [400_000] * 2


def test_schedule_curtails_only_in_its_exceeded_steps():
    grid, central, requests = create_booked_grid(200, 200)
    later = [grid.book_shift(*grid.regions[::2], 200, start_interval=BOOKED_INTERVAL + 1)]

    assert commit_change(central, create_schedule(250, 250, curtail=True)).status == "pending"
    settle_curtailments(grid)

    expected = [Status.ACCEPTED, Status.REVOKED, Status.ACCEPTED]
    assert list_statuses(grid, requests + later) == expected


@pytest.mark.parametrize("is_schedule", [False, True])
def test_cap_keeps_shifts_admits_none_and_is_applied_once_the_load_fits(is_schedule):
    grid, central, requests = create_booked_grid(200, 200)
    cap = create_change(SetLimit, limit_kw=250, cap=True)
    cap = create_schedule(250, 250, cap=True) if is_schedule else cap

    assert commit_change(central, cap).status == "pending"
    central.restore_snapshot(central.take_snapshot())
    settle_curtailments(grid)

    assert list_statuses(grid, requests) == [Status.ACCEPTED] * 2
    assert grid.decide(central, grid.create_request(SOUTH, 1))["reason"] == Reason.CAPACITY
    assert commit_change(central, cap).status == "pending"
    grid.decide(grid.regions[0], requests[0], Kind.CANCEL)
    assert commit_change(central, cap).status == "applied"
    assert grid.decide(central, grid.create_request(SOUTH, 51))["reason"] == Reason.CAPACITY
    grid.book_shift(central, grid.regions[SOUTH], 50)


def test_curtailment_of_another_interval_spares_a_shift_that_only_exceeds_a_cap():
    grid, central, requests = create_booked_grid(300)
    north, _, south = grid.regions
    requests += [grid.book_shift(north, south, 100, start_interval=BOOKED_INTERVAL + 1)]
    requests += [grid.book_shift(north, south, 10, interval_count=2)]
    requests += [grid.book_shift(north, south, 300, start_interval=BOOKED_INTERVAL + 1)]
    commit_change(central, create_schedule(0, cap=True))

    commit_change(central, create_schedule(None, 110, curtail=True))
    settle_curtailments(grid)

    assert list_statuses(grid, requests) == [Status.ACCEPTED] * 3 + [Status.REVOKED]


@pytest.mark.parametrize(("cap_kw", "kept_count"), [(0, 2), (200, 2), (300, 3), (400, 4)])
def test_cap_lets_an_unfinished_curtailment_continue_to_the_higher_limit(cap_kw, kept_count):
    grid, central, requests = create_booked_grid(100, 100, 100, 100)
    commit_change(central, create_change(SetLimit, limit_kw=200, curtail=True))

    for _ in range(2):
        commit_change(central, create_schedule(cap_kw, first=START_INTERVAL, length=9, cap=True))
    settle_curtailments(grid)

    assert list_statuses(grid, requests).count(Status.ACCEPTED) == kept_count
    assert list_limits(central, 9, START_INTERVAL) == [cap_kw] * 9


@pytest.mark.parametrize("has_backup", [False, True])
def test_recovery_restores_a_cap_and_revokes_nothing_under_it(has_backup):
    grid, central, requests = create_booked_grid(200, 200)
    snapshot = central.take_snapshot() if has_backup else None
    cap = create_schedule(250, 7, cap=True)
    commit_change(central, cap)
    grid.exchange_messages()
    expected = read_settings(central)
    for region in grid.regions:
        region.restore_snapshot(region.take_snapshot())

    rebuild_region(grid, central, snapshot)
    settle_curtailments(grid)

    assert read_settings(central) == expected
    assert list_statuses(grid, requests) == [Status.ACCEPTED] * 2
    assert commit_change(central, cap).status == "pending"


def test_peer_has_all_of_a_schedule_or_none():
    grid, central, _ = create_booked_grid()
    south, step_counts = grid.regions[SOUTH], []
    commit_change(central, create_schedule(*range(100), first=START_INTERVAL))

    while (chunk := central.create_chunk(south, max_message_count=5)).messages:
        south.commit(chunks=[chunk])
        copy = south.machine.line_replication.copies[CENTRAL]
        step_counts.append(copy.count_steps(CENTRAL_TO_SOUTH, LIMIT_SUBJECT))

    assert len(step_counts) > 3
    assert step_counts == [1] * (len(step_counts) - 1) + [101]


def test_repetition_does_not_undo_a_later_schedule(monkeypatch):
    monkeypatch.setattr(audit_trail, "MAX_SCHEDULE_COUNT", 2)
    _, central, _ = create_booked_grid()
    schedules = [create_schedule(limit_kw, 9) for limit_kw in (1, 2, 3)]
    for schedule in schedules:
        commit_change(central, schedule)

    assert commit_change(central, schedules[1]).status == "applied"
    with pytest.raises(InputError, match="was committed before"):
        commit_change(central, schedules[0])
    with pytest.raises(InputError, match="names another change"):
        commit_change(central, replace(schedules[1], steps=create_schedule(2, 8).steps))
    assert list_limits(central, 2) == [3, 9]


def test_earlier_revision_of_a_document_is_invalid():
    _, central, _ = create_booked_grid()
    for document, revision in (("a", 2), ("a", 2), ("b", 1), ("", 5), ("", 0)):
        commit_change(central, create_schedule(1, document=document, revision=revision))

    with pytest.raises(InputError, match="superseded by revision 2"):
        commit_change(central, create_schedule(1, document="a", revision=1))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (create_schedule(1, cap=True, curtail=True), "exclude each other"),
        (create_schedule(2**31), "exceeds"),
        (create_change(SetSchedule, steps=((1, 3, 0), (2, 4, 0))), "overlaps"),
        (create_change(SetSchedule, steps=((1, 1, 0),)), "is empty"),
    ],
)
def test_malformed_limit_cannot_enter_the_log(change, message):
    with pytest.raises(InputError, match=message):
        check_limit_form(change)


def test_republishing_does_not_grow_the_state(monkeypatch):
    monkeypatch.setattr(audit_trail, "MAX_DROPPED_SCHEDULE_ID_COUNT", 16)
    grid, sizes = ScriptedGrid(), []
    central = grid.regions[CENTRAL]
    for index in range(400):
        grid.time_ms += 24 * INTERVAL_MS
        first = grid.time_ms // INTERVAL_MS
        schedule = create_schedule(*range(1000, 1024), first=first, length=24, cap=True)
        commit_change(central, replace(schedule, change_id=f"{index:04}"))
        grid.exchange_messages()
        images = [region.machine.line_replication.create_image() for region in grid.regions]
        sizes.append(len(msgspec.msgpack.encode(images)))

    assert max(sizes[300:]) <= max(sizes[150:200])


def test_schedule_is_read_in_pages_with_its_pending_steps(monkeypatch):
    monkeypatch.setattr(line_schedules, "MAX_PAGE_STEP_COUNT", 2)
    grid, central, _ = create_booked_grid(300)
    commit_change(central, create_schedule(100, 200, cap=True))
    assert [step.pending for step in read_steps(central, start_interval=BOOKED_INTERVAL).steps] == [
        True,
        True,
    ]
    grid.exchange_messages()

    first_page = read_steps(central, start_interval=START_INTERVAL - 5)
    second_page = read_steps(central, start_interval=first_page.next_interval)

    assert [msgspec.structs.astuple(x)[:5] for x in first_page.steps + second_page.steps] == [
        (START_INTERVAL - 5, START_INTERVAL, 400_000, False, False),
        (START_INTERVAL, BOOKED_INTERVAL, 400_000, False, False),
        (BOOKED_INTERVAL, BOOKED_INTERVAL + 1, 100, True, True),
        (BOOKED_INTERVAL + 1, BOOKED_INTERVAL + 2, 200, True, False),
        (BOOKED_INTERVAL + 2, None, 400_000, False, False),
    ]
    assert second_page.next_interval is None
    with pytest.raises(InputError, match="kept only since"):
        read_steps(central, start_interval=START_INTERVAL - 8 * 288)
