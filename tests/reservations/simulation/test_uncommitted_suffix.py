"""A forced recovery applies no entry that the surviving disk does not show as committed."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ListShifts, SetLimit
from cerise.protocol.records import SHIFT_DTYPE, view_records
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.node.line_service import serve_change
from cerise.reservations.state.entry_codec import decode_commit_record
from tests.reservations.exports import read_export
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    NORTH_TO_CENTRAL,
    change_fields,
    create_change,
)


@pytest.fixture(params=[5, 6], ids=["version_5", "version_6"])
def version(request):
    return request.param


@pytest.fixture(params=range(3))
def grid(request, version):
    return SimulatedGrid(request.param, active_version=version)


def request_running_shift(grid, power_kw=300_000, **options):
    return grid.request_shift(NORTH, CENTRAL, power_kw, START_INTERVAL, **options)


def wait_until_prepare_is_sent(grid):
    grid.simulation.run_for(0.012)
    assert len(grid.get_machine(NORTH).select_pending_shifts()) == 1


def partition_leader(grid):
    """Partition north's leader from its followers only, and return it."""
    group = grid.groups[NORTH]
    leader = group.get_leader()
    followers = [node.name for node in group.nodes if node is not leader]
    grid.simulation.network.partition([leader.name], followers)
    return leader


def recover_north(grid, survivor):
    grid.force_recovery(NORTH, survivor, survivor.copy_disk())
    grid.simulation.network.heal()
    grid.simulation.run_for(4)
    machine = grid.get_machine(NORTH)
    assert machine.streams.get_own_epoch() > 0
    assert machine.get_register("rebuilding_mask") == 0


def read_exports(grid):
    return [read_export(machine) for machine in grid.list_newest_machines()]


def test_uncommitted_acceptance_of_a_refused_replacement_keeps_the_old_shift(grid):
    base = request_running_shift(grid)
    grid.simulation.run_for(0.2)
    replacement = request_running_shift(grid, 1000, replaces=base.request)
    wait_until_prepare_is_sent(grid)
    survivor = partition_leader(grid)
    grid.simulation.network.partition(
        [node.name for node in grid.groups[NORTH].nodes if node is not survivor],
        [node.name for node in grid.groups[CENTRAL].nodes],
    )
    grid.simulation.run_for(2)
    assert replacement.last_status == Status.REFUSED
    expected = read_exports(grid)

    grid.history.excuse_lost_responses(NORTH)
    recover_north(grid, survivor)

    assert base.statuses == {Status.ACCEPTED}
    assert read_exports(grid) == expected


def test_later_uncommitted_acceptance_of_a_paused_leader_changes_no_export(grid):
    shift = request_running_shift(grid)
    wait_until_prepare_is_sent(grid)
    survivor = partition_leader(grid)
    leader = survivor.application
    take_proposal = leader.take_proposal
    # The pause falls between closing the batch with the vote and appending it.
    payloads = []
    leader.take_proposal = lambda: payloads.append(take_proposal())
    grid.simulation.run_for(0.03)
    survivor.pause()
    grid.simulation.run_for(2)
    assert shift.last_status == Status.ACCEPTED
    expected = read_exports(grid)
    survivor.raft.state.now = grid.simulation.now
    for payload in filter(None, payloads):
        survivor.raft.core.leader.append_entry(payload)
    survivor.resume()
    grid.simulation.run_for(0.1)

    recover_north(grid, survivor)

    assert read_exports(grid) == expected


def test_shift_whose_vote_never_committed_is_settled_only_if_it_is_accepted(grid, version):
    shift = request_running_shift(grid)
    wait_until_prepare_is_sent(grid)
    survivor = partition_leader(grid)
    for node in grid.groups[NORTH].nodes:
        if node is not survivor:
            node.crash()
    grid.simulation.run_for(2)
    assert shift.statuses == set()

    recover_north(grid, survivor)

    # From version 6, central's hold determines the acceptance.
    assert list(map(len, read_exports(grid))) == ([0, 0, 0] if version == 5 else [1, 1, 0])
    assert shift.statuses == {Status.REVOKED if version == 5 else Status.ACCEPTED}


def test_uncommitted_cancellation_changes_no_export(grid):
    shift = request_running_shift(grid)
    grid.simulation.run_for(0.2)
    survivor = partition_leader(grid)
    cancellation = change_fields(shift.request, kind=Kind.CANCEL)
    survivor.application.handle_requests(0, cancellation.tobytes())
    grid.simulation.run_for(2)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    assert shift.last_status == Status.CANCELLED
    expected = read_exports(grid)

    recover_north(grid, survivor)

    assert read_exports(grid) == expected


@pytest.mark.parametrize("slot", range(3))
def test_every_disk_keeps_a_decision_that_is_50_ms_old(grid, slot):
    """No other region stores a refusal by the first line."""
    shift = request_running_shift(grid, 500_000)
    grid.simulation.run_for(0.05)
    assert shift.last_status == Status.REFUSED
    survivor = grid.groups[NORTH].nodes[slot]

    recover_north(grid, survivor)

    assert grid.get_machine(NORTH).get_register("refused_count") == 1


def test_planted_truncation_of_a_committed_entry_is_caught(grid):
    def decode_lower_index(payload):
        record = decode_commit_record(payload)
        return record._replace(commit_index=record.commit_index - 1)

    request_running_shift(grid)
    grid.simulation.run_for(0.2)
    survivor = grid.groups[NORTH].get_leader()
    force_recover = survivor.force_recover
    survivor.force_recover = lambda _decoder: force_recover(decode_lower_index)

    with pytest.raises(AssertionError, match="the recovery dropped entry"):
        recover_north(grid, survivor)


def stop_other_follower(grid):
    """Return north's leader and its remaining follower, which then has every committed entry."""
    leader = grid.groups[NORTH].get_leader()
    stopped, survivor = (node for node in grid.groups[NORTH].nodes if node is not leader)
    stopped.crash()
    grid.simulation.run_for(0.5)
    return leader, survivor


def test_limit_survives_a_recovery_just_after_its_response(grid):
    leader, survivor = stop_other_follower(grid)
    change, results = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=100_000), []
    serve_change(leader.application.machine, leader.application.leader, change, results.append)
    grid.simulation.run_until(lambda: results)
    leader.crash()

    recover_north(grid, survivor)

    assert results[0].status == "applied"
    assert change.change_id in grid.get_machine(NORTH).lines.records


@pytest.mark.parametrize("is_activated", [False, True])
def test_undelivered_acceptance_survives_a_recovery_just_after_its_response(grid, is_activated):
    leader, survivor = stop_other_follower(grid)
    shift = request_running_shift(grid)
    wait_until_prepare_is_sent(grid)
    if is_activated:
        # Between the hold and its vote. A recovery cannot derive the acceptance of such a hold.
        grid.alliance = replace(grid.alliance, active_version=6, revision=2)
        leader.application.update_alliance(grid.alliance)
    leader.application.leader.send_stream_messages = lambda: None
    grid.simulation.run_until(lambda: shift.is_running)
    leader.crash()

    grid.history.excuse_lost_responses(NORTH)
    recover_north(grid, survivor)

    assert shift.statuses == {Status.ACCEPTED}


def test_listed_acceptance_survives_a_recovery_just_after_the_listing(grid):
    leader, survivor = stop_other_follower(grid)
    shift, replica, pages = request_running_shift(grid), leader.application, []
    wait_until_prepare_is_sent(grid)
    grid.simulation.run_until(lambda: replica.machine.get_register("accepted_count"))
    grid.simulation.network.partition([leader.name], [x.name for x in grid.groups[CENTRAL].nodes])
    take_proposal, replica.take_proposal = replica.take_proposal, lambda: None
    handle_call(replica, ListShifts(), pages.append)
    leader.call_later(0.3, setattr, replica, "take_proposal", take_proposal)
    grid.simulation.run_until(lambda: pages)
    leader.crash()

    grid.history.excuse_lost_responses(NORTH)
    recover_north(grid, survivor)

    assert view_records(pages[0].rows, SHIFT_DTYPE)["status"].tolist() == [Status.ACCEPTED]
    assert shift.statuses == {Status.ACCEPTED}


def test_next_leader_sends_an_acceptance_that_awaited_its_commit_record(grid):
    leader, shift = grid.groups[NORTH].get_leader(), request_running_shift(grid)
    start_seconds = grid.simulation.now
    grid.simulation.run_until(lambda: leader.application.machine.get_register("accepted_count"))
    leader.crash()

    grid.simulation.run_until(lambda: shift.is_running)

    assert grid.simulation.now - start_seconds < 0.2
