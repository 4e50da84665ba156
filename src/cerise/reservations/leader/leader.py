"""Turns requests, stream messages and timers into log entries, and delivers their results."""

import math
from collections import deque
from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

from cerise.config.alliance import Alliance, Role
from cerise.config.version_rules import answers_after_commit, confirms_cold_start
from cerise.native.reference import create_reference
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.protocol.control import ChangeResult, LineChange
from cerise.protocol.records import (
    REQUEST_DTYPE,
    Records,
    create_responses,
    view_bytes,
    view_records,
)
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, FrameKind
from cerise.raft.core.clock import MAX_TIME_ERROR_MS, UNUSABLE_CLOCK_STATES
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.bulk_work import BulkWork, create_directives
from cerise.reservations.leader.cold_messages import ColdMessages
from cerise.reservations.leader.cold_requests import ColdRequests
from cerise.reservations.leader.cold_start import ColdStart
from cerise.reservations.leader.commit_records import CommitRecords
from cerise.reservations.leader.inbox import Inbox
from cerise.reservations.leader.intake import Intake, add_cancellation_times
from cerise.reservations.leader.peer_channel import FULL_CHUNK_BYTE_COUNT, PeerChannel, is_awaited
from cerise.reservations.leader.peer_clocks import PeerClocks
from cerise.reservations.leader.planning import add_route_hints
from cerise.reservations.leader.protection import Protection
from cerise.reservations.leader.revocations import Revocations
from cerise.reservations.leader.search_queues import SearchQueues
from cerise.reservations.leader.stored_rows import ColdDirectives, RowReader
from cerise.reservations.leader.timeouts import Timeouts
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.scheduler import QueryScheduler
from cerise.reservations.state.batch import (
    Batch,
    Chunk,
    Directive,
    Resumption,
    StreamFrame,
    create_configuration,
    encode_batch,
)
from cerise.reservations.state.hints import create_hints, encode_hints, load_hints
from cerise.reservations.state.state_machine import StateMachine

TICK_SECONDS = 0.01
_HINT_SECONDS = 0.1
# Even an idle region commits this often, to advance log time and record acknowledgements.
_PERIODIC_ENTRY_SECONDS = 0.5
# By status, whether a response awaits the record of its commit. An ending must not overtake the
# acceptance before it. A refusal starts no load, and may have little of its deadline left.
_AWAITS_COMMIT_RECORD = np.isin(
    np.arange(256), [Status.ACCEPTED, Status.CANCELLING, Status.CANCELLED, Status.REVOKED]
)

# Called with the result, or with None if leadership ends before the change is known to commit.
ChangeCallback = Callable[[ChangeResult | None], None]


class RegionLeader:
    """Exists while the replica leads. Every entry that is applied meanwhile is its own."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        alliance: Alliance,
        inboxes: Mapping[int, Inbox],
    ) -> None:
        self.term = raft.term
        self._machine = machine
        self._raft = raft
        self._host = host
        self._inboxes = inboxes
        # The cluster version of the next entry. Only `raise_version` changes it.
        self._entry_version = max(
            [machine.log_version, *(inbox.log_version for inbox in inboxes.values())]
        )
        settings = alliance.topology.reservations
        self._intake = Intake(host, settings.max_wait_seconds)
        self._timeouts = Timeouts(
            machine, settings.prepare_timeout_ms / 1000, host.get_monotonic_seconds()
        )
        self._has_proposed = False
        self._bulk_work = BulkWork(machine, host)
        self._revocations = Revocations(machine, host)
        self._reader = reader = RowReader(machine, host)
        self._cold_messages: dict[int, ColdMessages] = {}
        self._cold_directives = ColdDirectives(reader, raft.request_proposal)
        self.channels: dict[int, PeerChannel] = {}
        self._protection = protection = Protection(
            machine,
            self.channels,
            self.submit_directive,
            host.get_monotonic_seconds,
            settings.deadline_ms / 1000,
        )
        self._cold_requests = ColdRequests(
            machine, raft, host, reader, protection.withhold_responses, settings.max_wait_seconds
        )
        self._searches = SearchQueues(machine, host, settings.max_wait_seconds)
        self.queries = QueryScheduler(host)
        self.curtailed_sites = CurtailedSites(machine, host)
        self._directives: list[Directive] = []
        self._proposed_directives: deque[Directive] = deque()
        # By the `id` of an unapplied directive.
        self._directive_callbacks: dict[int, Callable[[bool], None]] = {}
        self.peer_clocks = PeerClocks(machine.region, raft, host)
        self.clock_state = raft.get_clock_state()
        self._changes: list[LineChange] = []
        self._change_callbacks: deque[tuple[LineChange, ChangeCallback]] = deque()
        self._invalid_changes: list[LineChange] = []
        self._invalid_callbacks: deque[tuple[LineChange, Callable[[bool], None]]] = deque()
        self._tick_callbacks: list[Callable[[bool], None]] = []
        self._hints = create_hints(NO_DIRECTION)
        self._hints_reference = create_reference(self._hints)
        self._unlogged_hints: dict[int, bytes] = {}
        self.cold_start = ColdStart(machine, self.channels, inboxes, self.submit_directive)
        self._unreachable_mask = 0
        self._next_hint_seconds = self._next_periodic_entry_seconds = 0.0
        self._is_periodic_entry_due = True
        # Messages that nobody awaits get an entry of their own only at this time.
        self._message_deadline_seconds = math.inf
        # If no other entry has recorded the commit of the last operations by this time, one is due.
        self._commit_record_deadline_seconds = math.inf
        self.commit_records = CommitRecords(raft, machine)
        # The latest ID time that a rolled-back log can have admitted, once this leader knows of it.
        self._lost_id_ceiling_ms = math.inf
        # No line export whose pages this leader serves has started later.
        self.export_start_seconds = host.get_monotonic_seconds()
        self.update_alliance(alliance)

    def update_alliance(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self.raise_version(alliance.active_version)
        self._configuration = create_configuration(alliance, self._machine.region)
        gateways = alliance.list_nodes(Role.GATEWAY, self._machine.region)
        self._machine.set_gateway_count(len(gateways))
        self._update_channels()
        self._is_periodic_entry_due = True
        self._raft.request_proposal()

    def raise_version(self, version: int) -> None:
        """Write every further entry in at least the cluster `version`, which must be active.

        Another region's frame proves an activation as well as the manifest does, and may come
        first. Waiting for the manifest would stall that region's shifts.
        """
        if version > self._entry_version:
            self._entry_version = version

    def get_time_ms(self) -> int:
        """Return the log time that an entry would get now."""
        time_ms = self._raft.clock.get_time_ms(self._host.get_monotonic_seconds())
        return max(time_ms, self._machine.get_register("log_time_ms"))

    def has_inherited_holds(self) -> bool:
        """Return whether an earlier leader may have answered for a shift that is not accepted."""
        machine = self._machine
        will_inherit = not answers_after_commit(machine.entry_version)
        if will_inherit and len(machine.select_pending_shifts()) > 0:
            return True
        return machine.get_register("inherited_count") > 0

    def get_monotonic_seconds(self) -> float:
        return self._host.get_monotonic_seconds()

    def record_export_start(self) -> None:
        self.export_start_seconds = self._host.get_monotonic_seconds()

    def is_reachable(self, peer: int) -> bool:
        return not self._unreachable_mask >> peer & 1

    def find_lagging_peers(self, seconds: float) -> dict[int, float]:
        """Return the peers whose messages up to the monotonic time `seconds` may be unapplied.

        The value is a log time of the peer before which all of them are applied.
        """
        # The two regions' times can be wrong in opposite directions.
        offset_ms = self.get_time_ms() - 2 * MAX_TIME_ERROR_MS
        now, complete_ms_by_peer = self._host.get_monotonic_seconds(), {}
        for peer in range(len(self._epochs)):
            channel = self.channels.get(peer)
            complete_seconds = -math.inf if channel is None else channel.complete_seconds
            if peer != self._machine.region and complete_seconds < seconds:
                complete_ms_by_peer[peer] = offset_ms - (now - complete_seconds) * 1000
        return complete_ms_by_peer

    def detect_rollback(self) -> bool:
        """Return whether the region's log has lost entries, or else this leader is deposed."""
        is_recorded = self._machine.region in self._machine.streams.halted_regions
        is_recorded &= self._machine.streams.get_own_epoch() == self._raft.epoch
        return is_recorded or any(map(PeerChannel.detect_rollback, self.channels.values()))

    def is_rolled_back(self) -> bool:
        """Like `detect_rollback`, once a committed entry has halted a stream."""
        return bool(self._machine.streams.halted_regions) and self.detect_rollback()

    def is_log_unconfirmed(self) -> bool:
        """Return whether the log may be an old copy, which no peer has contradicted so far."""
        return (
            self._machine.recovery.cold_region_count > 0
            and confirms_cold_start(self._entry_version)
            and not self._is_rebuild_due()
            and self._machine.region not in self._machine.streams.halted_regions
        )

    def close(self) -> None:
        self._machine.set_gateway_count(0)
        self._cold_requests.close()
        self.queries.close()
        for _, callback in self._change_callbacks:
            callback(None)
        for _, report_commit in self._invalid_callbacks:
            report_commit(False)
        for report_commit in self._directive_callbacks.values():
            report_commit(False)
        self.commit_records.close()
        self._run_tick_callbacks(is_leading=False)

    def call_at_next_tick(self, callback: Callable[[bool], None]) -> None:
        """Call back with True at the next tick, or with False if leadership ends before it."""
        self._tick_callbacks.append(callback)

    def _run_tick_callbacks(self, *, is_leading: bool) -> None:
        callbacks, self._tick_callbacks = self._tick_callbacks, []
        for callback in callbacks:
            callback(is_leading)

    def add_requests(self, gateway_index: int, payload: bytes) -> None:
        """Add a gateway's frame to the open batch, or reject the requests that cannot be served."""
        now = self._host.get_monotonic_seconds()
        if self.clock_state in UNUSABLE_CLOCK_STATES:
            self._reject_requests(gateway_index, payload, Reason.NO_LEADER)
            return
        if self.is_log_unconfirmed():
            self._reject_requests(gateway_index, payload, Reason.REBUILDING)
            return
        if self.is_rolled_back():
            payload = self._reject_earlier_ids(gateway_index, payload)
        if wall_time_ms := self._raft.clock.get_later_wall_time_ms(now):
            payload = add_cancellation_times(payload, wall_time_ms)
        payload, releases = self._protection.split_excess(payload)
        payload, excess = self._intake.split_excess(payload, now)
        if releases or excess:
            self._reject_requests(gateway_index, releases + excess, Reason.OVERLOADED)
        if not self._has_storage():
            # A lookup stores no shift, and a site needs it to resolve an `unknown` answer.
            requests = view_records(payload, REQUEST_DTYPE)
            is_lookup = requests["kind"] == Kind.LOOKUP
            self._reject_requests(gateway_index, requests[~is_lookup].tobytes(), Reason.OVERLOADED)
            payload = requests[is_lookup].tobytes()
        if payload:
            self._intake.add_requests(gateway_index, payload, now)
            self._raft.request_proposal()

    def _reject_earlier_ids(self, gateway_index: int, payload: bytes) -> bytes:
        """Reject the requests that may name a shift which a rollback lost. Return the others."""
        requests = view_records(payload, REQUEST_DTYPE)
        is_new = self._mark_later_ids(requests) & (requests["replaced_id_high"] == 0)
        self._reject_requests(gateway_index, requests[~is_new].tobytes(), Reason.REBUILDING)
        return bytes(view_bytes(requests.compress(is_new)))

    def _is_rebuild_due(self) -> bool:
        """Until its first batch, a recovered region's state does not show the recovery."""
        return self._machine.streams.get_own_epoch() < self._raft.epoch

    def _mark_later_ids(self, records: Records) -> NDArray[np.bool_]:
        """Return for each record whether its ID is too late for the lost log, and so refused."""
        are_all_halted = self._machine.region in self._machine.streams.halted_regions
        return np.asarray(are_all_halted & (records["id_high"] >> 16 > self._lost_id_ceiling_ms))

    def _is_leading(self) -> bool:
        return self._raft.is_leader and self._raft.term == self.term

    def submit_directive(self, directive: Directive, callback: Callable[[bool], None]) -> None:
        """Commit `directive` once its rows are read. Call back with False if leadership ends."""
        if not self._is_leading():
            callback(False)
            return
        self._directives.append(directive)
        self._directive_callbacks[id(directive)] = callback
        self._raft.request_proposal()

    def submit_change(self, change: LineChange, callback: ChangeCallback) -> None:
        if not self._is_leading():
            callback(None)
            return
        self._changes.append(change)
        self._change_callbacks.append((change, callback))
        self._raft.request_proposal()

    def submit_invalid_change(self, change: LineChange, callback: Callable[[bool], None]) -> None:
        """Commit that `change` is invalid. Call back with False if leadership ends first."""
        self._invalid_changes.append(change)
        self._invalid_callbacks.append((change, callback))
        self._raft.request_proposal()

    def list_unapplied_changes(self) -> list[LineChange]:
        return [change for change, _ in self._change_callbacks]

    def list_unapplied_invalid_changes(self) -> list[LineChange]:
        return [change for change, _ in self._invalid_callbacks]

    def handle_stream_frame(self, frame: StreamFrame, now: float) -> None:
        self.raise_version(frame.log_version)
        channel = self.channels.get(frame.chunk.sender)
        if channel is None:
            return
        channel.handle_frame(frame.chunk, now)
        if self._unreachable_mask:
            self._update_reachability(now)
        if frame.hints:
            load_hints(self._hints, frame.hints, frame.log_version)
            self._unlogged_hints |= frame.hints
        if is_awaited(frame.chunk.messages) or self._protection.is_receipt_awaited(channel):
            self._raft.request_proposal()
        elif frame.chunk.messages:
            self._message_deadline_seconds = min(self._message_deadline_seconds, now + TICK_SECONDS)

    def take_proposal(self) -> bytes | None:
        """Close the open batch."""
        if self.clock_state == "unknown":
            return None
        include_empty, self._is_periodic_entry_due = self._is_periodic_entry_due, False
        self._message_deadline_seconds = self._commit_record_deadline_seconds = math.inf
        chunks, deferred_sequences, resumptions = self._take_messages(include_empty)
        directives = self._cold_directives.exchange_directives(self._directives)
        self._directives = []
        self._proposed_directives += directives
        now = self._host.get_monotonic_seconds()
        arrival_seconds, requests = self._intake.take_requests(now)
        requests = self._searches.exchange_requests(requests, now)
        if requests := self._cold_requests.exchange_requests(requests):
            self._intake.record_proposal(len(requests), arrival_seconds, now)
        if self._intake.has_requests():
            self._raft.request_proposal()
        has_changes = self._changes or self._invalid_changes
        is_due = include_empty or self.commit_records.is_entry_due
        if not (requests or chunks or resumptions or directives or has_changes or is_due):
            return None
        machine = self._machine
        hints: dict[int, bytes] = {}
        if requests and add_route_hints(
            machine.routing.routes, self._hints_reference, np.frombuffer(requests, REQUEST_DTYPE)
        ):
            hints, self._unlogged_hints = self._unlogged_hints, {}
        is_outdated = machine.configuration.revision < self._configuration.revision
        # A region that is ahead takes no line changes, and an old log may have lost some.
        is_closed = self.clock_state == "ahead" or self.is_log_unconfirmed()
        batch = Batch(
            self._entry_version,
            self._raft.epoch,
            self._configuration if is_outdated else None,
            self._unreachable_mask | is_closed << machine.region,
            chunks,
            directives,
            self._changes,
            memoryview(requests),
            hints,
            memoryview(self._reader.take_rows()),
            deferred_sequences,
            resumptions,
            not self._has_proposed,
            self._invalid_changes,
            self.commit_records.take_commit_index(),
            self.detect_rollback(),
            responsive_peers=self._protection.responsive_peers,
        )
        self._changes, self._invalid_changes = [], []
        self._has_proposed = True
        return encode_batch(batch)

    def deliver_results(self, batch: Batch, change_results: list[ChangeResult]) -> None:
        """Answer the gateways and start the timeouts of a batch that has just been applied."""
        outputs = self._machine.outputs
        revocation_count, hold_count = outputs.counts.item(0)
        outputs.counts.fill(0)
        has_operations = bool(batch.invalid_changes) or batch.count_operations() > 0
        self.commit_records.handle_batch(batch, has_operations)
        for gateway_index, responses in self._protection.take_protected_responses():
            self._send_records(gateway_index, FrameKind.ANSWERS, responses)
        self._send_responses(outputs.revocations[:revocation_count])
        self._revocations.track_rebuild()
        if batch.requests:
            arrival_seconds = self._intake.finish_requests(len(batch.requests))
            if hold_count > 0:
                self._timeouts.add_holds(outputs.new_holds[:hold_count], arrival_seconds)
        for result in change_results:
            self._change_callbacks.popleft()[1](result)
        for _ in batch.invalid_changes:
            self._invalid_callbacks.popleft()[1](True)
        for _ in batch.directives:
            if callback := self._directive_callbacks.pop(
                id(self._proposed_directives.popleft()), None
            ):
                callback(True)
        if batch.commit_index != 0 and has_operations:
            self._commit_record_deadline_seconds = self._host.get_monotonic_seconds() + TICK_SECONDS

    def send_stream_messages(self) -> None:
        """Send what the entries that were just applied have put in the outboxes."""
        if self._machine.streams.epochs != self._epochs:
            self._update_channels()
        now = self._host.get_monotonic_seconds()
        for channel in self.channels.values():
            channel.send_new_messages(now)

    def send_revocations(self, gateway_index: int) -> None:
        """Replace the gateway's set of unacknowledged revocations."""
        self._revocations.synchronize_gateway(gateway_index)

    def handle_tick(self) -> None:
        """Run the timers. Call it every TICK_SECONDS."""
        now = self._host.get_monotonic_seconds()
        for channel in self.channels.values():
            channel.handle_tick(now)
        self._update_reachability(now)
        self._protection.handle_tick(now)
        # A hold ends at the last tick before its timeout, since the refusal must still commit.
        self._time_out_shifts(
            self._timeouts.take_expired_keys(
                now + TICK_SECONDS, self.channels, self._protection.delay_seconds
            )
        )
        if not (self._directives or self._cold_directives.queues):
            self._time_out_shifts(self._revocations.take_ended_rows())
            if directive := self._bulk_work.take_directive(now):
                self._directives.append(directive)
        if is_unconfirmed := self.is_log_unconfirmed():
            self.cold_start.handle_tick(len(self._alliance.topology.regions))
        is_rolled_back = is_unconfirmed or self._is_rebuild_due() or self.detect_rollback()
        self._revocations.send_next_rows(is_rolled_back=is_rolled_back)
        self._cold_requests.handle_tick()
        self._run_tick_callbacks(is_leading=True)
        for cold_messages in self._cold_messages.values():
            cold_messages.handle_tick(now)
        if self._searches.has_requests():
            self._searches.reject_expired(now)
            self._raft.request_proposal()
        self.peer_clocks.exchange_readings(self._alliance, now)
        self.clock_state = self._raft.get_clock_state()
        if now >= self._next_hint_seconds:
            self._next_hint_seconds = now + _HINT_SECONDS
            self._send_hints()
        self._is_periodic_entry_due |= now >= self._commit_record_deadline_seconds
        if now >= self._next_periodic_entry_seconds:
            self._next_periodic_entry_seconds = now + _PERIODIC_ENTRY_SECONDS
            self._is_periodic_entry_due = True
        if self._directives or self._is_periodic_entry_due or now >= self._message_deadline_seconds:
            self._raft.request_proposal()

    def _take_messages(
        self, include_empty: bool
    ) -> tuple[list[Chunk], dict[int, list[int]], list[Resumption]]:
        """Return the next entry's `chunks`, `deferred_sequences` and `resumptions`."""
        chunks, deferred_sequences, resumptions = [], {}, []
        # Without storage the streams stall, so the peers refuse the shifts that need this region.
        for peer, channel in self.channels.items() if self._has_storage() else ():
            cold_messages = self._cold_messages[peer]
            if sequences := cold_messages.take_ready_sequences():
                resumptions.append(Resumption(peer, channel.epochs, sequences))
            if cold_messages.is_full or (chunk := channel.take_chunk(include_empty)) is None:
                continue
            chunks.append(chunk)
            if chunk.messages and (sequences := cold_messages.defer_messages(chunk)):
                deferred_sequences[peer] = sequences
            if len(chunk.messages) >= FULL_CHUNK_BYTE_COUNT:
                self._raft.request_proposal()
        chunks += self._protection.take_receipts()
        return chunks, deferred_sequences, resumptions

    def is_overloaded(self) -> bool:
        """Return whether new requests are rejected, because the log or the storage is behind."""
        now = self._host.get_monotonic_seconds()
        return self._intake.is_overloaded(now) or not self._has_storage()

    def _has_storage(self) -> bool:
        return self._host.has_free_disk and not self._machine.store.is_sealing_behind

    def _reject_requests(self, gateway_index: int, payload: bytes, reason: Reason) -> None:
        requests = view_records(payload, REQUEST_DTYPE)
        responses = create_responses(requests, self._machine.region, Status.REJECTED, reason)
        self._send_records(gateway_index, FrameKind.ANSWERS, responses)

    def _time_out_shifts(self, keys: Records) -> None:
        if len(keys) > 0:
            self._directives += create_directives(Kind.TIME_OUT, self._machine.region, keys)

    def _update_reachability(self, now: float) -> None:
        mask = 0
        for peer, channel in self.channels.items():
            mask |= (not channel.is_reachable(now)) << peer
        if lost_mask := mask & ~self._unreachable_mask:
            self._time_out_shifts(self._timeouts.find_waiting_keys(lost_mask))
        mask |= -1 << len(self._alliance.topology.regions)
        self._unreachable_mask = mask & ((1 << len(self._epochs)) - 1)

    def _send_hints(self) -> None:
        machine, operator_count = self._machine, len(self._alliance.topology.operators)
        hint = encode_hints(machine.arrays, machine.lines.initial_limits_kw, operator_count)
        for channel in self.channels.values():
            channel.send_hint(hint)

    def _update_channels(self) -> None:
        """Have a channel to each region that both the log and the manifest know, for its epochs."""
        machine = self._machine
        self._epochs = list(machine.streams.epochs)
        for peer, region in enumerate(self._alliance.topology.regions[: len(self._epochs)]):
            channel = self.channels.get(peer)
            if peer != machine.region and (
                channel is None or channel.epochs != machine.streams.get_epochs(peer)
            ):
                self._cold_messages[peer] = ColdMessages(
                    machine.streams, peer, self._reader, self._raft.request_proposal
                )
                self.channels[peer] = PeerChannel(
                    machine,
                    self._host,
                    self._inboxes[peer],
                    peer=peer,
                    replica_count=region.replica_count,
                    epoch=self._raft.epoch,
                    term=self.term,
                    settings=self._alliance.topology.reservations,
                )

    def _send_responses(self, revocations: Records) -> None:
        """Send the last entry's responses and `revocations`, now or after its commit record."""

        def send_delayed(is_recorded: bool) -> None:
            # Otherwise the gateways repeat their requests to the next leader.
            for arguments in delayed if is_recorded else ():
                self._send_records(*arguments)

        outputs, delayed = self._machine.outputs, list[tuple[int, FrameKind, Records]]()
        response_counts = outputs.response_counts.tolist()
        outputs.response_counts.fill(0)
        if is_rolled_back := self.is_rolled_back():
            ceiling_ms = self.get_time_ms() + 1000 * self._configuration.admission_window_seconds
            self._lost_id_ceiling_ms = min(self._lost_id_ceiling_ms, ceiling_ms)
        if len(revocations) > 0:
            revocations = view_records(bytes(view_bytes(revocations)), revocations.dtype)
        for gateway_index, count in enumerate(response_counts):
            if count > 0:
                responses, kind = outputs.responses[gateway_index, :count], FrameKind.ANSWERS
                responses = self._protection.withhold_responses(responses)
                if is_rolled_back:
                    responses = responses.compress(self._mark_later_ids(responses))
                is_delayed = _AWAITS_COMMIT_RECORD.take(responses["status"])
                is_delayed &= self.commit_records.is_delaying
                delayed_count = np.count_nonzero(is_delayed)
                if delayed_count < len(responses):
                    self._send_records(gateway_index, kind, responses.compress(~is_delayed))
                if delayed_count > 0:
                    delayed.append((gateway_index, kind, responses.compress(is_delayed)))
            if len(revocations) > 0:
                delayed.append((gateway_index, FrameKind.REVOCATIONS, revocations))
        if delayed:
            self.commit_records.call_after_record(send_delayed)

    def _send_records(self, gateway_index: int, kind: FrameKind, records: Records) -> None:
        for start in range(0, len(records), MAX_REQUESTS_PER_FRAME):
            payload = view_bytes(records[start : start + MAX_REQUESTS_PER_FRAME])
            self._host.send_to_gateway(gateway_index, kind, payload)
