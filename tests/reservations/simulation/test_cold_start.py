"""A region whose replicas have all restarted books nothing until every peer confirms its log."""

import pytest
from msgspec.structs import replace

from cerise.errors import UnavailableError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    ListLines,
    OfferSink,
    ScanShifts,
    SetLimit,
    ShiftFilter,
)
from cerise.protocol.sink_names import compute_counter
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.node.control_service import get_status
from cerise.reservations.node.metrics import describe_replica
from cerise.reservations.peers.frame import HEADER_DTYPE, HEADER_SIZE
from cerise.reservations.state import streams
from tests.reservations.exports import read_export
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedHost
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    create_new_change,
)

EAST, WEST = 3, 4
STAR = (*CHAIN, (CENTRAL, EAST), (CENTRAL, WEST))


def cut_off_central(grid, *peers):
    grid.simulation.network.heal()
    for peer in peers:
        names = grid.groups[CENTRAL].node_names, grid.groups[peer].node_names
        grid.simulation.network.partition(*names)


def restart_regions(grid, *regions):
    nodes = [node for region in regions for node in grid.groups[region].nodes]
    for node in nodes:
        node.crash()
    for node in nodes:
        node.start()
    grid.simulation.run_for(2)


def copy_disks(grid):
    return [node.copy_disk() for node in grid.groups[CENTRAL].nodes]


def roll_back_central(grid, disks):
    """Restore `disks`, and reset the checks that assume that no committed entry is lost."""
    group = grid.groups[CENTRAL]
    for node, disk in zip(group.nodes, disks, strict=True):
        node.restore_old_disk(disk)
    group.checker.check_leader = group.checker.check_entry = lambda *_: None
    grid.check_agreement = lambda _: None
    grid.simulation.run_for(4 * grid.simulation.network.local_latency_seconds)
    for gateway in grid.gateways[CENTRAL]:
        gateway._leadership = (-1, -1)
    restart_regions(grid, CENTRAL)


def lower_limit(grid):
    change = create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=100_000)
    assert call_leader(grid, change).status == "applied"


def create_attestation(direction):
    return create_change(AttestStopped, direction, operator_index=0, site_index=None)


def get_rejection_cause(grid, region=CENTRAL):
    return get_status(grid.groups[region].get_leader().application).rejection_cause


def request_shift(grid, source=CENTRAL, destination=SOUTH, power_kw=300_000):
    shift = grid.request_shift(source, destination, power_kw)
    grid.simulation.run_for(1)
    return shift


@pytest.mark.parametrize("seed", range(3))
def test_rollback_of_a_change_that_only_an_unreachable_peer_has_stops_shifts(seed):
    grid = SimulatedGrid(seed)
    disks = copy_disks(grid)
    cut_off_central(grid, SOUTH)
    lower_limit(grid)
    cut_off_central(grid, NORTH)
    roll_back_central(grid, disks)

    shift = request_shift(grid)

    assert (shift.last_status, get_rejection_cause(grid)) == (Status.REJECTED, "cold_start")
    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    assert (shift.last_status, get_rejection_cause(grid)) == (Status.REJECTED, "rolled_back")
    assert not shift.statuses


def test_rolled_back_transit_region_grants_no_line():
    grid = SimulatedGrid(0, lines=STAR)
    disks = copy_disks(grid)
    cut_off_central(grid, NORTH, SOUTH)
    lower_limit(grid)
    cut_off_central(grid, EAST, WEST)
    roll_back_central(grid, disks)

    response = request_shift(grid, NORTH).first_response

    assert (response["status"], response["reason"]) == (Status.REFUSED, Reason.REGION_UNREACHABLE)


def lose_transit_vote(grid):
    """Roll central back to before its vote for a shift to south, which only north has received."""
    disks = copy_disks(grid)
    assert request_shift(grid, NORTH).statuses == {Status.ACCEPTED}
    cut_off_central(grid, NORTH)
    roll_back_central(grid, disks)


def test_vote_that_only_one_of_four_peers_has_keeps_its_capacity():
    grid = SimulatedGrid(0, lines=STAR)
    lose_transit_vote(grid)

    shift = request_shift(grid)

    assert (shift.last_status, get_rejection_cause(grid)) == (Status.REJECTED, "cold_start")


def test_limit_below_a_lost_vote_is_not_applied():
    grid = SimulatedGrid(0)
    lose_transit_vote(grid)

    result = call_leader(grid, create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=0, curtail=True))

    assert result.status == "pending"


def hold_shift(grid, **options):
    """Return a shift that south holds, and central's disks. Central sends nothing afterwards."""
    shift = grid.request_shift(CENTRAL, SOUTH, 300_000, **options)
    grid.simulation.run_for(0.01)
    peer_names = grid.groups[NORTH].node_names + grid.groups[SOUTH].node_names
    grid.simulation.network.partition(grid.groups[CENTRAL].node_names, peer_names, one_way=True)
    return shift, copy_disks(grid)


@pytest.mark.parametrize("is_curtailed", [False, True])
@pytest.mark.parametrize("has_base", [False, True])
def test_acceptance_whose_rollback_no_peer_can_show_is_derived(has_base, is_curtailed):
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    base = request_shift(grid) if has_base else None
    shift, disks = hold_shift(grid, replaces=base and base.request)
    shift.base = base
    grid.simulation.run_for(0.1)
    assert shift.statuses == {Status.ACCEPTED}
    roll_back_central(grid, disks)
    if is_curtailed:
        call_leader(grid, create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=0, curtail=True))
        grid.simulation.run_for(0.5)

    grid.simulation.network.heal()
    grid.simulation.run_for(1)

    export = read_export(grid.get_machine(CENTRAL))
    row = export[shift.request["id_low"].item()]
    assert row.status == (Status.REVOKED if is_curtailed else Status.ACCEPTED)
    assert export == read_export(grid.get_machine(SOUTH))
    if has_base:
        base_row = export[base.request["id_low"].item()]
        assert (base_row.reason, base_row.ended_ms) == (Reason.REPLACED, row.decided_ms)


@pytest.mark.parametrize("declaration_type", [None, AcknowledgeSite, AttestStopped])
def test_line_exports_no_revocation_that_a_lost_cancellation_precedes(declaration_type):
    grid = SimulatedGrid(0, lines=(*CHAIN, (SOUTH, EAST)))
    grid.acknowledges_revocations = False
    south_to_east = CENTRAL_TO_SOUTH + 2
    shift = request_shift(grid, CENTRAL, EAST)
    disks = copy_disks(grid)
    cut_off_central(grid, SOUTH, EAST)
    grid.simulation.run_for(0.5)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.CANCELLING
    for gateway in grid.gateways[CENTRAL]:
        gateway.unanswered.clear()
    grid.history.record_response = lambda *_: None
    cut_off_central(grid, NORTH)
    roll_back_central(grid, disks)
    change = create_change(SetLimit, south_to_east, limit_kw=0, curtail=True)
    call_leader(grid, change, region=SOUTH)
    grid.simulation.run_for(0.5)
    if declaration_type is AcknowledgeSite:
        call_leader(grid, create_change(AcknowledgeSite, site_key=shift.site_key))
    elif declaration_type is AttestStopped:
        call_leader(grid, create_attestation(south_to_east), region=SOUTH)
    grid.simulation.run_for(0.5)

    call = ScanShifts(filter=ShiftFilter(direction=south_to_east))
    result = call_leader(grid, call, region=SOUTH)

    assert isinstance(result, UnavailableError) and "awaits the outcome" in str(result)


def test_acknowledgement_refuses_no_replacement_that_the_lost_log_has_accepted():
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    base = request_shift(grid)
    shift, disks = hold_shift(grid, replaces=base.request)
    shift.base = base
    grid.simulation.run_for(0.1)
    assert shift.statuses == {Status.ACCEPTED}
    roll_back_central(grid, disks)
    call_leader(grid, create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=0, curtail=True))
    grid.simulation.run_for(0.5)
    grid.history.stop_load(base)

    call_leader(grid, create_change(AcknowledgeSite, site_key=base.site_key))
    grid.simulation.network.heal()
    grid.simulation.run_for(1)

    row = read_export(grid.get_machine(CENTRAL))[shift.request["id_low"].item()]
    assert row.status == Status.REVOKED and row.decided_ms > 0


@pytest.mark.parametrize(
    ("owner", "direction"), [(NORTH, NORTH_TO_CENTRAL), (CENTRAL, CENTRAL_TO_SOUTH)]
)
def test_applied_attestation_frees_a_shift_that_was_curtailed_in_a_cold_start(owner, direction):
    grid = SimulatedGrid(0, lines=STAR)
    grid.acknowledges_revocations = False
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.01)
    grid.simulation.network.partition(grid.groups[NORTH].node_names, grid.groups[EAST].node_names)
    restart_regions(grid, NORTH)
    limit = create_change(SetLimit, direction, limit_kw=0, curtail=True)
    call_leader(grid, limit, region=owner)
    grid.simulation.run_for(0.5)
    grid.history.stop_load(shift)
    attestation = create_attestation(direction)

    first_result = call_leader(grid, attestation, region=owner)
    grid.simulation.network.heal()
    for _ in range(3):
        grid.simulation.run_for(1)
        result = call_leader(grid, attestation, region=owner)

    assert (result.status, call_leader(grid, limit, region=owner).status) == ("applied", "applied")
    if owner == NORTH:
        assert isinstance(first_result, UnavailableError)
    else:
        assert first_result.status == "pending"


def test_revocation_expires_only_after_the_confirmation():
    grid = SimulatedGrid(0, start_seconds=INTERVAL_MS / 1000 - 5)
    grid.acknowledges_revocations = False
    grid.request_shift(CENTRAL, SOUTH, 300_000, START_INTERVAL)
    grid.simulation.run_for(0.2)
    call_leader(grid, create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=0, curtail=True))
    cut_off_central(grid, NORTH)
    restart_regions(grid, CENTRAL)

    grid.simulation.run_for(4 + MAX_TIME_ERROR_MS / 1000)
    open_count = grid.get_machine(CENTRAL).get_register("open_count")
    grid.simulation.network.heal()
    grid.simulation.run_for(2)

    assert (open_count, grid.get_machine(CENTRAL).get_register("open_count")) == (1, 0)


def test_status_and_errors_name_the_awaited_regions():
    grid = SimulatedGrid(0, lines=STAR)
    cut_off_central(grid, NORTH, WEST)
    restart_regions(grid, CENTRAL)
    expected_names = [grid.alliance.topology.regions[peer].name for peer in (NORTH, WEST)]

    status = describe_replica(grid.groups[CENTRAL].get_leader().application)
    error = call_leader(grid, ScanShifts())

    assert status["awaited_regions"] == expected_names
    assert status["action"] == str(error) and ", ".join(expected_names) in str(error)


def test_lost_message_that_a_peer_has_only_buffered_halts_no_stream():
    grid = SimulatedGrid(0, lines=CHAIN[:1])
    disks = copy_disks(grid)
    names = grid.groups[CENTRAL].node_names, grid.groups[NORTH].node_names
    grid.simulation.network.partition(*names, one_way=True)
    grid.control_room.set_limit(1, 400_000)
    grid.simulation.run_for(0.02)
    # North buffers this prepare, since it lacks the line change before it.
    grid.simulation.network.heal()
    grid.request_shift(CENTRAL, NORTH, 1)
    grid.simulation.run_for(0.03)
    grid.control_room.calls.clear()
    roll_back_central(grid, disks)

    shifts = [request_shift(grid, CENTRAL, NORTH, 1) for _ in range(5)]

    assert [shift.statuses for shift in shifts] == [{Status.ACCEPTED}] * 5


def test_administrator_who_ends_a_cold_start_times_out_the_holds_without_a_vote():
    grid = SimulatedGrid(0)
    cut_off_central(grid, SOUTH)
    shift = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.simulation.run_for(0.01)
    restart_regions(grid, CENTRAL)
    assert not shift.statuses

    grid.groups[CENTRAL].get_leader().application.leader.cold_start.confirm_log()
    grid.simulation.run_for(0.5)

    assert shift.first_response[["status", "reason"]].item() == (Status.REFUSED, Reason.TIMEOUT)


def test_region_whose_disks_were_rolled_back_serves_no_old_state():
    grid = SimulatedGrid(0)
    disks = copy_disks(grid)
    shift = request_shift(grid)
    assert shift.statuses == {Status.ACCEPTED}
    cut_off_central(grid, SOUTH)
    roll_back_central(grid, disks)

    for kind in (Kind.LOOKUP, Kind.RESERVE, Kind.CANCEL):
        grid.submit(shift, kind)
        grid.simulation.run_for(0.5)
        assert (shift.statuses, shift.last_status) == ({Status.ACCEPTED}, Status.REJECTED)
    for call in (ScanShifts(), ListLines()):
        error = call_leader(grid, call)
        assert isinstance(error, UnavailableError) and "cerise node resume" in str(error)


def test_peer_that_has_lost_messages_confirms_nothing_although_its_position_is_reached():
    grid = SimulatedGrid(0, lines=CHAIN[:1])
    disks = copy_disks(grid)
    call_leader(grid, create_change(SetLimit, 1, limit_kw=100_000))
    cut_off_central(grid, NORTH)
    roll_back_central(grid, disks)
    for _ in range(5):
        change = create_new_change(grid.get_time_ms(), SetLimit, 1, limit_kw=400_000)
        assert call_leader(grid, change).status == "pending"
    causes = set()

    grid.simulation.network.heal()
    for _ in range(200):
        grid.simulation.run_for(0.005)
        causes.add(get_rejection_cause(grid))

    assert causes == {"cold_start", "rolled_back"}


def test_rollback_is_found_although_the_leader_fails_while_it_reads_its_outbox(monkeypatch):
    monkeypatch.setattr(streams, "MAX_RING_BACKLOG_COUNT", 0)
    grid = SimulatedGrid(0, lines=CHAIN[:1])
    grid.simulation.run_for(1)
    disks = copy_disks(grid)
    # Without north's receipt in the lost log, only the hash shows the rollback.
    names = grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names
    grid.simulation.network.partition(*names, one_way=True)
    call_leader(grid, create_change(SetLimit, 1, limit_kw=100_000))
    grid.simulation.run_for(0.1)
    cut_off_central(grid, NORTH)
    roll_back_central(grid, disks)
    for _ in range(5):
        call_leader(grid, create_new_change(grid.get_time_ms(), SetLimit, 1, limit_kw=400_000))
    grid.simulation.run_for(6)
    # The restart leaves the messages only in files.
    restart_regions(grid, CENTRAL)
    leader = grid.groups[CENTRAL].get_leader()
    read_queues = []
    leader.application.host.run_job = lambda queue, *_: read_queues.append(queue)

    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    assert "rows" in read_queues and get_rejection_cause(grid) == "cold_start"
    leader.crash()
    grid.simulation.run_for(2)

    assert get_rejection_cause(grid) == "rolled_back"


@pytest.mark.parametrize("lines", [CHAIN[:1], CHAIN, STAR])
@pytest.mark.parametrize("restarts_every_region", [False, True])
def test_restarted_regions_serve_without_a_command(lines, restarts_every_region):
    grid = SimulatedGrid(0, lines=lines)
    request_shift(grid, NORTH, CENTRAL, 1)

    restart_regions(grid, *(range(len(grid.groups)) if restarts_every_region else [NORTH]))

    assert request_shift(grid, NORTH, CENTRAL).statuses == {Status.ACCEPTED}
    grid.check_final_state()


@pytest.mark.parametrize(("peers", "expected_cause"), [([], ""), ([WEST], "cold_start")])
def test_every_peer_is_needed(peers, expected_cause):
    grid = SimulatedGrid(0, lines=STAR)
    cut_off_central(grid, *peers)

    restart_regions(grid, CENTRAL)

    assert get_rejection_cause(grid) == expected_cause


def test_cold_start_outlasts_snapshots_and_leaders_until_an_administrator_ends_it():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    cut_off_central(grid, NORTH)
    restart_regions(grid, CENTRAL)
    group = grid.groups[CENTRAL]
    for node in group.nodes * 2:
        node.restart()
        grid.simulation.run_for(2)
        assert get_rejection_cause(grid) == "cold_start"
    replica = group.get_leader().application
    assert "cerise node resume" in describe_replica(replica)["action"]

    replica.leader.cold_start.confirm_log()
    grid.simulation.run_for(0.1)

    assert request_shift(grid).statuses == {Status.ACCEPTED}
    group.get_leader().restart()
    grid.simulation.run_for(1)
    assert get_rejection_cause(grid) == ""


def test_cold_region_lowers_a_limit():
    grid = SimulatedGrid(0)
    shift = request_shift(grid)
    cut_off_central(grid, NORTH)
    restart_regions(grid, CENTRAL)

    call_leader(grid, create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)

    assert Status.REVOKED in shift.statuses and get_rejection_cause(grid) == "cold_start"


def test_elections_beside_a_running_member_need_no_peer():
    grid = SimulatedGrid(0)
    cut_off_central(grid, NORTH)
    group = grid.groups[CENTRAL]

    # The second election counts the restarted member, because the first one is fenced.
    group.get_leader().crash()
    grid.simulation.run_for(2)
    assert get_rejection_cause(grid) == ""
    group.get_leader().restart()
    grid.simulation.run_for(2)

    assert request_shift(grid).statuses == {Status.ACCEPTED}


def test_restart_before_the_activation_needs_no_peer():
    grid = SimulatedGrid(0, active_version=5)
    cut_off_central(grid, NORTH)
    restart_regions(grid, CENTRAL)
    assert request_shift(grid, power_kw=1).statuses == {Status.ACCEPTED}

    leader = grid.groups[CENTRAL].get_leader()
    leader.application.update_alliance(replace(grid.alliance, active_version=6))

    assert request_shift(grid, power_kw=1).statuses == {Status.ACCEPTED}


@pytest.mark.parametrize(("region_count", "expected_cause"), [(2, ""), (3, "cold_start")])
def test_old_manifest_hides_no_region_from_the_quorum(monkeypatch, region_count, expected_cause):
    """A third region, of which only north knows, may store central's later changes."""
    grid = SimulatedGrid(0, lines=CHAIN[:1])
    send_to_peer, offset = SimulatedHost.send_to_peer, HEADER_DTYPE.fields["region_count"][1]

    def send_with_region_count(host, region, slot, payload, is_spare):
        if len(payload) >= HEADER_SIZE:
            payload = payload[:offset] + bytes([region_count]) + payload[offset + 1 :]
        send_to_peer(host, region, slot, payload, is_spare)

    monkeypatch.setattr(SimulatedHost, "send_to_peer", send_with_region_count)

    restart_regions(grid, CENTRAL)

    assert get_rejection_cause(grid) == expected_cause


def test_offer_waits_for_the_bookings_that_may_fix_its_price():
    grid = SimulatedGrid(0)
    fields = {"name": "hall", "limit_kw": 1, "price": 1, "caller_index": 0}
    offer = create_change(OfferSink, compute_counter("hall"), **fields)
    cut_off_central(grid, NORTH)
    restart_regions(grid, CENTRAL)

    assert isinstance(call_leader(grid, offer), UnavailableError)

    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    assert call_leader(grid, offer).status == "applied"
