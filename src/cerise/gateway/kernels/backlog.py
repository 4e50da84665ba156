"""The priority of cancellations that a client repeats after a rejection.

If cancellations exceed a region's capacity, their repeats would displace the new ones, which can
still be decided in time, and would prolong the overload until their timeout. So they keep their
priority only for a share of the admitted requests, and otherwise take what capacity is spare. A
cancellation is a repeat if its connection has sent a request with the same or a later tag.
See journal/sustained-overload.md.
"""

from typing import Any

from numba import int64

from cerise.gateway.kernels.checked import compile_checked_subroutine
from cerise.gateway.kernels.layout import KIND_OFFSET, TAG_MASK, State, Words
from cerise.gateway.kernels.merging import has_expired_copy
from cerise.gateway.kernels.outputs import get_byte
from cerise.protocol.codes import Kind
from cerise.protocol.wire import REQUEST_TAG_WORD

# How long after a rejected cancellation its repeat is expected.
_BACKLOG_SECONDS = 2.0
# The credit for each new urgent request that is admitted, and for each other, which has the lower
# priority. After an overload the repeats must fit beside the ordinary load.
_URGENT_CREDIT = 0.03
_ORDINARY_CREDIT = 0.15
# The most credit or debt.
_MAX_CREDIT = 64.0


@compile_checked_subroutine
def is_backlog_frame(
    state: State, sender_index: int, words: Words, record_word_count: int, now: float
) -> bool:
    """Return whether all requests in `words` repeat rejected cancellations.

    A site needs the answer to one whose copy has expired, so that counts as new.
    """
    sender, is_backlog = state.senders[sender_index], now < state.cancellation_backlog_end_time
    for start in range(0, len(words), record_word_count):
        kind, tag = get_byte(words, 4 * start + KIND_OFFSET), int64(words[start + REQUEST_TAG_WORD])
        # Tags wrap around. An acknowledgement may overtake requests with earlier tags.
        is_new = sender.latest_tag < 0 or sender.latest_tag - tag & TAG_MASK > TAG_MASK // 2
        if is_new and kind != Kind.ACKNOWLEDGE_REVOCATION.value:
            sender.latest_tag = tag
        is_backlog = is_backlog and kind == Kind.CANCEL.value and not is_new
        is_backlog = is_backlog and not has_expired_copy(state, sender_index, tag)
    return bool(is_backlog)


@compile_checked_subroutine
def has_room_for_backlog(state: State) -> Any:
    return state.backlog_credit > 0 or state.open_count <= state.window.backlog_limit


@compile_checked_subroutine
def update_backlog_credit(
    state: State, ordinary_count: int, urgent_count: int, is_backlog: bool
) -> None:
    """Account for the admitted requests of a frame."""
    credit = _ORDINARY_CREDIT * ordinary_count
    credit += -urgent_count if is_backlog else _URGENT_CREDIT * urgent_count
    state.backlog_credit = min(max(state.backlog_credit + credit, -_MAX_CREDIT), _MAX_CREDIT)


@compile_checked_subroutine
def expect_backlog(state: State, now: float) -> None:
    """Record that urgent requests were rejected because of the load."""
    state.cancellation_backlog_end_time = now + _BACKLOG_SECONDS
