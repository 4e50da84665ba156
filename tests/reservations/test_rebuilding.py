"""After a forced recovery, a region gets its bookings from its peers and limits from owners."""

import pytest

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetClosed, SetLimit
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.state.validation import check_change
from cerise.reservations.store import view
from tests.reservations.exports import read_export
from tests.reservations.recovery import (
    ONLY_VERSION_5,
    confirm_direction,
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
    create_alliance,
    create_change,
)

pytestmark = pytest.mark.usefixtures("cluster_version")


@pytest.fixture
def grid():
    return ScriptedGrid()


def request_shift(grid, source, destination):
    """Return the decision on a small shift in the next interval."""
    request = grid.create_request(destination, 1, grid.time_ms // INTERVAL_MS + 1)
    grid.regions[source].submit(request)
    grid.exchange_messages()
    return grid.regions[source].get_last_response(request)


@pytest.mark.parametrize("lost_index", range(3))
def test_lost_acceptances_and_cancellations_are_rebuilt(grid, lost_index):
    north, central, south = grid.regions
    cancelled = grid.book_shift(north, south, 7)
    snapshot = grid.regions[lost_index].take_snapshot()
    north.submit(cancelled, Kind.CANCEL)
    accepted = grid.book_shift(north, south, 300_000)

    force_recovery(grid.regions[lost_index], snapshot)
    resend_records(grid)

    assert (north.get_status(accepted), north.get_status(cancelled)) == (
        Status.ACCEPTED,
        Status.CANCELLED,
    )
    assert (
        north.get_reserved_kw(NORTH_TO_CENTRAL)
        == central.get_reserved_kw(CENTRAL_TO_SOUTH)
        == 300_000
    )
    assert grid.count_open_shifts() == 0
    for direction in grid.regions[lost_index].machine.lines.initial_limits_kw:
        confirm_direction(grid.regions[lost_index], direction)
    grid.book_shift(north, south, 100_000)


def test_lines_stay_closed_until_every_peer_has_resent(grid):
    north, central, south = grid.regions
    snapshot = central.take_snapshot()
    grid.book_shift(north, south, 400_000)
    force_recovery(central, snapshot)
    request = grid.create_request(SOUTH, 1000)

    resend_records(grid, excluded=[north])
    assert central.submit(request)[["status", "reason"]].item() == (
        Status.REJECTED,
        Reason.REBUILDING,
    )
    resend_records(grid)
    confirm_direction(central, CENTRAL_TO_SOUTH)
    request = grid.create_request(SOUTH, 1000)
    assert central.submit(request)[["status", "reason"]].item() == (Status.REFUSED, Reason.CAPACITY)


@pytest.mark.parametrize("has_hold", [True, False])
@ONLY_VERSION_5
def test_shift_whose_acceptance_reached_only_its_site_keeps_its_capacity(grid, has_hold):
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    snapshot = north.take_snapshot()
    north.submit(request)
    if has_hold:
        snapshot = north.take_snapshot()
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    assert north.get_last_response(request)["status"] == Status.ACCEPTED

    force_recovery(north, snapshot)
    resend_records(grid)

    assert north.revocations[0][["status", "reason"]].item() == (
        Status.REVOKED,
        Reason.REGION_RECOVERED,
    )
    assert (
        north.get_reserved_kw(NORTH_TO_CENTRAL)
        == central.get_reserved_kw(CENTRAL_TO_SOUTH)
        == 300_000
    )
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages()
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_acceptance_lost", [True, False])
def test_lost_revocation_is_not_rebuilt_as_a_cancellation(grid, is_acceptance_lost):
    north, _, south = grid.regions
    snapshot = north.take_snapshot()
    request = grid.book_shift(north, south, 300_000)
    if not is_acceptance_lost:
        snapshot = north.take_snapshot()
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages()

    force_recovery(north, snapshot)
    resend_records(grid)

    assert north.get_status(request) == Status.REVOKED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == grid.count_open_shifts() == 0


@ONLY_VERSION_5
@pytest.mark.parametrize("delay_ms", [0, 3 * INTERVAL_MS])
def test_acknowledgement_restores_a_revocation_that_reached_only_its_site(grid, delay_ms):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 300_000)
    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED
    snapshot = north.take_snapshot()
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    force_recovery(north, snapshot)
    resend_records(grid)
    grid.time_ms += delay_ms

    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.REVOKED
    grid.exchange_messages()

    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_acknowledgement_does_not_revoke_a_shift_from_before_or_after_the_lost_entries(grid):
    north, central, _ = grid.regions
    finished = grid.book_shift(north, central, 1000)
    grid.time_ms += 3 * INTERVAL_MS
    north.commit()
    recover_without_loss(grid, north)
    confirm_direction(north, NORTH_TO_CENTRAL)
    grid.time_ms += INTERVAL_MS
    later = grid.book_shift(north, central, 1, start_interval=grid.time_ms // INTERVAL_MS)

    for request in (finished, later):
        assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 1000


def test_acknowledgement_does_not_revoke_a_shift_accepted_directly_after_the_rebuild(grid):
    north, central, _ = grid.regions
    recover_without_loss(grid, north)
    confirm_direction(north, NORTH_TO_CENTRAL)
    request = grid.book_shift(north, central, 1000)

    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED


@ONLY_VERSION_5
@pytest.mark.parametrize(("elapsed_interval_count", "expected_mwh"), [(2.5, 5), (4, 10)])
def test_acknowledgement_keeps_the_energy_before_it(grid, elapsed_interval_count, expected_mwh):
    north, central, _ = grid.regions
    acknowledgement_ms = grid.time_ms + int(elapsed_interval_count * INTERVAL_MS)
    snapshot = north.take_snapshot()
    request = grid.book_shift(north, central, 120_000)
    force_recovery(north, snapshot)
    resend_records(grid)
    grid.time_ms = acknowledgement_ms

    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)

    (row,) = read_export(north.machine).values()
    assert (row.status, row.energy_mwh) == (Status.REVOKED, expected_mwh)


@ONLY_VERSION_5
@pytest.mark.parametrize("later_recovery_count", [1, 10])
def test_revocation_lost_in_an_earlier_recovery_can_be_acknowledged(grid, later_recovery_count):
    north, central, _ = grid.regions
    revoked = grid.book_shift(north, central, 1000)
    snapshot = north.take_snapshot()
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    force_recovery(north, snapshot)
    resend_records(grid)

    for _ in range(later_recovery_count):
        confirm_direction(north, NORTH_TO_CENTRAL)
        between = grid.book_shift(north, central, 1, start_interval=grid.time_ms // INTERVAL_MS)
        grid.time_ms += 4 * INTERVAL_MS
        north.commit()
        recover_without_loss(grid, north)

    assert north.submit(between, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED
    assert north.submit(revoked, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.REVOKED


def test_hold_of_a_forgotten_refusal_is_released_and_creates_no_shift(grid, cluster_version):
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    north.send_to(central)
    snapshot = central.take_snapshot()
    north.time_out(request)
    # From version 6, a timeout is retained like an accepted shift.
    grid.time_ms += 3_700_000 if cluster_version == 5 else 8 * 86_400_000
    grid.exchange_messages()

    force_recovery(central, snapshot)
    resend_records(grid)

    assert north.get_status(request) == Status.FORGOTTEN
    assert grid.count_open_shifts() == 0


def test_lost_vote_is_not_counted(grid):
    north, central, south = grid.regions
    snapshot = central.take_snapshot()
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    grid.exchange_messages(excluded=[south])
    force_recovery(central, snapshot)

    # The first chunk resets the stream, and the second requests the resend.
    for _ in range(2):
        central.send_to(north)
    north.run_bulk_work()
    grid.exchange_messages(excluded=[central])
    resend_records(grid)

    assert north.get_status(request) == Status.REFUSED
    assert grid.count_open_shifts() == 0


def recover_during_another_rebuild(grid, region):
    for each in (grid.regions[SOUTH], region):
        force_recovery(each, each.take_snapshot())
    resend_records(grid)


def test_each_direction_from_the_recovered_region_refuses_until_it_is_confirmed(grid):
    central = grid.regions[CENTRAL]
    recover_during_another_rebuild(grid, central)

    for source in (CENTRAL, NORTH):
        response = request_shift(grid, source, SOUTH)[["status", "reason", "limiting_direction"]]
        assert response.item() == (Status.REFUSED, Reason.LINE_UNCONFIRMED, CENTRAL_TO_SOUTH)
    assert request_shift(grid, NORTH, CENTRAL)["status"] == Status.ACCEPTED
    grid.log_hints(grid.regions[NORTH])
    hinted_kw = grid.regions[NORTH].machine.routing.hints.free_kw[CENTRAL_TO_SOUTH]
    assert not hinted_kw.take(range(START_INTERVAL, START_INTERVAL + 577), mode="wrap").any()

    confirm_direction(central, CENTRAL_TO_SOUTH)
    assert request_shift(grid, NORTH, SOUTH)["status"] == Status.ACCEPTED
    assert request_shift(grid, CENTRAL, NORTH)["reason"] == Reason.LINE_UNCONFIRMED


def test_confirmation_is_independent_of_limits_and_closures(grid):
    central = grid.regions[CENTRAL]
    recover_during_another_rebuild(grid, central)

    central.commit(
        changes=[create_change(SetLimit, limit_kw=1000), create_change(SetClosed, closed=False)]
    )
    assert request_shift(grid, CENTRAL, SOUTH)["reason"] == Reason.LINE_UNCONFIRMED

    central.commit(changes=[create_change(SetClosed, closed=True)])
    confirm_direction(central, CENTRAL_TO_SOUTH)
    assert request_shift(grid, CENTRAL, SOUTH)["reason"] == Reason.LINE_CLOSED


@pytest.mark.parametrize("elapsed_interval_count", [0, 1, 3000])
def test_confirmation_state_survives_a_restart_and_retention(grid, elapsed_interval_count):
    central = grid.regions[CENTRAL]
    recover_during_another_rebuild(grid, central)
    confirm_direction(central, CENTRAL_TO_SOUTH)

    central.restore_snapshot(central.take_snapshot())
    grid.time_ms += elapsed_interval_count * INTERVAL_MS

    assert request_shift(grid, CENTRAL, SOUTH)["status"] == Status.ACCEPTED
    assert request_shift(grid, CENTRAL, NORTH)["reason"] == Reason.LINE_UNCONFIRMED


def test_confirmation_does_not_apply_to_a_later_recovery(grid):
    central = grid.regions[CENTRAL]
    recover_during_another_rebuild(grid, central)
    confirmation = confirm_direction(central, CENTRAL_TO_SOUTH)

    recover_during_another_rebuild(grid, central)

    assert request_shift(grid, CENTRAL, SOUTH)["reason"] == Reason.LINE_UNCONFIRMED
    with pytest.raises(InputError, match="recovery_epoch=1 is not the region's latest"):
        check_change(confirmation, central.machine.lines)


@ONLY_VERSION_5
def test_line_that_was_lost_with_its_limit_returns_unconfirmed(grid):
    north = grid.regions[NORTH]
    snapshot = north.take_snapshot()
    configuration = create_configuration(create_alliance(TRIANGLE, revision=2), NORTH)
    change = create_change(SetLimit, NORTH_TO_SOUTH, limit_kw=0)
    north.commit(configuration=configuration, changes=[change])
    force_recovery(north, snapshot)
    resend_records(grid)

    north.commit(configuration=configuration)

    response = request_shift(grid, NORTH, SOUTH)[["reason", "limiting_direction"]]
    assert response.item() == (Reason.LINE_UNCONFIRMED, NORTH_TO_SOUTH)


@ONLY_VERSION_5
def test_full_audit_trail_admits_only_an_awaited_confirmation(grid, monkeypatch):
    monkeypatch.setattr("cerise.reservations.state.validation.MAX_CHANGE_COUNT", 0)
    central = grid.regions[CENTRAL]
    recover_without_loss(grid, central)

    confirm_direction(central, CENTRAL_TO_SOUTH)

    assert request_shift(grid, CENTRAL, SOUTH)["status"] == Status.ACCEPTED
    with pytest.raises(InputError, match="line changes"):
        confirm_direction(central, CENTRAL_TO_SOUTH)


@ONLY_VERSION_5
def test_shift_that_needs_a_lost_increase_of_the_limit_is_curtailed(grid):
    _, central, south = grid.regions
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=500_000)])
    request = grid.book_shift(central, south, 500_000)
    force_recovery(central, snapshot)
    resend_records(grid)

    central.run_bulk_work()

    response = central.submit(request, Kind.LOOKUP)[["status", "reason"]]
    assert response.item() == (Status.REVOKED, Reason.CURTAILED)


@ONLY_VERSION_5
def test_old_disk_does_not_answer_that_a_cancelled_shift_is_accepted():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    cancelled, kept = (grid.book_shift(north, central, 1) for _ in range(2))
    snapshot = north.take_snapshot()
    grid.decide(north, cancelled, Kind.CANCEL)

    force_recovery(north, snapshot)

    for kind in (Kind.RESERVE, Kind.LOOKUP):
        assert north.submit(cancelled, kind)["reason"] == Reason.REBUILDING
    resend_records(grid, excluded=[south])
    assert list(map(north.get_status, (cancelled, kept))) == [Status.CANCELLED, Status.ACCEPTED]


def test_resend_finishes_although_no_leader_lasts_for_all_of_it(grid, monkeypatch):
    monkeypatch.setattr(view, "_PAGE_ROW_COUNT", 1)
    north, central, _ = grid.regions
    snapshot = north.take_snapshot()
    for _ in range(30):
        grid.book_shift(north, central, 1)
        grid.book_shift(central, north, 1)
    expected = read_export(north.machine)

    force_recovery(north, snapshot)
    for _ in range(20):
        resend_records(grid)
        for region in grid.regions:
            region.change_leader()

    assert [region.machine.get_register("resending_mask") for region in grid.regions] == [0, 0, 0]
    assert read_export(north.machine) == expected


@pytest.mark.parametrize("source", [NORTH, CENTRAL])
def test_rollback_that_loses_a_line_change_stops_shifts(grid, source):
    central = grid.regions[CENTRAL]
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=100_000)])
    grid.exchange_messages()

    central.restore_snapshot(snapshot)

    for _ in range(3):
        request = grid.create_request(SOUTH, 300_000)
        grid.regions[source].submit(request)
        grid.exchange_messages()
        assert grid.regions[source].get_status(request) != Status.ACCEPTED


def roll_back_lowered_limit(grid, excluded):
    central = grid.regions[CENTRAL]
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=100_000)])
    grid.exchange_messages(excluded)
    central.restore_snapshot(snapshot)
    grid.exchange_messages()


@pytest.mark.parametrize("is_peer_recovered", [False, True])
def test_rollback_that_one_peer_reveals_stops_shifts_on_every_line(grid, is_peer_recovered):
    _, central, south = grid.regions
    roll_back_lowered_limit(grid, excluded=[south])
    if is_peer_recovered:
        recover_without_loss(grid, south)

    assert central.machine.streams.halted_regions >= {NORTH, SOUTH}
    request = grid.create_request(SOUTH, 300_000)
    central.submit(request)
    grid.exchange_messages()
    assert central.get_status(request) != Status.ACCEPTED

    recover_without_loss(grid, central)
    confirm_direction(central, CENTRAL_TO_SOUTH)
    grid.book_shift(central, south, 1000)
