"""Batches requests to the leader and gives each exactly one answer within the deadline.

It performs no I/O of its own and takes the time as an argument. The binary protocol and the HTTP
API both submit to it. An acceptance passes `submit_requests`, `flush_requests`, `handle_answers`
and `_deliver_answers`.
"""

import heapq
import itertools
import secrets
from collections import deque
from collections.abc import Callable

from cerise.gateway.admission import AdmissionControl, RefusalBudgets
from cerise.gateway.metrics import AnswerStatistics
from cerise.gateway.request_frame import FORWARDED_SIZE, RequestFrame, Sender, create_local_answers
from cerise.protocol.codes import Flag, Kind, Reason, Status
from cerise.protocol.outcomes import DECISIONS, is_final
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME
from cerise.protocol.wire import (
    ANSWER_RECORD,
    ANSWER_STATUS_OFFSET,
    ANSWER_TAG_WORD,
    ANSWER_VERDICT,
    REQUEST_RECORD,
)

# How often the owner calls `handle_tick` while `is_busy`.
TICK_SECONDS = 0.005
# Covers one tick and the time that an answer spends in sockets.
_DEADLINE_MARGIN_SECONDS = 0.015
# Most decisions take less, so that they need no receipt.
_RECEIPT_DEADLINE_SHARE = 0.25
# A slower answer lowers the admission limit before any request misses the deadline.
_CONGESTED_DEADLINE_SHARE = 0.6
# A `cancelling` answer is already durable, so it waits only this long for `cancelled`. A request
# waits no longer for a leader, because the rest of the deadline is too short for a decision.
_EARLY_DEADLINE_SHARE = 0.75
# An undecided shift has room for one waiting request, so two copies displace each other. The
# displaced one waits this long before it asks again, and twice as long the next two times.
_REPEAT_SECONDS = 0.01
_MAX_REPEAT_DOUBLING_COUNT = 2
# From this many adjacent answers to one frame, array operations are faster than a loop.
_MIN_ARRAY_SIZE = 12
_TAG_COUNT = 1 << 32
_ANSWER_SIZE = ANSWER_RECORD.size
_ANSWER_WORD_COUNT = _ANSWER_SIZE // 4
_MAX_FRAME_BYTES = MAX_REQUESTS_PER_FRAME * FORWARDED_SIZE
_ACCEPTED = Status.ACCEPTED.value
_PENDING = Status.PENDING.value
_REPEAT_FLAG = Flag.REPEAT.value


class Dispatcher:
    """The request path of one gateway."""

    def __init__(self, region_index: int, deadline_seconds: float) -> None:
        self.admission = AdmissionControl()
        self.statistics = AnswerStatistics()
        self.receipt_seconds = deadline_seconds * _RECEIPT_DEADLINE_SHARE
        # When the leader last sent anything. The owner sets it.
        self.leader_time = float("-inf")
        # The admitted requests that wait for `flush_requests`.
        self.queued_count = 0
        self._region_index = region_index
        self._timeout_seconds = max(
            deadline_seconds - _DEADLINE_MARGIN_SECONDS, deadline_seconds / 2
        )
        self._congested_seconds = deadline_seconds * _CONGESTED_DEADLINE_SHARE
        self._early_seconds = min(deadline_seconds * _EARLY_DEADLINE_SHARE, self._timeout_seconds)
        self._refusals = RefusalBudgets()
        self._send: Callable[[bytes], object] | None = None
        self._leader_start_time = float("-inf")
        # A random start keeps answers to this gateway's previous process from matching.
        self._next_tag = secrets.randbits(32)
        self._frames_by_tag: dict[int, RequestFrame] = {}
        self._queued_frames: list[RequestFrame] = []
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

    @property
    def is_busy(self) -> bool:
        return bool(self._new_frames or self._slow_frames or self._late_frames)

    def submit_requests(
        self, sender: Sender, records: bytes, now: float, record_size: int = REQUEST_RECORD.size
    ) -> None:
        """Queue whole records for `flush_requests`, or reject all of them at once."""
        count = len(records) // record_size
        if self._next_tag + count > _TAG_COUNT:
            self._next_tag = 0
        frame = RequestFrame(sender, records, record_size, self._next_tag, count, now)
        if (
            sender.site_key in self._refusals.blocked_site_keys
            and self._refusals.is_blocked(frame, now)
        ) or not self.admission.admit_requests(sender.operator_index, count):
            self.statistics.shed_count += count
            sender.receive_answers(self._create_answers(frame, records, Reason.OVERLOADED))
            return
        if count == 1:
            self._frames_by_tag[frame.first_tag] = frame
        else:
            self._frames_by_tag.update(zip(frame.tags, itertools.repeat(frame)))
        self._next_tag += count
        if not sender.open_count:
            sender.quiet_start_time = now
        sender.open_count += count
        self.queued_count += count
        self._queued_frames.append(frame)
        self._new_frames.append(frame)

    def flush_requests(self) -> None:
        """Send the queued requests. Without a leader they wait for `set_leader`."""
        frames, self._queued_frames, self.queued_count = self._queued_frames, [], 0
        self._send_frames(frames)

    def set_leader(self, send: Callable[[bytes], object] | None, now: float) -> None:
        """Send every unanswered request to a new leader or connection. None holds them."""
        self._send, self._leader_start_time = send, now
        self._queued_frames, self.queued_count = [], 0
        self._send_frames([*self._late_frames, *self._slow_frames, *self._new_frames])

    def handle_answers(self, payload: bytes, now: float) -> None:
        """Process an ANSWERS frame from any replica."""
        tags = memoryview(payload).cast("I")[ANSWER_TAG_WORD::_ANSWER_WORD_COUNT].tolist()
        end = 0
        for frame, group in itertools.groupby([*map(self._frames_by_tag.get, tags)]):
            start = end
            end += len([*group])
            if frame is None or (
                end - start >= _MIN_ARRAY_SIZE
                and self._handle_decisions(
                    frame, tags[start:end], payload[start * _ANSWER_SIZE : end * _ANSWER_SIZE], now
                )
            ):
                continue
            for index in range(start, end):
                offset = index * _ANSWER_SIZE
                self._handle_answer(
                    frame, tags[index], payload[offset : offset + _ANSWER_SIZE], now
                )
        self._deliver_answers(now)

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
        self._send_repeats(now)
        self.admission.increase_limit(now)

    def _send_frames(self, frames: list[RequestFrame]) -> None:
        if self._send is None:
            return
        requests = []
        for frame in frames:
            frame.send_count += 1
            if frame.open_count * frame.record_size == len(frame.records):
                requests.append(frame.encode_requests())
            elif frame.open_count:
                requests += map(frame.encode_request, self._list_open_tags(frame))
        self._send_requests(b"".join(requests))

    def _send_requests(self, requests: bytes) -> None:
        for start in range(0, len(requests), _MAX_FRAME_BYTES):
            if self._send is not None:
                self._send(requests[start : start + _MAX_FRAME_BYTES])

    def _handle_decisions(
        self, frame: RequestFrame, tags: list[int], answers: bytes, now: float
    ) -> bool:
        """Finish many requests at once, or return False if any answer needs `_handle_answer`."""
        if answers[ANSWER_STATUS_OFFSET::_ANSWER_SIZE].translate(None, DECISIONS):
            return False
        restored = frame.restore_tags(answers)
        if restored is None or len(self._frames_by_tag.keys() & tags) < len(tags):
            return False
        self._finish_requests(frame, tags, restored, now)
        return True

    def _handle_answer(self, frame: RequestFrame, tag: int, record: bytes, now: float) -> None:
        _, reason, status, flags, defect = ANSWER_VERDICT.unpack(record)
        if (status == _PENDING and not flags & _REPEAT_FLAG) or tag not in self._frames_by_tag:
            return
        answer = frame.restore_tag(tag, record)
        if answer is None:
            return
        if status == _ACCEPTED:
            self._finish_requests(frame, [tag], answer, now)
            return
        is_overloaded = reason == Reason.OVERLOADED
        if is_overloaded and frame.get_kind(tag) == Kind.RESERVE:
            self.admission.decrease_limit(now)
        repeat_count = self._repeat_counts.get(tag, 0)
        if is_final(status, reason, defect, has_other_copy=frame.send_count + repeat_count > 1):
            self._finish_requests(frame, [tag], answer, now)
            return
        if status == Status.CANCELLING:
            self._cancelling_answers[tag] = answer
        if flags & _REPEAT_FLAG or (status == Status.REJECTED and not is_overloaded):
            self._repeat_counts[tag] = repeat_count + 1
            delay_seconds = _REPEAT_SECONDS * 2 ** min(repeat_count, _MAX_REPEAT_DOUBLING_COUNT)
            heapq.heappush(self._repeats, (now + delay_seconds, tag))

    def _finish_requests(
        self, frame: RequestFrame, tags: list[int], answers: bytes, now: float
    ) -> None:
        for tag in tags:
            del self._frames_by_tag[tag]
        if self._repeat_counts or self._cancelling_answers:
            for tag in tags:
                self._repeat_counts.pop(tag, None)
                self._cancelling_answers.pop(tag, None)
        frame.open_count -= len(tags)
        latency_seconds = now - frame.arrival_time
        self.statistics.record_latency(latency_seconds, len(tags))
        # An election, a lookup on disk or a cancellation that awaits a dead region is no overload.
        if (
            latency_seconds > self._congested_seconds
            and self._send is not None
            and frame.arrival_time >= self._leader_start_time
            and frame.get_kind(tags[0]) == Kind.RESERVE
        ):
            self.admission.decrease_limit(now)
        self._outputs.setdefault(frame.sender, []).append(answers)

    def _deliver_answers(self, now: float) -> None:
        """Give each sender its finished answers in one call, which may submit further requests."""
        outputs, self._outputs = self._outputs, {}
        for sender, parts in outputs.items():
            answers = b"".join(parts)
            statuses = answers[ANSWER_STATUS_OFFSET::_ANSWER_SIZE]
            count = len(statuses)
            sender.open_count -= count
            sender.quiet_start_time = now
            self.admission.release_requests(sender.operator_index, count)
            if statuses.count(_ACCEPTED) == count:
                self.statistics.status_counts[_ACCEPTED] += count
            else:
                self.statistics.count_statuses(statuses)
                self._refusals.charge_site(sender.site_key, answers, now)
            sender.receive_answers(answers)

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
        requests = []
        while self._repeats and self._repeats[0][0] <= now:
            _, tag = heapq.heappop(self._repeats)
            if frame := self._frames_by_tag.get(tag):
                requests.append(frame.encode_request(tag))
        self._send_requests(b"".join(requests))
