"""The leader's interface to the rows that only sealed files have."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.native.buffers import copy_to_array, create_sparse_array
from cerise.native.reference import create_reference
from cerise.native.stages import Stage
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, Records, create_responses
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold import layout, messages, reads, requests
from cerise.reservations.leader.cold.layout import Cold, DeferredMessages, RowReads, WaitingRequests
from cerise.reservations.leader.cold.prefetch import Prefetcher, prefetch_rows
from cerise.reservations.leader.cold.reader import RowReader, create_sparse_grid
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.checkpoints import ENCODED_KINDS
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.shift_store import compute_warm_timestamp
from cerise.reservations.table.residency import refresh_rows

# A participant reads its own rows, and defers a bounded number of messages meanwhile. So only this
# many delayed cancellations may await a reachable region.
_MAX_UNRELEASED_COUNT = 6144
# An entry has about 5 sealed rows at the rated load.
MIN_LOOKAHEAD_KEY_COUNT = 16
_MAX_WAITING_COUNT = layout.QUEUE_KIND_COUNT * layout.MAX_WAITING_COUNT


class _ReadOnlyGroup(NamedTuple):
    """Requests, their rows as of `read_timestamp`, and the index of each row's request."""

    requests: Records
    rows: Records
    indexes: Records
    read_timestamp: int


def create_cold_arrays(row_reads: RowReads, max_wait_seconds: float) -> Cold:
    header = np.zeros(1, layout.COLD_HEADER_DTYPE)
    header["max_wait_seconds"], header["warm_period"] = max_wait_seconds, -compute_warm_timestamp(0)
    header["min_staged_count"] = MIN_LOOKAHEAD_KEY_COUNT
    read_only_row_count = layout.MAX_OPERATION_ROW_COUNT * layout.MAX_READ_ONLY_COUNT
    queue_keys = create_sparse_grid(layout.SITE_QUEUE_SHAPE, np.int64)
    waiting = WaitingRequests(
        np.zeros(1, layout.REQUESTS_HEADER_DTYPE),
        create_sparse_array(_MAX_WAITING_COUNT, layout.WAITING_DTYPE),
        queue_keys,
        create_sparse_array(queue_keys.size, layout.SITE_QUEUE_DTYPE),
        np.empty(layout.MAX_READ_ONLY_COUNT, REQUEST_DTYPE),
        np.empty(read_only_row_count, ROW_DTYPE),
        np.empty(read_only_row_count, np.int64),
        np.empty(_MAX_UNRELEASED_COUNT, ROW_DTYPE),
        np.empty(_MAX_UNRELEASED_COUNT),
    )
    deferred = DeferredMessages(
        np.zeros(MAX_REGION_COUNT, layout.UNIT_RANGE_DTYPE),
        create_sparse_grid((MAX_REGION_COUNT, layout.MAX_UNIT_COUNT), layout.UNIT_DTYPE),
        # A unit has at most two keys, so half of the slots stay empty.
        create_sparse_grid(
            (MAX_REGION_COUNT, 4 * layout.MAX_UNIT_COUNT), layout.DEFERRED_KEY_DTYPE
        ),
    )
    attached_rows = np.empty(layout.MAX_ENTRY_ROW_COUNT, ROW_DTYPE)
    prefetch_keys = np.empty((MAX_REGION_COUNT, layout.MAX_PREFETCH_KEY_COUNT), KEY_DTYPE)
    counts = np.zeros((3, MAX_REGION_COUNT), np.int64)
    return create_reference(
        Cold(header, row_reads, attached_rows, waiting, deferred, prefetch_keys, *counts)
    )


class ColdRows:
    """Owns the `arrays` that the leader's proposals pass through, and does their periodic work.

    While its replica leads, every delayed request is answered, resumed or rejected.
    """

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        reader: RowReader,
        send_responses: Callable[[Records], None],
        max_wait_seconds: float,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._reader = reader
        self._send_responses = send_responses
        self.arrays = create_cold_arrays(reader.reads, max_wait_seconds)
        self._header = self.arrays.header[0]
        self._header["read_budget"] = host.get_read_budget()
        self._requests_header = self.arrays.requests.header[0]
        self._commands: list[LeaderCommand] = []
        self._is_closed = False
        prefetcher = create_reference(Prefetcher(self.arrays, machine.arrays))
        self.prefetch_stage = Stage(prefetch_rows, prefetcher)
        reader.set_files(machine.store.file_set)
        reader.set_completion_handler(raft.request_proposal)
        machine.store.handle_new_files = reader.set_files

    @property
    def has_commands(self) -> bool:
        return bool(self._commands)

    def reset_stream(self, peer: int) -> None:
        """Start from the replicated state of the stream from `peer`."""
        streams, size = self._machine.streams, layout.UNIT_DTYPE.itemsize
        data_by_sequence = streams.get_deferred_units(peer)
        data = b"".join(unit.rjust(size, b"\0") for unit in data_by_sequence.values())
        units = copy_to_array(data).view(layout.UNIT_DTYPE)
        units["sequence"] = list(data_by_sequence)
        messages.load_units(self.arrays, peer, units)
        options = streams.get_received_options(peer).ljust(MESSAGE_DTYPE.itemsize, b"\0")
        self.arrays.messages.ranges["options"][peer] = np.frombuffer(options, MESSAGE_DTYPE)[0]

    def exchange_commands(self, commands: list[LeaderCommand]) -> list[LeaderCommand]:
        """Take new `commands`. Return those, new or earlier, that can enter the log now.

        Call it between `begin_entry` and `end_entry`. Only those of a resend keep their order.
        """
        candidates, self._commands, ready = self._commands + commands, [], []
        is_resend_delayed = False
        for command in candidates:
            is_resend = command.epochs is not None
            if not (is_resend and is_resend_delayed) and self._attach_rows(command):
                ready.append(command)
            else:
                self._commands.append(command)
                is_resend_delayed |= is_resend
        return ready

    def handle_tick(self) -> None:
        """Do what `run_cold_timers` leaves to Python: answer reads, and retry commands."""
        self._header["read_budget"] = self._host.get_read_budget()
        self._reader.report_failed_files()
        if self._requests_header["read_only_count"]:
            self._start_read_index()
        if self._commands:
            self._raft.request_proposal()

    def close(self) -> None:
        """Drop all requests. The gateways send them to the next leader."""
        self._is_closed = True
        self._machine.store.handle_new_files = None
        self._reader.set_completion_handler(None)
        self._reader.set_files(FileSet())

    def _attach_rows(self, command: LeaderCommand) -> bool:
        if command.kind in (Kind.RESEND_TOTALS, Kind.FINISH_RESEND, *ENCODED_KINDS):
            return True
        machine, keys = self._machine, copy_to_array(command.keys).view(KEY_DTYPE)
        source = machine.region if command.kind == Kind.RESEND_AS_SOURCE else command.region
        return reads.attach_key_rows(self.arrays, machine.arrays, keys, source)

    def _reject_requests(self, rejected: Records) -> None:
        if len(rejected) > 0:
            region = self._machine.region
            self._send_responses(
                create_responses(rejected, region, Status.REJECTED, Reason.OVERLOADED)
            )

    def _start_read_index(self) -> None:
        waiting, counts = self.arrays.requests, self._requests_header
        group = _ReadOnlyGroup(
            waiting.read_only_requests[: counts["read_only_count"]].copy(),
            waiting.read_only_rows[: counts["read_only_row_count"]].copy(),
            waiting.read_only_indexes[: counts["read_only_row_count"]].copy(),
            int(counts["read_only_timestamp"]),
        )
        counts["read_only_count"] = counts["read_only_row_count"] = 0
        self._raft.request_read(partial(self._serve_reads, group))

    def _serve_reads(self, group: _ReadOnlyGroup, is_current: bool) -> None:
        """Answer the requests that still change nothing, and queue the others for the log."""
        if self._is_closed:
            return
        if not is_current:
            self._reject_requests(group.requests)
            return
        machine, (records, rows, indexes, read_timestamp) = self._machine, group
        marks = np.zeros(len(records), np.bool_)
        is_recovered = machine.streams.get_own_epoch() == self._raft.epoch
        if is_recovered and refresh_rows(machine.table, rows, read_timestamp):
            requests.mark_read_only(machine.arrays, records, rows, indexes, marks)
        if not marks.all():
            others, now = records.compress(~marks), self._host.get_monotonic_seconds()
            self._reject_requests(others[: requests.requeue_requests(self.arrays, others, now)])
            self._raft.request_proposal()
        if marks.any():
            responses = machine.serve_reads(records.compress(marks), rows.compress(marks[indexes]))
            self._send_responses(responses)
