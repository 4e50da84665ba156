"""The real dispatcher in front of a model of a saturated region, in simulated time."""

import heapq
from collections import Counter, deque
from functools import partial
from random import Random

import numpy as np
import pytest

from cerise.gateway.kernels import requests
from cerise.gateway.senders import Sender
from cerise.protocol.codes import Kind, Status
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.wire import (
    REQUEST_RECORD,
    RESPONSE_RECORD,
    RESPONSE_STATUS_FIELDS,
    SiteFrame,
    encode_frame,
)
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from tests.gateway.scripted_dispatcher import ScriptedDispatcher

SITE_COUNT, OPERATOR_COUNT, FRAME_SIZE = 280, 14, 50
STEP_SECONDS, DECISION_SECONDS, TIMEOUT_SECONDS = 0.002, 0.04, 5.0
# In frames a second.
CAPACITY = 1500
RATES = [750, 3000, 3000, 3000, 750, 750, 750]


class Simulation:
    """The requests of a frame share a tag, which is the frame's index in `times`."""

    def __init__(self, obeys_pauses):
        self.times = [second + x / rate for second, rate in enumerate(RATES) for x in range(rate)]
        self.timely_tags = set()
        self._obeys_pauses, self._random, self._now = obeys_pauses, Random(0), 0.0
        self._arrivals = [(time, tag) for tag, time in enumerate(self.times)]
        self._pause_end_times, self._rejection_counts = [0.0] * SITE_COUNT, Counter()
        self._decisions, self._idle_time = deque(), 0.0
        self._dispatcher = ScriptedDispatcher()
        self._dispatcher.set_gateway_count(2)
        self._dispatcher.connect_leader(self._queue_requests)
        for index in range(SITE_COUNT):
            site_key = index % OPERATOR_COUNT << 24 | index
            sender = Sender(site_key, partial(self._receive_responses, index))
            sender.descriptor = index
            self._dispatcher.senders.register_sender(sender)

    def run(self):
        for step in range(round((len(RATES) + 0.2) / STEP_SECONDS)):
            self._now = step * STEP_SECONDS
            self._send_frames()
            self._dispatcher.flush_requests()
            while self._decisions and self._decisions[0][0] <= self._now:
                self._dispatcher.receive_responses(self._decisions.popleft()[1], self._now)
        return self

    def _send_frames(self):
        while self._arrivals and self._arrivals[0][0] <= self._now:
            tag = heapq.heappop(self._arrivals)[1]
            if self._now >= self._pause_end_times[index := tag % SITE_COUNT]:
                record = REQUEST_RECORD.pack(7, tag, tag, 100, 5, 1, Kind.RESERVE, 2)
                data = bytearray(encode_frame(SiteFrame.REQUESTS, FRAME_SIZE * record))
                segment = (index, index, 0, len(data), 0, Outcome.RECEIVED)
                segments, words = np.array([segment], SEGMENT_DTYPE), np.frombuffer(data, np.uint32)
                requests.submit_segments(self._dispatcher.states, segments, words, 1, self._now)

    def _queue_requests(self, payload):
        records = np.frombuffer(payload, REQUEST_DTYPE)
        self._idle_time = max(self._idle_time, self._now) + len(records) / FRAME_SIZE / CAPACITY
        responses = create_responses(records, 0, status=Status.ACCEPTED, reason=0)
        self._decisions.append((self._idle_time + DECISION_SECONDS, responses.tobytes()))

    def _receive_responses(self, index, responses):
        for offset in range(0, len(responses), FRAME_SIZE * RESPONSE_RECORD.size):
            tag, _, status, *_ = RESPONSE_STATUS_FIELDS.unpack_from(responses, offset)
            if status == Status.ACCEPTED:
                if self._now - self.times[tag] < 0.2:
                    self.timely_tags.add(tag)
            elif self._obeys_pauses:
                pause_ms = PAUSE_FIELD.unpack_from(responses, offset + PAUSE_OFFSET)[0]
                pause_seconds = pause_ms / 1000 * self._random.uniform(1, 2)
                self._pause_end_times[index] = self._now + pause_seconds
            elif self._now < self.times[tag] + TIMEOUT_SECONDS:
                # The backoff of the clients before 0.3.0.
                seconds = min(0.01 * 4 ** self._rejection_counts[tag], 0.5)
                self._rejection_counts[tag] += 1
                due_time = self._now + seconds * self._random.uniform(0.5, 1)
                heapq.heappush(self._arrivals, (due_time, tag))


@pytest.mark.parametrize("obeys_pauses", [True, False])
def test_region_decides_its_capacity_in_time_and_everything_a_second_later(obeys_pauses):
    simulation = Simulation(obeys_pauses).run()

    counts = np.bincount([int(simulation.times[tag]) for tag in simulation.timely_tags]).tolist()
    assert min(counts[2:4]) > 0.9 * CAPACITY
    assert counts[5:] == RATES[5:]
