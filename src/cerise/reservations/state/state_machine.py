"""A region's replicated state, and how a committed batch changes it.

Applying reads nothing but the batch and its log time, so every replica reaches the same state.
"""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import (
    accepts_at_hold_time,
    answers_after_commit,
    applies_version_7_rules,
    detects_rollbacks,
    resends_incrementally,
    stores_line_changes_at_peers,
    tracks_site_shares,
)
from cerise.native.buffers import copy_to_array, create_sparse_array
from cerise.native.reference import create_reference, update_reference
from cerise.native.stages import NO_DATA, OK, Stage, StageTable, is_stage_bound
from cerise.protocol.codes import (
    INTERVAL_MS,
    NO_REGION,
    SINK_COUNTER_BASE,
    TIMESTAMP_COUNTER_BITS,
    Flag,
    Kind,
    Status,
)
from cerise.protocol.control import ChangeResult
from cerise.protocol.records import (
    RESPONSE_DTYPE,
    Records,
    join_records,
    view_bytes,
    view_records,
)
from cerise.reservations.apply.chunks import CONTRADICTED, receive_chunk
from cerise.reservations.apply.commands import apply_commands
from cerise.reservations.apply.entries import (
    CONTROL_DTYPE,
    Applier,
    Cause,
    Rule,
    apply_entry,
    apply_received_messages,
    load_rows,
    resume_messages,
    set_peers,
    sweep_outcomes,
)
from cerise.reservations.apply.messages import apply_messages
from cerise.reservations.apply.requests import apply_requests
from cerise.reservations.apply.room import Shortage, find_shortages, lacks_rows
from cerise.reservations.entry.layout import (
    ENTRY_MARKER,
    EPOCHS_DTYPE,
    MAX_ENTRY_RECORD_COUNT,
    OPERATIONS_PER_RECORD,
)
from cerise.reservations.legacy.inheritance import inherit_holds
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
)
from cerise.reservations.recovery import watermarks
from cerise.reservations.recovery.markers import send_change_markers
from cerise.reservations.recovery.phases import UNCONFIRM_KIND, Recovery
from cerise.reservations.recovery.rebuilding import send_messages
from cerise.reservations.state.batch import (
    READ_TIMESTAMP_SIZE,
    Batch,
    Chunk,
    Configuration,
    LeaderCommand,
)
from cerise.reservations.state.checkpoints import CHECKPOINT_KIND, Checkpoints
from cerise.reservations.state.entry_codec import create_chunk_record
from cerise.reservations.state.hints import load_hints
from cerise.reservations.state.line_replication import LineReplication
from cerise.reservations.state.lines import OwnedLines
from cerise.reservations.state.outcome_queue import UnprotectedOutcomes
from cerise.reservations.state.recounting import recount_counters, recount_site_usage
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.routing import create_routing
from cerise.reservations.state.site_row_buffer import SiteRowBuffer
from cerise.reservations.state.streams import Streams
from cerise.reservations.state.usage_corrections import apply_correction
from cerise.reservations.state.usage_counts import UsageCounts
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.shift_store import (
    FrozenTable,
    ShiftStore,
    compute_warm_timestamp,
)
from cerise.reservations.store.table_pool import create_table
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.clock import advance_log_time
from cerise.reservations.table.layout import (
    OUTPUT_COUNTS_DTYPE,
    PAST_INTERVAL_COUNT,
    REGISTERS_DTYPE,
    STATUS_CHANGE_DTYPE,
    Outputs,
    State,
)
from cerise.reservations.table.scanning import Selection, create_direction_masks
from cerise.reservations.transitions.replacement import pair_replacements

_REGISTER_INDEXES = {name: field[1] // 8 for name, field in (REGISTERS_DTYPE.fields or {}).items()}


_MIN_OUTPUT_CAPACITY = OPERATIONS_PER_RECORD * MAX_ENTRY_RECORD_COUNT
_ENTRY_BUFFER_SIZE = 4 << 20
_MESSAGE_BUFFER_COUNT = 1025
# Two seconds of 250,000 requests a second. They are taken every 50 ms.
_MAX_STATUS_CHANGE_COUNT = 2**19
_NO_SEQUENCES = np.empty(0, np.int64)
_NO_PEER = bytes([NO_REGION])


def _create_outputs(
    status_changes: tuple[Records, Records],
    gateway_count: int,
    capacity: int = _MIN_OUTPUT_CAPACITY,
) -> Outputs:
    responses = create_sparse_array((gateway_count + 1) * capacity, RESPONSE_DTYPE)
    return Outputs(
        responses[capacity:].reshape(gateway_count, capacity),
        responses[:capacity],
        np.empty(capacity, KEY_DTYPE),
        np.zeros(gateway_count, np.int64),
        np.zeros(1, OUTPUT_COUNTS_DTYPE),
        *status_changes,
    )


class StateMachine:
    """Kernels take `arrays` or `table`, whose addresses never change.

    Call `refresh_arrays` after replacing any array.
    """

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
        # By peer, the latest command of a resend, from which a new leader continues. Snapshots
        # omit it, because repeating a part of a resend costs only time.
        self.last_resends: dict[int, LeaderCommand] = {}
        self.checkpoints = Checkpoints()
        self.usage_counts = UsageCounts()
        self.site_row_buffer = SiteRowBuffer()
        self.lines = OwnedLines(region, self.streams.get_own_epoch, self.register_array)
        self.line_replication = LineReplication(region, self.lines, self.send_messages)
        # The bound on the messages to one peer that the current entry has reserved room for.
        self._operation_count = 0
        self.store = ShiftStore(np.empty(0, ROW_DTYPE), FileSet())
        self.routing = create_routing(self.configuration, self.line_replication.sink_checks)
        self._status_changes = (
            create_sparse_array(_MAX_STATUS_CHANGE_COUNT, STATUS_CHANGE_DTYPE),
            np.full(1, -1, np.int64),
        )
        self.outputs = _create_outputs(self._status_changes, 0)
        self.recovery = Recovery(self)
        self.arrays = create_reference(self._collect_arrays())
        self.table = create_reference(self.store.table)
        self._control = np.zeros(1, CONTROL_DTYPE)
        self._rules = StageTable(len(Rule))
        # By the name of its Cause, the entries that `try_entry` has left to `apply_batch`.
        self.python_entry_counts: Counter[str] = Counter()
        self.applier = create_reference(
            Applier(
                self.arrays,
                self._control,
                self._rules,
                create_sparse_array(_ENTRY_BUFFER_SIZE, np.uint8),
                np.empty(_MESSAGE_BUFFER_COUNT, MESSAGE_DTYPE),
            )
        )

    def _collect_arrays(self) -> State:
        return State(
            self.register_array,
            self.store.table,
            self.lines.ledger,
            self.routing,
            self.streams.outboxes,
            self.unprotected.queue,
            self.outputs,
        )

    def refresh_arrays(self) -> None:
        update_reference(self.arrays, self._collect_arrays())
        update_reference(self.table, self.store.table)

    @cached_property
    def apply_stage(self) -> Stage:
        """Raft's `apply` stage. It takes no entry before the first `schedule_check`."""
        self._bind_rules()
        return Stage(apply_entry, self.applier)

    def _bind_rules(self) -> None:
        """Load the largest kernels, which a machine that is only read does not need."""
        if not is_stage_bound(self._rules, Rule.REQUESTS):
            self._rules.bind(Rule.REQUESTS, Stage(apply_requests, self.arrays))
            self._rules.bind(Rule.MESSAGES, Stage(apply_messages, self.arrays))
            self._rules.bind(Rule.COMMANDS, Stage(apply_commands, self.arrays))

    @property
    def applied_index(self) -> int:
        """The log index of the last entry. Whoever calls `apply_batch` keeps it current."""
        return int(self._control["applied_index"].item())

    @applied_index.setter
    def applied_index(self, log_index: int) -> None:
        self._control["applied_index"] = log_index

    def schedule_check(self, time_ms: int) -> None:
        """Have the stage leave the first entry with at least the log time `time_ms` to Python."""
        self._control["next_check_time_ms"] = time_ms

    def try_entry(self, payload: bytes, log_index: int, time_ms: int) -> bool:
        """Apply an entry with the stage, or return False if it needs `apply_batch`."""
        # The stage refuses an entry of version 5 at its first byte, so that needs no copy.
        data = copy_to_array(payload) if payload[0] == ENTRY_MARKER else NO_DATA
        try:
            is_applied = self.apply_stage(data, log_index, time_ms) == OK
        finally:
            self.store.raise_read_error()
        if not is_applied:
            self.python_entry_counts[Cause(self._control["cause"].item()).name.lower()] += 1
        return is_applied

    def set_free_row_share(self, share: float) -> None:
        """Have `lacks_rows` keep this share of the live table free."""
        self._control["free_row_share"] = share

    def lacks_rows(self, operation_count: int) -> bool:
        """Return whether the live table must be frozen before `operation_count` operations."""
        return lacks_rows(self.table, operation_count, self._control["free_row_share"].item())

    def needs_spill(self, operation_count: int) -> bool:
        """Return whether an outbox is too full, and a snapshot would move a backlog to a file."""
        is_full = find_shortages(self.arrays, operation_count) & Shortage.OUTBOXES != 0
        return is_full and self.streams.has_long_backlog()

    def set_gateway_count(self, gateway_count: int) -> None:
        """Record answers for this many gateways in `outputs`, which the caller must empty."""
        self.outputs = _create_outputs(self._status_changes, gateway_count)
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

    def select_counter(self, counter: int) -> Selection:
        """Return the selection of the shifts that use a line, or an own interface or sink."""
        masks = create_direction_masks(self.list_members(counter))
        return Selection(direction=counter, direction_masks=masks)

    def get_attested_flag(self, counter: int) -> Flag:
        """Return the flag of the revoked shifts that no longer hold the owned `counter`."""
        directions = self.configuration.directions
        is_import = any(directions[each][1] == self.region for each in self.list_members(counter))
        return Flag.IMPORT_ATTESTED if is_import else Flag.ATTESTED

    def list_members(self, counter: int) -> Sequence[int]:
        """Return the lines by which shifts use an own interface or sink, or else nothing."""
        if counter >= SINK_COUNTER_BASE:
            directions = enumerate(self.configuration.directions)
            return [direction for direction, item in directions if item[1] == self.region]
        interface = self.configuration.list_interfaces(self.region).get(counter)
        return interface.directions if interface else ()

    @property
    def warm_timestamp(self) -> int:
        """Every replica has the rows with a later timestamp in memory, even if they are sealed."""
        return compute_warm_timestamp(self.get_register("timestamp"))

    def get_store_times(self) -> StoreTimes:
        return StoreTimes(*map(self.get_register, StoreTimes._fields))

    def select_pending_shifts(self) -> Records:
        """Return a copy of the region's own undecided shifts."""
        return self.select_own_shifts(1 << Status.PENDING)

    def take_status_changes(self, is_recording: bool) -> Records | None:
        """Return a leader's status changes since the last call, or None if it has lost some.

        Later ones are recorded only if `is_recording`.
        """
        records, counts = self._status_changes
        count, counts[0] = max(counts.item(), 0), 0 if is_recording else -1
        return records[:count].copy() if count <= len(records) else None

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
        table = create_table(len(rows) + 1)
        outputs = _create_outputs(
            self._status_changes, len(self.outputs.responses), len(requests) + 1
        )
        arrays = create_reference(self._collect_arrays()._replace(table=table, outputs=outputs))
        load_rows(arrays, copy_to_array(view_bytes(rows)), 0)
        apply_requests(arrays, copy_to_array(view_bytes(requests)))
        counts = enumerate(outputs.response_counts.tolist())
        return join_records(
            [outputs.responses[index, :count] for index, count in counts], RESPONSE_DTYPE
        )

    def apply_configuration(self, configuration: Configuration) -> None:
        if configuration.revision > self.configuration.revision:
            self.configuration = configuration
            self.routing = create_routing(configuration, self.line_replication.sink_checks)
            self.lines.add_directions(configuration)
            self.streams.add_regions(len(configuration.routes))
            self.recovery.record_configuration(configuration.epochs)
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
        self._bind_rules()
        try:
            return self._apply_steps(batch, time_ms)
        finally:
            self.store.raise_read_error()

    def _apply_steps(self, batch: Batch, time_ms: int) -> list[ChangeResult]:
        operation_count = self.count_operations(batch)
        known_count = len(self.lines.initial_limits_kw)
        self._apply_header(batch, time_ms)
        self._operation_count = operation_count
        self._reserve_capacity(operation_count)
        watermarks.send_due_watermarks(self.arrays)
        load_hints(self.routing.hints, batch.hints, batch.format_version)
        if rows := batch.stored_rows[READ_TIMESTAMP_SIZE:]:
            read_timestamp = int.from_bytes(batch.stored_rows[:READ_TIMESTAMP_SIZE], "little")
            load_rows(self.arrays, copy_to_array(rows), read_timestamp)
        for resumption in batch.resumptions:
            epochs = np.array([resumption.epochs], EPOCHS_DTYPE)[0]
            sequences = np.array(resumption.sequences, np.int64)
            resume_messages(self.applier, resumption.peer, epochs, sequences)
        for chunk in batch.chunks:
            self._apply_chunk(chunk, batch.deferred_sequences.get(chunk.sender))
        self.recovery.finish_messages(time_ms)
        if stores_line_changes_at_peers(batch.format_version):
            self._send_line_settings(list(self.lines.initial_limits_kw)[known_count:])
        for command in batch.commands:
            self._apply_command(command)
        self.recovery.finish_commands()
        sweep_outcomes(self.arrays)
        results = self._apply_changes(batch, time_ms)
        if batch.requests:
            apply_requests(self.arrays, copy_to_array(batch.requests))
        return results

    def _apply_header(self, batch: Batch, time_ms: int) -> None:
        """Adopt the batch's version, configuration, time and epoch."""
        # A copy of the bytes is ten times faster than one of the fields.
        previous_registers = np.frombuffer(self._register_values.tobytes(), REGISTERS_DTYPE)
        known_region_count = len(self.streams.epochs)
        # The batch's own version does not tell which release the previous leader ran.
        inherits_holds = batch.starts_term and not answers_after_commit(self.entry_version)
        first_counted_interval = self._get_first_counted_interval()
        self._set_register("entry_version", batch.format_version)
        known_count, previous = len(self.lines.initial_limits_kw), self.configuration
        if batch.configuration is not None:
            self.apply_configuration(batch.configuration)
        new_counters = list(self.lines.initial_limits_kw)[known_count:]
        if new_counters and not applies_version_7_rules(batch.format_version):
            self.line_replication.resend_settings()
        elif new_counters:
            self.line_replication.confirm_new_counters(new_counters, previous, self.configuration)
        if accepts_at_hold_time(batch.format_version):
            self._set_register("max_vote_delay_ms", self.configuration.max_vote_delay_ms)
        if resends_incrementally(batch.format_version):
            self._set_register("watermark_interval_ms", watermarks.WATERMARK_INTERVAL_MS)
        if inherits_holds:
            inherit_holds(self.arrays)
        self.advance_time(time_ms)
        if self._get_first_counted_interval() < first_counted_interval:
            recount_site_usage(self)
        elif self._get_first_counted_interval() == math.inf:
            self._set_register("site_recount_number", 0)
        for counter in filter(self.list_members, new_counters):
            recount_counters(self, counter, [counter])
        self.recovery.start_entry(
            previous_registers, known_region_count, batch.epoch, self.configuration.epochs
        )
        if batch.is_rolled_back:
            self.recovery.halt()
        peers = copy_to_array(batch.responsive_peers.ljust(MAX_REGION_COUNT, _NO_PEER))
        set_peers(self.arrays, batch.unreachable_mask, peers)

    def _apply_changes(self, batch: Batch, time_ms: int) -> list[ChangeResult]:
        timestamp = time_ms << TIMESTAMP_COUNTER_BITS
        for change, excess in batch.old_refusals:
            self.lines.convert_old_refusal(change, excess, timestamp)
        for change in batch.invalid_changes:
            self.lines.add_refusal(change, INVALID_EXCESS, timestamp)
        self.checkpoints.apply_changes(batch.changes, self.lines.records)
        results = [self.lines.apply_change(change, timestamp) for change in batch.changes]
        if batch.changes:
            self._add_sinks()
        if stores_line_changes_at_peers(batch.format_version):
            self.line_replication.send_updates()
        elif batch.changes and detects_rollbacks(batch.format_version):
            send_change_markers(self.arrays)
        return results

    def _add_sinks(self) -> None:
        """Book the new sinks of the line settings from now on."""
        lines = self.lines
        if counters := lines.add_sinks(sorted(lines.settings.sinks)):
            self.refresh_arrays()
            # Otherwise a sink's terms precede its shifts, also in the stream of their source.
            if lines.settings.unconfirmed_epoch > 0 or self.recovery.restoring_mask != 0:
                recount_counters(self, SINK_COUNTER_BASE, counters)

    def _send_line_settings(self, new_counters: list[int]) -> None:
        self.line_replication.send_receipts()
        self.line_replication.send_updates()
        if self.get_register("rebuilding_mask") & self.get_register("unreported_mask") == 0:
            if new_counters:
                self.line_replication.send_initial_limits(new_counters)
            self.line_replication.send_settings(len(self.streams.epochs))
        elif new_counters:
            self.line_replication.resend_settings()

    def send_messages(self, peer: int, messages: Records) -> None:
        """Append `messages` to the stream of `peer`, beyond those that the entry has room for."""
        message_count = len(messages) + self._operation_count
        if find_shortages(self.arrays, message_count) & Shortage.OUTBOXES:
            self.streams.grow_outboxes(message_count)
            self.refresh_arrays()
        send_messages(self.arrays, peer, messages)

    def _get_first_counted_interval(self) -> float:
        """Return the interval from which site usage must include every shift, or infinity."""
        has_site_share = self.configuration.sharing.site_percent < UNLIMITED_PERCENT
        if has_site_share and tracks_site_shares(self.entry_version):
            return self.get_register("first_shared_interval")
        return math.inf

    def advance_time(self, time_ms: int) -> None:
        advance_log_time(self.register_array, self.routing.settings, time_ms)
        if time_ms // INTERVAL_MS > self.lines.current_interval:
            floor_interval = self.get_schedule_floor(time_ms // INTERVAL_MS)
            self.lines.advance_interval(time_ms // INTERVAL_MS, floor_interval)
            self.line_replication.drop_history(floor_interval)

    def get_schedule_floor(self, current_interval: int) -> int:
        """Return the first interval whose limits and closures are kept."""
        retention_floor = self.get_register("retention_floor_interval")
        return min(retention_floor, current_interval - PAST_INTERVAL_COUNT)

    def _reserve_capacity(self, operation_count: int) -> None:
        shortages = find_shortages(self.arrays, operation_count)
        if shortages & (Shortage.OUTBOXES | Shortage.DEFERRED_MESSAGES):
            self.streams.grow_outboxes(operation_count)
        if shortages & Shortage.OUTCOMES:
            self.unprotected.grow_queue(operation_count)
        if shortages & Shortage.SITE_ROWS:
            self.lines.reserve_site_rows(operation_count)
        if shortages & Shortage.OUTPUTS:
            self.outputs = _create_outputs(
                self._status_changes, len(self.outputs.responses), 2 * operation_count
            )
        if shortages:
            self.refresh_arrays()

    def _apply_command(self, command: LeaderCommand) -> None:
        is_current = command.epochs in (None, self.streams.get_epochs(command.region))
        if not (is_current and self.recovery.permits_command(command.kind)):
            return
        if command.page_key is not None:
            self.last_resends[command.region] = command
        if command.kind == Kind.RESEND_TOTALS:
            send_messages(self.arrays, command.region, view_records(command.keys, MESSAGE_DTYPE))
        elif command.kind == Kind.PROBE_STREAMS:
            send_change_markers(self.arrays)
        elif command.kind == Kind.CONFIRM_LOG:
            self.recovery.confirm_log()
        elif command.kind == UNCONFIRM_KIND:
            self.lines.unconfirm_directions()
        elif command.kind == Kind.DEFER_RECOUNTS:
            self._set_register("defers_recounts", 1)
        elif command.kind == Kind.PAIR_SHIFTS:
            keys = copy_to_array(command.keys).view(KEY_DTYPE)
            pair_replacements(self.arrays, keys, command.region)
        elif command.kind == CHECKPOINT_KIND:
            self.checkpoints.apply_command(command)
        elif command.kind == Kind.CORRECT_USAGE:
            apply_correction(self, command.keys, self._operation_count)
        else:
            keys = copy_to_array(command.keys)
            apply_commands(self.arrays, keys, int(command.kind), command.region)

    def _apply_chunk(self, chunk: Chunk, deferred_sequences: list[int] | None) -> None:
        peer, data = chunk.sender, copy_to_array(chunk.messages)
        self.recovery.adopt_epoch(peer, chunk.epochs[0])
        new_size = receive_chunk(self.arrays, peer, create_chunk_record(chunk), data)
        if new_size == CONTRADICTED:
            self.recovery.halt(peer)
        if new_size <= 0:
            return
        data, region_count = data[-new_size:], len(self.streams.epochs)
        # Line fragments take effect on receipt, so none is ever deferred.
        if self.line_replication.receive_messages(
            peer, data.data, region_count, self.recovery.restoring_mask
        ):
            if self.recovery.restoring_mask != 0:
                self._add_sinks()
            deferrals = (
                np.array(deferred_sequences, np.int64) if deferred_sequences else _NO_SEQUENCES
            )
            apply_received_messages(self.applier, peer, data, deferrals)
        else:
            self.streams.set_halted(peer, True)
