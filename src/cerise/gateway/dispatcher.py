"""Batches requests to the leader and gives each exactly one answer within the deadline.

It performs no I/O of its own and takes the time as an argument. The binary protocol and the HTTP
API both submit to it. An acceptance passes `submit_requests`, `flush_requests`, `handle_answers`
and `_deliver_answers`.
"""

import heapq
import itertools
import math
import secrets
import struct
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from cerise.gateway.admission import AdmissionControl, Priority, SiteBudgets
from cerise.gateway.metrics import AnswerStatistics
from cerise.gateway.request_frame import (
    FORWARDED_SIZE,
    ID_SIZE,
    RequestFrame,
    Sender,
    create_local_answers,
)
from cerise.protocol.codes import Flag, Kind, Reason, Status
from cerise.protocol.outcomes import DECISIONS, is_final
from cerise.protocol.overload import KIND_OFFSET, count_urgent_records, split_urgent_records
from cerise.protocol.records import ANSWER_DTYPE
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME
from cerise.protocol.wire import (
    ANSWER_RECORD,
    ANSWER_STATUS_OFFSET,
    ANSWER_TAG_WORD,
    ANSWER_VERDICT,
    REQUEST_RECORD,
)

# The shortest time between two calls of `handle_tick`.
TICK_SECONDS = 0.005
# Covers one tick and the time that an answer spends in sockets.
_DEADLINE_MARGIN_SECONDS = 0.015
# Most decisions take less, so that they need no receipt.
_RECEIPT_DEADLINE_SHARE = 0.25
# A `cancelling` answer is already durable, so it waits only this long for `cancelled`. A request
# waits no longer for a leader, because the rest of the deadline is too short for a decision.
_EARLY_DEADLINE_SHARE = 0.75
# An undecided shift has room for one waiting request, so two copies displace each other. The
# displaced one waits this long before it asks again, and twice as long the next two times.
_REPEAT_SECONDS = 0.01
_MAX_REPEAT_DOUBLING_COUNT = 2
# From this many adjacent answers to one frame, array operations are faster than a loop.
_MIN_ARRAY_SIZE = 16
_TAG_COUNT = 1 << 32
_ANSWER_SIZE = ANSWER_RECORD.size
_ANSWER_WORD_COUNT = _ANSWER_SIZE // 4
_ANSWER_BYTES = np.dtype((np.void, _ANSWER_SIZE))
_IS_DECISION = np.isin(np.arange(256), list(DECISIONS))
_MAX_FRAME_BYTES = MAX_REQUESTS_PER_FRAME * FORWARDED_SIZE
_ACCEPTED = Status.ACCEPTED.value
_LOOKUP = Kind.LOOKUP.value
_PENDING = Status.PENDING.value
_REPEAT_FLAG = Flag.REPEAT.value
# The bytes before an answer's tag, the tag, and the bytes after it.
_split_answer = struct.Struct(
    f"<{4 * ANSWER_TAG_WORD}sI{_ANSWER_SIZE - 4 * ANSWER_TAG_WORD - 4}s"
).unpack_from


class Dispatcher:
    """The request path of one gateway."""

    def __init__(
        self, region_index: int, deadline_seconds: float, request_tick: Callable[[], None]
    ) -> None:
        """`request_tick` follows an answer that makes `get_tick_time` earlier."""
        self.admission = AdmissionControl(deadline_seconds)
        self.statistics = AnswerStatistics()
        self.receipt_seconds = deadline_seconds * _RECEIPT_DEADLINE_SHARE
        # When the leader last sent anything. The owner sets it.
        self.leader_time = float("-inf")
        # The admitted requests that wait for `flush_requests`.
        self.queued_count = 0
        self._region_index = region_index
        self._request_tick = request_tick
        self._timeout_seconds = max(
            deadline_seconds - _DEADLINE_MARGIN_SECONDS, deadline_seconds / 2
        )
        # Of the answers in `_outputs`.
        self._answer_count = self._congested_count = 0
        self._latency_sum_seconds = 0.0
        self._early_seconds = min(deadline_seconds * _EARLY_DEADLINE_SHARE, self._timeout_seconds)
        self._budgets = SiteBudgets()
        self._send: Callable[[bytearray], object] | None = None
        # A random start keeps answers to this gateway's previous process from matching.
        self._next_tag = secrets.randbits(32)
        self._frames_by_tag: dict[int, RequestFrame] = {}
        self._queued_requests = bytearray()
        # An unanswered frame moves through these queues, after the receipt interval and the early
        # deadline. Each is in order of arrival.
        self._new_frames: deque[RequestFrame] = deque()
        self._slow_frames: deque[RequestFrame] = deque()
        self._late_frames: deque[RequestFrame] = deque()
        self._slow_senders: set[Sender] = set()
        # A heap of (due time, tag), and by tag the repeats so far and the last CANCELLING answer.
        self._repeats: list[tuple[float, int]] = []
        self._repeat_counts: dict[int, int] = {}
        self._cancelling_answers: dict[int, bytes] = {}
        self._outputs: dict[Sender, list[bytes]] = {}

    def get_tick_time(self, now: float) -> float:
        """Return when `handle_tick` next has work, which is infinite if there is no request."""
        if self._slow_frames or self._late_frames or self._repeats:
            return now
        if self._new_frames:
            return self._new_frames[0].arrival_time + self.receipt_seconds
        return math.inf

    def submit_requests(
        self, sender: Sender, records: bytes, now: float, record_size: int = REQUEST_RECORD.size
    ) -> None:
        """Queue whole records for `flush_requests`, or reject them at once.

        If not all are admitted, the urgent ones may be.
        """
        count, tag = len(records) // record_size, self._next_tag
        if tag + count > _TAG_COUNT:
            tag = 0
        frame = RequestFrame(sender, records, record_size, tag, count, now)
        urgent_count = count_urgent_records(records, record_size)
        if urgent_count == count:
            priority = Priority.URGENT
        elif records[KIND_OFFSET::record_size].count(_LOOKUP) == count:
            priority = Priority.LOOKUP
        else:
            priority = Priority.RESERVATION
        if (
            (now < sender.pause_end_time and priority <= sender.pause_priority)
            or (self._budgets.blocked_site_keys and self._budgets.is_blocked(frame, now))
            or not self.admission.admit_requests(
                sender.operator_index, count, urgent_count, priority
            )
        ):
            if 0 < urgent_count < count:
                urgent_records, records = split_urgent_records(records, record_size)
                self.submit_requests(sender, urgent_records, now, record_size)
            self._reject_requests(sender, records, record_size, priority, now)
            return
        if count == 1:
            self._frames_by_tag[tag] = frame
        else:
            self._frames_by_tag.update(zip(frame.tags, itertools.repeat(frame)))
        self._next_tag = tag + count
        if not sender.open_count:
            sender.quiet_start_time = now
        sender.open_count += count
        self._new_frames.append(frame)
        self.queued_count += count
        if self._send is not None:
            frame.send_count = 1
            self._queued_requests += frame.encode_requests()

    def flush_requests(self) -> None:
        """Send the queued requests. Without a leader they wait for `set_leader`."""
        requests, self._queued_requests, self.queued_count = self._queued_requests, bytearray(), 0
        while requests and self._send is not None:
            self._send(requests[:_MAX_FRAME_BYTES])
            del requests[:_MAX_FRAME_BYTES]

    def set_leader(self, send: Callable[[bytearray], object] | None) -> None:
        """Send every unanswered request to a new leader or connection. None holds them."""
        self._send = send
        self._queued_requests.clear()
        if send is None:
            return
        for frame in (*self._late_frames, *self._slow_frames, *self._new_frames):
            frame.send_count += 1
            if frame.open_count == len(frame.tags):
                self._queued_requests += frame.encode_requests()
            elif frame.open_count:
                for tag in self._list_open_tags(frame):
                    self._queued_requests += frame.encode_request(tag)
        self.flush_requests()

    def handle_answers(self, payload: bytes, now: float) -> None:
        """Process an ANSWERS frame from any replica."""
        frames_by_tag = self._frames_by_tag
        start = 0
        while start < len(payload):
            prefix, tag, suffix = _split_answer(payload, start)
            frame = frames_by_tag.get(tag)
            if frame is not None and len(frame.records) > frame.record_size:
                start = self._handle_batch_answers(frame, payload, start, now)
                continue
            end = start + _ANSWER_SIZE
            if frame is None:
                pass
            elif (
                payload[start + ANSWER_STATUS_OFFSET] in DECISIONS
                and frame.records[:ID_SIZE] == prefix[:ID_SIZE]
            ):
                answer = prefix + frame.records[ID_SIZE : ID_SIZE + 4] + suffix
                self._finish_requests(frame, (tag,), answer, now)
            else:
                self._handle_answer(frame, payload[start:end], now)
            start = end
        if count := self._answer_count:
            latency_seconds = self._latency_sum_seconds / count
            decision_count = self._deliver_answers(now)
            self.admission.window.record_answers(count, decision_count, latency_seconds, now)

    def handle_tick(self, now: float) -> None:
        """Send the receipts and repeats that are due, and answer requests at their deadline."""
        for frame in self._pop_due_frames(self._new_frames, now - self.receipt_seconds):
            self._slow_frames.append(frame)
            self._slow_senders.add(frame.sender)
        for frame in self._pop_due_frames(self._slow_frames, now - self._early_seconds):
            self._late_frames.append(frame)
            self._expire_requests(frame, now, is_early=True)
        for frame in self._pop_due_frames(self._late_frames, now - self._timeout_seconds):
            self._expire_requests(frame, now, is_early=False)
        self._deliver_answers(now)
        self._send_receipts(now)
        if self._repeats:
            self._send_repeats(now)

    def _reject_requests(
        self, sender: Sender, records: bytes, record_size: int, priority: Priority, now: float
    ) -> None:
        self.statistics.shed_count += len(records) // record_size
        answers = create_local_answers(
            records,
            sender.site_key,
            self._region_index,
            Reason.OVERLOADED,
            record_size=record_size,
            pause_seconds=self.admission.pause_sender(sender, priority, now),
        )
        sender.receive_answers(answers)

    def _handle_batch_answers(
        self, frame: RequestFrame, payload: bytes, start: int, now: float
    ) -> int:
        """Process the adjacent answers to `frame` from offset `start`, and return their end."""
        words = memoryview(payload)[start:].cast("I")
        tags = [
            *itertools.takewhile(
                frame.tags.__contains__, words[ANSWER_TAG_WORD::_ANSWER_WORD_COUNT]
            )
        ]
        end = start + len(tags) * _ANSWER_SIZE
        answers = payload[start:end]
        if len(tags) >= _MIN_ARRAY_SIZE and (restored := frame.restore_tags(answers)):
            answers = self._handle_array(frame, answers, restored, now)
        for offset in range(0, len(answers), _ANSWER_SIZE):
            self._handle_answer(frame, answers[offset : offset + _ANSWER_SIZE], now)
        return end

    def _handle_array(
        self, frame: RequestFrame, answers: bytes, restored: bytes, now: float
    ) -> bytes:
        """Process the usual answers at once, and return those that need `_handle_answer`."""
        records, rows = np.frombuffer(answers, ANSWER_DTYPE), np.frombuffer(restored, _ANSWER_BYTES)
        tags, statuses = records["tag"], records["status"]
        is_decision = _IS_DECISION[statuses]
        decided_tags = tags[is_decision].tolist()
        if len(self._frames_by_tag.keys() & decided_tags) < len(decided_tags):
            return answers
        is_cancelling = statuses == Status.CANCELLING.value
        for tag, row in zip(
            tags[is_cancelling].tolist(), rows[is_cancelling].tolist(), strict=True
        ):
            if tag in self._frames_by_tag:
                self._cancelling_answers[tag] = row
        if decided_tags:
            self._finish_requests(frame, decided_tags, rows[is_decision].tobytes(), now)
        is_unusual = (statuses == Status.REJECTED.value) | (records["flags"] & _REPEAT_FLAG > 0)
        return bytes(records.view(_ANSWER_BYTES)[is_unusual].tobytes())

    def _handle_answer(self, frame: RequestFrame, record: bytes, now: float) -> None:
        tag, reason, status, flags, defect = ANSWER_VERDICT.unpack(record)
        if (status == _PENDING and not flags & _REPEAT_FLAG) or tag not in self._frames_by_tag:
            return
        answer = frame.restore_tag(tag, record)
        if answer is None:
            return
        if status in DECISIONS:
            self._finish_requests(frame, [tag], answer, now)
            return
        repeat_count = self._repeat_counts.get(tag, 0)
        if is_final(status, reason, defect, has_other_copy=frame.send_count + repeat_count > 1):
            self._finish_requests(frame, [tag], answer, now)
            return
        if status == Status.CANCELLING:
            self._cancelling_answers[tag] = answer
        if flags & _REPEAT_FLAG or (status == Status.REJECTED and reason != Reason.OVERLOADED):
            self._repeat_counts[tag] = repeat_count + 1
            delay_seconds = _REPEAT_SECONDS * 2 ** min(repeat_count, _MAX_REPEAT_DOUBLING_COUNT)
            heapq.heappush(self._repeats, (now + delay_seconds, tag))
            self._request_tick()

    def _finish_requests(
        self, frame: RequestFrame, tags: Sequence[int], answers: bytes, now: float
    ) -> None:
        for tag in tags:
            del self._frames_by_tag[tag]
        if self._repeat_counts or self._cancelling_answers:
            for tag in tags:
                self._repeat_counts.pop(tag, None)
                self._cancelling_answers.pop(tag, None)
        frame.open_count -= len(tags)
        latency_seconds = now - frame.arrival_time
        self._answer_count += len(tags)
        self._latency_sum_seconds += len(tags) * latency_seconds
        self.statistics.record_latency(latency_seconds, len(tags))
        if latency_seconds > self.admission.window.congested_seconds:
            self._congested_count += len(tags)
        self._outputs.setdefault(frame.sender, []).append(answers)

    def _deliver_answers(self, now: float) -> int:
        """Give each sender its answers in one call, and return how many are timely decisions."""
        decision_count, self._congested_count = -self._congested_count, 0
        self._answer_count, self._latency_sum_seconds = 0, 0.0
        outputs, self._outputs = self._outputs, {}
        for sender, parts in outputs.items():
            answers = b"".join(parts)
            statuses = answers[ANSWER_STATUS_OFFSET::_ANSWER_SIZE]
            count = len(statuses)
            sender.open_count -= count
            sender.quiet_start_time = now
            urgent_count = count_urgent_records(answers, _ANSWER_SIZE)
            self.admission.release_requests(sender.operator_index, count, urgent_count)
            if statuses.count(_ACCEPTED) == count:
                self.statistics.status_counts[_ACCEPTED] += count
            else:
                count -= statuses.count(Status.REJECTED)
                self.statistics.count_statuses(statuses)
            decision_count += count
            # Only what the budget can block is charged, or the debt would be unbounded.
            kinds = answers[KIND_OFFSET::_ANSWER_SIZE]
            charged_count = min(count, kinds.count(Kind.RESERVE) + kinds.count(Kind.CANCEL))
            self._budgets.charge_site(sender.site_key, charged_count, now)
            sender.receive_answers(answers)
        return max(decision_count, 0)

    @staticmethod
    def _pop_due_frames(frames: deque[RequestFrame], max_arrival_time: float) -> list[RequestFrame]:
        """Remove the leading frames that are answered or due, and return the unanswered ones."""
        due_frames = []
        while frames and (not frames[0].open_count or frames[0].arrival_time <= max_arrival_time):
            if (frame := frames.popleft()).open_count:
                due_frames.append(frame)
        return due_frames

    def _list_open_tags(self, frame: RequestFrame) -> list[int]:
        return [tag for tag in frame.tags if tag in self._frames_by_tag]

    def _expire_requests(self, frame: RequestFrame, now: float, is_early: bool) -> None:
        tags = self._list_open_tags(frame)
        if not frame.send_count:
            answers = self._create_answers(frame, frame.records, Reason.NO_LEADER)
            self._finish_requests(frame, tags, answers, now)
            return
        for tag in self._cancelling_answers.keys() & tags:
            self._finish_requests(frame, [tag], self._cancelling_answers[tag], now)
        if not is_early and (tags := self._list_open_tags(frame)):
            records = b"".join(map(frame.get_record, tags))
            answers = self._create_answers(frame, records, Reason.NONE, Status.UNKNOWN)
            self._finish_requests(frame, tags, answers, now)

    def _create_answers(
        self, frame: RequestFrame, records: bytes, reason: Reason, status: Status = Status.REJECTED
    ) -> bytes:
        return create_local_answers(
            records, frame.sender.site_key, self._region_index, reason, status, frame.record_size
        )

    def _send_receipts(self, now: float) -> None:
        """Withhold them while the leader is silent, because this gateway may be cut off."""
        self._slow_senders = {sender for sender in self._slow_senders if sender.open_count}
        due_time = now - self.receipt_seconds
        if self._send is not None and self.leader_time > due_time:
            for sender in self._slow_senders:
                if sender.quiet_start_time <= due_time and sender.send_receipt is not None:
                    sender.quiet_start_time = now
                    self.statistics.receipt_count += 1
                    sender.send_receipt()

    def _send_repeats(self, now: float) -> None:
        while self._repeats and self._repeats[0][0] <= now:
            _, tag = heapq.heappop(self._repeats)
            if frame := self._frames_by_tag.get(tag):
                self._queued_requests += frame.encode_request(tag)
        self.flush_requests()
