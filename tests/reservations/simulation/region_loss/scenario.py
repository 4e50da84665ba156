"""One seeded run in which regions lose their disks under load and are recovered."""

import contextlib
import itertools
import sys
from collections import defaultdict
from unittest.mock import patch

from msgspec.structs import replace

from cerise.config.topology import Interface, Operator
from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Reason, Status
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.recovery import watermarks
from cerise.reservations.state import outcome_queue, streams
from cerise.reservations.store import table_pool
from tests.reservations.simulation.grid import START_INTERVAL
from tests.reservations.simulation.region_loss.audit import Audit
from tests.reservations.simulation.region_loss.checker import Checker
from tests.reservations.simulation.region_loss.control_room import ControlRoom
from tests.reservations.simulation.region_loss.deployment import Deployment, DiskCopy
from tests.reservations.simulation.region_loss.gateway import Gateway
from tests.reservations.simulation.region_loss.record import LIMIT, Record
from tests.reservations.simulation.region_loss.sites import OPERATOR_COUNT, Sites
from tests.reservations.simulation.region_loss.workload import (
    LIMIT_KW,
    SPARE_INTERVAL,
    Workload,
)
from tests.reservations.support import CHAIN, TRIANGLE, create_alliance, shrink_store
from tests.simulation.faults import RandomFaults
from tests.simulation.simulation import Simulation

_TOPOLOGIES = (
    CHAIN,
    ((0, 1), (1, 2), (1, 3)),
    TRIANGLE,
    CHAIN[:1],
    CHAIN,
    (*TRIANGLE, (2, 3)),
    ((0, 1), (1, 2), (2, 3), (1, 4), (4, 3)),
)
_NODE_FAULT_KINDS = (
    *("crash", "crash", "pause", "planned_stop", "group_power_loss", "wiped_disk"),
    *("slow_disk", "stalled_disk", "partition", "lossy_network"),
)
_OPERATIONS_PER_SECOND = 120
_POLL_SECONDS = 0.02
# Longer than a frame takes from one region to another.
FLIGHT_SECONDS = 0.02
PROGRESS_TIMEOUT_SECONDS = 30
# A replaced group, and load for both, lasts until the new one has admitted IDs for a while.
_HANDOVER_SECONDS = 1.8


class _NodeFaults(RandomFaults):
    def inject_fault(self, group):
        node = self._random.choice([group.get_leader(), None]) or self._random.choice(group.nodes)
        if not node.is_destroyed and node.application is not None:
            self._inject_fault(self._random.choice(_NODE_FAULT_KINDS), node)


class RegionLossScenario:
    record_type, control_room_type = Record, ControlRoom
    checker_type, audit_type = Checker, Audit

    def __init__(self, seed, lines=None, create_interfaces=lambda _topology, _generator: ()):
        self.simulation = simulation = Simulation(seed)
        self.generator = generator = simulation.random
        # Most runs cross into the next interval, which settles the first.
        simulation.now = INTERVAL_SECONDS - generator.choice([100, 0.7, 1.0, 1.5, 2.5])
        alliance = create_alliance(
            lines or _TOPOLOGIES[seed % len(_TOPOLOGIES)],
            LIMIT_KW,
            replica_count=5 if seed % 31 == 30 else 3,
            snapshot_interval_seconds=generator.choice([0.4, 1.5]),
        )
        operators = tuple(Operator(f"operator{index}") for index in range(OPERATOR_COUNT))
        interfaces = tuple(create_interfaces(alliance.topology, generator))
        self.topology = replace(alliance.topology, operators=operators, interfaces=interfaces)
        self.deployment = Deployment(simulation, replace(alliance, topology=self.topology))
        self.regions = self.deployment.regions
        self.record = self.record_type(LIMIT_KW, self.get_current_interval, self.topology)
        self.counts = self.record.counts
        self.checker = self.checker_type(self.record, self.deployment.fault_log)
        self.sites = Sites(self.deployment, self.record)
        self.control_room = self.control_room_type(self.deployment, self.record)
        self.sites.handle_silent_site = self.control_room.declare_stopped
        for region, index in itertools.product(self.regions, range(2)):
            gateway = Gateway(self.deployment, region, index, self.sites.handle_revocation)
            self.deployment.gateways[region].append(gateway)
        self.workload = Workload(self.deployment, self.record, self.sites, self.control_room)
        self.faults = _NodeFaults(simulation)
        self.node_faults_per_second = 0
        self.backups = defaultdict(list)
        # The administrator resumes any other region whose status asks for that.
        self.regions_with_old_disks = set()

    def offer_sinks(self, regions):
        """Give each of `regions` a sink with the limit of a line."""
        self.wait_until_serving()
        for region in regions:
            self.record.add_sink(name := f"sink{region}", region)
            self.control_room.change_setting(compute_counter(name), LIMIT, LIMIT_KW, 1)
        self.wait_for_clients()

    def run(self):
        generator = self.generator
        self.node_faults_per_second = generator.choice([0, 0, 2, 5])
        for region in self.regions if self.node_faults_per_second else ():
            self.deployment.fault_log.outages[region].append((0, sys.maxsize))
        self.wait_until_serving()
        self.simulation.run_for(0.1)
        self.counts[f"runs_with_{len(self.regions)}_regions"] += 1
        has_overlap = generator.random() < 0.2
        for _ in range(generator.choice([0, 1] if has_overlap else [1, 1, 2, 2, 3])):
            # Region 1 has the most lines.
            region = generator.choice([1, self.workload.target, *self.regions])
            if (draw := generator.random()) < 0.2:
                self._roll_back_region(region)
            elif draw < 0.35 and len(self.regions) > 2:
                self._lose_witness_and_source(region)
            elif draw < 0.55 and (routes := self._list_transit_routes()):
                self._lose_transit_region(*generator.choice(routes))
            else:
                self._lose_region(region)
            self.wait_until_serving()
        if has_overlap:
            generator.choice([self._lose_two_regions] * 2 + [self._roll_back_beside_loss])()
        self._run_load(0.2)
        return self.check_run()

    def check_run(self):
        """End the faults, and check the record. Return counts of what happened."""
        self.checker.check_latencies(self.regions)
        self.checker.check_rejections(self.regions)
        self._stop_faults()
        if self.counts["overlapping_losses"]:
            self.audit_type(self).confirm_lines()
        else:
            self.audit_type(self).check_record()
        return +(self.counts + self.faults.counts)

    def get_current_interval(self):
        return START_INTERVAL + int(self.simulation.now // INTERVAL_SECONDS)

    def wait_until(self, is_done, subject):
        deadline_seconds = self.simulation.now + PROGRESS_TIMEOUT_SECONDS
        while not is_done():
            assert self.simulation.now < deadline_seconds, (
                f"no progress: {subject}, {list(map(self.deployment.get_cause, self.regions))}"
            )
            for region in filter(self.deployment.needs_administrator, self.regions):
                assert self.deployment.has_recovering_peer(region), (
                    f"region {region} asks for an administrator although no peer is recovering"
                )
                if region not in self.regions_with_old_disks:
                    self.counts["resumptions"] += 1
                    self.deployment.resume_region(region)
            self.simulation.run_for(_POLL_SECONDS)

    def wait_until_serving(self):
        self.wait_until(lambda: not any(map(self.deployment.get_cause, self.regions)), "serving")
        self.deployment.end_outages()

    def wait_for_clients(self):
        self.wait_until(
            lambda: self.sites.open_count + self.control_room.open_count == 0, "clients"
        )

    def _start_load(self, duration_seconds, rate=_OPERATIONS_PER_SECOND):
        """Schedule operations, and faults of nodes, mostly in the region that is lost next."""
        generator = self.generator
        self.workload.start_operations(duration_seconds, rate)
        for _ in range(int(duration_seconds * self.node_faults_per_second + generator.random())):
            region = generator.choice([self.workload.target, generator.choice(self.regions)])
            self.simulation.call_later(
                generator.uniform(0, duration_seconds),
                lambda region=region: self.faults.inject_fault(self.deployment.groups[region]),
            )

    def _run_load(self, duration_seconds):
        self._start_load(duration_seconds)
        self.simulation.run_for(duration_seconds)

    def _cut_links(self, region, durations_seconds):
        """Cut the region off from some of its peers, in one direction or both."""
        generator = self.generator
        peers = [peer for peer in self.regions if peer != region]
        for peer in generator.sample(peers, generator.choice([0, 1, 1, 2, 4]) % len(self.regions)):
            links = [(region, peer), (peer, region)]
            duration_seconds = generator.choice(durations_seconds)
            for link in generator.choice([links, links, links[:1], links[1:]]):
                self.deployment.cut_link(*link, duration_seconds)
            self.counts["region_partitions"] += 1

    def _copy_disks(self, region):
        copies = [DiskCopy(node) for node in self.deployment.groups[region].nodes]
        self.backups[region].append(self.generator.choice(copies))
        return copies

    def _run_until_loss(self, region):
        """Run a burst of operations under partitions. Mostly stop at one kind of answer."""
        generator, is_due = self.generator, []
        status, reason = generator.choice(
            [(Status.ACCEPTED, Reason.NONE)] * 3
            + [(Status.REFUSED, Reason.TIMEOUT), (Status.CANCELLING, Reason.NONE)]
            + [(Status.REVOKED, Reason.CURTAILED), (None, None), (None, None)]
        )

        def handle_answer(shift, answer):
            owners = [self.topology.get_direction(each).source for each in answer.route]
            if region in (shift.source, *owners) and answer[3:5] == (status, reason):
                is_due.append(True)

        self._cut_links(region, [0.2, 0.5, 0.9])
        duration_seconds = generator.choice([0.04, 0.06, 0.15, 0.3])
        self._start_load(duration_seconds, min(30 / duration_seconds, 400))
        self.simulation.run_for(duration_seconds * generator.uniform(0.5, 1))
        self.sites.handle_answer = handle_answer
        self.control_room.handle_result = lambda x: x != region or status or is_due.append(True)
        self._start_load(0.15)
        self.simulation.call_later(generator.choice([0, 0.15, 0.15, 0.15]), is_due.append, True)
        self.simulation.run_until(lambda: is_due)
        # The region's last frames are lost.
        for peer in self.regions:
            if peer != region and generator.random() < 0.7:
                self.deployment.cut_link(region, peer, FLIGHT_SECONDS)

    def _prepare_loss(self, region, hidden_peers=(), fills_lines=False):
        """Return copies of the region's disks. No later frame of it reaches `hidden_peers`."""
        self.workload.target = region
        if self.generator.random() < 0.25:
            self._cut_links(region, [0.5, 1.2])
            self._run_load(0.2)
        self._run_load(self.generator.uniform(0.05, 0.25))
        copies = self._copy_disks(region)
        links = [(region, peer) for peer in hidden_peers]
        for link in links:
            self.deployment.cut_link(*link, PROGRESS_TIMEOUT_SECONDS)
        if fills_lines:
            self.workload.fill_lines(SPARE_INTERVAL)
        self._run_load(self.generator.choice([0, 0.05, 0.2]))
        self._run_until_loss(region)
        self.deployment.heal_links(links, FLIGHT_SECONDS)
        self._count_roles(region)
        return copies

    def _count_roles(self, region):
        for shift in self.record.shifts.values():
            ends = [self.topology.get_direction(each).destination for each in shift.route]
            if shift.is_running:
                self.counts["running_shifts_of_lost_sources"] += region == shift.source
                self.counts["running_shifts_of_lost_transits"] += region in ends[:-1]
                self.counts["running_shifts_of_lost_destinations"] += region == ends[-1]

    def _lose_region(self, region):
        generator = self.generator
        self._prepare_loss(region)
        self._recover_region(region, keeps_running=generator.random() < 0.35)
        if generator.random() < 0.15:
            self.counts["losses_during_own_rebuild"] += self.deployment.get_cause(region) != ""
            self._recover_region(region, keeps_running=generator.random() < 0.35)
        self._count_derived_acceptances(region)

    def _lose_witness_and_source(self, region):
        """Lose a third region and then `region`, whose releases do not reach one neighbor."""
        self.workload.target = region
        self._run_load(0.2)
        neighbor = self.generator.choice(self.workload.list_neighbors(region))
        witness = self.generator.choice([x for x in self.regions if x not in (region, neighbor)])
        self._copy_disks(witness)
        self._copy_disks(region)
        self.deployment.cut_link(region, neighbor, 3)
        self._run_load(0.25)
        self._recover_region(witness)
        self.wait_until_serving()
        self.deployment.lose_group(self.deployment.groups[region])
        self.deployment.heal_links([(region, neighbor)], FLIGHT_SECONDS)
        self._recover_region(region)
        self.counts["losses_of_a_witness_and_its_source"] += 1

    def _list_transit_routes(self):
        list_neighbors = self.workload.list_neighbors
        return [
            (source, region, destination)
            for region in self.regions
            for source, destination in itertools.permutations(list_neighbors(region), 2)
            if destination not in list_neighbors(source)
        ]

    def _lose_transit_region(self, source, region, destination):
        """Lose `region` when its vote could depend on a release that no peer has."""

        def request_line(shift_source):
            arguments = shift_source, destination, LIMIT_KW, SPARE_INTERVAL
            self.sites.submit(shift := self.sites.create_shift(*arguments))
            return shift

        self.workload.target = destination
        self._copy_disks(region)
        shift = request_line(region)
        self._run_load(0.05)
        self.deployment.cut_link(region, destination, 0.1)
        self.sites.submit(shift, Kind.CANCEL, repeat_probability=0)
        request_line(source)
        self._run_load(self.generator.uniform(0.02, 0.05))
        self._recover_region(region)
        self.counts["losses_after_a_release"] += 1

    def _recover_region(self, region, keeps_running=False):
        """Lose the region's group, and start its recovery."""
        generator, deployment = self.generator, self.deployment
        group = deployment.groups[region]
        survivor = DiskCopy(generator.choice(group.nodes))
        is_rolled_back = deployment.get_cause(region) == "rolled_back"
        is_rolled_back |= region in self.regions_with_old_disks
        self.regions_with_old_disks.discard(region)
        deployment.lose_group(group, keeps_running or is_rolled_back)
        if not keeps_running:
            self._run_load(generator.choice([0, 0, 0.1, 0.3]))
        kind, copy = generator.choice(
            [("empty_disk", DiskCopy())] * 2
            + [("backup", each) for each in generator.sample(self.backups[region], 1) * 2]
            + [("survivor", survivor)]
        )
        if not deployment.is_usable(region, copy):
            kind, copy = "empty_disk", DiskCopy()
        self.counts.update(["recoveries", f"recoveries_from_{kind}"])
        self.counts["recoveries_from_snapshots"] += copy.snapshot_index > 0
        self.counts["replaced_groups_running"] += keeps_running
        deployment.listeners[region] = group if keeps_running and generator.random() < 0.5 else None
        deployment.recover_region(region, copy)
        self.simulation.call_later(_HANDOVER_SECONDS * keeps_running, deployment.lose_group, group)
        self._cut_links(region, [0.05, 0.3])
        self._run_load(generator.choice([0.1, 0.25, 0.4]))
        self._start_load(_HANDOVER_SECONDS, _OPERATIONS_PER_SECOND / 4)

    def _count_derived_acceptances(self, region):
        self.wait_until_serving()
        group = self.deployment.groups[region]
        self.counts["leader_changes_in_recovered_groups"] += len(group.checker.leaders) > 1
        machine = group.get_leader().application.machine
        self.counts["incremental_resends"] += int(sum(machine.registers["resend_timestamps"] > 0))
        accepted = machine.recovery.accepted_shifts
        for shift in map(self.record.shifts.get, accepted["id_low"].tolist()):
            answer = shift.find_answer(Status.ACCEPTED)
            is_answered = answer is not None and answer.group is not group
            self.counts["derived_answered_acceptances"] += is_answered
            self.counts["derived_unanswered_acceptances"] += not is_answered

    def _roll_back_region(self, region):
        """Start every disk from an old copy, and recover the region if it finds that out."""
        deployment, peers = self.deployment, [peer for peer in self.regions if peer != region]
        # Often only one peer learns of the lost entries, and is then cut off.
        informed_peer = self.generator.choice([None, self.generator.choice(peers)])
        hidden_peers = [peer for peer in peers if informed_peer not in (None, peer)]
        copies = self._prepare_loss(region, hidden_peers)
        deployment.roll_back_region(region, copies)
        self.counts["rollbacks"] += 1
        if informed_peer is None:
            self._cut_links(region, [0.6, 1.2])
        else:
            deployment.cut_link(informed_peer, region, self.generator.choice([0.7, 1.2]))
        self._run_load(0.3)
        self.counts["cold_starts_awaiting_peers"] += deployment.get_cause(region) == "cold_start"
        self._run_load(0.3)
        self.wait_until(lambda: deployment.get_cause(region) in ("", "rolled_back"), "cold start")
        if deployment.get_cause(region):
            self.counts["detected_rollbacks"] += 1
            self._recover_region(region)

    def _lose_two_regions(self):
        """Lose a second region before the first has reported, or during the first's rebuild."""
        first = self.generator.choice(self.regions)
        neighbors = self.workload.list_neighbors(first)
        second = self.generator.choice(neighbors * 2 + [x for x in self.regions if x != first])
        self._copy_disks(second)
        # The workload cancels nearly every other shift, and a lost one must still be running.
        self.workload.fill_lines(SPARE_INTERVAL)
        self._prepare_loss(first)
        self.record_overlap(first, second)
        if self.generator.random() < 0.7:
            self.deployment.lose_group(self.deployment.groups[second])
        for region in first, second:
            self._recover_region(region, keeps_running=self.generator.random() < 0.2)
        self.wait_until_serving()

    def _roll_back_beside_loss(self):
        """Roll a region back, and lose the only peer that has its later entries."""
        region = self.generator.choice(self.regions)
        lost_peer = self.generator.choice(self.workload.list_neighbors(region))
        hidden_peers = [peer for peer in self.regions if peer not in (region, lost_peer)]
        self._copy_disks(lost_peer)
        copies = self._prepare_loss(region, hidden_peers, fills_lines=True)
        self.record_overlap(region, lost_peer)
        self.deployment.lose_group(self.deployment.groups[lost_peer])
        self.deployment.roll_back_region(region, copies)
        self.regions_with_old_disks.add(region)
        self._recover_region(lost_peer)
        self.counts["rollbacks_beside_losses"] += 1
        if self.wait_for_recovery_request(region):
            self._recover_region(region)
        self.wait_until_serving()

    def wait_for_recovery_request(self, region):
        """Return whether the status of the rolled-back `region` comes to name a recovery."""
        deployment = self.deployment
        self.wait_until(
            lambda: (
                deployment.get_cause(region) in ("", "rolled_back")
                or deployment.needs_administrator(region)
            ),
            "cold start",
        )
        self.counts["unverifiable_cold_starts"] += deployment.needs_administrator(region)
        return deployment.get_cause(region) != ""

    def record_overlap(self, *regions):
        """Call before the losses of `regions` overlap."""
        self.counts["overlapping_losses"] += 1
        for counter, region in self.record.counter_regions.items():
            if region in regions:
                self.record.unconfirmed_directions.add(counter)

    def _stop_faults(self):
        self.node_faults_per_second = 0
        self.deployment.destroy_replaced_groups()
        self.simulation.run_for(0.6)
        self.faults.heal()
        self.deployment.heal_links(itertools.permutations(self.regions, 2))
        self.simulation.run_for(0.1)
        self.wait_until_serving()
        for region, gateways in self.deployment.gateways.items():
            for gateway in gateways:
                gateway.follow_group(self.deployment.groups[region])
        self.wait_for_clients()


def _draw_interfaces(topology, generator):
    """Yield an interface on the imports of most regions, and on the exports of many."""
    lines = list(enumerate(topology.list_directions()))
    for region in range(len(topology.regions)):
        imports = [index for index, line in lines if line.destination == region]
        exports = [index for index, line in lines if line.source == region]
        for directions, probability in (imports, 0.8), (exports, 0.5):
            if generator.random() < probability:
                weights = tuple(generator.choice([1000, 1000, 333, 1500]) for _ in directions)
                yield Interface("interface", region, tuple(directions), weights, LIMIT_KW)


def run_random_scenario(seed, has_further_counters=False, scenario_type=RegionLossScenario):
    """Raise AssertionError on a violation, and otherwise return counts of what happened."""
    with (
        patch.object(table_pool, "MIN_TABLE_CAPACITY", 8),
        # A run lasts a few seconds.
        patch.object(watermarks, "WATERMARK_INTERVAL_MS", (5, 20, 60, 200)[seed % 4]),
        patch.object(streams, "MIN_OUTBOX_CAPACITY", 4),
        patch.object(outcome_queue, "MIN_QUEUE_CAPACITY", 4),
        shrink_store((100, 2, 0)[seed % 3]) if seed % 8 == 7 else contextlib.nullcontext(),
    ):
        options = {"create_interfaces": _draw_interfaces} if has_further_counters else {}
        run = scenario_type(seed, **options)
        if has_further_counters:
            run.offer_sinks([region for region in run.regions if run.generator.random() < 0.7])
        return run.run()
