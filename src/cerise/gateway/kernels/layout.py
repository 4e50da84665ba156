"""The dispatcher's state: one record, so that a call has one array to unbox.

Each admitted request gets the next sequence number whose slot is free. The low bits of that number
are its slot, and the low 32 are its tag at the leader. Sequence order is therefore arrival order.
Most of the record is never touched, and so takes no memory.
"""

from enum import IntEnum
from typing import Any

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.kernels.window import WINDOW_DTYPE
from cerise.protocol.health import LATENCY_BOUNDS_SECONDS
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE
from cerise.protocol.wire import FRAME_HEADER, PROTOCOL_VERSION, SiteFrame
from cerise.transport.batch.segments import SEGMENT_DTYPE

# The record of STATE_DTYPE, one of its elements, and an array of 32-bit words.
State = Any
Record = Any
Words = Any

SLOT_COUNT = 1 << 18
SLOT_MASK = SLOT_COUNT - 1
TAG_MASK = (1 << 32) - 1
# Above what admission permits. It keeps the search for a free slot short.
MAX_OPEN_COUNT = SLOT_COUNT * 7 // 8
# One for each connection, and for each open request whose connection has closed.
_SENDER_COUNT = 2 * SLOT_COUNT
# One step can answer every open request, and reject all that one poll has read.
MAX_RESPONSE_COUNT = 1 << 20
BUDGET_SET_BITS, BUDGET_WAY_COUNT = 12, 4
EXPIRED_INDEX_BITS = 20
NO_LEADER = -1
MAX_ANNOUNCEMENT_SIZE = 32
_MAX_REVOCATION_SIZE = 256 * RESPONSE_DTYPE.itemsize

HEADER_WORD_COUNT = FRAME_HEADER.size // 4
REQUEST_WORD_COUNT = REQUEST_DTYPE.itemsize // 4
RESPONSE_WORD_COUNT = RESPONSE_DTYPE.itemsize // 4
ID_WORD_COUNT = 4


def _get_offset(name: str, dtype: Any = RESPONSE_DTYPE) -> int:
    return int(dtype.fields[name][1])


# Byte offsets. A forwarded request and an answer have the same first fields, up to the tag. A
# client's record has its own tag where those have the site key.
SITE_KEY_WORD = _get_offset("site_key") // 4
TAG_WORD = _get_offset("tag") // 4
KIND_OFFSET = _get_offset("kind")
REASON_OFFSET = _get_offset("reason")
STATUS_OFFSET = _get_offset("status")
FLAGS_OFFSET = _get_offset("flags")
ROUTE_OFFSET = _get_offset("route")
VALIDATION_ERROR_OFFSET = _get_offset("validation_error")
# The two bytes before it, in the word after the tag, are set by the replica.
OPTIONS_OFFSET = _get_offset("max_delay_intervals", REQUEST_DTYPE)
ROUTE_MASK_OFFSET = _get_offset("route_mask", REQUEST_DTYPE)

# The second word of a frame's header.
REQUESTS_HEADER, FLEXIBLE_REQUESTS_HEADER, RESPONSES_HEADER, RECEIPT_HEADER = (
    PROTOCOL_VERSION << 16 | kind
    for kind in (
        SiteFrame.REQUESTS,
        SiteFrame.FLEXIBLE_REQUESTS,
        SiteFrame.ANSWERS,
        SiteFrame.RECEIPT,
    )
)

PING_HEADER, CAPACITY_HEADER = (
    PROTOCOL_VERSION << 16 | kind for kind in (SiteFrame.PING, SiteFrame.CAPACITY)
)


class RepeatOrigin(IntEnum):
    """Why a request reached the gateway or the leader more than once."""

    # The site repeated it after its deadline, and it waits for the first copy's answer.
    MERGED = 0
    # The site repeated it after its deadline, and it was sent.
    SITE = 1
    LEADER_CHANGE = 2
    # The leader asked for a repeat, or its rejection did not hold for another copy.
    LEADER = 3


_REQUEST_DTYPE = np.dtype(
    [
        ("arrival_time", "<f8"),
        # When to send it again, or infinity.
        ("repeat_time", "<f8"),
        # Its sequence number if it has expired and the leader still owes its answer, or 0. That
        # answer is for the request with `successor_sequence`, if this is open and merged.
        ("expired_sequence", "<i8"),
        ("successor_sequence", "<i8"),
        # The sender's `generation` and the state's `leader_number` when it expired.
        ("sender_generation", "<u4"),
        ("leader_number", "<u4"),
        ("sender_index", "<i4"),
        ("client_tag", "<u4"),
        # The number of leaders that it was sent to, and of repeats that it was given.
        ("send_count", "<u2"),
        ("repeat_count", "<u2"),
        # Whether it was repeated although the previous copy may have taken effect.
        ("has_other_copy", "?"),
        ("has_cancelling_response", "?"),
        # Whether it was not sent, because it repeats an expired request.
        ("is_merged", "?"),
        # Whether the slot is in `repeat_slots`. This outlives the request.
        ("is_listed", "?"),
    ],
    align=True,
)
SENDER_DTYPE = np.dtype(
    [
        # When the sender last got an answer or a receipt, or had no open request.
        ("quiet_start_time", "<f8"),
        # When a busy gateway must write its pending answers, although it has other open requests.
        ("write_deadline", "<f8"),
        ("pause_start_time", "<f8"),
        ("pause_end_time", "<f8"),
        # When it was last rejected for ignoring its pause, and its reads were suspended.
        ("violation_time", "<f8"),
        # Until when it counts as careless.
        ("careless_end_time", "<f8"),
        # One request that was rejected with a long pause, and until when its return is awaited.
        ("sample_end_time", "<f8"),
        ("sample_key", "<i8"),
        # The highest tag that began a rejected frame, or -1.
        ("rejected_tag", "<i8"),
        ("site_key", "<u4"),
        # The number of senders that have had this record.
        ("generation", "<u4"),
        # The connection's socket, or NO_DESCRIPTOR.
        ("descriptor", "<i4"),
        ("open_count", "<i4"),
        # Its number of `answers`, and then the word of `output_words` at which the next goes.
        ("response_count", "<i4"),
        ("output_position", "<i4"),
        # The highest priority that the pause covers.
        ("pause_priority", "i1"),
        ("has_receipts", "?"),
        ("can_suspend", "?"),
        # Whether it has had an answer since the outputs were last collected.
        ("has_new_response", "?"),
        # Whether the index is in `slow_senders`. This outlives the sender.
        ("is_listed", "?"),
    ],
    align=True,
)
_OPERATOR_DTYPE = np.dtype(
    [
        # Exponentially decaying counts of admitted requests.
        ("usage", "<f8"),
        ("urgent_usage", "<f8"),
        # The operator's last pause.
        ("pause_start_time", "<f8"),
        ("pause_seconds", "<f8"),
    ]
)
# `full_time` is when the site's token bucket will be full again.
_BUDGET_DTYPE = np.dtype([("site_key", "<i8"), ("full_time", "<f8")])

STATE_DTYPE = np.dtype(
    [
        # Settings.
        ("receipt_seconds", "<f8"),
        ("early_seconds", "<f8"),
        ("timeout_seconds", "<f8"),
        ("budget_seconds", "<f8"),
        ("flush_interval_seconds", "<f8"),
        ("max_coalescing_seconds", "<f8"),
        # No answer waits for later ones beyond this age of its request.
        ("max_deferral_age_seconds", "<f8"),
        ("window", WINDOW_DTYPE),
        # The leader's destination or NO_LEADER, a count of its changes, and its last frame's time.
        ("leader_destination", "<i8"),
        ("leader_number", "<i8"),
        ("leader_time", "<f8"),
        # Its last LEADERSHIP frame that Python has seen, and until when Python needs no repetition.
        ("announcement", "u1", (MAX_ANNOUNCEMENT_SIZE,)),
        ("announcement_size", "<i8"),
        ("announcement_end_time", "<f8"),
        # The admitted requests that wait for the next frame. Sites are not read until the time.
        ("queued_count", "<i8"),
        ("input_pause_end_time", "<f8"),
        # Until this time, the sites' writes have exceeded their rate, and answers wait.
        ("coalescing_end_time", "<f8"),
        # When `handle_deadlines` next has work.
        ("tick_time", "<f8"),
        # The leader's revocation records that Python has yet to take. The step returns to Python
        # at `revocation_time`, which new records set no earlier than the time after it.
        ("revocation_bytes", "u1", (_MAX_REVOCATION_SIZE,)),
        ("revocation_size", "<i8"),
        ("revocation_time", "<f8"),
        ("min_revocation_time", "<f8"),
        # No request can be merged after this.
        ("merge_end_time", "<f8"),
        # The outputs that `collect_outputs` has yet to return.
        ("response_count", "<i8"),
        ("answered_sender_count", "<i8"),
        ("newly_answered_sender_count", "<i8"),
        ("segment_count", "<i8"),
        ("output_word_count", "<i8"),
        # The results of the ANSWERS frame in progress.
        ("timely_count", "<i8"),
        # The latency of its last decision for an expired request or 0, and how many such decisions
        # a merged repeat has taken.
        ("expired_latency_seconds", "<f8"),
        ("merged_count", "<i8"),
        ("call_latency_seconds", "<f8"),
        # Each cursor is the first sequence number that has not reached its stage.
        ("next_sequence", "<i8"),
        ("send_cursor", "<i8"),
        ("receipt_cursor", "<i8"),
        ("early_cursor", "<i8"),
        ("timeout_cursor", "<i8"),
        ("open_count", "<i8"),
        ("repeat_count", "<i8"),
        ("slow_sender_count", "<i8"),
        ("usage_decay_time", "<f8"),
        ("max_usage", "<f8"),
        # Until this time, the gateway counts as shedding load.
        ("shedding_end_time", "<f8"),
        # Decaying counts of reads, and of those from connections that ignore their pauses.
        ("read_count", "<f8"),
        ("careless_read_count", "<f8"),
        # No site's budget is empty after this.
        ("blocked_end_time", "<f8"),
        # Statistics. The last latency bucket has no upper bound.
        ("receipt_count", "<i8"),
        ("shed_count", "<i8"),
        ("repeat_counts", "<i8", (len(RepeatOrigin),)),
        ("latency_sum_seconds", "<f8"),
        ("latency_counts", "<i8", (len(LATENCY_BOUNDS_SECONDS) + 1,)),
        ("status_counts", "<i8", (256,)),
        # Of rejections, shed ones included, and of refused reservations.
        ("reason_counts", "<i8", (256,)),
        # An answer of this gateway, without the request's fields, status and reason.
        ("response_template", "<u4", (RESPONSE_WORD_COUNT,)),
        ("operators", _OPERATOR_DTYPE, (MAX_OPERATOR_COUNT,)),
        ("budgets", _BUDGET_DTYPE, (BUDGET_WAY_COUNT << BUDGET_SET_BITS,)),
        # By a hash of the sender and its tag, the slot of the last such request that expired.
        ("expired_slots", "<i4", (1 << EXPIRED_INDEX_BITS,)),
        # By slot. The sequence number of a free slot is 0.
        ("sequences", "<i8", (SLOT_COUNT,)),
        ("requests", _REQUEST_DTYPE, (SLOT_COUNT,)),
        ("forwarded_records", "<u4", (SLOT_COUNT, REQUEST_WORD_COUNT)),
        ("cancelling_responses", "<u4", (SLOT_COUNT, RESPONSE_WORD_COUNT)),
        ("repeat_slots", "<i4", (SLOT_COUNT,)),
        ("senders", SENDER_DTYPE, (_SENDER_COUNT,)),
        ("slow_senders", "<i4", (_SENDER_COUNT,)),
        # The pending answers in the order in which they arose, and their senders.
        ("responses", "<u4", (MAX_RESPONSE_COUNT, RESPONSE_WORD_COUNT)),
        ("response_senders", "<i4", (MAX_RESPONSE_COUNT,)),
        ("answered_senders", "<i4", (_SENDER_COUNT,)),
        # The pending frames for senders. An empty segment asks to suspend its owner's reads.
        ("segments", SEGMENT_DTYPE, (2 * _SENDER_COUNT,)),
        (
            "output_words",
            "<u4",
            (MAX_RESPONSE_COUNT * (RESPONSE_WORD_COUNT + 2 * HEADER_WORD_COUNT),),
        ),
    ]
)
