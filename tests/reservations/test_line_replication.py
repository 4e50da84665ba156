"""Other regions store a region's line settings, and its recovery restores them."""

import itertools
import random

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import INTERVAL_MS, Reason, Status
from cerise.protocol.control import AttestStopped, SetClosed, SetLimit, SetQuota
from cerise.reservations.state import line_replication, lines
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.state.line_fragments import join_fragments, split_payload
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.state.validation import check_change
from tests.reservations import scripted
from tests.reservations.listings import list_lines
from tests.reservations.recovery import confirm_direction, force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid, ScriptedRegion
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_alliance,
    create_change,
)

LONG_CHAIN = (*CHAIN, (SOUTH, 3))


def read_settings(region):
    """Return the region's limits, closures, confirmations and quotas, as its kernels read them."""
    ledger = region.machine.lines.ledger
    return ledger.cells[["limit_kw", "closed"]].tolist(), ledger.quota_kw.tolist()


def get_limit_kw(region, interval=START_INTERVAL):
    return region.machine.lines.find_limit_kw(CENTRAL_TO_SOUTH, interval)


def is_unconfirmed(region):
    return region.machine.lines.is_unconfirmed(CENTRAL_TO_SOUTH)


def is_stored(region, change):
    version = region.machine.lines.records[change.change_id].version
    return region.machine.line_replication.is_stored(version)


def commit_limit(region, limit_kw, **fields):
    region.commit(changes=[change := create_change(SetLimit, limit_kw=limit_kw, **fields)])
    return change


def rebuild_region(grid, region, snapshot=None):
    force_recovery(region, snapshot)
    resend_records(grid)
    assert region.machine.get_register("rebuilding_mask") == 0


@pytest.mark.parametrize("length", [0, 1, 45, 46, 47, 92, 1000])
def test_payload_is_joined_from_chunks_of_any_length(length):
    payloads = [random.Random(length).randbytes(length), b"next"]
    data = b"".join(split_payload(payload).tobytes() for payload in payloads)

    for size in (48, 96, len(data)):
        prefix, chunks = bytearray(), (data[i : i + size] for i in range(0, len(data), size))
        assert [x for each in chunks for x in join_fragments(memoryview(each), prefix)] == payloads


@pytest.mark.parametrize("has_backup", [False, True])
def test_lines_reopen_as_they_were(has_backup):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    first = commit_limit(central, 300)
    snapshot = central.take_snapshot() if has_backup else None
    window = {"start_interval": START_INTERVAL + 5, "end_interval": START_INTERVAL + 9}
    central.commit(
        changes=[
            create_change(SetLimit, limit_kw=200),
            create_change(SetLimit, limit_kw=7, start_interval=START_INTERVAL + 9000),
            create_change(SetClosed, closed=True, **window),
            create_change(SetQuota, CENTRAL_TO_NORTH, operator_index=3, quota_kw=50),
        ]
    )
    grid.exchange_messages()
    expected = read_settings(central), central.machine.lines.records.copy()
    for region in grid.regions:
        region.restore_snapshot(region.take_snapshot())

    rebuild_region(grid, central, snapshot)
    central.commit(changes=[first])

    assert (read_settings(central), central.machine.lines.records) == expected
    assert get_limit_kw(central, START_INTERVAL + 9000) == 7
    grid.book_shift(central, south, 200)
    assert central.submit(grid.create_request(SOUTH, 1))["reason"] == Reason.CAPACITY


def test_recovery_keeps_an_initial_limit_that_the_manifest_has_since_changed():
    grid = ScriptedGrid()
    grid.exchange_messages()
    grid.alliance = create_alliance(limit_kw=900_000, revision=2)

    rebuild_region(grid, grid.regions[CENTRAL])

    assert get_limit_kw(grid.regions[CENTRAL]) == 400_000


def test_shift_under_a_lost_increase_stays_accepted():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    snapshot = central.take_snapshot()
    commit_limit(central, 500_000)
    request = grid.book_shift(central, south, 500_000)

    rebuild_region(grid, central, snapshot)
    central.run_bulk_work()

    assert central.get_status(request) == Status.ACCEPTED


def test_change_that_reached_no_peer_is_pending_and_can_be_repeated():
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    grid.exchange_messages()
    snapshot = central.take_snapshot()
    change = commit_limit(central, 100_000)
    grid.exchange_messages(excluded=[central])
    report = list_lines(central)
    assert [record.pending for record in report.directions[-1].changes] == [True]
    assert not is_stored(central, change)

    central.restore_snapshot(snapshot)
    central.commit(changes=[change])
    grid.exchange_messages()

    assert is_stored(central, change)
    assert grid.decide(central, grid.create_request(SOUTH, 300_000))["status"] == Status.REFUSED


def test_change_is_stored_once_half_of_the_peers_have_applied_it():
    grid = ScriptedGrid(lines=LONG_CHAIN)
    north, central, south, east = grid.regions
    change = commit_limit(central, 5)

    grid.exchange_messages(excluded=[south, east])
    assert not is_stored(central, change)
    # A peer that loses its disks loses its receipt too.
    force_recovery(north, None)
    north.send_to(central)
    grid.exchange_messages(excluded=[north, east])
    assert not is_stored(central, change)
    grid.exchange_messages(excluded=[east])
    assert is_stored(central, change)


def add_regions(grid, region_count):
    """Extend the chain of `grid`. Return the new regions, which have not started."""
    lines, old_count = tuple(itertools.pairwise(range(region_count))), len(grid.regions)
    grid.alliance = create_alliance(
        lines=lines, revision=2, active_version=grid.alliance.active_version
    )
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))
    grid.regions += [ScriptedRegion(grid, index) for index in range(old_count, region_count)]
    return grid.regions[old_count:]


def test_change_is_pending_until_half_of_the_peers_have_started():
    grid = ScriptedGrid(lines=CHAIN[:1])
    unstarted = add_regions(grid, 4)
    change = commit_limit(grid.regions[NORTH], 5, direction=NORTH_TO_CENTRAL)

    grid.exchange_messages(excluded=unstarted)
    assert not is_stored(grid.regions[NORTH], change)
    grid.exchange_messages(excluded=unstarted[1:])
    assert is_stored(grid.regions[NORTH], change)


def test_peer_sends_no_receipt_before_the_interval_of_a_change():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    grid.time_ms += INTERVAL_MS
    change = commit_limit(central, 0)

    for offset_ms, expected in ((-1, False), (1, True)):
        grid.time_ms += offset_ms
        central.send_to(north)
        north.restore_snapshot(north.take_snapshot())
        grid.time_ms += INTERVAL_MS // 2
        north.send_to(central)
        grid.time_ms -= INTERVAL_MS // 2
        assert is_stored(central, change) == expected


def test_change_survives_the_loss_of_its_only_peer_and_then_of_its_owner():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.exchange_messages()
    commit_limit(central, 5)
    grid.exchange_messages(excluded=[south])

    force_recovery(north, None)
    for peer in (central, south):
        resend_records(grid, excluded=[peer])
    for peer in (central, south):
        resend_records(grid, excluded=[peer])
    assert north.machine.get_register("rebuilding_mask") == 0
    rebuild_region(grid, central)

    assert (get_limit_kw(central), is_unconfirmed(central)) == (5, False)


def test_settings_that_span_chunks_and_snapshots_are_stored_at_once():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    grid.exchange_messages()
    change = commit_limit(central, 5)
    chunk_count = 0

    while change.change_id not in north.machine.line_replication.copies[CENTRAL].trail.records:
        north.commit(chunks=[central.create_chunk(north, 1)])
        north.restore_snapshot(north.take_snapshot())
        chunk_count += 1
        assert chunk_count < 20

    assert chunk_count > 1


def test_settings_that_exceed_the_outbox_are_sent_whole():
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    changes = [replace(create_change(SetLimit, limit_kw=x), reason="x" * 500) for x in range(900)]
    central.commit(changes=changes)
    grid.exchange_messages()

    rebuild_region(grid, central)

    assert [record.change for record in central.machine.lines.records.values()] == changes


def test_invalid_payload_halts_the_stream():
    grid = ScriptedGrid()
    north, central, _ = grid.regions

    central.machine.send_messages(NORTH, split_payload(b"\x91\x91\xff"))
    central.send_to(north)

    assert north.machine.streams.halted_regions == {CENTRAL}


def test_peer_cannot_change_the_lines_of_a_region_that_lost_nothing():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    snapshot = central.take_snapshot()
    commit_limit(central, 900_000)
    forged = central.machine.lines.settings
    central.restore_snapshot(snapshot)
    north.machine.line_replication.copies[CENTRAL] = forged

    north.machine.line_replication.restart_stream(CENTRAL)
    north.send_to(central)

    assert get_limit_kw(central) == 400_000


@pytest.mark.parametrize("reaches_peer", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
def test_changes_of_version_5_are_restored_once_a_peer_has_them(
    has_backup, reaches_peer, monkeypatch
):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = ScriptedGrid(active_version=5)
    _, central, south = grid.regions
    commit_limit(central, 9)
    snapshot = central.take_snapshot() if has_backup else None
    commit_limit(central, 5)
    grid.exchange_messages()
    grid.alliance = replace(grid.alliance, active_version=6)
    monkeypatch.undo()
    central.commit()
    grid.exchange_messages(excluded=[south if reaches_peer else central])

    rebuild_region(grid, central, snapshot)

    assert is_unconfirmed(central) != reaches_peer
    assert (get_limit_kw(central) == 5) == reaches_peer
    rebuild_region(grid, central)
    assert is_unconfirmed(central) != reaches_peer


def test_backup_of_version_5_does_not_revive_a_change_that_was_overridden_at_once(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = ScriptedGrid(retention_seconds=3600)
    central = grid.regions[CENTRAL]
    for limit_kw in (30, 20):
        commit_limit(central, limit_kw)
    snapshot = central.take_snapshot()
    commit_limit(central, 10)
    grid.time_ms += 300 * INTERVAL_MS
    monkeypatch.undo()
    grid.exchange_messages()

    rebuild_region(grid, central, snapshot)

    assert get_limit_kw(central, START_INTERVAL + 300) == 10


def test_added_region_stores_the_earlier_changes():
    grid = ScriptedGrid()
    commit_limit(grid.regions[CENTRAL], 5)
    grid.exchange_messages()
    grid.alliance = create_alliance(LONG_CHAIN, revision=2)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))
    grid.regions.append(east := ScriptedRegion(grid, 3))

    grid.exchange_messages()

    copy = east.machine.line_replication.copies[CENTRAL]
    assert copy.get_value(CENTRAL_TO_SOUTH, LIMIT_SUBJECT, START_INTERVAL, 0) == 5
    copy = grid.regions[NORTH].machine.line_replication.copies[SOUTH]
    assert copy.get_value(4, LIMIT_SUBJECT, START_INTERVAL, 0) == 400_000


def test_overlapping_losses_leave_the_lines_unconfirmed_through_later_recoveries():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.exchange_messages()
    snapshot = central.take_snapshot()
    commit_limit(central, 5)
    grid.exchange_messages(excluded=[south])
    force_recovery(north, None)

    rebuild_region(grid, central, snapshot)
    assert is_unconfirmed(central)
    rebuild_region(grid, central)
    assert central.submit(grid.create_request(SOUTH, 6))["reason"] == Reason.LINE_UNCONFIRMED

    confirm_direction(central, CENTRAL_TO_SOUTH)
    grid.exchange_messages()
    rebuild_region(grid, central)
    assert not is_unconfirmed(central) and central.machine.lines.is_unconfirmed(CENTRAL_TO_NORTH)


def test_recovery_reruns_an_attestation_that_the_route_did_not_receive():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    attested = grid.book_shift(central, south, 300)
    later = grid.book_shift(central, south, 20, start_interval=START_INTERVAL + 3)
    commit_limit(central, 100, curtail=True)
    central.run_bulk_work()
    grid.time_ms += 1
    central.commit(changes=[create_change(AttestStopped, operator_index=0, site_index=1)])
    grid.time_ms += 1
    commit_limit(central, 0, curtail=True)
    central.run_bulk_work()
    grid.exchange_messages()
    grid.time_ms += 1000

    rebuild_region(grid, central)
    central.run_bulk_work()

    assert central.get_status(attested) == central.get_status(later) == Status.REVOKED
    intervals = (START_INTERVAL + 2, START_INTERVAL + 3)
    assert [central.get_reserved_kw(CENTRAL_TO_SOUTH, each) for each in intervals] == [0, 20]


def test_changes_of_a_lost_log_that_was_ahead_do_not_take_effect_early():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.book_shift(central, south, 300)
    closure = create_change(SetClosed, closed=True)
    grid.time_ms += 2 * INTERVAL_MS
    central.commit(changes=[closure, create_change(AttestStopped, operator_index=0, site_index=1)])
    grid.time_ms -= 2 * INTERVAL_MS
    central.send_to(north)
    rebuild_region(grid, central)

    commit_limit(central, 0, curtail=True)
    central.run_bulk_work()
    grid.exchange_messages()
    assert not is_stored(central, closure)
    central.change_leader()
    central.run_bulk_work()
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300

    grid.time_ms += 2 * INTERVAL_MS + 1000
    rebuild_region(grid, central)
    central.run_bulk_work()
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300


def test_republished_profile_grows_no_state(monkeypatch):
    monkeypatch.setattr(lines, "MAX_CHANGE_COUNT", 50)
    monkeypatch.setattr(line_replication, "MAX_COPIED_RECORD_COUNT", 20)
    grid = ScriptedGrid(retention_seconds=3600)
    north, central, _ = grid.regions
    far_change = commit_limit(central, 1, start_interval=START_INTERVAL + 9000)
    sizes = []

    for index in range(120):
        starts = range(START_INTERVAL + 12 * index, START_INTERVAL + 12 * (index + 8), 12)
        for start in starts:
            change = create_change(
                SetLimit, limit_kw=index, start_interval=start, end_interval=start + 12
            )
            check_change(change, central.machine.lines)
            central.commit(changes=[change])
        grid.exchange_messages()
        grid.time_ms += 12 * INTERVAL_MS
        for settings in (
            central.machine.lines.settings,
            north.machine.line_replication.copies[CENTRAL],
        ):
            update = settings.create_update()
            sizes.append(len(update.records) + sum(len(each[2]) for each in update.functions))
    expected = read_settings(central)
    grid.time_ms -= 12 * INTERVAL_MS
    rebuild_region(grid, central)

    assert max(sizes) < 90
    assert read_settings(central) == expected
    assert far_change.change_id in central.machine.lines.records


@pytest.mark.parametrize("seed", range(12))
def test_stored_changes_survive_random_partitions_and_recoveries(seed):
    generator, grid = random.Random(seed), ScriptedGrid(lines=LONG_CHAIN)
    central, snapshots = grid.regions[CENTRAL], {region: [None] for region in grid.regions}
    grid.exchange_messages()
    # The limits of 8 intervals after each change, since the latest one that was stored.
    history, recovery_count = [(None, [400_000] * 8)], 0

    for index in range(60):
        grid.time_ms += generator.choice((0, 1))
        region, draw = generator.choice([central, *grid.regions]), generator.random()
        if draw < 0.35:
            start, end = sorted(generator.sample(range(9), 2))
            window = {
                "start_interval": START_INTERVAL + start,
                "end_interval": START_INTERVAL + end,
            }
            limits_kw = history[-1][1].copy()
            limits_kw[start:end] = [index] * (end - start)
            history.append((commit_limit(central, index, **window), limits_kw))
        elif draw < 0.8:
            peer = generator.choice([each for each in grid.regions if each is not central])
            peer.commit(chunks=[central.create_chunk(peer, generator.choice((3, 10, 1000)))])
            peer.send_to(central)
        elif draw < 0.9:
            snapshots[region].append(region.take_snapshot())
        else:
            del snapshots[region][generator.randrange(len(snapshots[region])) + 1 :]
            rebuild_region(grid, region, snapshots[region][-1])
            actual_kw = [get_limit_kw(central, START_INTERVAL + each) for each in range(8)]
            assert actual_kw in [limits_kw for _, limits_kw in history]
            assert not is_unconfirmed(central)
            history, recovery_count = [(None, actual_kw)], recovery_count + 1
        while len(history) > 1 and is_stored(central, history[1][0]):
            del history[0]

    assert recovery_count > 0
