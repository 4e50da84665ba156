"""A region's replicated state, and how a committed batch changes it.

Applying reads nothing but the batch and its log time, so every replica reaches the same state.
"""

import math

import numpy as np

from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.version_rules import (
    accepts_at_hold_time,
    answers_after_commit,
    detects_rollbacks,
    protects_outcomes,
    stores_line_changes_at_peers,
    takes_epochs_from_manifest,
    tracks_site_shares,
)
from cerise.protocol.codes import (
    INTERVAL_MS,
    NO_DIRECTION,
    TIMESTAMP_COUNTER_BITS,
    Kind,
    Status,
)
from cerise.protocol.control import ChangeResult
from cerise.protocol.records import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    Records,
    join_records,
    view_bytes,
    view_records,
)
from cerise.reservations.apply.directives import apply_directives
from cerise.reservations.apply.messages import apply_messages, receive_messages
from cerise.reservations.apply.requests import apply_requests
from cerise.reservations.capacity.windows import Measure
from cerise.reservations.legacy.inheritance import inherit_holds
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
)
from cerise.reservations.recovery.markers import send_change_markers
from cerise.reservations.recovery.phases import Recovery
from cerise.reservations.recovery.rebuilding import send_messages
from cerise.reservations.state.batch import (
    READ_TIMESTAMP_SIZE,
    Batch,
    Chunk,
    Configuration,
    Directive,
    Resumption,
)
from cerise.reservations.state.deferral import MESSAGE_SIZE, split_units
from cerise.reservations.state.hints import create_hints, load_hints
from cerise.reservations.state.line_replication import LineReplication
from cerise.reservations.state.lines import OwnedLines
from cerise.reservations.state.outcome_queue import UnprotectedOutcomes
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.site_shares import recount_site_usage
from cerise.reservations.state.streams import Streams
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.sealed_file import UnreadableFileError
from cerise.reservations.store.shift_store import (
    FrozenTable,
    ShiftStore,
    compute_warm_timestamp,
    create_table,
)
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.clock import advance_log_time, compute_first_unfinished_interval
from cerise.reservations.table.layout import (
    BACKOFF_DTYPE,
    OUTPUT_COUNTS_DTYPE,
    PAST_INTERVAL_COUNT,
    QUOTA_REFUSAL_DTYPE,
    QUOTA_REFUSALS_SHAPE,
    REGISTERS_DTYPE,
    RING_LENGTH,
    Outputs,
    Routing,
    SearchCache,
    State,
    create_references,
)
from cerise.reservations.table.residency import load_stored_rows
from cerise.reservations.table.scanning import Selection
from cerise.reservations.transitions.protection import remove_protected_outcomes

_REGISTER_INDEXES = {name: field[1] // 8 for name, field in (REGISTERS_DTYPE.fields or {}).items()}


def _create_outputs(gateway_count: int, capacity: int) -> Outputs:
    return Outputs(
        np.empty((gateway_count, capacity), RESPONSE_DTYPE),
        np.empty(capacity, RESPONSE_DTYPE),
        np.empty(capacity, KEY_DTYPE),
        np.zeros(gateway_count, np.int64),
        np.zeros(1, OUTPUT_COUNTS_DTYPE),
    )


def _create_routing(configuration: Configuration) -> Routing:
    importers = np.zeros(NO_DIRECTION + 1, np.uint8)
    importers[: len(configuration.directions)] = [item[1] for item in configuration.directions]
    route_count = max([1, *map(len, configuration.routes)])
    routes = np.full(
        (len(configuration.routes), route_count, MAX_ROUTE_LENGTH), NO_DIRECTION, np.uint8
    )
    for destination, candidates in enumerate(configuration.routes):
        for route_index, route in enumerate(candidates):
            routes[destination, route_index, : len(route)] = route
    direction_count = len(configuration.directions)
    search = SearchCache(
        np.zeros((len(Measure), direction_count, RING_LENGTH), np.int32),
        np.zeros((len(Measure), direction_count), np.int32),
        np.zeros(RING_LENGTH, np.int32),
    )
    backoffs = np.zeros(len(importers), BACKOFF_DTYPE)
    refusals = np.zeros(QUOTA_REFUSALS_SHAPE, QUOTA_REFUSAL_DTYPE)
    return Routing(importers, routes, create_hints(direction_count), backoffs, refusals, search)


class StateMachine:
    """Kernels take `arrays` or `table`. Call `refresh_arrays` after replacing any array."""

    def __init__(self, region: int) -> None:
        self.region = region
        self.configuration = Configuration()
        self.register_array = np.zeros(1, REGISTERS_DTYPE)
        # Views, so writes reach the array. Access by index is several times faster than by name.
        self.registers = self.register_array[0]
        self._register_values = self.register_array.view(np.int64).data
        self.registers["region"] = region
        self.streams = Streams(region)
        self.unprotected = UnprotectedOutcomes()
        # By peer, the latest directive of a resend, from which a new leader continues. Snapshots
        # omit it, because repeating a part of a resend costs only time.
        self.last_resends: dict[int, Directive] = {}
        self.lines = OwnedLines(region, self.streams.get_own_epoch)
        self.line_replication = LineReplication(region, self.lines, self.send_messages)
        # The bound on the messages to one peer that the current entry has reserved room for.
        self._operation_count = 0
        self.store = ShiftStore(np.empty(0, ROW_DTYPE), FileSet())
        self.routing = _create_routing(self.configuration)
        self.outputs = _create_outputs(0, 0)
        self.recovery = Recovery(self)
        self.refresh_arrays()

    def refresh_arrays(self) -> None:
        self._arrays = State(
            self.register_array,
            self.store.table,
            self.lines.ledger,
            self.routing,
            self.streams.outboxes,
            self.unprotected.queue,
            self.outputs,
        )
        self.arrays, self.table = create_references(self._arrays)

    def set_gateway_count(self, gateway_count: int) -> None:
        """Record answers for this many gateways in `outputs`, which the caller must empty."""
        self.outputs = _create_outputs(gateway_count, 0)
        self.refresh_arrays()

    def reserve_outputs(self, record_count: int) -> None:
        """Make room for `record_count` records in `outputs`, which must be empty."""
        outputs = self.outputs
        if record_count > len(outputs.new_holds):
            self.outputs = _create_outputs(len(outputs.responses), 2 * record_count)
            self.refresh_arrays()

    def get_register(self, name: str) -> int:
        return self._register_values[_REGISTER_INDEXES[name]]

    def _set_register(self, name: str, value: int) -> None:
        self._register_values[_REGISTER_INDEXES[name]] = value

    @property
    def entry_version(self) -> int:
        """The version of the last entry, which selects the rules. It is 0 in an empty log."""
        return self.get_register("entry_version")

    @property
    def log_version(self) -> int:
        """The cluster version of what this state writes and sends."""
        return max(self.entry_version, MIN_CLUSTER_VERSION)

    def select_retained(self) -> Selection:
        """Return the selection of all shifts that are not forgotten."""
        return Selection(
            refusal_floor_ms=self.get_register("refusal_floor_ms"),
            retention_floor_interval=self.get_register("retention_floor_interval"),
        )

    @property
    def warm_timestamp(self) -> int:
        """Every replica has the rows with a later timestamp in memory, even if they are sealed."""
        return compute_warm_timestamp(self.get_register("timestamp"))

    def get_store_times(self) -> StoreTimes:
        return StoreTimes(*map(self.get_register, StoreTimes._fields))

    def select_pending_shifts(self) -> Records:
        """Return a copy of the region's own undecided shifts."""
        return self.select_own_shifts(1 << Status.PENDING)

    def select_own_shifts(self, status_mask: int) -> Records:
        """Return a copy of the region's own live rows with a status in `status_mask`."""
        selection = Selection(source=self.region, status_mask=status_mask)
        return select_rows(self.store.live_rows, selection)

    def freeze_table(self, operation_count: int) -> FrozenTable:
        """Freeze the live table, leaving room for `operation_count` new rows."""
        table = self.store.freeze_table(
            operation_count, self.get_register("timestamp"), self.get_register("open_count")
        )
        self.refresh_arrays()
        return table

    def serve_reads(self, requests: Records, rows: Records) -> Records:
        """Return the answers to `requests`, which change nothing, from their current `rows`."""
        table = create_table(len(rows))
        load_stored_rows(table, view_records(view_bytes(rows), ROW_DTYPE), 0)
        outputs = _create_outputs(len(self.outputs.responses), len(requests))
        arrays, _ = create_references(self._arrays._replace(table=table, outputs=outputs))
        apply_requests(arrays, view_records(view_bytes(requests), REQUEST_DTYPE))
        counts = enumerate(outputs.response_counts.tolist())
        return join_records(
            [outputs.responses[index, :count] for index, count in counts], RESPONSE_DTYPE
        )

    def apply_configuration(self, configuration: Configuration) -> None:
        if configuration.revision > self.configuration.revision:
            self.configuration = configuration
            self.routing = _create_routing(configuration)
            self.lines.add_directions(configuration)
            self.streams.add_regions(len(configuration.routes))
            self._set_register("operator_share_percent", configuration.sharing.operator_percent)
            self._set_register("site_share_percent", configuration.sharing.site_percent)
            self.refresh_arrays()

    def count_operations(self, batch: Batch) -> int:
        """Return a bound on the next entry's new live rows, outputs and messages to one peer."""
        region_count = len((batch.configuration or self.configuration).routes)
        return self.recovery.add_decision_count(batch.count_operations(), batch.epoch, region_count)

    def apply_batch(self, batch: Batch, time_ms: int) -> list[ChangeResult]:
        """Apply `batch`, and return the results of its changes.

        The live table must have `count_operations(batch)` free rows.
        """
        operation_count = self.count_operations(batch)
        self._apply_header(batch, time_ms)
        self._operation_count = operation_count
        if self._operation_count > 0:
            self._reserve_capacity(self._operation_count)
        load_hints(self.routing.hints, batch.hints, batch.format_version)
        if batch.stored_rows:
            rows = view_records(batch.stored_rows[READ_TIMESTAMP_SIZE:], ROW_DTYPE)
            read_timestamp = int.from_bytes(batch.stored_rows[:READ_TIMESTAMP_SIZE], "little")
            load_stored_rows(self.store.table, rows, read_timestamp)
        try:
            for resumption in batch.resumptions:
                self._resume_messages(resumption)
            for chunk in batch.chunks:
                self._apply_chunk(chunk, batch.deferred_sequences.get(chunk.sender))
            self.recovery.finish_messages(time_ms)
            if stores_line_changes_at_peers(batch.format_version):
                self._send_line_settings()
            for directive in batch.directives:
                if directive.epochs in (None, self.streams.get_epochs(directive.region)):
                    self._apply_directive(directive)
            self.recovery.finish_directives()
            if self.unprotected.is_sweep_due:
                remove_protected_outcomes(self.arrays)
            results = self._apply_changes(batch, time_ms)
            if batch.requests:
                apply_requests(self.arrays, view_records(batch.requests, REQUEST_DTYPE))
        except OSError:
            self.store.discard_corrupt_file()
            raise
        return results

    def _apply_header(self, batch: Batch, time_ms: int) -> None:
        """Adopt the batch's version, configuration, time and epoch."""
        previous_registers, known_region_count = (
            self.register_array.copy(),
            len(self.streams.epochs),
        )
        # The batch's own version does not tell which release the previous leader ran.
        inherits_holds = batch.starts_term and not answers_after_commit(self.entry_version)
        first_counted_interval = self._get_first_counted_interval()
        self._set_register("entry_version", batch.format_version)
        if batch.configuration is not None:
            direction_count = len(self.lines.initial_limits_kw)
            self.apply_configuration(batch.configuration)
            if len(self.lines.initial_limits_kw) > direction_count:
                self.line_replication.resend_settings()
        if accepts_at_hold_time(batch.format_version):
            self._set_register("max_vote_delay_ms", self.configuration.max_vote_delay_ms)
        if inherits_holds:
            inherit_holds(self.arrays)
        self.advance_time(time_ms)
        if self._get_first_counted_interval() < first_counted_interval:
            try:
                recount_site_usage(self)
            except UnreadableFileError as error:
                error.file.discard_corrupt()
        self.recovery.start_entry(
            previous_registers, known_region_count, batch.epoch, self.configuration.epochs
        )
        if batch.is_rolled_back:
            self.recovery.halt()
        unreachable_mask = batch.unreachable_mask
        if self.streams.halted_regions and takes_epochs_from_manifest(batch.format_version):
            # The log may have lost a limit, and its recovery would accept a hold that peers have.
            unreachable_mask |= sum(1 << peer for peer in self.streams.halted_regions)
        self._set_register("unreachable_mask", unreachable_mask)
        self.unprotected.set_responsive_peers(batch.responsive_peers)

    def _apply_changes(self, batch: Batch, time_ms: int) -> list[ChangeResult]:
        for change in batch.invalid_changes:
            self.lines.refused_limits.add_refusal(change, INVALID_EXCESS)
        results = [
            self.lines.apply_change(change, time_ms << TIMESTAMP_COUNTER_BITS)
            for change in batch.changes
        ]
        if batch.changes and stores_line_changes_at_peers(batch.format_version):
            self.line_replication.send_updates()
        elif batch.changes and detects_rollbacks(batch.format_version):
            send_change_markers(self.arrays)
        return results

    def _send_line_settings(self) -> None:
        self.line_replication.send_receipts()
        self.line_replication.send_updates()
        if self.get_register("rebuilding_mask") & self.get_register("unreported_mask") == 0:
            self.line_replication.send_settings(len(self.streams.epochs))

    def send_messages(self, peer: int, messages: Records) -> None:
        """Append `messages` to the stream of `peer`, beyond those that the entry has room for."""
        if self.streams.reserve_capacity(len(messages) + self._operation_count):
            self.refresh_arrays()
        send_messages(self.arrays, peer, messages)

    def _get_first_counted_interval(self) -> float:
        """Return the interval from which site usage must include every shift, or infinity."""
        has_site_share = self.configuration.sharing.site_percent < UNLIMITED_PERCENT
        if has_site_share and tracks_site_shares(self.entry_version):
            return self.get_register("first_shared_interval")
        return math.inf

    def advance_time(self, time_ms: int) -> None:
        settings = self.configuration
        advance_log_time(
            self.register_array,
            time_ms,
            settings.admission_window_seconds,
            settings.refusal_retention_seconds,
            settings.retention_seconds,
        )
        self.lines.log_time_ms = time_ms
        self.lines.first_unfinished_interval = compute_first_unfinished_interval(
            self.register_array
        )
        shared_time_ms = time_ms + round(3_600_000 * settings.sharing.beyond_hours)
        self._set_register("first_shared_interval", shared_time_ms // INTERVAL_MS + 1)
        if time_ms // INTERVAL_MS > self.lines.current_interval:
            floor_interval = min(
                self.get_register("retention_floor_interval"),
                time_ms // INTERVAL_MS - PAST_INTERVAL_COUNT,
            )
            self.lines.advance_interval(time_ms // INTERVAL_MS, floor_interval)
            self.line_replication.drop_history(floor_interval)

    def _reserve_capacity(self, operation_count: int) -> None:
        if self.streams.reserve_capacity(operation_count):
            self.refresh_arrays()
        if self.unprotected.reserve_capacity(operation_count):
            self.refresh_arrays()
        has_site_share = self.configuration.sharing.site_percent < UNLIMITED_PERCENT
        if has_site_share and self.lines.reserve_site_rows(operation_count):
            self.refresh_arrays()
        self.reserve_outputs(operation_count)

    def _apply_directive(self, directive: Directive) -> None:
        if not self.recovery.permits_directive(directive.kind):
            return
        if directive.page_key is not None:
            self.last_resends[directive.region] = directive
        if directive.kind == Kind.RESEND_TOTALS:
            send_messages(
                self.arrays, directive.region, view_records(directive.keys, MESSAGE_DTYPE)
            )
        elif directive.kind == Kind.PROBE_STREAMS:
            send_change_markers(self.arrays)
        elif directive.kind == Kind.CONFIRM_LOG:
            self.recovery.cold_region_count = 0
        else:
            keys = view_records(directive.keys, KEY_DTYPE)
            apply_directives(self.arrays, directive.kind, directive.region, keys)

    def _resume_messages(self, resumption: Resumption) -> None:
        streams, peer = self.streams, resumption.peer
        if resumption.epochs == streams.get_epochs(peer):
            # A sequence is missing if its chunk has halted the stream.
            units, terms = streams.deferred_units[peer], streams.get_received_terms(peer)
            data = b"".join([units.pop(sequence, b"") for sequence in resumption.sequences])
            streams.set_received_terms(peer, b"")
            apply_messages(self.arrays, peer, view_records(data, MESSAGE_DTYPE))
            streams.set_received_terms(peer, terms)

    def _apply_chunk(self, chunk: Chunk, deferred_sequences: list[int] | None) -> None:
        streams, peer = self.streams, chunk.sender
        self.recovery.adopt_epoch(peer, chunk.epochs[0])
        if chunk.epochs != streams.get_epochs(peer) or peer in streams.halted_regions:
            return
        acknowledged_sequence, next_sequence, received_sequence = streams.get_positions(peer)
        # The peer has seen more than this log holds, so this log has lost committed entries.
        if chunk.exceeds_positions(next_sequence, received_sequence):
            self.recovery.halt(peer)
            return
        if chunk.received_sequence > acknowledged_sequence:
            streams.trim_outbox(peer, chunk.received_sequence)
        if protects_outcomes(self.entry_version):
            applied_sequence = min(chunk.applied_sequence, next_sequence)
            self.unprotected.record_applied_sequence(peer, applied_sequence)
        if chunk.first_sequence <= received_sequence < chunk.end_sequence:
            data = chunk.get_messages_from(received_sequence)
            messages = view_records(data, MESSAGE_DTYPE)
            if not receive_messages(self.arrays, peer, messages, np.uint64(chunk.running_hash)):
                streams.halted_regions.add(peer)
                return
            # Line fragments take effect on receipt, so none is ever deferred.
            if not self.line_replication.receive_messages(
                peer, data, len(streams.epochs), self.recovery.restoring_mask
            ):
                streams.halted_regions.add(peer)
                return
            if deferred_sequences:
                terms = streams.get_received_terms(peer)
                first_sequence = received_sequence - len(terms) // MESSAGE_SIZE
                indexes = [sequence - first_sequence for sequence in deferred_sequences]
                remainder, units = split_units(terms + data, indexes)
                streams.set_received_terms(peer, b"")
                streams.deferred_units[peer].update(zip(deferred_sequences, units, strict=True))
                messages = view_records(remainder, MESSAGE_DTYPE)
            apply_messages(self.arrays, peer, messages)
