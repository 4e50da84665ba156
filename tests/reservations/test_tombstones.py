"""No repetition of an old, refused or superseded change is applied, whatever was dropped."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Kind
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    SetClosed,
    SetLimit,
    SetQuota,
    SetSchedule,
)
from cerise.reservations.state import (
    audit_trail,
    line_replication,
    lines,
    refused_limits,
    tombstones,
)
from cerise.reservations.state.line_settings import LineUpdate
from cerise.reservations.state.tombstones import (
    Tombstone,
    TombstoneKind,
    Tombstones,
    encode_tombstones,
)
from cerise.reservations.state.validation import check_change
from tests.reservations import scripted
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, SOUTH, create_change
from tests.reservations.test_line_replication import rebuild_region
from tests.reservations.test_schedules import create_schedule


@pytest.fixture
def small_trail(monkeypatch):
    """Lower every bound but that of the tombstones."""
    for module, name in (
        (lines, "MAX_CHANGE_COUNT"),
        (line_replication, "MAX_COPIED_RECORD_COUNT"),
        (audit_trail, "MAX_SCHEDULE_COUNT"),
        (audit_trail, "MIN_ATTESTATION_COUNT"),
        (audit_trail, "MAX_DROPPED_ID_COUNT"),
        (audit_trail, "MAX_DROPPED_SCHEDULE_ID_COUNT"),
        (refused_limits, "_MAX_COUNT_PER_DIRECTION"),
    ):
        monkeypatch.setattr(module, name, 2)


def submit_change(region, change):
    """Return the status with which a leader would answer."""
    try:
        check_change(change, region.machine.lines)
    except InputError:
        return "invalid"
    if region.machine.lines.find_refusal(change):
        return "refused"
    return region.commit(changes=[change])[0].status


def create_random_change(generator, interval):
    start = interval + generator.randrange(3)
    end = start + generator.choice([1, 20, 400, 5000])
    window = {"start_interval": start, "end_interval": generator.choice([end, None])}
    limit_kw = generator.randrange(1, 10) * 100
    revisions = [(name, generator.randrange(4)) for name in generator.sample("abcd", 2)]
    schedule = create_change(
        SetSchedule,
        steps=((start, start + 9000, limit_kw),),
        document=revisions[0][0],
        revision=revisions[0][1],
        documents=tuple(revisions[1 : generator.randint(1, 2)]),
    )
    return generator.choice(
        [
            create_change(SetLimit, limit_kw=limit_kw, **window),
            create_change(SetLimit, limit_kw=limit_kw // 4, **window),
            create_change(SetSchedule, steps=((start, end, limit_kw),)),
            schedule,
            create_change(SetClosed, closed=generator.random() < 0.2, **window),
            create_change(SetQuota, operator_index=1, quota_kw=limit_kw),
            create_change(AcknowledgeSite, site_key=1),
            create_change(AttestStopped, operator_index=0, site_index=1),
        ]
    )


@pytest.mark.usefixtures("small_trail")
@pytest.mark.parametrize("seed", range(6))
def test_repetition_returns_its_first_result_or_an_error_and_changes_nothing(seed):
    generator, grid = random.Random(seed), ScriptedGrid(retention_seconds=3600)
    central, statuses, highest_revisions = grid.regions[CENTRAL], {}, {}

    for _ in range(6):
        interval = grid.time_ms // INTERVAL_MS
        blocker = grid.create_request(SOUTH, 100, interval + 2)
        grid.decide(central, blocker)
        for _ in range(25):
            change = create_random_change(generator, interval)
            statuses[change] = status = submit_change(central, change)
            revisions = change.list_revisions() if isinstance(change, SetSchedule) else []
            is_superseded = any(highest_revisions.get(x, 0) > number for x, number in revisions)
            assert (status == "invalid") == is_superseded
            highest_revisions |= revisions if status == "applied" else {}
        grid.decide(central, blocker, Kind.CANCEL)
        grid.time_ms += generator.choice([1, 30, 900]) * INTERVAL_MS
        for region in grid.regions:
            region.commit()
            region.restore_snapshot(region.take_snapshot())
        grid.exchange_messages()
        if generator.random() < 0.5:
            rebuild_region(grid, central)

        functions = central.machine.lines.settings.create_update().functions
        records = dict(central.machine.lines.records)
        for change, status in statuses.items():
            assert submit_change(central, change) in (status, "invalid")
        assert central.machine.lines.settings.create_update().functions == functions
        assert central.machine.lines.records == records
    assert set(statuses.values()) == {"applied", "refused", "invalid"}


@pytest.mark.usefixtures("small_trail")
def test_repetition_is_not_applied_if_its_record_is_dropped_after_the_check():
    central = ScriptedGrid().regions[CENTRAL]
    oldest, *later = (create_schedule(limit_kw) for limit_kw in (9, 2, 1))
    central.commit(changes=[oldest, later[0]])
    check_change(oldest, central.machine.lines)

    results = central.commit(changes=[later[1], oldest])

    assert [each.status for each in results] == ["applied", "pending"]
    assert central.machine.lines.find_limit_kw(CENTRAL_TO_SOUTH, oldest.start_interval) == 1


@pytest.mark.usefixtures("small_trail")
def test_ids_revisions_and_refusals_from_before_the_activation_stay_known(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 6)
    grid = ScriptedGrid()
    central, blocker = grid.regions[CENTRAL], grid.book_shift(*grid.regions[1:], 300)
    refused, dropped = create_schedule(1), create_schedule(400)
    for change in (refused, dropped, create_schedule(500, document="a", revision=2)):
        submit_change(central, change)
    submit_change(central, create_schedule(600))
    grid.decide(central, blocker, Kind.CANCEL)

    monkeypatch.setattr(scripted, "FORMAT_VERSION", 7)
    for _ in range(5):
        assert submit_change(central, create_schedule(700)) == "applied"
    central.restore_snapshot(central.take_snapshot())

    changes = refused, dropped, create_schedule(800, document="a", revision=1)
    assert [submit_change(central, each) for each in changes] == ["refused", "invalid", "invalid"]


def test_update_without_tombstones_has_the_bytes_of_version_6():
    payload = line_replication._Payload(LineUpdate((1, 2)))

    expected = msgspec.msgpack.encode([[[1, 2], [], [], 0, {}, [], {}], None, None])
    assert line_replication._encode_payload(payload) == expected


@pytest.mark.usefixtures("small_trail")
def test_tombstones_of_changes_with_an_end_expire_in_every_region():
    grid = ScriptedGrid(retention_seconds=3600)
    central = grid.regions[CENTRAL]
    grid.book_shift(central, grid.regions[SOUTH], 300)
    changes = [create_schedule(x, document=str(x)) for x in (1, 400, 500, 600)]
    central.commit(changes=changes)
    grid.exchange_messages()
    copy = grid.regions[NORTH].machine.line_replication.copies[CENTRAL]
    settings = central.machine.lines.settings, copy
    assert [len(each.trail.tombstones.list_tables()) for each in settings] == [3, 3]

    for _ in range(2):
        grid.time_ms += 300 * INTERVAL_MS
        central.commit(changes=[create_change(SetClosed, closed=False)])
        grid.exchange_messages()

    assert [each.trail.tombstones.list_tables() for each in settings] == [[], []]


@pytest.mark.usefixtures("small_trail")
@pytest.mark.parametrize(
    "declaration",
    [
        create_change(AcknowledgeSite, site_key=1 << SITE_INDEX_BITS),
        create_change(AttestStopped, operator_index=0, site_index=1),
    ],
)
def test_declarations_are_never_refused_and_displace_no_limit(monkeypatch, declaration):
    monkeypatch.setattr(tombstones, "MAX_TOMBSTONE_COUNT", 2)
    grid = ScriptedGrid()
    central, limits = (
        grid.regions[CENTRAL],
        [create_change(SetLimit, limit_kw=x) for x in (3, 2, 1)],
    )
    central.commit(changes=limits)

    for index in range(20):
        grid.time_ms += 1000
        assert submit_change(central, replace(declaration, change_id=f"x{index}")) == "applied"

    assert [submit_change(central, each) for each in limits] == ["invalid", "applied", "applied"]
    assert len(central.machine.lines.records) == 4


def test_recovery_restores_more_attestations_than_other_records(monkeypatch):
    monkeypatch.setattr(line_replication, "MAX_COPIED_RECORD_COUNT", 2)
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    changes = [create_change(AttestStopped, operator_index=0, site_index=x) for x in range(9)]
    central.commit(changes=changes)
    grid.exchange_messages()

    rebuild_region(grid, central)

    assert [record.change for record in central.machine.lines.records.values()] == changes


def create_tombstone(index, end_interval=None, revision=0):
    timestamp = 1000 * index << TIMESTAMP_COUNTER_BITS
    return Tombstone(TombstoneKind.DOCUMENT, 0, b"%d" % index, end_interval, timestamp, (revision,))


@pytest.mark.parametrize("has_end", [False, True])
def test_full_table_keeps_the_newest_or_latest_ending_tombstones(monkeypatch, has_end):
    monkeypatch.setattr(tombstones, "MAX_TOMBSTONE_COUNT", 16)
    table, items = Tombstones(), [create_tombstone(x, x if has_end else None) for x in range(99)]
    for item in reversed(items) if has_end else items:
        table.merge_tables(encode_tombstones([item]))

    found = table.find_values(TombstoneKind.DOCUMENT, 0, [item.name for item in items])

    assert len(found) <= 18 and {item.name for item in items[-16:]} <= found.keys()


def test_tombstones_merge_in_any_order():
    generator, results = random.Random(0), []
    items = [
        create_tombstone(generator.randrange(30), generator.randrange(9), generator.randrange(9))
        for _ in range(200)
    ]
    for size in (1, 7, 200):
        generator.shuffle(items)
        results.append(table := Tombstones())
        for start in range(0, len(items), size):
            table.merge_tables(encode_tombstones(items[start : start + size]))

    assert results[0].list_tables() == results[1].list_tables() == results[2].list_tables()
    expected = {x.name: list(x.values) for x in sorted(items, key=lambda item: item.values)}
    assert table.find_values(TombstoneKind.DOCUMENT, 0, [*expected, b"other"]) == expected
