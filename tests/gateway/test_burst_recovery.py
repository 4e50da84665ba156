"""The real dispatcher behind a model of a saturated CPU, in simulated time."""

import heapq
from collections import Counter, deque
from functools import partial

import numpy as np

from cerise.gateway.kernels.window import record_socket_delay
from cerise.gateway.senders import Sender
from cerise.protocol.codes import Kind, Status
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.wire import (
    REQUEST_RECORD,
    RESPONSE_RECORD,
    RESPONSE_STATUS_FIELDS,
    SiteFrame,
    encode_frame,
)
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from tests.gateway.test_dispatcher import SITE_KEY, Harness

# The gateway's CPU time for a lone request, whether it is decided or rejected. A further frame in
# the same read shares the system calls.
REQUEST_SECONDS, FRAME_SECONDS = 0.0005, 0.0001
DECISION_SECONDS = 0.04
SITE_COUNT = 200
TIMEOUT_SECONDS = 5.0
# New requests in each second: 70% of the capacity, and a burst of four times that.
RATES = [1400, 1400, 5600, 5600, 5600, 1400, 1400, 1400]
RECOVERY_TIME = 6.0


class Sites:
    """A request's tag is its index in `times`, and its site that modulo SITE_COUNT."""

    def __init__(self, harness, obeys_pauses):
        self.times = [second + x / rate for second, rate in enumerate(RATES) for x in range(rate)]
        self.arrivals = [(time, tag) for tag, time in enumerate(self.times)]
        self.timely_tags = set()
        # By site, in the order in which their sockets became readable: when, and the unread tags.
        self.unread = {}
        self.resume_times = [0.0] * SITE_COUNT
        self.senders = [self._create_sender(index) for index in range(SITE_COUNT)]
        self._harness, self._obeys_pauses = harness, obeys_pauses
        self._pause_end_times, self._rejection_counts = [0.0] * SITE_COUNT, Counter()

    def send_requests(self):
        while self.arrivals and self.arrivals[0][0] <= self._harness.now:
            send_time, tag = heapq.heappop(self.arrivals)
            if send_time >= self._pause_end_times[tag % SITE_COUNT]:
                self.unread.setdefault(tag % SITE_COUNT, (send_time, []))[1].append(tag)

    def _create_sender(self, index):
        sender = Sender(SITE_KEY + index, partial(self._receive_responses, index))
        sender.descriptor, sender.suspend_reading = index, partial(self._suspend_reading, index)
        return sender

    def _suspend_reading(self, index, seconds):
        self.resume_times[index] = self._harness.now + seconds

    def _receive_responses(self, index, responses):
        now = self._harness.now
        for offset in range(0, len(responses), RESPONSE_RECORD.size):
            tag, _, status, *_ = RESPONSE_STATUS_FIELDS.unpack_from(responses, offset)
            if status == Status.ACCEPTED:
                if now - self.times[tag] < 0.2:
                    self.timely_tags.add(tag)
            elif self._obeys_pauses:
                pause_ms = PAUSE_FIELD.unpack_from(responses, offset + PAUSE_OFFSET)[0]
                self._pause_end_times[index] = now + pause_ms / 1000
            elif now < self.times[tag] + TIMEOUT_SECONDS:
                # The backoff of the clients before 0.3.0.
                delay_seconds = min(0.01 * 4 ** self._rejection_counts[tag], 0.5)
                self._rejection_counts[tag] += 1
                heapq.heappush(self.arrivals, (now + delay_seconds, tag))


def read_connection(harness, sender, tags):
    records = (REQUEST_RECORD.pack(7, tag, tag, 100, 5, 1, Kind.RESERVE, 2) for tag in tags)
    data = b"".join(encode_frame(SiteFrame.REQUESTS, record) for record in records)
    owner = harness.dispatcher.senders.register_sender(sender)
    segment = (sender.descriptor, owner, 0, len(data), 0, Outcome.RECEIVED)
    harness.dispatcher.submit_segments(np.array([segment], SEGMENT_DTYPE), data, harness.now)
    harness.dispatcher.flush_requests()


def measure_timely_share(obeys_pauses):
    """Return the share of the requests from RECOVERY_TIME on that are accepted within 200 ms."""
    harness, decisions = Harness(), deque()
    sites = Sites(harness, obeys_pauses)
    while sites.arrivals or sites.unread or decisions:
        sites.send_requests()
        index = next((each for each in sites.unread if sites.resume_times[each] <= harness.now), -1)
        if index < 0:
            harness.now += FRAME_SECONDS
        else:
            ready_time, tags = sites.unread.pop(index)
            harness.now += REQUEST_SECONDS + FRAME_SECONDS * (len(tags) - 1)
            delay_seconds = harness.now - max(ready_time, sites.resume_times[index])
            record_socket_delay(harness.dispatcher.window, delay_seconds, harness.now)
            read_connection(harness, sites.senders[index], tags)
        decisions += ((harness.now + DECISION_SECONDS, frame) for frame in harness.sent)
        harness.sent.clear()
        while decisions and decisions[0][0] <= harness.now:
            harness.send_responses(decisions.popleft()[1], Status.ACCEPTED)
    measured_tags = {tag for tag, time in enumerate(sites.times) if time >= RECOVERY_TIME}
    return len(measured_tags & sites.timely_tags) / len(measured_tags)


def test_most_decisions_are_timely_a_second_after_a_burst():
    assert measure_timely_share(obeys_pauses=True) > 0.5


def test_most_decisions_are_timely_a_second_after_a_burst_of_old_clients():
    assert measure_timely_share(obeys_pauses=False) > 0.5


def test_most_decisions_are_timely_after_a_burst_if_no_requests_share_a_read():
    """Every request costs a whole read, in the order of sending. The sites obey their pauses."""
    harness, decision_times, timely_tags = Harness(), [], set()
    times = [second + index / rate for second, rate in enumerate(RATES) for index in range(rate)]
    pause_periods = [[] for _ in range(SITE_COUNT)]

    def receive_response(site_index, response):
        tag, _, status, *_ = RESPONSE_STATUS_FIELDS.unpack(response)
        if status != Status.ACCEPTED:
            pause_seconds = PAUSE_FIELD.unpack_from(response, PAUSE_OFFSET)[0] / 1000
            pause_periods[site_index].append((harness.now, harness.now + pause_seconds))
        elif harness.now - times[tag] < 0.2:
            timely_tags.add(tag)

    senders = [Sender(SITE_KEY + x, partial(receive_response, x)) for x in range(SITE_COUNT)]
    for tag, send_time in enumerate(times):
        if any(start <= send_time < end for start, end in pause_periods[tag % SITE_COUNT]):
            continue
        harness.now = max(harness.now + REQUEST_SECONDS, send_time)
        record_socket_delay(harness.dispatcher.window, harness.now - send_time, harness.now)
        harness.submit_requests(range(tag, tag + 1), sender=senders[tag % SITE_COUNT])
        if len(harness.sent) > len(decision_times):
            decision_times.append(harness.now + DECISION_SECONDS)
        while decision_times and decision_times[0] <= harness.now:
            del decision_times[0]
            harness.send_responses(harness.sent.pop(0), Status.ACCEPTED)

    measured_tags = {tag for tag, time in enumerate(times) if time >= RECOVERY_TIME}
    assert len(measured_tags & timely_tags) > len(measured_tags) / 2
