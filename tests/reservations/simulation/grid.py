"""Several regions of real replicas in the simulator, with the checks that hold for any run."""

import contextlib
import sys
from collections import Counter
from functools import partial
from operator import attrgetter
from unittest import mock

import numpy as np
from msgspec.structs import replace

from cerise.config.version_rules import takes_epochs_from_manifest
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.reservations.records import (
    join_rows,
)
from cerise.reservations.state.entry_codec import decode_commit_record
from cerise.reservations.store.sealed_file import SealedFile, UnreadableFileError
from tests.reservations.exports import check_totals
from tests.reservations.recovery import record_recovery
from tests.reservations.simulation.clients import ControlRoom, Gateway, History, SiteShift
from tests.reservations.simulation.nodes import SimulatedReplica
from tests.reservations.simulation.settlement import (
    SettlementChecker,
    check_acceptances,
    check_attestations,
    check_replacements,
)
from tests.reservations.support import create_alliance, create_request
from tests.simulation.node import START_WALL_TIME_MS
from tests.simulation.simulation import Simulation

START_INTERVAL = START_WALL_TIME_MS // INTERVAL_MS
_CHECKED_INTERVAL_COUNT = 8


class SimulatedGrid:
    # Release 0.4.0 activated 5. An offline activation goes straight to the minimum.
    version_after_early_responses = 5

    def __init__(
        self,
        seed,
        start_seconds=0.0,
        limit_kw=400_000,
        is_started=True,
        has_attestations=False,
        has_early_responses=False,
        **options,
    ):
        """With `has_early_responses`, the first leaders answer and write as release 0.3.0 did.

        That ends when any region gets its second leader, which stands for the upgrade.
        """
        if has_early_responses:
            options["active_version"] = 5
        self.has_early_responses = self.writes_version_4 = has_early_responses
        self.first_leader_by_region = {}
        self.simulation = Simulation(seed)
        self.simulation.now = start_seconds
        self.generator = self.simulation.random
        self.alliance = create_alliance(limit_kw=limit_kw, **options)
        self.history = History(limit_kw, self.get_current_interval)
        self.groups = [
            self.simulation.add_group(
                region.name, region.replica_count, partial(SimulatedReplica, self, index)
            )
            for index, region in enumerate(self.alliance.topology.regions)
        ]
        self.gateways = [
            [Gateway(self, region, index) for index in range(2)]
            for region in range(len(self.groups))
        ]
        self.control_room = ControlRoom(self)
        self.acknowledges_revocations = True
        # With it, each new shift has its own site, which acknowledges late.
        self.attesting_room = ControlRoom(self, "attesting-room") if has_attestations else None
        # Called with the source's state and a shift, as a leader appends the shift's last vote.
        self.handle_last_vote = (lambda _machine, _shift: None) if has_early_responses else None
        # Called with a shift as its first `accepted` is sent.
        self.handle_acceptance = lambda _shift: None
        self._recovered_regions = set()
        self._digests = {}
        self._settlement = SettlementChecker()
        if is_started:
            self._run_until_started()

    def _run_until_started(self):
        self.simulation.run_until(lambda: all(group.is_healthy() for group in self.groups))
        # A region's first entry waits until the other regions have confirmed its time.
        self.simulation.run_until(
            lambda: all(each.configuration.revision >= 0 for each in self.list_newest_machines())
        )
        self.simulation.run_for(0.1)

    def end_version_4(self):
        self.writes_version_4 = False
        version = self.version_after_early_responses
        if version > self.alliance.active_version:
            revision = self.alliance.revision + 1
            self.alliance = replace(self.alliance, revision=revision, active_version=version)
            for node in (node for group in self.groups for node in group.nodes if node.is_running):
                self._install_alliance(node)

    def get_time_ms(self):
        return START_WALL_TIME_MS + int(1000 * self.simulation.now)

    def get_current_interval(self):
        return self.get_time_ms() // INTERVAL_MS

    def get_machine(self, region):
        return self.groups[region].get_leader().application.machine

    def list_newest_machines(self):
        """Return, for each region, the state of the replica that has applied the most."""
        return [
            max((node.application for node in group.nodes), key=attrgetter("applied_index")).machine
            for group in self.groups
        ]

    def create_shift(
        self,
        source,
        destination,
        power_kw,
        start_interval=START_INTERVAL + 2,
        interval_count=1,
        **options,
    ):
        id_low = self.generator.getrandbits(64)
        request = create_request(
            self.get_time_ms(),
            destination,
            power_kw,
            start_interval,
            interval_count,
            id_low=id_low,
            **options,
        )
        self.history.shifts[id_low] = shift = SiteShift(source, request, self.simulation.now)
        if self.attesting_room is not None:
            base = self.history.shifts.get(request["replaced_id_low"].item())
            request["site_key"] = base.site_key if base else len(self.history.shifts)
            shift.attested_directions = set(base.attested_directions if base else ())
        return shift

    def submit(self, shift, kind=Kind.RESERVE):
        if kind == Kind.CANCEL:
            shift.is_cancelled = True
            self.history.stop_load(shift)
        self.generator.choice(self.gateways[shift.source]).submit(shift, kind)
        return shift

    def request_shift(self, *arguments, **options):
        return self.submit(self.create_shift(*arguments, **options))

    def record_sent_responses(self, replica, responses):
        """Note the log time of each first `accepted`."""
        for id_low in responses["id_low"][responses["status"] == Status.ACCEPTED].tolist():
            shift = self.history.shifts[id_low]
            if not shift.response_time_ms:
                shift.response_time_ms = replica.leader.status.get_time_ms()
                self.handle_acceptance(shift)

    def check_agreement(self, replica):
        """Compare the replica's state with that of the first replica to apply the same entry."""
        machine = replica.machine
        digest = compute_digest(machine)
        key = machine.region, replica.raft.epoch, replica.applied_index
        assert self._digests.setdefault(key, digest) == digest, f"replicas diverge at {key}"
        assert not machine.streams.halted_regions, "a stream has halted"

    def force_recovery(self, region, survivor, old_disk):
        """Lose every disk of the region but an old copy of one, and recover from that."""
        machines = self.list_newest_machines()
        is_exact = takes_epochs_from_manifest(self.alliance.active_version)
        self.history.recovered_regions.add(region)
        for id_low in self._settlement.record_exports(machines, region):
            self.history.shifts[id_low].is_acceptance_lost = not is_exact
        for id_low, shift in self.history.shifts.items():
            if self.has_early_responses and not self._settlement.has_acceptance(id_low):
                shift.lost_vote_directions.update(machines[region].lines.initial_limits_kw)
        if not is_exact:
            self._recovered_regions.add(region)
        group = self.groups[region]
        for node in group.nodes:
            node.wipe_disk()
        # Answers that the lost log has already sent arrive before the recovery begins.
        self.simulation.run_for(4 * self.simulation.network.local_latency_seconds)
        survivor.restore_old_disk(old_disk)
        old_records = _read_records(survivor)
        survivor.force_recover(decode_commit_record)
        _check_truncation(old_records, survivor)
        if is_exact:
            epoch = survivor.disk.load_log(sys.maxsize).hard_state.epoch
            self.alliance = record_recovery(self.alliance, region, epoch)
            for node in self.simulation.nodes:
                # The manifest reaches the other regions before or after the new epoch's frames.
                node.call_later(self.generator.uniform(0, 0.5), self._install_alliance, node)
        survivor.start()
        group.checker.discard_entries_after(survivor.raft.state.log.base.log_index)
        for node in group.nodes:
            node.start()

    def _install_alliance(self, node):
        node.application.update_alliance(self.alliance)

    def settle(self):
        """Run until every request has a final answer and no region has anything left to do."""

        def is_settled():
            if not all(group.is_converged() for group in self.groups):
                return False
            machines = [self.get_machine(region) for region in range(len(self.groups))]
            return (
                not any(gateway.unanswered for gateways in self.gateways for gateway in gateways)
                and not self.control_room.calls
                and not (self.attesting_room and self.attesting_room.calls)
                and not any(_has_corrupt_file(x) for x in self.simulation.nodes if x.is_corrupted)
                and not any(
                    machine.get_register(name)
                    for machine in machines
                    for name in (
                        "open_count",
                        "rebuilding_mask",
                        "resending_mask",
                        "unfinished_mask",
                    )
                )
                and not any(
                    x.streams.outboxes.deferred_ranges["waiting_count"].any() for x in machines
                )
                and all(machine.unprotected.is_empty for machine in machines)
                and all(
                    first.streams.get_positions(second.region)[1]
                    == second.streams.get_positions(first.region)[2]
                    and first.streams.epochs[second.region] == second.streams.epochs[second.region]
                    for first in machines
                    for second in machines
                )
                and not any(
                    np.any(machine.lines.compute_excess_kw(direction) > 0)
                    or machine.lines.is_unconfirmed(direction)
                    for machine in machines
                    for direction in machine.lines.initial_limits_kw
                )
            )

        for step in range(2000):
            if is_settled():
                return
            if step % 20 == 0:
                for gateways in self.gateways:
                    gateways[0].reconnect()
            self.simulation.run_for(0.013)
        raise AssertionError("no progress after the faults were healed")

    def check_final_state(self):
        """Check every replica's rows and ledger against what the sites were told."""
        self.settle()
        for shift in self.history.shifts.values():
            self.submit(shift, Kind.LOOKUP)
        self.settle()
        self.history.check_final_responses()
        for group in self.groups:
            for node in group.nodes:
                check_replica(node.application.machine, self.history.shifts, self.alliance.topology)
        check_replacements(self.history.shifts.values(), self.list_newest_machines())
        self._settlement.check_exports(self.list_newest_machines())
        # Version 5 can lose a decision of a recovered source, which `SettlementChecker` covers.
        shifts = self.history.shifts.items()
        check_acceptances(
            {id_low: x for id_low, x in shifts if x.source not in self._recovered_regions},
            self.list_newest_machines(),
        )
        if self.attesting_room is not None:
            check_attestations(self.history.shifts, self.list_newest_machines())


def compute_digest(machine):
    """Return the state that every replica must have after the same entry."""
    cells = machine.lines.ledger.cells[:, START_INTERVAL % 1024 :]
    return (
        machine.register_array.tobytes(),
        machine.streams.outboxes.streams.tobytes(),
        machine.unprotected.create_image(),
        machine.routing.hints.free_kw[:, (START_INTERVAL + 1) % 1024].tobytes(),
        cells[:, :_CHECKED_INTERVAL_COUNT].tobytes(),
    )


def _read_records(node):
    """Return the records on the stopped node's disk, by log index."""
    log = node.disk.load_log(sys.maxsize).log
    records, _ = log.get_records(log.first_cached_index, sys.maxsize)
    return dict(enumerate(records, log.first_cached_index))


def _check_truncation(old_records, survivor):
    """The other checks excuse whatever a recovery loses, also if the surviving disk had it."""
    payloads = [record.payload for record in old_records.values() if record.payload]
    commit_indexes = [x.commit_index for x in map(decode_commit_record, payloads) if x is not None]
    records = _read_records(survivor)
    # A log that ends before its snapshot restarts after it.
    first_index = min(records, default=0)
    last_index = max(commit_indexes or old_records, default=0)
    for log_index, record in old_records.items():
        if first_index <= log_index <= last_index:
            assert records.get(log_index) == record, f"the recovery dropped entry {log_index}"


def _has_corrupt_file(node):
    """Read the node's files without telling it of corruption, which it must find by itself."""
    storage = mock.Mock(get_path=node.application.host.files.get_path, corrupt_names=set())
    for file in node.application.machine.store.file_set.files:
        with contextlib.suppress(UnreadableFileError):
            SealedFile(storage, file.info).verify_pages(1, file.info.page_count)
    return bool(storage.corrupt_names)


def check_replica(machine, shifts_by_id, topology):
    """Check the replica's rows, ledger and totals against the last answer for each shift."""
    expected_ids, expected_kw = set(), Counter()
    for id_low, shift in shifts_by_id.items():
        directions = [topology.get_direction(direction) for direction in shift.route]
        is_on_route = any(machine.region in (item.source, item.destination) for item in directions)
        if shift.last_status == Status.ACCEPTED and is_on_route:
            expected_ids.add(id_low)
            expected_kw.update(shift.load_kw)
    check_totals(machine)
    rows = join_rows(list(machine.store.create_view(machine.select_retained()).iterate_pages()))
    actual_ids = set(rows["id_low"][rows["status"] == Status.ACCEPTED].tolist())
    assert actual_ids == expected_ids, (
        f"region {machine.region} stores other accepted shifts than its sites hold"
    )
    intervals = range(START_INTERVAL, START_INTERVAL + _CHECKED_INTERVAL_COUNT)
    for direction in machine.lines.initial_limits_kw:
        cells = machine.lines.read_cells(direction, intervals.start, intervals.stop)
        actual = cells[["booked_kw", "held_kw", "curtailing_kw"]].tolist()
        expected = [(expected_kw[direction, interval], 0, 0) for interval in intervals]
        assert actual == expected, (
            f"the ledger of direction {direction} differs from the accepted shifts"
        )
