"""What a leader keeps for its term. None of it is replicated.

After a change of leader, the gateways repeat their unanswered requests.
"""

from enum import IntEnum
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_REGION_COUNT
from cerise.native.buffers import copy_to_array, create_sparse_array
from cerise.native.frames import FrameQueue
from cerise.native.registers import Registers, define_registers, view_as_record
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.records import KEY_FIELDS, REQUEST_DTYPE, RESPONSE_DTYPE, Records
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, Leadership
from cerise.raft.shared import SharedArrays
from cerise.reservations.leader.cold.layout import MAX_WAITING_COUNT, QUEUE_KIND_COUNT
from cerise.reservations.leader.stages.queues import RecordQueue, create_queue
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.statistics import Statistics
from cerise.reservations.table.layout import State

# Beyond this many queued and proposed requests, a leader rejects every kind.
MAX_UNAPPLIED_COUNT = 2**17
# The requests and messages of one entry, which take about 2 ms to apply.
MAX_RECORD_COUNT = 4096
# Requests from the search queue may exceed that by this many.
MAX_SEARCH_COUNT = 1024
NO_COPY = -1
_SLOT_COUNT = 2**16
_COPY_COUNT = 2**16
# Released copies enter the queue even if it is full.
_REQUEST_CAPACITY = MAX_UNAPPLIED_COUNT + MAX_REQUESTS_PER_FRAME + _COPY_COUNT
_MAX_SLOW_REQUEST_COUNT = 64
_SITE_HASH_COUNT = 2**14
_OPERATOR_INDEX_COUNT = 2 ** (32 - SITE_INDEX_BITS)

_QUEUED_REQUEST_DTYPE = np.dtype([*REQUEST_DTYPE.descr, ("arrival_seconds", "<f8")])
_SEARCH_DTYPE = np.dtype([*REQUEST_DTYPE.descr, ("expiry_seconds", "<f8"), ("work_ns", "<i8")])
# An entry with requests. `arrival_seconds` is that of its oldest new one.
_PROPOSAL_DTYPE = np.dtype([("arrival_seconds", "<f8"), ("closing_seconds", "<f8")])
# `outcome_timestamp` is the `previous_timestamp` of the release that the response shows, which had
# `outcome_index` in its queue.
_WITHHELD_DTYPE = np.dtype(
    [
        *RESPONSE_DTYPE.descr,
        ("expiry_seconds", "<f8"),
        ("outcome_timestamp", "<i8"),
        ("outcome_index", "<i8"),
    ]
)
_DELAYED_DTYPE = np.dtype(
    [*RESPONSE_DTYPE.descr, ("required_index", "<i8"), ("is_revocation", "?")]
)
# `awaited_mask` has a bit for each region whose vote was missing at the last check.
_HOLD_DTYPE = np.dtype(
    [
        *KEY_FIELDS,
        ("awaited_mask", "<u4"),
        ("arrival_seconds", "<f8"),
        # For the log of slow requests.
        ("queue_seconds", "<f4"),
        ("commit_seconds", "<f4"),
        ("recorded_cause", "<i8"),
    ]
)
_SLOW_REQUEST_DTYPE = np.dtype(
    [
        *((name, "<u8") for name in ("id_high", "id_low", "cause", "awaited_mask")),
        *((f"{stage}_seconds", "<f8") for stage in ("queue", "commit", "wait", "tick_gap")),
    ]
)
_COPY_DTYPE = np.dtype(
    [
        ("arrival_seconds", "<f8"),
        # `proposed_count` at its arrival.
        ("entry_count", "<i8"),
        # The next copy of the same request or, in an unused record, the next unused one.
        ("next_index", "<i4"),
        # NO_COPY in an unused record.
        ("slot_index", "<i4"),
        ("tag", "<u4"),
        ("gateway_index", "<u4"),
    ]
)


class SlowCause(IntEnum):
    """What a slow request has waited for. A hold that was recorded for VOTES may still time out."""

    LOG = 1
    VOTES = 2
    TIMEOUT = 3
    PROTECTION = 4


@define_registers
class LeaderRegisters(Registers):
    # The settings. An answer is of use to a gateway for `max_answer_seconds`.
    deadline_seconds: float
    max_wait_seconds: float
    max_answer_seconds: float
    max_release_count: int

    # The rare states, which `LogStatus.refresh` sets. If this Reason is not 0, every request is
    # rejected with it.
    rejection_reason: int
    has_storage: bool
    # The next entries tell the region's own lines to refuse, or record that the log is rolled back.
    is_closed: bool
    is_halted: bool
    # While this is set, only IDs after `lost_id_ceiling_ms` are served.
    is_rolled_back: bool
    lost_id_ceiling_ms: int

    # The cluster version of the next entry, and whether Python must propose it.
    entry_version: int
    has_rare_content: bool
    # This term's entries, and the requests of those that are not applied.
    proposed_count: int
    delivered_count: int
    proposed_request_count: int
    periodic_entry_seconds: float
    is_periodic_entry_due: bool
    # If no other entry has recorded the commit of the last operations by this time, one is due.
    commit_record_deadline_seconds: float

    # How long an entry usually takes from its proposal to its delivery.
    commit_seconds: float

    tick_count: int
    # The time of the last tick, and how long after the one before it that was.
    tick_seconds: float
    tick_gap_seconds: float
    # The slow requests since the last line of the log that found no room in their queue.
    omitted_slow_count: int
    # Python's part of the tick is due at this time. 0 requests it for the next tick.
    python_tick_seconds: float
    # For that part: a bit for each peer that has become unreachable.
    lost_peer_mask: int

    # `commit_records.py` describes these.
    needs_commit_records: bool
    # A recorded commit index of at least this covers every operation applied so far.
    required_index: int
    # The highest `required_index` that a result awaits.
    awaited_index: int
    # The commit index in the last proposed entry, and in the last applied one.
    proposed_index: int
    recorded_index: int

    # The token bucket of `searches.py`.
    search_budget_ns: float
    search_refill_seconds: float
    search_round: int

    # The copies of `repeats.py`: those in use, the records ever used, and the first unused one.
    copy_count: int
    copy_end_index: int
    free_copy_index: int

    # The protected outcomes' `sweep_count` at the last check of the withheld responses.
    sweep_count: int
    # A bit for each gateway that has missed a revocation, because a queue was full.
    incomplete_gateway_mask: int
    # The frame that `frames.py` is filling.
    frame_gateway_index: int
    frame_kind: int
    frame_record_count: int


class Repeats(NamedTuple):
    """The requests that await a response, by the hash of their key, and their copies."""

    slots: Records
    # A bit for each slot, set while that is in use. Unlike the slots, these stay in the cache.
    used_bits: NDArray[np.uint8]
    # By slot, the index of its latest copy.
    copy_indexes: NDArray[np.int32]
    copies: Records
    # The responses for copies, until the current entry's own are sent.
    responses: RecordQueue
    # Scratch: by position in a frame, whether the request has become a copy.
    is_merged: NDArray[np.bool_]


class Searches(NamedTuple):
    """The expensive requests for which the token bucket had too little."""

    queue: RecordQueue
    # By the hash of a site, the last `search_round` in which it had an expensive request.
    site_rounds: NDArray[np.int64]
    # Scratch, by operator index: the queued work, and then the share of the bucket.
    operator_work_ns: NDArray[np.float64]


class Queues(NamedTuple):
    requests: RecordQueue
    proposals: RecordQueue
    # Responses that show an unprotected outcome.
    withheld: RecordQueue
    # Responses and revocations that await a commit record.
    delayed: RecordQueue
    # A hold stays queued for a while after its shift is decided.
    holds: RecordQueue
    # The holds whose timeout is in no entry yet.
    expired_keys: RecordQueue
    slow_requests: RecordQueue
    # Scratch: by region, the latest arrival of a hold that has expired, and one key.
    max_arrivals_seconds: NDArray[np.float64]
    stalled_keys: Records
    # Scratch: the requests of the entry that is being proposed, those to reject, and one response.
    entry_requests: Records
    spare_requests: Records
    rejection: Records


class LeaderState(NamedTuple):
    registers: LeaderRegisters
    queues: Queues
    repeats: Repeats
    searches: Searches
    raft: SharedArrays
    machine: State
    frames: FrameQueue
    statistics: Statistics
    # An encoded `Leadership`, whose time takes 8 bytes.
    announcement: NDArray[np.uint8]


def _create_queues(inherited_hold_count: int) -> Queues:
    request_count = MAX_RECORD_COUNT + MAX_SEARCH_COUNT
    return Queues(
        create_queue(_QUEUED_REQUEST_DTYPE, _REQUEST_CAPACITY),
        create_queue(_PROPOSAL_DTYPE, 2 * _REQUEST_CAPACITY),
        create_queue(_WITHHELD_DTYPE, MAX_UNAPPLIED_COUNT),
        create_queue(_DELAYED_DTYPE, 2 * MAX_UNAPPLIED_COUNT),
        create_queue(_HOLD_DTYPE, 16 * MAX_UNAPPLIED_COUNT + inherited_hold_count),
        create_queue(KEY_DTYPE, MAX_UNAPPLIED_COUNT),
        create_queue(_SLOW_REQUEST_DTYPE, _MAX_SLOW_REQUEST_COUNT),
        np.zeros(MAX_REGION_COUNT),
        np.zeros(1, KEY_DTYPE),
        create_sparse_array(request_count, REQUEST_DTYPE),
        create_sparse_array(
            max(request_count, QUEUE_KIND_COUNT * MAX_WAITING_COUNT), REQUEST_DTYPE
        ),
        np.zeros(1, RESPONSE_DTYPE),
    )


def _create_repeats() -> Repeats:
    return Repeats(
        create_sparse_array(_SLOT_COUNT, REQUEST_DTYPE),
        np.zeros(_SLOT_COUNT // 8, np.uint8),
        create_sparse_array(_SLOT_COUNT, np.int32),
        create_sparse_array(_COPY_COUNT, _COPY_DTYPE),
        create_queue(RESPONSE_DTYPE, 2 * _COPY_COUNT),
        np.zeros(MAX_REQUESTS_PER_FRAME, np.bool_),
    )


def _create_searches() -> Searches:
    site_rounds: Any = create_sparse_array(_SITE_HASH_COUNT, np.int64)
    queue = create_queue(_SEARCH_DTYPE, 2**15)
    return Searches(queue, site_rounds, np.zeros(_OPERATOR_INDEX_COUNT))


def create_state(
    registers: LeaderRegisters,
    raft: SharedArrays,
    machine: State,
    frames: FrameQueue,
    statistics: Statistics,
    inherited_hold_count: int,
) -> LeaderState:
    own_fields = _create_queues(inherited_hold_count), _create_repeats(), _create_searches()
    leadership = Leadership(int(raft.status.epoch), int(raft.status.announced_term), True, 2**63)
    announcement = copy_to_array(msgspec.msgpack.encode(leadership))
    return LeaderState(
        view_as_record(registers), *own_fields, raft, machine, frames, statistics, announcement
    )
