"""An owner frees its own line of an unacknowledged shift, and settlement shows what was held."""

from unittest import mock

import numpy as np
import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import INTERVAL_MS, Flag, Kind, Reason, Status
from cerise.protocol.control import AttestStopped, ScanShifts, SetLimit, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.leader.declarations import AttestationRerun
from cerise.reservations.node.stopped_loads import _create_search
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.time_leads import MAX_LEAD_MS
from cerise.reservations.state import validation
from cerise.reservations.table.scanning import ANY
from tests.reservations.exports import check_totals, read_attestations, read_totals
from tests.reservations.recovery import ONLY_VERSION_5, force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    shrink_store,
)
from tests.reservations.test_listing_costs import book_shifts

START = START_INTERVAL + 2
DIRECTIONS = (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH)
ENERGY_FIELDS = ("energy_mwh", "replaced_mwh", "held_mwh")


@pytest.fixture
def grid():
    return ScriptedGrid()


def set_minute(grid, minute):
    grid.time_ms = START * INTERVAL_MS + 60_000 * minute


def book_hour(grid):
    north, _, south = grid.regions
    return grid.book_shift(north, south, 60_000, interval_count=12)


def curtail_line(grid):
    central = grid.regions[CENTRAL]
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    central.run_bulk_work()
    grid.exchange_messages()


def attest_line(grid, owner, request):
    grid.regions[owner].commit(commands=create_commands(Kind.ATTEST, NORTH, request))
    grid.exchange_messages()


def get_reserved_kw(grid):
    return [grid.regions[owner].get_reserved_kw(DIRECTIONS[owner], START + 11) for owner in (0, 1)]


def check_energy(grid, expected_mwh):
    for region in grid.regions:
        actual = read_totals(region.machine, ENERGY_FIELDS, direction=CENTRAL_TO_SOUTH)
        assert actual == {(0, DIRECTIONS): pytest.approx(expected_mwh, abs=1e-4)}
        check_totals(region.machine)


def restore_from_sealed_files(grid):
    with shrink_store():
        for region in grid.regions:
            region.restore_snapshot(region.take_snapshot())


@pytest.mark.parametrize(("owner", "expected_kw"), [(NORTH, [0, 60_000]), (CENTRAL, [60_000, 0])])
def test_attestation_frees_only_the_owners_line_and_keeps_the_revocation(grid, owner, expected_kw):
    north, request = grid.regions[NORTH], book_hour(grid)
    curtail_line(grid)

    for _ in range(2):
        attest_line(grid, owner, request)

    assert get_reserved_kw(grid) == expected_kw
    expected_event = (*request[["id_high", "id_low"]].item(), DIRECTIONS[owner], grid.time_ms)
    for region in grid.regions:
        assert read_attestations(region.machine, CENTRAL_TO_SOUTH) == [expected_event]
    assert len(create_job(north.machine, ScanShifts())().rows) == SHIFT_DTYPE.itemsize
    response = north.submit(request, Kind.LOOKUP)
    assert response[["status", "reason", "free_kw"]].item() == (Status.REVOKED, Reason.CURTAILED, 0)
    assert response["flags"] & north.revocations[-1]["flags"] & Flag.UNACKNOWLEDGED
    grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    assert (get_reserved_kw(grid), grid.count_open_shifts()) == ([0, 0], 0)


def test_transit_line_is_held_until_the_source_commits_the_attestation(grid):
    north, central, _ = grid.regions
    request = book_hour(grid)
    curtail_line(grid)

    central.commit(commands=create_commands(Kind.ATTEST, NORTH, request))
    grid.exchange_messages(excluded=[north])
    assert get_reserved_kw(grid) == [60_000, 60_000]
    grid.exchange_messages()
    assert get_reserved_kw(grid) == [60_000, 0]


def test_attestation_does_not_free_an_accepted_shift_or_a_line_of_another_region(grid):
    request = book_hour(grid)

    for owner in (NORTH, CENTRAL):
        attest_line(grid, owner, request)
    curtail_line(grid)
    attest_line(grid, SOUTH, request)

    assert get_reserved_kw(grid) == [60_000, 60_000]
    assert read_attestations(grid.regions[NORTH].machine) == []


@pytest.mark.parametrize("is_sealed", [False, True])
def test_replaced_shift_is_settled_as_held_until_its_last_line_is_attested(grid, is_sealed):
    north, _, south = grid.regions
    old = book_hour(grid)
    set_minute(grid, 10)
    grid.book_shift(north, south, 1, start_interval=START + 11, replaces=old)
    check_energy(grid, (10, 50, 50))

    for owner, minute, expected_kw in ((CENTRAL, 20, [60_000, 1]), (NORTH, 40, [1, 1])):
        if is_sealed:
            restore_from_sealed_files(grid)
        set_minute(grid, minute)
        attest_line(grid, owner, old)
        assert get_reserved_kw(grid) == expected_kw
    if is_sealed:
        restore_from_sealed_files(grid)
    set_minute(grid, 50)
    grid.decide(north, old, Kind.ACKNOWLEDGE_REVOCATION)

    assert (get_reserved_kw(grid), grid.count_open_shifts()) == ([1, 1], 0)
    assert [event[2] for event in read_attestations(north.machine)] == [*reversed(DIRECTIONS)]
    check_energy(grid, (10, 50, 30))


def test_curtailed_shift_is_settled_as_held_until_its_acknowledgement(grid):
    request = book_hour(grid)
    set_minute(grid, 10)
    curtail_line(grid)
    restore_from_sealed_files(grid)

    set_minute(grid, 17)
    grid.decide(grid.regions[NORTH], request, Kind.ACKNOWLEDGE_REVOCATION)

    check_energy(grid, (10, 0, 7))


def test_held_power_counts_toward_the_share_until_it_is_attested():
    grid = ScriptedGrid(sharing=SharingSettings(operator_percent=50, beyond_hours=0))
    north, central, _ = grid.regions
    old = grid.book_shift(north, central, 200_000)
    grid.book_shift(north, central, 1, replaces=old)

    assert grid.decide(north, grid.create_request(CENTRAL, 1))["reason"] == Reason.QUOTA
    attest_line(grid, NORTH, old)
    grid.book_shift(north, central, 199_999)


@pytest.mark.parametrize("lost_region", [NORTH, CENTRAL, SOUTH])
@pytest.mark.parametrize("saved_step_count", range(4))
def test_forced_recovery_restores_attestations_and_held_energy(grid, lost_region, saved_step_count):
    region = grid.regions[lost_region]
    backups = [region.take_snapshot()]
    request = book_hour(grid)
    backups.append(region.take_snapshot())
    set_minute(grid, 10)
    curtail_line(grid)
    for owner, minute in ((CENTRAL, 20), (NORTH, 30)):
        backups.append(region.take_snapshot())
        set_minute(grid, minute)
        attest_line(grid, owner, request)
    expected_events = read_attestations(region.machine, CENTRAL_TO_SOUTH)

    set_minute(grid, 40)
    force_recovery(region, backups[saved_step_count])
    resend_records(grid)

    assert get_reserved_kw(grid) == [0, 0]
    assert sorted(read_attestations(region.machine, CENTRAL_TO_SOUTH)) == sorted(expected_events)
    assert grid.regions[NORTH].submit(request, Kind.LOOKUP)["flags"] & Flag.UNACKNOWLEDGED
    check_energy(grid, (10, 0, 20))


@pytest.mark.parametrize("lead_ms", [9000, 120_000])
@pytest.mark.parametrize("delay_ms", [5000, 180_000])
def test_restored_attestation_covers_no_revocation_that_was_restored_before_it(
    grid, lead_ms, delay_ms
):
    """Case `old_attestation_frees_running_shift`. No region knows that central is ahead."""
    north, central, south = grid.regions
    book_hour(grid)
    grid.time_ms += lead_ms
    central.commit(changes=[create_change(AttestStopped, operator_index=0, site_index=None)])
    grid.time_ms -= lead_ms
    central.send_to(south)
    grid.time_ms += 500
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()

    force_recovery(central, None)
    resend_records(grid, excluded=[south])
    grid.time_ms += delay_ms
    for _ in range(3):
        resend_records(grid)

    assert len(central.machine.lines.settings.trail.get_listing("attestations", DIRECTIONS[1])) == 1
    assert get_reserved_kw(grid) == [60_000, 60_000]


def attest_ahead_and_revoke(grid, lead_ms):
    """Return an attestation by central, whose time is `lead_ms` ahead. North curtails after it."""
    north, central, _ = grid.regions
    book_hour(grid)
    attestation = create_change(AttestStopped, operator_index=0, site_index=None)
    grid.time_ms += lead_ms
    central.commit(changes=[attestation])
    grid.time_ms -= lead_ms
    grid.exchange_messages()
    grid.time_ms += 3000
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    return attestation


@pytest.mark.parametrize("recovery_count", [1, 2])
@pytest.mark.parametrize(("lead_ms", "delay_ms"), [(600_000, 65_000), (120_000, 180_000)])
def test_restored_attestation_covers_no_later_revocation_of_another_source(
    grid, lead_ms, delay_ms, recovery_count
):
    """Case `rebuilt_attestation_frees_later_revocation`, and a rebuild after the recorded time."""
    central = grid.regions[CENTRAL]
    attestation = attest_ahead_and_revoke(grid, lead_ms)
    grid.time_ms += delay_ms

    for _ in range(recovery_count):
        force_recovery(central, None)
        for _ in range(4):
            resend_records(grid)
    send_lead(central, NORTH, 0)

    assert get_reserved_kw(grid) == [60_000, 60_000]
    repetition = _create_search(central.machine, attestation, ANY)()
    assert (repetition.shift_count, len(repetition.uncovered_rows)) == (0, 1)
    new_attestation = create_change(AttestStopped, operator_index=0, site_index=None)
    assert _create_search(central.machine, new_attestation, ANY)().shift_count == 1


def send_lead(region, peer, lead_ms):
    keys = np.array([(0, lead_ms + MAX_LEAD_MS, peer)], KEY_DTYPE)
    region.commit(commands=create_commands(Kind.SEND_LEAD, region.index, keys))


def test_repetition_in_a_region_that_is_ahead_covers_no_later_revocation(grid):
    central = grid.regions[CENTRAL]
    attestation = attest_ahead_and_revoke(grid, 600_000)
    send_lead(central, NORTH, MAX_LEAD_MS)
    grid.time_ms += 601_000
    grid.regions[NORTH].send_to(central)

    repetition = _create_search(central.machine, attestation, ANY)()

    assert (repetition.shift_count, len(repetition.uncovered_rows)) == (0, 1)


@shrink_store()
def test_recovery_reruns_an_attestation_in_steps(grid):
    central = grid.regions[CENTRAL]
    book_shifts(grid, 200, START + 11)
    curtail_line(grid)
    grid.time_ms += 1000
    central.commit(changes=[create_change(AttestStopped, operator_index=0, site_index=None)])
    grid.exchange_messages()
    grid.time_ms += 1000
    force_recovery(central, central.take_snapshot())
    create_step, row_counts = AttestationRerun.create_step, []

    def record_step(rerun):
        rows = create_step(rerun)()
        row_counts.append(len(rows))
        return lambda: rows

    with mock.patch.object(AttestationRerun, "create_step", record_step):
        for _ in range(4):
            resend_records(grid)

    assert get_reserved_kw(grid)[CENTRAL] == 0
    assert sum(row_counts) == 200
    assert max(row_counts) <= 64


@pytest.mark.parametrize("is_sealed", [False, True])
def test_earlier_release_from_another_region_replaces_a_counted_one(grid, is_sealed):
    north, request = grid.regions[NORTH], book_hour(grid)
    set_minute(grid, 10)
    curtail_line(grid)
    backup = north.take_snapshot()
    set_minute(grid, 15)
    grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)

    force_recovery(north, backup)
    set_minute(grid, 30)
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    if is_sealed:
        north.take_snapshot()
    resend_records(grid)

    check_energy(grid, (10, 0, 5))


@ONLY_VERSION_5
def test_transit_owner_attests_a_shift_that_a_forced_recovery_left_undecided(cluster_version, grid):
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 60_000, interval_count=12)
    north.submit(request)
    backup = north.take_snapshot()
    north.send_to(central)
    force_recovery(north, backup)
    resend_records(grid)

    attest_line(grid, CENTRAL, request)

    assert get_reserved_kw(grid) == [60_000, 0]


def test_revocation_that_has_passed_only_by_a_clock_step_is_pending_and_can_be_attested(grid):
    central, request = grid.regions[CENTRAL], book_hour(grid)
    curtail_line(grid)
    grid.has_time_steps = True
    set_minute(grid, 360)
    central.commit()
    attestation = create_change(AttestStopped, operator_index=0, site_index=None)

    assert len(central.machine.lines.list_overbooked_steps(CENTRAL_TO_SOUTH)) == 1
    assert _create_search(central.machine, attestation, 0)().shift_count == 1
    attest_line(grid, CENTRAL, request)
    assert central.machine.lines.list_overbooked_steps(CENTRAL_TO_SOUTH) == []


def test_full_trail_of_attestations_blocks_no_attestation_or_limit(grid, monkeypatch):
    monkeypatch.setattr(validation, "MAX_CHANGE_COUNT", 1)
    central = grid.regions[CENTRAL]
    *earlier, last = (
        create_change(AttestStopped, operator_index=0, site_index=1) for _ in range(10_001)
    )
    central.commit(changes=earlier)

    for change in (last, create_change(SetLimit, limit_kw=1)):
        validation.check_change(change, central.machine.lines)
        assert central.commit(changes=[change])[0].status == "applied"


def test_replacement_of_a_curtailed_shift_is_refused_and_not_invalid(grid):
    north, old = grid.regions[NORTH], book_hour(grid)
    curtail_line(grid)
    request = grid.create_request(CENTRAL, 1, replaces=old)

    for _ in range(2):
        response = north.submit(request)
        assert response[["status", "reason"]].item() == (
            Status.REFUSED,
            Reason.REPLACED_SHIFT_REVOKED,
        )


def test_only_the_change_that_decides_an_exceeded_interval_is_pending(grid):
    central = grid.regions[CENTRAL]
    superseded, raised = (create_change(SetLimit, limit_kw=each) for each in (10, 400_000))
    central.commit(changes=[superseded, raised])
    book_hour(grid)
    first, second = (
        create_change(SetLimit, limit_kw=20, curtail=True, start_interval=start)
        for start in (START, START + 6)
    )

    central.commit(changes=[first, second])

    steps = central.machine.lines.list_overbooked_steps(CENTRAL_TO_SOUTH)
    assert {step.change_id for step in steps} == {first.change_id, second.change_id}


@pytest.mark.parametrize("max_carried_row_count", [0, 100])
def test_search_reads_only_open_shifts(grid, monkeypatch, max_carried_row_count):
    north, central, south = grid.regions
    requests = [book_hour(grid) for _ in range(2)]
    grid.book_shift(north, south, 1, start_interval=START + 100)
    with shrink_store(max_carried_row_count=max_carried_row_count):
        central.take_snapshot()
        settled_files = central.machine.store.file_set.rows.files
        limit = create_change(SetLimit, limit_kw=0, curtail=True, end_interval=START + 12)
        central.commit(changes=[limit])
        central.run_bulk_work()
        grid.exchange_messages()
        central.take_snapshot()
    grid.decide(north, requests[0], Kind.ACKNOWLEDGE_REVOCATION)
    for file in settled_files:
        monkeypatch.setattr(file, "scan_groups", lambda *_: pytest.fail("read settled shifts"))
    attestation = create_change(AttestStopped, operator_index=0, site_index=None)

    assert settled_files
    assert _create_search(central.machine, attestation, 0)().shift_count == 1


@pytest.mark.parametrize("release", ["acknowledge", "attest"])
def test_replacement_is_pending_until_every_line_of_its_base_is_free(release):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    first = grid.book_shift(north, south, 300)
    second = grid.book_shift(north, south, 300, replaces=first)
    attestation = create_commands(Kind.ATTEST, north.index, first)
    north.commit(commands=attestation)

    response = grid.decide(north, grid.create_request(south.index, 300, replaces=second))

    assert response["reason"] == Reason.REPLACEMENT_PENDING
    if release == "attest":
        central.commit(commands=attestation)
    else:
        north.submit(first, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages()
    grid.book_shift(north, south, 300, replaces=second)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300


@pytest.mark.parametrize("is_sealed", [False, True])
def test_every_page_has_the_attestation_times_of_its_shifts(grid, is_sealed):
    north, central, _ = grid.regions
    requests = [grid.create_request(SOUTH, 1, interval_count=12) for _ in range(50)]
    for request in requests:
        request["id_high"] = requests[0]["id_high"]
        grid.decide(north, request)
    set_minute(grid, 10)
    curtail_line(grid)
    set_minute(grid, 20)
    attestation_ms = grid.time_ms
    for request in requests:
        attest_line(grid, CENTRAL, request)
    if is_sealed:
        restore_from_sealed_files(grid)

    pages, line_filter = [], ShiftFilter(direction=CENTRAL_TO_SOUTH)
    with shrink_store():
        while not pages or pages[-1].next_cursor:
            call = ScanShifts(filter=line_filter, cursor=pages[-1].next_cursor if pages else b"")
            pages.append(create_job(central.machine, call)())

    assert len(pages) > 2
    times_ms = np.frombuffer(b"".join(page.attested_ms for page in pages), "<i8")
    assert times_ms.tolist() == pytest.approx([attestation_ms] * len(requests), abs=1000)
