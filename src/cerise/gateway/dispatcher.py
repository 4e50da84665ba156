"""Batches requests to the leader and gives each exactly one answer within the deadline.

It performs no I/O of its own and takes the time as an argument. The binary protocol and the HTTP
API both submit to it. Python runs once per frame and per batch, never per record.
"""

from collections import deque
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from cerise.gateway.admission import AdmissionControl
from cerise.gateway.metrics import AnswerStatistics
from cerise.gateway.request_table import (
    CAPACITY,
    RequestTable,
    Slots,
    create_rejections,
)
from cerise.protocol.codes import SITE_INDEX_BITS, Defect, Flag, Reason, Status
from cerise.protocol.records import ANSWER_DTYPE, Records, create_answers
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME
from cerise.protocol.wire import ANSWER_RECORD, REQUEST_RECORD

# How often the owner calls `handle_tick`.
TICK_SECONDS = 0.005
# Covers one tick, the wait for a flush and the time that an answer spends in sockets.
_DEADLINE_MARGIN_SECONDS = 0.015
# The leader pays for every frame, so small batches are spaced. A lone request leaves at once.
# The interval grows with the region's gateways, which bounds their frames per second together.
_FLUSH_INTERVAL_SECONDS_PER_GATEWAY = 0.0003
_MIN_FLUSH_INTERVAL_SECONDS = 0.0005
_MAX_FLUSH_INTERVAL_SECONDS = 0.005
# A batch that holds this many requests for each second of the interval does not wait.
_FULL_BATCH_RATE = 100_000
# A slower answer lowers the admission limit before any request misses the deadline.
_CONGESTED_DEADLINE_SHARE = 0.6
# A `cancelling` answer is already durable, so it waits only this long for `cancelled`. A request
# waits no longer for a leader, because the rest of the deadline is too short for a decision.
_EARLY_DEADLINE_SHARE = 0.75
# Up to this size, finding that all senders differ is cheaper than sorting by sender.
_SMALL_BATCH_SIZE = 128
_SITE_KEY_MASK = (1 << 32) - 1
_MAX_SENDER_NUMBER = (1 << 31) - 1
_REQUEST_SIZE = REQUEST_RECORD.size
_ANSWER_SIZE = ANSWER_RECORD.size
_STATUS_OFFSET = ANSWER_DTYPE.fields["status"][1]  # type: ignore[index]
# The statuses that are forwarded without a further check.
_DECISIONS = bytes(set(Status) - {Status.PENDING, Status.CANCELLING, Status.REJECTED})

SendOperations = Callable[[memoryview], object]


def _group_answers(
    answers: Records, sender_ids: Slots, arrival_times: NDArray[np.float64]
) -> tuple[Records, Iterable[tuple[int, int, float]]]:
    """Make each sender's answers adjacent, so that it gets one write.

    A group is the sender ID, the index after its last answer, and that request's arrival time.
    """
    count = len(answers)
    if count <= _SMALL_BATCH_SIZE and len(set(id_list := sender_ids.tolist())) == count:
        return answers, zip(id_list, range(1, count + 1), arrival_times.tolist(), strict=True)
    order = sender_ids.argsort(kind="stable")
    sender_ids = sender_ids[order]
    is_last = np.ones(count, bool)
    np.not_equal(sender_ids[1:], sender_ids[:-1], is_last[:-1])
    lasts = is_last.nonzero()[0]
    columns = (sender_ids[lasts], lasts + 1, arrival_times[order[lasts]])
    return answers.take(order), zip(*(column.tolist() for column in columns), strict=True)


class Dispatcher:
    """The request path of one gateway."""

    def __init__(self, region_index: int, deadline_seconds: float) -> None:
        self.admission = AdmissionControl()
        self.statistics = AnswerStatistics()
        self._region_index = region_index
        self.set_gateway_count(1)
        self._timeout_seconds = max(
            deadline_seconds - _DEADLINE_MARGIN_SECONDS, deadline_seconds / 2
        )
        self._congested_seconds = deadline_seconds * _CONGESTED_DEADLINE_SHARE
        self._early_seconds = min(deadline_seconds * _EARLY_DEADLINE_SHARE, self._timeout_seconds)
        self._table = RequestTable()
        self._receivers: dict[int, Callable[[bytes], None]] = {}
        self._sender_number = 0
        self._send: SendOperations | None = None
        # No request from this sequence number on has been sent to any replica.
        self._sent_sequence = self._table.end_sequence
        # (deadline, end sequence number) of each batch, oldest first.
        self._deadlines: deque[tuple[float, int]] = deque()
        self._early_deadlines: deque[tuple[float, int]] = deque()
        self._early_sequence = self._table.end_sequence
        self._tags_to_repeat: list[Slots] = []
        self._queued_requests: list[bytes] = []
        self._queued_sender_ids: list[int] = []
        self._queued_count = 0
        self._flush_time = float("-inf")

    def set_gateway_count(self, gateway_count: int) -> None:
        """Adapt the spacing of small batches to the number of gateways in the region."""
        seconds = max(
            gateway_count * _FLUSH_INTERVAL_SECONDS_PER_GATEWAY, _MIN_FLUSH_INTERVAL_SECONDS
        )
        self._flush_interval_seconds = min(seconds, _MAX_FLUSH_INTERVAL_SECONDS)
        self._full_batch_size = self._flush_interval_seconds * _FULL_BATCH_RATE

    def add_sender(self, site_key: int, receive_answers: Callable[[bytes], None]) -> int:
        """Return a sender ID whose requests act as `site_key`."""
        while True:
            self._sender_number = self._sender_number % _MAX_SENDER_NUMBER + 1
            sender_id = self._sender_number << 32 | site_key
            if sender_id not in self._receivers:
                self._receivers[sender_id] = receive_answers
                return sender_id

    def remove_sender(self, sender_id: int) -> None:
        """Discard the sender's future answers. Its requests are still executed."""
        del self._receivers[sender_id]

    def find_busy_senders(self) -> set[int]:
        """Return the IDs of the senders that await an answer."""
        table = self._table
        slots = table.find_live_slots(table.start_sequence, table.end_sequence)
        return {*np.unique(table.sender_ids[slots]).tolist(), *self._queued_sender_ids}

    def submit_requests(self, sender_id: int, requests: bytes) -> None:
        """Queue whole REQUEST_RECORDs for `flush_requests`, or reject all of them at once."""
        count = len(requests) // _REQUEST_SIZE
        site_key = sender_id & _SITE_KEY_MASK
        used_count = self._table.end_sequence - self._table.start_sequence
        has_slots = used_count + 2 * (self._queued_count + count) <= CAPACITY
        if has_slots and self.admission.admit_requests(site_key >> SITE_INDEX_BITS, count):
            self._queued_requests.append(requests)
            self._queued_sender_ids.append(sender_id)
            self._queued_count += count
        else:
            self.statistics.shed_count += count
            self._receivers[sender_id](
                create_rejections(requests, site_key, self._region_index, Reason.OVERLOADED)
            )

    def flush_if_due(self, now: float) -> bool:
        """Flush, unless the batch is small and the last one recent. Return False if it waits."""
        if (
            now - self._flush_time < self._flush_interval_seconds
            and 0 < self._queued_count < self._full_batch_size
        ):
            return False
        self.flush_requests(now)
        return True

    def flush_requests(self, now: float) -> None:
        """Start the deadline of the queued requests, and send them if there is a leader."""
        frames = self._queued_requests
        if not frames:
            return
        self._flush_time = now
        sender_ids: list[int] | Slots = self._queued_sender_ids
        if self._queued_count > len(frames):
            sender_ids = np.repeat(sender_ids, [len(frame) // _REQUEST_SIZE for frame in frames])
        self._queued_requests, self._queued_sender_ids, self._queued_count = [], [], 0
        operations = self._table.append_requests(b"".join(frames), sender_ids, now)
        end_sequence = self._table.end_sequence
        self._deadlines.append((now + self._timeout_seconds, end_sequence))
        self._early_deadlines.append((now + self._early_seconds, end_sequence))
        if self._send is not None:
            self._sent_sequence = end_sequence
            self._send_operations(operations)

    def set_leader(self, send: SendOperations | None) -> None:
        """Send every unanswered request to a new leader or connection. None holds them."""
        self._send = send
        if send is None:
            return
        table = self._table
        table.mark_resent(table.find_live_slots(table.start_sequence, self._sent_sequence))
        self._sent_sequence = table.end_sequence
        slots = table.find_live_slots(table.start_sequence, table.end_sequence)
        self._send_operations(table.operations.take(slots))

    def handle_answers(self, payload: bytes, now: float) -> None:
        """Process an ANSWERS frame from any replica."""
        answers, slots = self._table.match_answers(np.frombuffer(bytearray(payload), ANSWER_DTYPE))
        if payload[_STATUS_OFFSET::_ANSWER_SIZE].translate(None, _DECISIONS):
            answers, slots = self._select_final_answers(answers, slots, now)
        if len(slots) > 1:
            answers, slots = self._table.drop_duplicates(answers, slots)
        if len(slots):
            if now - self._table.arrival_times.item(slots.item(0)) > self._congested_seconds:
                self.admission.decrease_limit(now)
            self._deliver_answers(answers, slots, now)
            # A receiver may have submitted its next request.
            self.flush_if_due(now)

    def handle_tick(self, now: float) -> None:
        """Answer the requests whose deadline has come, and repeat those that must be repeated."""
        table = self._table
        self._deliver_early_answers(now)
        end_sequence = self._pop_due_sequence(self._deadlines, now)
        if self.admission.in_flight_count:
            self._expire_requests(
                table.start_sequence, end_sequence, Status.UNKNOWN, Reason.NONE, now
            )
        table.start_sequence = end_sequence
        self._sent_sequence = max(self._sent_sequence, end_sequence)
        if self._tags_to_repeat:
            slots = table.find_slots_by_tag(np.unique(np.concatenate(self._tags_to_repeat)))
            self._tags_to_repeat.clear()
            table.mark_resent(slots)
            self._send_operations(table.operations.take(slots))
        self.admission.increase_limit(TICK_SECONDS)
        self.statistics.count_statuses()
        self.flush_if_due(now)

    def _pop_due_sequence(self, deadlines: deque[tuple[float, int]], now: float) -> int:
        """Remove the batches that are due from `deadlines`, and return their end sequence."""
        end_sequence = self._table.start_sequence
        while deadlines and deadlines[0][0] <= now:
            end_sequence = deadlines.popleft()[1]
        return end_sequence

    def _deliver_early_answers(self, now: float) -> None:
        start_sequence = max(self._early_sequence, self._table.start_sequence)
        end_sequence = self._pop_due_sequence(self._early_deadlines, now)
        if end_sequence > start_sequence:
            self._early_sequence = end_sequence
            unsent_sequence = max(self._sent_sequence, start_sequence)
            self._expire_requests(
                unsent_sequence, end_sequence, Status.REJECTED, Reason.NO_LEADER, now
            )
            slots = self._table.find_live_slots(start_sequence, end_sequence)
            if len(slots):
                answers, is_stored = self._table.find_cancelling(slots)
                self._deliver_answers(answers.compress(is_stored), slots[is_stored], now)

    def _send_operations(self, operations: Records) -> None:
        for start in range(0, len(operations), MAX_REQUESTS_PER_FRAME):
            if self._send is not None:
                frame = operations[start : start + MAX_REQUESTS_PER_FRAME]
                # Exporting a structured array's buffer would build its format string every time.
                self._send(frame.view(np.uint8).data)

    def _select_final_answers(
        self, answers: Records, slots: Slots, now: float
    ) -> tuple[Records, Slots]:
        table = self._table
        statuses = answers["status"]
        is_cancelling = statuses == Status.CANCELLING.value
        if np.count_nonzero(is_cancelling):
            table.store_cancelling(answers.compress(is_cancelling), slots[is_cancelling])
        is_interim = is_cancelling | (statuses == Status.PENDING.value)
        needs_repeat = (answers["flags"] & Flag.REPEAT.value).astype(bool)
        is_rejected = statuses == Status.REJECTED.value
        if np.count_nonzero(is_rejected):
            reasons = answers["reason"]
            if np.count_nonzero(is_rejected & (reasons == Reason.OVERLOADED)):
                self.admission.decrease_limit(now)
            # A rejection speaks for one copy. It settles a resent request only if every other copy
            # is rejected too, which is not so for a window that time moves into the horizon.
            is_conclusive = (reasons == Reason.NOT_FOUND) | (
                (reasons == Reason.INVALID) & (answers["defect"] != Defect.DISTANT_WINDOW)
            )
            is_inconclusive = is_rejected & ~is_conclusive & table.is_resent(slots)
            is_interim |= is_inconclusive
            needs_repeat |= is_inconclusive & (reasons != Reason.OVERLOADED)
        needs_repeat &= is_interim
        if np.count_nonzero(needs_repeat):
            self._tags_to_repeat.append(table.get_tags(slots[needs_repeat]))
        is_final = ~is_interim
        return answers.compress(is_final), slots[is_final]

    def _expire_requests(
        self, start_sequence: int, end_sequence: int, status: Status, reason: Reason, now: float
    ) -> None:
        if start_sequence >= end_sequence:
            return
        slots = self._table.find_live_slots(start_sequence, end_sequence)
        if not len(slots):
            return
        operations = self._table.operations.take(slots)
        answers = create_answers(operations, self._region_index, status, reason)
        stored_answers, is_stored = self._table.find_cancelling(slots)
        answers[is_stored] = stored_answers[is_stored]
        if np.count_nonzero(answers["status"] == Status.UNKNOWN):
            self.admission.decrease_limit(now)
        self._deliver_answers(answers, slots, now)

    def _deliver_answers(self, answers: Records, slots: Slots, now: float) -> None:
        table = self._table
        table.release_slots(slots)
        answers["tag"] = table.client_tags[slots]
        answers, groups = _group_answers(
            answers, table.sender_ids[slots], table.arrival_times[slots]
        )
        records = answers.tobytes()
        self.statistics.statuses += records[_STATUS_OFFSET::_ANSWER_SIZE]
        start = 0
        for sender_id, end, arrival_time in groups:
            count = end - start
            self.admission.release_requests((sender_id & _SITE_KEY_MASK) >> SITE_INDEX_BITS, count)
            receive_answers = self._receivers.get(sender_id)
            if receive_answers is not None:
                receive_answers(records[start * _ANSWER_SIZE : end * _ANSWER_SIZE])
            self.statistics.record_latency(now - arrival_time, count)
            start = end
