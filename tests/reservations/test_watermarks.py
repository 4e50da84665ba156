"""A recovery resends only what the other end may lack, and that is enough."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import INTERVAL_MS, Flag, Kind, Status
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.recovery.watermarks import WATERMARK_INTERVAL_MS
from cerise.reservations.state.batch import FORMAT_VERSION, Batch
from tests.reservations.exports import read_totals
from tests.reservations.old_formats import encode_batch
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, NORTH_TO_CENTRAL, SOUTH
from tests.reservations.test_attestation import attest_line, book_hour, curtail_line

OLD_SHIFT_COUNT = 200


def exchange_watermarks(grid, excluded=()):
    """Give every stream a message, and then a watermark."""
    for region in grid.regions:
        if region not in excluded:
            region.commit(
                commands=create_commands(Kind.PROBE_STREAMS, 0, grid.create_request(0, 1))
            )
    grid.time_ms += WATERMARK_INTERVAL_MS
    grid.exchange_messages(excluded)


def book_shifts(grid, count, **options):
    requests = [grid.create_request(SOUTH, 10, **options) for _ in range(count)]
    grid.regions[NORTH].commit(requests)
    grid.exchange_messages()
    return requests


def create_aged_grid(**options):
    grid = ScriptedGrid(**options)
    requests = book_shifts(grid, OLD_SHIFT_COUNT)
    exchange_watermarks(grid)
    return grid, requests


def count_messages(grid, region):
    """Return the length of the longest stream from or to `region`."""
    peers = [peer for peer in grid.regions if peer is not region]
    return max(max(region.machine.streams.get_positions(peer.index)) for peer in peers)


def get_reserved_kw(grid):
    north, central, _ = grid.regions
    return north.get_reserved_kw(NORTH_TO_CENTRAL), central.get_reserved_kw(CENTRAL_TO_SOUTH)


@pytest.mark.parametrize("lost_index", [NORTH, CENTRAL, SOUTH])
def test_resend_has_only_the_changes_since_the_copy(lost_index):
    grid, requests = create_aged_grid()
    north, lost = grid.regions[NORTH], grid.regions[lost_index]
    snapshot = lost.take_snapshot()
    new_requests = book_shifts(grid, 3)
    grid.decide(north, requests[0], Kind.CANCEL)
    exchange_watermarks(grid)
    expected_totals = [read_totals(region.machine) for region in grid.regions]

    force_recovery(lost, snapshot)
    resend_records(grid)

    assert lost.machine.recovery.phase == Phase.SERVING
    assert count_messages(grid, lost) < OLD_SHIFT_COUNT // 4
    assert get_reserved_kw(grid) == (10 * (OLD_SHIFT_COUNT + 2),) * 2
    assert north.get_status(requests[0]) == Status.CANCELLED
    assert {north.get_status(each) for each in new_requests} == {Status.ACCEPTED}
    assert [read_totals(region.machine) for region in grid.regions] == expected_totals


def test_hold_from_before_the_watermark_is_reported():
    grid, _ = create_aged_grid()
    north, request = grid.regions[NORTH], grid.create_request(SOUTH, 1000)
    north.submit(request)
    for participant in grid.regions[1:]:
        north.send_to(participant)
    snapshot = north.take_snapshot()

    force_recovery(north, snapshot)
    resend_records(grid)

    assert count_messages(grid, north) < OLD_SHIFT_COUNT // 4
    assert north.get_status(request) == Status.ACCEPTED


def test_rows_that_a_peer_has_lost_too_are_resent_from_an_earlier_epoch():
    grid, _ = create_aged_grid()
    north, central, _ = grid.regions
    snapshots = [region.take_snapshot() for region in (north, central)]
    book_shifts(grid, 3)
    for _ in range(2):
        force_recovery(north, north.take_snapshot())
        resend_records(grid)
        exchange_watermarks(grid)

    force_recovery(central, snapshots[CENTRAL])
    resend_records(grid)

    assert count_messages(grid, central) > OLD_SHIFT_COUNT
    assert get_reserved_kw(grid) == (10 * (OLD_SHIFT_COUNT + 3),) * 2


def test_acknowledgement_without_a_timestamp_is_restored():
    grid = ScriptedGrid()
    north, request = grid.regions[NORTH], book_hour(grid)
    curtail_line(grid)
    for owner in (NORTH, CENTRAL):
        attest_line(grid, owner, request)
    exchange_watermarks(grid)
    snapshot = north.take_snapshot()
    assert north.submit(request, Kind.LOOKUP)["flags"] & Flag.UNACKNOWLEDGED
    grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)

    force_recovery(north, snapshot)
    resend_records(grid)

    assert not north.submit(request, Kind.LOOKUP)["flags"] & Flag.UNACKNOWLEDGED
    assert grid.count_open_shifts() == 0


def test_release_reaches_a_recovered_witness_that_was_chosen_after_a_watermark():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.book_shift(north, central, 1000)
    north.submit(request, Kind.CANCEL, responsive_peers=[CENTRAL])
    exchange_watermarks(grid, excluded=[central])
    snapshot = south.take_snapshot()
    commands = create_commands(Kind.REPLACE_WITNESS, NORTH, request)
    north.commit(commands=commands, responsive_peers=[SOUTH])
    grid.exchange_messages(excluded=[central])
    assert not north.is_withheld(north.submit(request, Kind.LOOKUP))

    force_recovery(south, snapshot)
    resend_records(grid, excluded=[central])
    force_recovery(north, None)
    resend_records(grid)

    assert north.get_status(request) == Status.CANCELLED


def test_totals_of_shifts_that_were_forgotten_since_the_copy_are_resent():
    grid, _ = create_aged_grid(retention_seconds=3600, refusal_retention_seconds=120)
    north = grid.regions[NORTH]
    snapshot = north.take_snapshot()
    book_shifts(grid, 3)
    grid.time_ms = (START_INTERVAL + 30) * INTERVAL_MS
    exchange_watermarks(grid)
    expected_totals = read_totals(north.machine)

    force_recovery(north, snapshot)
    resend_records(grid)

    assert read_totals(north.machine) == expected_totals


def test_watermark_does_not_cover_a_deferred_message():
    grid, requests = create_aged_grid()
    north, central, _ = grid.regions
    north.submit(requests[0], Kind.CANCEL)
    chunk = north.create_chunk(central)
    batch = Batch(FORMAT_VERSION, 0, None, 0, [chunk], [], [], memoryview(b""))
    deferred_sequences = {NORTH: [chunk.end_sequence - 1]}
    central.apply_entry(encode_batch(replace(batch, deferred_sequences=deferred_sequences)))
    for _ in range(3):
        exchange_watermarks(grid)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 10 * OLD_SHIFT_COUNT

    assert central.machine.streams.get_deferred_units(NORTH)
    force_recovery(central, central.take_snapshot())

    cancellation_timestamp = north.machine.store.live_rows["ended_timestamp"].max()
    assert 0 < central.machine.registers["watermarks"][NORTH, 1] < cancellation_timestamp


def test_no_watermark_overtakes_a_resend():
    grid, _ = create_aged_grid()
    central = grid.regions[CENTRAL]
    force_recovery(central, None)
    for _ in range(3):
        exchange_watermarks(grid)

    force_recovery(central, central.take_snapshot())
    resend_records(grid)

    assert get_reserved_kw(grid) == (10 * OLD_SHIFT_COUNT,) * 2


def test_resend_starts_no_later_than_the_end_of_the_copy():
    grid, _ = create_aged_grid()
    north = grid.regions[NORTH]
    snapshot, end_timestamp = north.take_snapshot(), north.machine.get_register("timestamp")
    exchange_watermarks(grid)

    force_recovery(north, snapshot)
    resend_records(grid)

    assert north.machine.registers["resend_timestamps"][CENTRAL] == end_timestamp


def test_peer_off_the_busy_route_has_a_recent_watermark():
    grid, _ = create_aged_grid()
    north, central, south = grid.regions
    grid.book_shift(north, central, 10)
    timestamp = north.machine.get_register("timestamp")
    grid.time_ms += WATERMARK_INTERVAL_MS
    grid.exchange_messages()

    force_recovery(north, north.take_snapshot())
    resend_records(grid)

    assert north.machine.registers["resend_timestamps"][south.index] >= timestamp
