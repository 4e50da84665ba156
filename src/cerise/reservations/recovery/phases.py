"""The state machine of a region's recovery. Every transition happens while an entry is applied.

    From                    Event                                             To
    any                     an election had to trust restarted members        COLD_START
    COLD_START              every peer, or an administrator, confirms the log the earlier phase
    any                     a peer has seen more than this log holds          HALTED
    any                     an entry has a new epoch of this region           REBUILDING
    REBUILDING              every peer has sent RESEND_FINISHED               SERVING
    REBUILDING              the same, but line changes may be lost            AWAITING_CONFIRMATION
    AWAITING_CONFIRMATION   the owners have confirmed every line direction    SERVING

A new epoch of either end restarts a stream, and both ends then resend their records. Each end drops
the other's old epoch first, so a replaced group that still runs gets no further vote or
acknowledgement, except from another replaced group (`leases.py`). Once every peer has reported, the
region decides the shifts in doubt.

A rebuild is *exact* if the peers have every answer of the lost log: it started from a manifest
revision and from a committed prefix, and no peer had lost entries too. Only then can it derive the
lost decisions, and reopen its lines without a confirmation.
"""

from collections.abc import Sequence
from enum import StrEnum
from typing import Any, Protocol

import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import (
    answers_after_commit,
    applies_version_7_rules,
    confirms_cold_start,
    detects_rollbacks,
    reports_before_finishing,
    resends_incrementally,
    takes_epochs_from_manifest,
)
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind, Status
from cerise.protocol.records import Records, copy_prefixes
from cerise.reservations.legacy.unverified_terminations import send_unverified_terminations
from cerise.reservations.records import BOOKING_DTYPE
from cerise.reservations.recovery.decisions import decide_shifts_in_doubt, sort_latest_holds_first
from cerise.reservations.recovery.leases import ADMISSION_DELAY_MS
from cerise.reservations.recovery.losses import close_loss, open_loss
from cerise.reservations.recovery.markers import send_final_markers
from cerise.reservations.recovery.rebuilding import put_holds_in_doubt
from cerise.reservations.recovery.watermarks import end_watermarks, request_resend
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.store.view import sort_current_rows
from cerise.reservations.table.layout import State
from cerise.reservations.table.shifts import CONFIRMATION_BIT
from cerise.reservations.transitions.protection import void_sequences

# From cluster version 7, the kind of a command that leaves the lines of a rebuild unconfirmed.
UNCONFIRM_KIND = 254
# An acceptance, its termination and the termination of its replaced shift, each with an OPTIONS
# message.
_OPERATIONS_PER_DECISION = 6
# The leader nominates these shifts again after the rebuild.
_TERMINATION_COMMAND_KINDS = (Kind.TIME_OUT, Kind.CURTAIL)


class Phase(StrEnum):
    SERVING = "serving"
    # The log has lost entries. No stream carries messages until the region has a new epoch.
    HALTED = "halted"
    # The log may be an old copy. The region rejects requests, and grants no line.
    COLD_START = "cold_start"
    # The region rejects requests, and grants no line.
    REBUILDING = "rebuilding"
    # The region serves requests, but some of its line directions take no new shifts.
    AWAITING_CONFIRMATION = "awaiting_confirmation"


class _Streams(Protocol):
    @property
    def epochs(self) -> list[int]: ...
    @property
    def halted_regions(self) -> frozenset[int]: ...
    def set_epoch(self, region: int, epoch: int) -> None: ...
    def set_halted(self, region: int, is_halted: bool) -> None: ...
    def get_own_epoch(self) -> int: ...
    def halt_all_streams(self) -> None: ...
    def reset_stream(self, peer: int) -> None: ...


class _Lines(Protocol):
    initial_limits_kw: dict[int, int]

    def is_unconfirmed(self, direction: int) -> bool: ...
    def unconfirm_directions(self) -> None: ...


class _LineReplication(Protocol):
    def start_rebuild(self) -> None: ...
    def restart_stream(self, peer: int) -> None: ...


class _Machine(Protocol):
    """What a recovery uses of `StateMachine`."""

    region: int
    registers: Any
    arrays: State
    store: ShiftStore

    @property
    def streams(self) -> _Streams: ...
    @property
    def lines(self) -> _Lines: ...
    @property
    def line_replication(self) -> _LineReplication: ...
    @property
    def entry_version(self) -> int: ...
    def get_register(self, name: str) -> int: ...
    def advance_time(self, time_ms: int) -> None: ...
    def select_own_shifts(self, status_mask: int) -> Records: ...


class Recovery:
    """Call `start_entry`, `finish_messages` and `finish_commands` for each entry, in order."""

    def __init__(self, machine: _Machine) -> None:
        self._machine = machine
        # The shifts in doubt that the latest rebuild accepted. Their sites may not have run them.
        self.accepted_shifts: Records = np.empty(0, BOOKING_DTYPE)
        # During a cold start, how many regions the log knew when it began. Otherwise 0.
        self.cold_region_count = 0
        # No region from this index on can have seen an entry of cluster version 5 that this log
        # lacks. Only a leader reads it, since an old snapshot gives a replica only an estimate.
        self.version_5_region_count = 0
        # Whether a cold start has ended since version 5. Snapshots also give only an estimate.
        self.was_log_confirmed = False
        # The state before the messages of the current entry.
        self._was_rebuilding = self._was_restoring = self._was_exact = False
        self._unreported_mask = 0

    @property
    def phase(self) -> Phase:
        machine = self._machine
        if machine.region in machine.streams.halted_regions:
            return Phase.HALTED
        if self.cold_region_count > 0:
            return Phase.COLD_START
        if machine.get_register("rebuilding_mask") != 0:
            return Phase.REBUILDING
        if any(map(machine.lines.is_unconfirmed, machine.lines.initial_limits_kw)):
            return Phase.AWAITING_CONFIRMATION
        return Phase.SERVING

    @property
    def restoring_mask(self) -> int:
        """The peers that may still send shifts which this region has lost."""
        get_register = self._machine.get_register
        return get_register("rebuilding_mask") | get_register("added_mask")

    @property
    def awaited_mask(self) -> int:
        """The peers whose reports, or else whose end markers, the rebuild awaits."""
        rebuilding_mask = self._machine.get_register("rebuilding_mask")
        return rebuilding_mask & self._machine.get_register("unreported_mask") or rebuilding_mask

    @property
    def unverifiable_mask(self) -> int:
        """In a cold start, the peers that have lost the records by which they would confirm it.

        A resend would tell them that this log is complete, so only an administrator ends that cold
        start. A peer that the region's own rebuild awaits is exempt: both then learn of an overlap.
        """
        get_register = self._machine.get_register
        mask = get_register("resending_mask") & ~get_register("rebuilding_mask")
        return mask if mask and self.phase == Phase.COLD_START else 0

    def record_configuration(self, epochs: Sequence[int]) -> None:
        """Call with each configuration's `epochs`, which are empty before cluster version 6."""
        count = min(self.version_5_region_count, len(epochs))
        self.version_5_region_count = count if epochs else MAX_REGION_COUNT
        self.was_log_confirmed &= bool(epochs)

    def begin_cold_start(self) -> None:
        """Apply an entry with `is_cold_start`. An empty log has no regions, so it is exempt."""
        machine = self._machine
        self.cold_region_count = len(machine.streams.epochs)
        if confirms_cold_start(machine.entry_version):
            # Lost entries may have decided these shifts, and have told their sites.
            rows = machine.store.live_rows
            is_own = (rows["source"] == machine.region) & (rows["status"] == Status.PENDING)
            rows["awaited_mask"][is_own & (rows["awaited_mask"] != 0)] |= CONFIRMATION_BIT

    def confirm_log(self) -> None:
        """Apply a CONFIRM_LOG, which ends the cold start."""
        self.cold_region_count = 0
        self.was_log_confirmed = True

    def permits_command(self, kind: int) -> bool:
        """Return False for a command that would end a shift by incomplete records."""
        machine = self._machine
        if kind == Kind.DECIDE_HOLD:
            return self.phase == Phase.COLD_START
        return not (
            kind in _TERMINATION_COMMAND_KINDS
            and machine.get_register("rebuilding_mask") != 0
            and takes_epochs_from_manifest(machine.entry_version)
        )

    def start_entry(
        self, previous: Records, known_region_count: int, epoch: int, epochs: Sequence[int]
    ) -> None:
        """Adopt the entry's own `epoch`, and the `epochs` of the manifest's regions.

        `previous` are the registers before the entry, and `known_region_count` its region count.
        """
        machine, streams = self._machine, self._machine.streams
        follows_early_responses = not answers_after_commit(previous["entry_version"].item())
        starts_commit_records = follows_early_responses and answers_after_commit(
            machine.entry_version
        )
        has_new_epoch = epoch > streams.get_own_epoch()
        if has_new_epoch or not confirms_cold_start(machine.entry_version):
            # A rebuild needs every peer.
            self.cold_region_count = 0
        if starts_commit_records:
            machine.registers["unreported_mask"] = machine.registers["rebuilding_mask"]
            machine.registers["unverified_timestamp"] = previous["timestamp"].item() * has_new_epoch
        if known_region_count < len(streams.epochs):
            self._add_peers(range(known_region_count, len(streams.epochs)))
        if has_new_epoch:
            self.start_rebuild(epoch, previous, epochs)
        for peer, peer_epoch in enumerate(epochs):
            if peer != machine.region:
                self.adopt_epoch(peer, peer_epoch)
        self._was_rebuilding = has_new_epoch or machine.get_register("rebuilding_mask") != 0
        self._was_restoring = has_new_epoch or self.restoring_mask != 0
        self._was_exact = machine.get_register("is_rebuild_exact") != 0
        self._unreported_mask = machine.get_register("unreported_mask")

    def add_decision_count(self, operation_count: int, epoch: int, region_count: int) -> int:
        """Add to the next entry's `operation_count` those of deciding the shifts in doubt.

        The entry's `epoch` may start a rebuild, and its `region_count` may extend an earlier one.
        """
        machine, own_epoch = self._machine, self._machine.streams.get_own_epoch()
        may_add_peers = own_epoch > 0 and region_count > len(machine.streams.epochs)
        if not (self.restoring_mask != 0 or epoch > own_epoch or may_add_peers):
            return operation_count
        pending_count = min(machine.get_register("open_count"), len(machine.store.live_rows))
        return 2 * operation_count + _OPERATIONS_PER_DECISION * pending_count

    def adopt_epoch(self, peer: int, epoch: int) -> None:
        """Drop the earlier epochs of `peer`, if the manifest or its frame has a new `epoch`."""
        machine = self._machine
        if epoch > machine.streams.epochs[peer]:
            machine.streams.set_epoch(peer, epoch)
            self.restart_stream(peer)

    def halt(self, peer: int | None = None) -> None:
        """Call if the log has lost entries, with the `peer` whose stream has shown that."""
        machine = self._machine
        if peer is not None and not detects_rollbacks(machine.entry_version):
            machine.streams.set_halted(peer, True)
            return
        machine.streams.halt_all_streams()
        if takes_epochs_from_manifest(machine.entry_version):
            machine.registers["incomplete_mask"] |= machine.registers["resending_mask"]

    def finish_messages(self, time_ms: int) -> None:
        """Make the transitions that the end markers of the entry's messages allow."""
        if not self._was_restoring:
            return
        machine = self._machine
        if self._was_exact and not machine.get_register("is_rebuild_exact"):
            self._mark_incomplete()
        unreported_mask = machine.get_register("unreported_mask")
        if self._was_rebuilding and machine.get_register("rebuilding_mask") == 0:
            self._finish_rebuild(time_ms)
        elif unreported_mask != self._unreported_mask and not unreported_mask & self.restoring_mask:
            self._finish_reports()

    def finish_commands(self) -> None:
        if self._machine.get_register("unfinished_mask") != 0:
            send_final_markers(self._machine.arrays)

    def start_rebuild(self, epoch: int, previous: Records, epochs: Sequence[int]) -> None:
        machine, streams = self._machine, self._machine.streams
        registers, region = machine.registers, machine.region
        if takes_epochs_from_manifest(machine.entry_version):
            is_prefix = registers["unverified_timestamp"] == 0
            is_in_manifest = len(epochs) > 0 and epochs[region] == epoch
            registers["is_rebuild_exact"] = is_prefix and is_in_manifest
            if registers["is_rebuild_exact"]:
                self.version_5_region_count = 0
            registers["was_halted"] = region in streams.halted_regions
            self._record_origin(previous["timestamp"].item())
        streams.set_epoch(region, epoch)
        streams.set_halted(region, False)
        open_loss(registers, previous["current_interval"].item())
        if registers["rebuilding_mask"] == 0:
            self.accepted_shifts = self.accepted_shifts[:0]
        machine.line_replication.start_rebuild()
        for peer in range(len(streams.epochs)):
            if peer != region:
                registers["rebuilding_mask"] |= 1 << peer
                self.restart_stream(peer)
        put_holds_in_doubt(machine.arrays)
        if takes_epochs_from_manifest(machine.entry_version) and not registers["is_rebuild_exact"]:
            self._mark_incomplete()

    def _record_origin(self, timestamp: int) -> None:
        """Record where the copy ends. Watermarks hold only for a prefix of the lost log."""
        machine, registers = self._machine, self._machine.registers
        if registers["was_halted"] or not registers["is_rebuild_exact"]:
            for name in ("origin_timestamp", "watermarks", "received_watermarks"):
                registers[name] = 0
        elif registers["rebuilding_mask"] == 0:
            # An unfinished rebuild has sent no watermark, so the peers have those of its origin.
            registers["origin_epoch"] = machine.streams.get_own_epoch()
            registers["origin_timestamp"] = timestamp

    def restart_stream(self, peer: int) -> None:
        """Drop the stream's messages, and have the leader resend this region's records."""
        machine, bit = self._machine, 1 << peer
        end_watermarks(machine.arrays, peer)
        machine.streams.reset_stream(peer)
        if resends_incrementally(machine.entry_version):
            request_resend(machine.arrays, peer)
        machine.line_replication.restart_stream(peer)
        void_sequences(machine.arrays, peer)
        machine.registers["resending_mask"] |= bit
        if reports_before_finishing(machine.entry_version):
            machine.registers["unreported_mask"] |= bit
            machine.registers["unfinished_mask"] &= ~bit
        if takes_epochs_from_manifest(machine.entry_version):
            machine.registers["incomplete_mask"] &= ~bit
            if self.restoring_mask != 0 or machine.region in machine.streams.halted_regions:
                machine.registers["incomplete_mask"] |= bit

    def _add_peers(self, peers: range) -> None:
        """Restart the streams of new `peers`, as they do for a region that has a nonzero epoch."""
        machine, epoch = self._machine, self._machine.streams.get_own_epoch()
        if epoch == 0 or not reports_before_finishing(machine.entry_version):
            return
        for peer in peers:
            if machine.get_register("rebuilding_mask") != 0:
                machine.registers["rebuilding_mask"] |= 1 << peer
            elif not machine.get_register("is_rebuild_exact"):
                # A recovery without a revision of the manifest may have lost the peer's addition.
                machine.registers["added_mask"] |= 1 << peer
            self.restart_stream(peer)

    def _mark_incomplete(self) -> None:
        """Called once for each rebuild of cluster version 6 that is not exact."""
        self._machine.lines.unconfirm_directions()

    def _finish_reports(self) -> None:
        # The order of the live rows differs between replicas, and would show in the timestamps.
        rows = sort_current_rows(self._machine.select_own_shifts(1 << Status.PENDING))
        if self._machine.get_register("is_rebuild_exact"):
            rows = sort_latest_holds_first(rows)
        decide_shifts_in_doubt(self._machine.arrays, rows)
        accepted = rows.compress(
            (rows["decided_timestamp"] != 0) & (rows["status"] != Status.REFUSED)
        )
        self.accepted_shifts = np.append(
            self.accepted_shifts, copy_prefixes(accepted, BOOKING_DTYPE)
        )

    def _finish_rebuild(self, time_ms: int) -> None:
        machine = self._machine
        close_loss(machine.registers)
        machine.registers["first_report_ms"] = 0
        if machine.get_register("unverified_timestamp") != 0:
            rows = machine.select_own_shifts(1 << Status.CANCELLING | 1 << Status.REVOKED)
            send_unverified_terminations(machine.arrays, sort_current_rows(rows))
            machine.registers["unverified_timestamp"] = 0
        # Shifts in doubt and the entry's requests need the floors that the peers have reported.
        machine.advance_time(time_ms)
        if applies_version_7_rules(machine.entry_version):
            # The timestamp has reached the old group's time (`time_leads.py`).
            end_ms = machine.get_register("timestamp") >> TIMESTAMP_COUNTER_BITS
            machine.registers["admission_floor_ms"] = max(
                machine.get_register("admission_floor_ms"), end_ms + ADMISSION_DELAY_MS
            )
        self._finish_reports()
