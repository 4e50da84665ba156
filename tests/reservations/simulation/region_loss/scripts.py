"""Scripted runs, each of which depends on a rule of the recovery whatever its seed.

They have the random scenario's clients and checks. The regions form the chain 0 - 1 - 2 or, for the
scripts in `_INTERFACES`, a star around region 1.
"""

import itertools
import math

from cerise.config.topology import Interface
from cerise.protocol import control
from cerise.protocol.codes import Kind, Status
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.record import CLOSURE, LIMIT
from tests.reservations.simulation.region_loss.scenario import (
    FLIGHT_SECONDS,
    PROGRESS_TIMEOUT_SECONDS,
    RegionLossScenario,
)
from tests.reservations.simulation.region_loss.workload import LIMIT_KW, SPARE_INTERVAL
from tests.reservations.support import CENTRAL_TO_SOUTH, CHAIN


def run_script(script, seed, scenario_type=RegionLossScenario):
    """Raise AssertionError on a violation."""
    if script in _INTERFACES:
        run = RegionLossScenario(seed, (*CHAIN, (1, 3)), lambda *_: [_INTERFACES[script]])
    else:
        run = scenario_type(seed, CHAIN)
    run.wait_until_serving()
    # The checker requires no timely answer within 1 s of an election.
    run.simulation.run_for(1.2)
    script(run)
    run.check_run()


def _request_line(run, source, destination, interval=SPARE_INTERVAL):
    sink = next(iter(run.record.sink_names), None)
    shift = run.sites.create_shift(source, destination, LIMIT_KW, interval, sink=sink)
    run.sites.submit(shift, repeat_probability=0)
    return shift


def _wait_for_answer(run, shift, status):
    run.wait_for_clients()
    assert shift.last_status == status, f"expected {status.name}, got {shift.answers}"


def _book_line(run, source, destination, interval=SPARE_INTERVAL):
    """Return an accepted shift whose decision every participant has."""
    shift = _request_line(run, source, destination, interval)
    _wait_for_answer(run, shift, Status.ACCEPTED)
    run.simulation.run_for(0.1)
    return shift


def _wait_for_hold(run, region, shift):
    machine = run.deployment.groups[region].get_leader().application.machine
    run.simulation.run_until(lambda: shift.id_low in machine.store.live_rows["id_low"].tolist())


def _get_unreported_mask(run, region):
    leader = run.deployment.groups[region].get_leader()
    return leader and leader.application.machine.get_register("unreported_mask")


def _drop_frames(run, sender, *receivers):
    for receiver in receivers:
        run.deployment.cut_link(sender, receiver, PROGRESS_TIMEOUT_SECONDS)


def _read_rows(run, region):
    run.control_room.read_export(region, control.ScanShifts(), run.record.exports, 0)
    run.wait_for_clients()


def _lose_regions(run, *regions):
    """Recover `regions` from empty disks. Their frames that are under way stay lost."""
    deployment = run.deployment
    for region in regions:
        deployment.lose_group(deployment.groups[region])
    deployment.heal_links(itertools.product(regions, run.regions), FLIGHT_SECONDS)
    for region in regions:
        deployment.recover_region(region, DiskCopy())
    run.wait_until_serving()


def _redirect_gateways(run, region):
    for gateway in run.deployment.gateways[region]:
        gateway.follow_group(run.deployment.groups[region])


def lose_applied_limit(run):
    run.control_room.change_setting(0, LIMIT, LIMIT_KW // 2, repeat_probability=0)
    run.wait_for_clients()
    _lose_regions(run, 0)


def lose_unsent_limit(run):
    _drop_frames(run, 0, 1, 2)
    lose_applied_limit(run)


def lose_unsent_acceptance(run):
    shift = _request_line(run, 0, 1)
    _wait_for_hold(run, 1, shift)
    _drop_frames(run, 0, 1, 2)
    _wait_for_answer(run, shift, Status.ACCEPTED)
    _read_rows(run, 0)
    _lose_regions(run, 0)


def lose_unsent_refusal(run):
    """The transit region refuses, and only the destination has a hold."""
    _book_line(run, 1, 2)
    _drop_frames(run, 1, 0)
    shift = _request_line(run, 0, 2)
    _wait_for_hold(run, 2, shift)
    _drop_frames(run, 0, 2)
    run.deployment.heal_links([(1, 0)])
    _wait_for_answer(run, shift, Status.REFUSED)
    _lose_regions(run, 0)


def lose_unsent_release(run):
    shift = _book_line(run, 0, 1)
    _drop_frames(run, 0, 1, 2)
    run.sites.submit(shift, Kind.CANCEL, repeat_probability=0)
    run.simulation.run_for(0.05)
    _read_rows(run, 0)
    _lose_regions(run, 0)


def lose_transit_release(run):
    """The transit region's vote could depend on a release that no peer has."""
    shift = _book_line(run, 1, 2)
    _drop_frames(run, 1, 2)
    run.sites.submit(shift, Kind.CANCEL, repeat_probability=0)
    next_shift = _request_line(run, 0, 2)
    run.simulation.run_until(lambda: next_shift.answers)
    _lose_regions(run, 1)


def lose_witness_and_source(run):
    """Only the witness has a release, before and after its own recovery."""
    shift = _book_line(run, 0, 1)
    _drop_frames(run, 0, 1)
    run.sites.submit(shift, Kind.CANCEL, repeat_probability=0)
    run.wait_for_clients()
    _lose_regions(run, 2)
    _lose_regions(run, 0)


def lose_both_ends(run):
    _book_line(run, 0, 1)
    run.record_overlap(0, 1)
    _lose_regions(run, 0, 1)


def roll_back_transit_region(run):
    """The only region that knows of the lost booking cannot reach the old copy."""
    deployment = run.deployment
    # The log of the copy then has a booking, so that it is not exempt from the cold start.
    _book_line(run, 1, 2, SPARE_INTERVAL - 1)
    copies = [DiskCopy(node) for node in deployment.groups[1].nodes]
    _drop_frames(run, 1, 0)
    _book_line(run, 1, 2)
    _drop_frames(run, 2, 1)
    deployment.roll_back_region(1, copies)
    deployment.heal_links([(1, 0)], FLIGHT_SECONDS)
    run.wait_until(lambda: deployment.get_cause(1) in ("", "cold_start"), "an election")
    run.simulation.run_for(0.3)
    _request_line(run, 0, 2)
    run.wait_for_clients()
    deployment.heal_links([(2, 1)])
    run.wait_until(lambda: deployment.get_cause(1) == "rolled_back", "the detection")
    deployment.lose_group(deployment.groups[1], keeps_running=True)
    deployment.recover_region(1, DiskCopy())
    run.wait_until_serving()


def repeat_lost_curtailment(run):
    """The old copy commits a curtailment again, which a lost and lower one has superseded."""
    deployment, direction = run.deployment, CENTRAL_TO_SOUTH
    _book_line(run, 0, 1, SPARE_INTERVAL - 1)
    copies = [DiskCopy(node) for node in deployment.groups[1].nodes]
    uninformed_peer = run.generator.choice([0, 2])
    _drop_frames(run, 1, uninformed_peer)
    for limit_kw in LIMIT_KW // 2, LIMIT_KW // 4:
        run.control_room.change_setting(direction, LIMIT, limit_kw, repeat_probability=1)
        run.wait_for_clients()
    _drop_frames(run, 2 - uninformed_peer, 1)
    deployment.roll_back_region(1, copies)
    deployment.heal_links([(1, uninformed_peer)], FLIGHT_SECONDS)
    run.wait_until(lambda: deployment.get_cause(1) == "cold_start", "an election")
    run.simulation.run_for(0.3)
    results = []
    deployment.gateways[1][0].call(run.record.changes[direction, LIMIT][0].call, results.append)
    run.simulation.run_until(lambda: results)
    assert results[0].status == "pending"
    deployment.heal_links([(2 - uninformed_peer, 1)])
    run.wait_until(lambda: deployment.get_cause(1) == "rolled_back", "the detection")
    survivor = DiskCopy(deployment.groups[1].get_leader())
    deployment.lose_group(deployment.groups[1], keeps_running=True)
    deployment.recover_region(1, run.generator.choice([survivor, DiskCopy()]))
    run.wait_until_serving()
    if run.generator.random() < 0.5:
        _lose_regions(run, 1)


def _restart_beside_loss(run, copies):
    """Lose region 0, and start region 1 from `copies` of its disks."""
    deployment = run.deployment
    deployment.lose_group(deployment.groups[0])
    deployment.roll_back_region(1, copies)
    deployment.heal_links([(1, 2)], FLIGHT_SECONDS)
    deployment.recover_region(0, DiskCopy())


def roll_back_beside_loss(run):
    """Only the lost region had a shift that the other one's old copy lacks."""
    _book_line(run, 1, 2, SPARE_INTERVAL - 1)
    _drop_frames(run, 1, 2)
    copies = [DiskCopy(node) for node in run.deployment.groups[1].nodes]
    _book_line(run, 0, 1)
    _book_line(run, 1, 0)
    run.record_overlap(0, 1)
    run.regions_with_old_disks.add(1)
    _restart_beside_loss(run, copies)
    if run.wait_for_recovery_request(1):
        run.deployment.lose_group(run.deployment.groups[1], keeps_running=True)
        run.deployment.recover_region(1, copies[0])
    run.wait_until_serving()


def restart_beside_loss(run):
    """After the resumption, the recovery is exact."""
    _book_line(run, 0, 1)
    _restart_beside_loss(run, [DiskCopy(node) for node in run.deployment.groups[1].nodes])
    run.wait_until_serving()
    assert run.counts["resumptions"] > 0


def lose_refusal(run, clock_lead_ms=0):
    blocker = _book_line(run, 0, 1)
    shift = run.sites.create_shift(0, 1, LIMIT_KW, SPARE_INTERVAL)
    shift.request["id_high"] += clock_lead_ms << 16
    run.sites.submit(shift, repeat_probability=0)
    _wait_for_answer(run, shift, Status.REFUSED)
    run.sites.submit(blocker, Kind.CANCEL, repeat_probability=1)
    run.wait_for_clients()
    _lose_regions(run, 0)
    _redirect_gateways(run, 0)
    run.sites.submit(shift, repeat_probability=1)
    run.wait_for_clients()


def lose_refusal_of_future_id(run):
    lose_refusal(run, clock_lead_ms=30_000)


def lose_revocation(run):
    """The site acknowledges only after the recovery."""
    shift = _book_line(run, 0, 1)
    _drop_frames(run, 0, 1, 2)
    for gateway in run.deployment.gateways[0]:
        gateway._handle_revocation = lambda _id_low, answer: shift.answers.append(answer)
    run.control_room.change_setting(0, LIMIT, 0, repeat_probability=0)
    run.wait_until(lambda: shift.find_answer(Status.REVOKED), "the revocation")
    _lose_regions(run, 0)
    _redirect_gateways(run, 0)
    run.sites.submit(shift, Kind.ACKNOWLEDGE_REVOCATION, repeat_probability=1)
    run.wait_for_clients()


def _repeat_at_replaced_group(run, kind):
    """The old group keeps running with one gateway, and gets each ID that the new one accepts."""
    deployment = run.deployment
    old_gateway, new_gateway = deployment.gateways[0]
    # The old group refuses by its own line, even while it takes the peers for reachable.
    run.control_room.change_setting(0, CLOSURE, 0, repeat_probability=1)
    run.wait_for_clients()
    deployment.gateways[0] = [new_gateway]
    deployment.lose_group(deployment.groups[0], keeps_running=True)
    deployment.recover_region(0, DiskCopy())
    run.wait_until_serving()
    _redirect_gateways(run, 0)
    run.control_room.change_setting(0, CLOSURE, math.inf, repeat_probability=1)
    run.wait_for_clients()
    shift = _book_line(run, 0, 1)
    deployment.gateways[0] = [old_gateway]
    run.sites.submit(shift, kind, repeat_probability=0)
    run.simulation.run_for(0.02)
    assert shift.answers[-1].group is old_gateway.group, "the isolated group has not answered"
    deployment.gateways[0] = [old_gateway, new_gateway]


def request_at_replaced_group(run):
    _repeat_at_replaced_group(run, Kind.RESERVE)


def look_up_at_replaced_group(run):
    _repeat_at_replaced_group(run, Kind.LOOKUP)


def lose_importing_region(run):
    """The destination gets a prepare while the source of its only shift has yet to report."""
    _book_line(run, 2, 1)
    _drop_frames(run, 2, 1)
    run.deployment.lose_group(run.deployment.groups[1])
    run.deployment.recover_region(1, DiskCopy())
    run.wait_until(lambda: _get_unreported_mask(run, 1) == 1 << 2, "the other regions' reports")
    run.simulation.run_for(0.2)
    _request_line(run, 0, 1)
    run.wait_for_clients()
    run.deployment.heal_links([(2, 1)])
    run.wait_until_serving()


def lose_hosting_region(run):
    """The same for a sink, whose offer the other source restores."""
    run.offer_sinks([1])
    lose_importing_region(run)


def lose_interface_release(run):
    """The vote on one line of an interface could depend on a release that no peer has."""
    # The initial limit is a cap, which would tolerate the excess.
    run.control_room.change_setting(253, LIMIT, LIMIT_KW, repeat_probability=1)
    shift = _book_line(run, 1, 2)
    _drop_frames(run, 1, 2)
    run.sites.submit(shift, Kind.CANCEL, repeat_probability=0)
    next_shift = _request_line(run, 0, 3)
    run.simulation.run_until(lambda: next_shift.answers)
    _lose_regions(run, 1)


def lose_import_limit(run):
    run.control_room.change_setting(253, LIMIT, LIMIT_KW // 2, repeat_probability=0)
    run.wait_for_clients()
    _lose_regions(run, 1)


_IMPORTS = Interface("imports", 1, (0, 3), (1000, 1000), LIMIT_KW)
_INTERFACES = {
    lose_importing_region: _IMPORTS,
    lose_interface_release: Interface("exports", 1, (2, 4), (1000, 1000), LIMIT_KW),
    lose_import_limit: _IMPORTS,
}
