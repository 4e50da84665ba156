"""What a site may be told of an outcome that the votes do not determine, and what a loss leaves."""

import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import ReadEvents, ScanShifts, SetLimit
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.queries.protection import create_protection_check
from cerise.reservations.state import outcome_queue
from cerise.reservations.state.batch import Batch, Resumption
from cerise.reservations.table.scanning import Selection
from tests.reservations import protection_bugs, scripted
from tests.reservations.exports import read_totals
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)
from tests.reservations.test_settlement import advance_days, count_rows

TIMEOUT = Status.REFUSED, Reason.TIMEOUT
CONTENDED = Status.REFUSED, Reason.CONTENDED


def get_answer(region, request, kind=Kind.LOOKUP, **options):
    """Return the (status, reason) that a leader would send, or None if it withholds that."""
    response = region.submit(request, kind, **options)
    return None if region.is_withheld(response) else response[["status", "reason"]].item()


def exchange_chunks(region, *peers):
    for peer in peers:
        region.send_to(peer)
        peer.send_to(region)


def finish_rebuild(grid):
    for _ in range(3):
        resend_records(grid)


def hold_shift(grid, power_kw=300_000, **options):
    """Return a request from north that central holds, but whose vote north has not received."""
    north, central, *_ = grid.regions
    north.submit(request := grid.create_request(CENTRAL, power_kw, **options))
    north.send_to(central)
    return request


def cut_off_hold(grid, **options):
    """Like `hold_shift`, but central's vote stays undelivered until a stream is reset."""
    north, _, south = grid.regions
    request = hold_shift(grid, **options)
    north.time_out(request, responsive_peers=[SOUTH])
    exchange_chunks(north, south)
    assert get_answer(north, request) == TIMEOUT
    return request


def revoke_first_line(grid):
    north = grid.regions[NORTH]
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=400_000)])


def create_timeout(grid):
    grid.regions[NORTH].time_out(request := hold_shift(grid))
    return request, Status.REFUSED


def create_late_vote(grid):
    north, central, _ = grid.regions
    request = hold_shift(grid)
    grid.time_ms += 2000
    central.send_to(north)
    return request, Status.REFUSED


def create_curtailed_hold(grid):
    request = hold_shift(grid)
    revoke_first_line(grid)
    return request, Status.REFUSED


def create_hold_with_revoked_base(grid):
    north, central, _ = grid.regions
    base = grid.book_shift(north, central, 1, start_interval=START_INTERVAL + 5)
    request = hold_shift(grid, replaces=base)
    change = create_change(
        SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True, start_interval=START_INTERVAL + 5
    )
    north.commit(changes=[change])
    north.run_bulk_work()
    central.send_to(north)
    return request, Status.REFUSED


def create_cancellation(grid):
    north, central, _ = grid.regions
    north.submit(request := grid.book_shift(north, central, 300_000), Kind.CANCEL)
    return request, Status.CANCELLED


def create_cancelled_hold(grid):
    grid.regions[NORTH].submit(request := hold_shift(grid), Kind.CANCEL)
    return request, Status.CANCELLED


def create_acknowledgement(grid):
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 300_000)
    revoke_first_line(grid)
    assert get_answer(north, request) == (Status.REVOKED, Reason.CURTAILED)
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    return request, Status.REVOKED


for_each_release = pytest.mark.parametrize(
    "create_release",
    [
        create_timeout,
        create_late_vote,
        create_curtailed_hold,
        create_hold_with_revoked_base,
        create_cancellation,
        create_cancelled_hold,
        create_acknowledgement,
    ],
)


@for_each_release
@pytest.mark.parametrize("is_restored", [False, True])
def test_release_is_answered_and_frees_its_line_once_a_participant_has_applied_it(
    create_release, is_restored
):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request, expected_status = create_release(grid)
    if is_restored:
        north.restore_snapshot(north.take_snapshot())

    central.send_to(north)
    assert [get_answer(north, request, kind) for kind in (Kind.LOOKUP, Kind.RESERVE)] == [None] * 2
    assert get_answer(north, grid.create_request(CENTRAL, 300_000), Kind.RESERVE) == CONTENDED

    exchange_chunks(north, central)
    assert get_answer(north, request)[0] == expected_status
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0


@for_each_release
@pytest.mark.parametrize("has_row", [False, True])
def test_release_that_only_a_witness_has_survives_the_loss_of_its_source(create_release, has_row):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    backups, submit = [north.take_snapshot()], north.submit

    def submit_and_back_up(request, *arguments, **options):
        response = submit(request, *arguments, **options)
        if has_row and not arguments:
            backups.append(north.take_snapshot())
        return response

    north.submit = submit_and_back_up
    request, expected_status = create_release(grid)
    commands = create_commands(Kind.REPLACE_WITNESS, NORTH, request)
    north.commit(commands=commands, responsive_peers=[SOUTH])
    exchange_chunks(north, south)
    assert get_answer(north, request) is not None

    force_recovery(north, backups[-1])
    finish_rebuild(grid)

    assert get_answer(north, request)[0] == expected_status
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0


def test_no_vote_and_local_refusal_wait_for_nothing():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.book_shift(central, south, 400_000)
    north.submit(request := grid.create_request(SOUTH, 1))
    exchange_chunks(north, central)

    assert get_answer(north, request) == (Status.REFUSED, Reason.CAPACITY)
    assert get_answer(north, grid.create_request(CENTRAL, 400_001), Kind.RESERVE) is not None
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0


def test_uncommitted_acceptance_of_an_unreported_refusal_is_not_settled():
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    backup = north.take_snapshot()
    request = cut_off_hold(grid)

    force_recovery(north, backup)
    finish_rebuild(grid)

    assert get_answer(north, request) == TIMEOUT
    assert read_totals(north.machine) == {}


def test_timeout_that_no_region_has_is_not_answered_before_a_recovery_accepts_it():
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    backup = north.take_snapshot()
    request, _ = create_timeout(grid)
    replacement = grid.create_request(CENTRAL, 1, replaces=request)
    assert get_answer(north, request) is None
    assert get_answer(north, replacement, Kind.RESERVE)[1] == Reason.REPLACEMENT_PENDING

    force_recovery(north, backup)
    finish_rebuild(grid)

    assert north.get_status(request) == Status.ACCEPTED


@pytest.mark.parametrize("has_witness", [False, True])
def test_cancellation_that_no_other_region_received_stays_final(has_witness):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.book_shift(north, central, 1000)
    backup = north.take_snapshot()
    north.submit(request, Kind.CANCEL, responsive_peers=[SOUTH] * has_witness)
    exchange_chunks(north, south)
    answer = get_answer(north, request, Kind.CANCEL)

    force_recovery(north, backup)
    finish_rebuild(grid)

    expected = (
        ((Status.CANCELLING, 0), Status.CANCELLED) if has_witness else (None, Status.ACCEPTED)
    )
    assert (answer, north.get_status(request)) == expected


@pytest.mark.parametrize("has_row", [False, True])
def test_cancellation_that_overtakes_its_request_survives_the_loss_of_its_source(has_row):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    backup, request = north.take_snapshot(), grid.create_request(CENTRAL, 1000)
    assert get_answer(north, request, Kind.CANCEL, responsive_peers=[CENTRAL]) is None
    backup = north.take_snapshot() if has_row else backup
    exchange_chunks(north, central)
    assert get_answer(north, request) == (Status.CANCELLED, 0)

    force_recovery(north, backup)
    finish_rebuild(grid)
    north.commit(
        commands=create_commands(Kind.REPLACE_WITNESS, NORTH, request),
        responsive_peers=[CENTRAL],
    )
    exchange_chunks(north, central)

    assert get_answer(north, request, Kind.RESERVE) == (Status.CANCELLED, 0)
    assert grid.count_open_shifts() == 0


def test_region_that_voted_no_stores_the_cancellation_that_it_protects():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    rival, backup = grid.book_shift(central, south, 400_000), north.take_snapshot()
    north.submit(request := grid.create_request(SOUTH, 1000))
    north.submit(request, Kind.CANCEL)
    exchange_chunks(north, central)
    assert get_answer(north, request) == (Status.CANCELLING, 0)

    force_recovery(north, backup)
    finish_rebuild(grid)
    grid.decide(central, rival, Kind.CANCEL)

    assert grid.decide(north, request)["status"] == Status.CANCELLED


def test_acknowledgement_revokes_no_shift_that_was_accepted_after_the_recovery():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    force_recovery(north, north.take_snapshot())
    finish_rebuild(grid)
    request = grid.book_shift(north, central, 1000)

    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED


@pytest.mark.parametrize("cluster_version", [6, 7], indirect=True)
def test_revocation_that_reached_only_its_site_ends_with_its_acknowledgement(cluster_version):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 300_000)
    backup = north.take_snapshot()
    revoke_first_line(grid)
    force_recovery(north, backup)
    finish_rebuild(grid)

    if cluster_version == 6:
        assert get_answer(north, request, Kind.ACKNOWLEDGE_REVOCATION) == (Status.ACCEPTED, 0)
        assert grid.decide(north, request, Kind.CANCEL)["status"] == Status.CANCELLED
    else:
        assert get_answer(north, request, Kind.ACKNOWLEDGE_REVOCATION) is None
        grid.exchange_messages()
        assert get_answer(north, request) == (Status.REVOKED, Reason.REGION_RECOVERED)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def request_transit_shift(grid, power_kw):
    """Return north's decision on a shift through central, whose own streams stay undelivered."""
    north, central, south = grid.regions
    north.submit(request := grid.create_request(SOUTH, power_kw))
    exchange_chunks(north, central, south)
    return north.get_last_response(request)[["status", "reason"]].item()


def test_transit_vote_does_not_depend_on_a_release_that_can_be_lost():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    own_request = grid.book_shift(central, south, 300_000)
    backup = central.take_snapshot()
    central.submit(own_request, Kind.CANCEL)
    answer = request_transit_shift(grid, 300_000)

    force_recovery(central, backup)
    finish_rebuild(grid)

    assert (answer, central.get_reserved_kw(CENTRAL_TO_SOUTH)) == (CONTENDED, 300_000)


def test_released_base_holds_its_power_until_it_is_protected_whatever_its_replacement_does():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.book_shift(central, south, 300_000)
    replacement = grid.book_shift(central, south, 200_000, replaces=base)
    central.submit(base, Kind.ACKNOWLEDGE_REVOCATION)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000

    central.submit(replacement, Kind.CANCEL, responsive_peers=[NORTH])
    exchange_chunks(central, north)
    assert request_transit_shift(grid, 300_000) == CONTENDED

    exchange_chunks(central, south)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_no_vote_on_a_replacement_frees_nothing_of_its_cancelled_base():
    grid = ScriptedGrid(lines=((0, 1), (1, 2), (1, 3)))
    north, central, south, _ = grid.regions
    base = grid.book_shift(north, central, 300_000)
    grid.book_shift(central, south, 400_000)
    north.submit(grid.create_request(SOUTH, 200_000, replaces=base))
    north.send_to(central)

    north.submit(base, Kind.CANCEL)
    central.send_to(north)

    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000
    grid.exchange_messages()
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0


def test_held_release_is_no_excess_to_curtail():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    cancelled, retained = (grid.book_shift(north, central, 200_000) for _ in range(2))
    north.submit(cancelled, Kind.CANCEL)

    change = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=200_000, curtail=True)
    (result,) = north.commit(changes=[change])
    north.run_bulk_work()

    assert (result.status, north.get_status(retained)) == ("pending", Status.ACCEPTED)


def apply_entry(region, chunks=(), **fields):
    batch = Batch(scripted.FORMAT_VERSION, region.epoch, None, 0, chunks, [], [], b"", **fields)
    region.machine.apply_batch(batch, region.grid.time_ms)


def test_deferred_message_protects_nothing():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request, _ = create_timeout(grid)
    chunk = north.create_chunk(central)
    sequences = [chunk.end_sequence - 1]

    apply_entry(central, [chunk], deferred_sequences={NORTH: sequences})
    central.send_to(north)
    assert get_answer(north, request) is None

    apply_entry(central, resumptions=[Resumption(NORTH, (0, 0), sequences)])
    central.send_to(north)
    assert get_answer(north, request) == TIMEOUT


def test_cancellation_does_not_wait_for_the_deferred_message_of_another_shift():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    other, request = (grid.book_shift(north, central, 1000) for _ in range(2))
    for each in (other, request):
        north.submit(each, Kind.CANCEL)
    chunk = north.create_chunk(central)

    apply_entry(central, [chunk], deferred_sequences={NORTH: [chunk.first_sequence]})
    central.send_to(north)

    assert (get_answer(north, other), get_answer(north, request)) == (None, (Status.CANCELLED, 0))


def test_release_awaits_the_end_of_the_resend_after_its_stream_is_reset():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request, _ = create_timeout(grid)
    force_recovery(central, central.take_snapshot())
    grid.exchange_messages()
    north.run_bulk_work()

    grid.exchange_messages()
    assert get_answer(north, request) is None

    finish_rebuild(grid)
    assert get_answer(north, request) == TIMEOUT
    assert north.machine.unprotected.is_empty


def test_witness_that_was_reset_protects_nothing_with_its_new_positions():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    north.time_out(request := hold_shift(grid), responsive_peers=[SOUTH])
    force_recovery(south, south.take_snapshot())
    south.send_to(north)
    for _ in range(5):
        north.submit(grid.create_request(SOUTH, 1))

    exchange_chunks(north, south)

    assert get_answer(north, request) is None


def test_recovered_witness_gets_its_rows_again():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backups = {region: region.take_snapshot() for region in (north, south)}
    request = cut_off_hold(grid)
    force_recovery(south, backups[south])
    for _ in range(4):
        for region in grid.regions:
            region.run_bulk_work()
        exchange_chunks(south, north, central)
    assert south.machine.get_register("rebuilding_mask") == 0

    force_recovery(north, backups[north])
    finish_rebuild(grid)

    assert get_answer(north, request) == TIMEOUT


@pytest.mark.parametrize("kind", [Kind.TIME_OUT, Kind.CANCEL])
@pytest.mark.parametrize("order", [1, -1])
def test_witness_refutes_a_hold_after_refusal_retention(kind, order):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    backup = north.take_snapshot()
    request = hold_shift(grid, start_interval=START_INTERVAL + 500)
    if kind == Kind.CANCEL:
        north.submit(request, kind, responsive_peers=[SOUTH])
    else:
        north.time_out(request, responsive_peers=[SOUTH])
    exchange_chunks(north, south)
    for _ in range(3):
        advance_days(grid, 1)

    force_recovery(north, backup)
    for peer in grid.regions[1:][::order]:
        peer.run_bulk_work()
        exchange_chunks(north, peer, peer)
    finish_rebuild(grid)

    assert north.get_status(request) == (Status.CANCELLED if kind == Kind.CANCEL else TIMEOUT[0])


def test_witness_lists_and_counts_none_of_its_rows():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.book_shift(north, central, 1000, start_interval=START_INTERVAL)
    grid.time_ms += 60_000
    north.submit(request, Kind.CANCEL, responsive_peers=[SOUTH])
    cut_off_hold(grid)

    for _ in range(2):
        view = south.machine.store.create_view(Selection())
        assert sum(map(len, view.iterate_pages())) == 2
        totals = south.machine.store.create_totals_view(Selection())
        assert not any(len(each) for each, _ in totals.iterate_ranges())
        for conditions in ({}, {"direction": CENTRAL_TO_SOUTH}):
            assert count_rows(south, ScanShifts, include_refused=True, **conditions) == 0
            assert count_rows(south, ReadEvents, 0, include_refused=True, **conditions) == 0
        south.restore_snapshot(south.take_snapshot())


def test_only_a_timeout_or_an_unresponsive_first_hop_takes_a_witness():
    grid = ScriptedGrid(lines=((0, 1), (1, 2), (1, 3)))
    north, central, *_ = grid.regions

    def count_messages():
        return [north.machine.streams.get_positions(peer)[1] for peer in (2, 3)]

    requests = [grid.book_shift(north, central, 1000) for _ in range(2)]
    north.submit(requests[0], Kind.CANCEL, responsive_peers=[3, 1, 2])
    assert count_messages() == [0, 0]
    north.submit(requests[1], Kind.CANCEL, responsive_peers=[3, 2])
    assert count_messages() == [0, 1]
    north.time_out(hold_shift(grid), responsive_peers=[1, 2, 3])
    assert count_messages() == [1, 1]


def test_event_feed_ends_before_an_unprotected_release_but_not_a_revocation():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    create_acknowledgement(grid)
    assert count_rows(north, ReadEvents, 0) == 2
    grid.exchange_messages()
    create_timeout(grid)
    assert count_rows(north, ReadEvents, 0, include_refused=True) == 2
    grid.exchange_messages()

    create_cancellation(grid)
    assert count_rows(north, ReadEvents, 0, include_refused=True) == 4

    exchange_chunks(north, central)
    assert count_rows(north, ReadEvents, 0, include_refused=True) == 5


def test_export_awaits_the_revocations_of_its_selection():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    grid.book_shift(north, central, 1000)
    revoke_first_line(grid)

    def create_check(includes_revocations=True, **conditions):
        selection = Selection(**conditions)
        return create_protection_check(
            north.machine, selection, includes_revocations=includes_revocations
        )

    is_protected = create_check()
    assert not is_protected()
    assert create_check(includes_revocations=False)()
    assert create_check(operator_index=1)()
    assert create_check(end_interval=START_INTERVAL + 2)()
    exchange_chunks(north, central)
    north.time_out(hold_shift(grid))
    assert is_protected()


def test_export_awaits_the_release_time_of_an_attestation():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    revoke_first_line(grid)
    grid.exchange_messages()
    exchange_chunks(north, central)

    north.commit(commands=create_commands(Kind.ATTEST, NORTH, request))

    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 0
    is_protected = create_protection_check(north.machine, Selection(), includes_revocations=True)
    assert not is_protected()
    exchange_chunks(north, central)
    assert is_protected()


def test_export_awaits_a_replacement_that_a_recovery_could_still_accept():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    base = grid.book_shift(north, central, 1000)
    replacement = hold_shift(grid, start_interval=START_INTERVAL + 9, replaces=base)
    selection = Selection(end_interval=START_INTERVAL + 3)
    is_protected = create_protection_check(north.machine, selection, includes_revocations=True)

    assert not is_protected()
    north.time_out(replacement)
    assert not is_protected()
    exchange_chunks(north, central)
    assert is_protected()


def test_queue_keeps_a_stalled_release_while_it_is_compacted_and_grows(monkeypatch):
    monkeypatch.setattr(outcome_queue, "MIN_QUEUE_CAPACITY", 2)
    grid = ScriptedGrid()
    north, central, south = grid.regions
    stalled = [grid.book_shift(central, south, 1000) for _ in range(40)]
    others = [grid.book_shift(central, north, 1000) for _ in range(40)]

    for request, other in zip(stalled, others, strict=True):
        central.submit(request, Kind.CANCEL)
        central.submit(other, Kind.CANCEL)
        exchange_chunks(central, north)

    assert {get_answer(central, request) for request in stalled} == {None}
    assert {get_answer(central, other) for other in others} == {(Status.CANCELLED, 0)}
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 40_000
    grid.exchange_messages()
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_only_outcomes_after_the_activation_wait(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = ScriptedGrid(active_version=5)
    north, central, _ = grid.regions
    accepted = grid.book_shift(north, central, 1000)
    north.time_out(earlier := hold_shift(grid), responsive_peers=[SOUTH])
    later = hold_shift(grid)
    assert north.machine.streams.get_positions(SOUTH)[1] == 0
    monkeypatch.undo()

    north.time_out(later)
    north.submit(accepted, Kind.CANCEL)

    assert [get_answer(north, each) for each in (earlier, later, accepted)] == [TIMEOUT, None, None]
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 301_000
    grid.exchange_messages()
    assert (get_answer(north, later), north.get_reserved_kw(NORTH_TO_CENTRAL)) == (TIMEOUT, 0)


@pytest.mark.parametrize(
    ("plant_bug", "check_rule"),
    [
        (
            protection_bugs.plant_unprotected_responses,
            test_timeout_that_no_region_has_is_not_answered_before_a_recovery_accepts_it,
        ),
        (
            protection_bugs.plant_receipts_of_deferred_messages,
            test_deferred_message_protects_nothing,
        ),
        (
            protection_bugs.plant_missing_witnesses,
            test_uncommitted_acceptance_of_an_unreported_refusal_is_not_settled,
        ),
        (protection_bugs.plant_unrestored_witnesses, test_recovered_witness_gets_its_rows_again),
        (
            protection_bugs.plant_unheld_releases,
            test_transit_vote_does_not_depend_on_a_release_that_can_be_lost,
        ),
    ],
)
def test_missing_rule_is_caught(monkeypatch, plant_bug, check_rule):
    plant_bug(monkeypatch)

    with pytest.raises(AssertionError):
        check_rule()
