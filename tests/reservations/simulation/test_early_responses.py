"""`accepted` follows the outcome's commit, and the early answers of release 0.3.0 stay true."""

import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import ScanShifts
from cerise.protocol.records import SHIFT_DTYPE, view_records
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation import early_response_bugs as bugs
from tests.reservations.simulation.early_response_scenario import run_random_scenario
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_deferral import force_deferrals
from tests.reservations.support import CENTRAL, NORTH, NORTH_TO_CENTRAL, SOUTH


def list_follower_names(grid, leader):
    return [name for name in leader.group.node_names if name != leader.name]


def cut_off_followers(grid, leader):
    """Have NORTH elect a leader that hears neither `leader` nor SOUTH."""
    others = [leader.name, *grid.groups[SOUTH].node_names]
    grid.simulation.network.partition(list_follower_names(grid, leader), others)


def accept_and_lose_votes(grid, power_kw=300_000, **options):
    """Return a shift that its site runs, and for which the new leader lacks the vote of SOUTH."""
    shift = lose_votes(grid, power_kw, **options)
    assert shift.is_running
    return shift


def lose_votes(grid, power_kw=300_000, **options):
    """Return a shift whose last vote only a deposed leader has appended."""
    leader = grid.groups[NORTH].get_leader()
    shift = grid.request_shift(NORTH, SOUTH, power_kw, **options)
    grid.simulation.run_for(0.015)
    grid.simulation.network.partition(
        grid.groups[SOUTH].node_names, list_follower_names(grid, leader)
    )
    grid.simulation.network.should_hold = lambda packet: (
        packet.source in grid.groups[SOUTH].node_names and packet.destination == leader.name
    )
    grid.simulation.run_for(0.03)
    cut_off_followers(grid, leader)
    grid.simulation.network.should_hold = None
    grid.simulation.network.deliver_packets(grid.simulation.network.held_packets)
    grid.simulation.run_for(0.6)
    assert grid.groups[NORTH].get_leader() is not leader
    return shift


def heal_and_check(grid):
    grid.simulation.network.heal()
    grid.check_final_state()


def export_shifts(grid):
    results = []
    handle_call(grid.groups[NORTH].get_leader().application, ScanShifts(), results.append)
    grid.simulation.run_until(lambda: results)
    return results[0]


def check_inherited_hold_awaits_its_votes(grid):
    shift = accept_and_lose_votes(grid)
    assert grid.get_machine(NORTH).entry_version == grid.version_after_early_responses
    heal_and_check(grid)
    assert shift.last_status == Status.ACCEPTED


def check_reduced_grant_survives_a_cancellation(grid):
    grid.request_shift(CENTRAL, SOUTH, 150_000)
    grid.simulation.run_for(0.005)
    shift = accept_and_lose_votes(grid, min_power_kw=1)
    assert shift.grant[0] == 250_000, "another grant"
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.1)
    assert shift.last_status == Status.CANCELLING
    heal_and_check(grid)


def check_curtailment_revokes_an_inherited_hold(grid):
    shift = accept_and_lose_votes(grid)
    grid.control_room.set_limit(NORTH_TO_CENTRAL, 0)
    grid.simulation.run_for(1)
    assert Status.REVOKED in shift.statuses, "the site is not told to stop"
    heal_and_check(grid)


def check_recovered_participant_books_an_inherited_hold(grid):
    grid.acknowledges_revocations = False
    survivor = grid.groups[CENTRAL].nodes[0]
    old_disk = survivor.copy_disk()
    shift = accept_and_lose_votes(grid)
    grid.force_recovery(CENTRAL, survivor, old_disk)
    grid.simulation.run_for(1)
    south = grid.groups[SOUTH].node_names
    grid.simulation.network.heal()
    grid.simulation.network.partition(south, grid.groups[NORTH].node_names)
    grid.control_room.confirm_lines(CENTRAL)
    grid.simulation.run_for(3)
    rival = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.submit(shift, Kind.LOOKUP)
    grid.simulation.run_for(0.2)
    assert (shift.last_status, rival.first_response["reason"]) == (Status.REVOKED, Reason.CAPACITY)
    grid.acknowledges_revocations = True
    heal_and_check(grid)


def check_export_awaits_inherited_holds(grid):
    accept_and_lose_votes(grid)
    assert isinstance(export_shifts(grid), UnavailableError), "an export lacks a shift"
    heal_and_check(grid)
    assert len(export_shifts(grid).rows) == SHIFT_DTYPE.itemsize


def check_acceptance_is_applied_before_its_answer(grid):
    for node in grid.groups[NORTH].nodes:
        node.sync_seconds = 0.01
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_until(lambda: shift.is_running)
    assert len(grid.get_machine(NORTH).select_pending_shifts()) == 0, "answered before its commit"
    statuses = view_records(export_shifts(grid).rows, SHIFT_DTYPE)["status"]
    assert statuses.tolist() == [Status.ACCEPTED], "an export lacks a shift"


def check_replacement_of_an_inherited_hold_waits(grid):
    base = accept_and_lose_votes(grid, 1)
    replacement = grid.create_shift(NORTH, CENTRAL, 1, replaces=base.request)
    replacement.base = base
    grid.submit(replacement)
    grid.simulation.run_for(0.2)
    assert not replacement.statuses, "decided before its base"
    heal_and_check(grid)
    assert replacement.is_running


def check_deposed_leader_responses_no_later_request(grid):
    network, leader = grid.simulation.network, grid.groups[NORTH].get_leader()
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.01)
    leader.pause()
    stale_gateway = grid.gateways[NORTH][0]
    network.partition([stale_gateway._endpoint.name], list_follower_names(grid, leader))
    network.partition([leader.name], list_follower_names(grid, leader))
    network.should_hold = lambda packet: (
        packet.destination == leader.name and packet.source in grid.groups[SOUTH].node_names
    )
    grid.simulation.run_until(lambda: grid.groups[NORTH].get_leader() not in (None, leader))
    shift.is_cancelled = True
    grid.history.stop_load(shift)
    grid.gateways[NORTH][1].submit(shift, Kind.CANCEL)
    grid.simulation.run_until(lambda: Status.CANCELLING in shift.statuses)
    stale_gateway.unanswered.clear()
    stale_gateway.submit(shift, Kind.RESERVE)
    grid.simulation.run_for(0.002)
    network.deliver_packets(network.held_packets)
    grid.simulation.run_for(0.001)
    leader.resume()
    grid.simulation.run_for(0.1)
    heal_and_check(grid)


def check_cancellations_around_the_last_vote(grid):
    for node in grid.groups[NORTH].nodes:
        node.sync_seconds = 0.003
    grid.simulation.network.local_latency_seconds = 0.003
    for index in range(40):
        shift = grid.request_shift(NORTH, SOUTH, 1)
        grid.simulation.call_later(0.04 + index / 1000, grid.submit, shift, Kind.CANCEL)
        grid.simulation.run_for(0.003)
    grid.simulation.run_for(0.3)
    grid.check_final_state()


CASES = [
    (check_inherited_hold_awaits_its_votes, bugs.plant_timeout_by_later_term, "two decisions"),
    (check_inherited_hold_awaits_its_votes, bugs.plant_late_acceptance_time, "settled from after"),
    (
        check_reduced_grant_survives_a_cancellation,
        bugs.plant_votes_ignored_after_cancellation,
        "export lacks",
    ),
    (check_curtailment_revokes_an_inherited_hold, bugs.plant_refusal_by_curtailment, "two deci"),
    (
        check_curtailment_revokes_an_inherited_hold,
        bugs.plant_votes_ignored_after_revocation,
        "export lacks",
    ),
    (check_recovered_participant_books_an_inherited_hold, bugs.plant_repeated_prepare, "two deci"),
    (check_recovered_participant_books_an_inherited_hold, bugs.plant_unrestored_hold, "overloaded"),
    (check_export_awaits_inherited_holds, bugs.plant_export_before_votes, "export lacks"),
    (
        check_inherited_hold_awaits_its_votes,
        bugs.plant_inheritance_by_own_version,
        "two decisions",
    ),
    (check_replacement_of_an_inherited_hold_waits, bugs.plant_refused_replacement, "its base"),
]


@pytest.mark.parametrize("next_version", [5, 6])
@pytest.mark.parametrize("check_case", dict.fromkeys(case[0] for case in CASES))
def test_early_answer_stays_true(check_case, next_version, monkeypatch):
    monkeypatch.setattr(SimulatedGrid, "version_after_early_responses", next_version)
    check_case(SimulatedGrid(0, has_early_responses=True))


@pytest.mark.parametrize("active_version", [5, 6])
@pytest.mark.parametrize(
    "check_case",
    [
        check_acceptance_is_applied_before_its_answer,
        check_deposed_leader_responses_no_later_request,
        check_cancellations_around_the_last_vote,
    ],
)
def test_answer_follows_the_commit(check_case, active_version):
    check_case(SimulatedGrid(0, active_version=active_version))


def test_answer_before_the_commit_is_caught():
    with pytest.raises(AssertionError, match="answered before its commit"):
        check_acceptance_is_applied_before_its_answer(SimulatedGrid(0, has_early_responses=True))


def test_new_leader_refuses_a_shift_whose_participant_is_cut_off():
    grid = SimulatedGrid(0)
    shift = lose_votes(grid)
    grid.submit(shift, Kind.LOOKUP)
    grid.simulation.run_for(0.2)

    assert shift.statuses == {Status.REFUSED}
    assert len(export_shifts(grid).rows) == 0
    heal_and_check(grid)


@pytest.mark.parametrize(("check_case", "plant_bug", "expected_message"), CASES)
def test_planted_bug_is_caught(check_case, plant_bug, expected_message, monkeypatch):
    plant_bug(monkeypatch)

    with pytest.raises(AssertionError, match=expected_message):
        check_case(SimulatedGrid(0, has_early_responses=True))


def recover_source_after_replacement(grid, is_cut_off):
    """Return a replacement whose source has accepted it, and has then lost that entry."""
    base = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.2)
    survivor = grid.groups[NORTH].nodes[0]
    old_disk = survivor.copy_disk()
    replacement = grid.create_shift(NORTH, SOUTH, 400_000, replaces=base.request)
    replacement.base = base
    grid.submit(replacement)
    grid.simulation.run_for(0.02)
    for region in (CENTRAL, SOUTH) if is_cut_off else ():
        names = grid.groups[NORTH].node_names, grid.groups[region].node_names
        grid.simulation.network.partition(*names, True)
    grid.simulation.run_for(0.6)
    assert replacement.is_running
    grid.force_recovery(NORTH, survivor, old_disk)
    grid.history.excuse_lost_responses(NORTH)
    grid.control_room.confirm_lines(NORTH)
    return replacement


@pytest.mark.parametrize(
    ("version", "is_cut_off", "expected_statuses"),
    [
        (5, False, (Status.REVOKED, Status.ACCEPTED)),
        (5, True, (Status.ACCEPTED, Status.REVOKED)),
        (6, False, (Status.REVOKED, Status.ACCEPTED)),
        (6, True, (Status.REVOKED, Status.ACCEPTED)),
    ],
)
def test_forced_recovery_loses_only_a_replacement_that_no_peer_has_heard_of(
    version, is_cut_off, expected_statuses
):
    grid = SimulatedGrid(0, active_version=version)
    replacement = recover_source_after_replacement(grid, is_cut_off)

    heal_and_check(grid)

    assert (replacement.base.last_status, replacement.last_status) == expected_statuses


@pytest.mark.parametrize("has_early_responses", [False, True])
@pytest.mark.parametrize("seed", [0, 3, 4, 6])
def test_promises_hold_when_last_votes_are_lost(seed, has_early_responses):
    counts = run_random_scenario(seed, has_early_responses)

    assert counts["last_votes"] and counts["checked_exports"]
    assert has_early_responses or counts["committed_responses"]


@pytest.mark.parametrize("seed", [0, 3])
def test_promises_hold_when_version_6_follows_early_responses(seed, monkeypatch):
    monkeypatch.setattr(SimulatedGrid, "version_after_early_responses", 6)

    assert run_random_scenario(seed, has_early_responses=True)["last_votes"]


def test_promises_hold_when_votes_are_deferred(monkeypatch):
    force_deferrals(monkeypatch)

    assert run_random_scenario(2)["last_votes"] > 0
