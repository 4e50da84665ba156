"""Several gateways in front of one saturated region, in simulated time."""

import random
from collections import Counter, deque

import numpy as np
import pytest

from cerise.gateway.senders import Sender
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.wire import REQUEST_RECORD, RESPONSE_RECORD, RESPONSE_STATUS_OFFSET
from tests.gateway.scripted_dispatcher import ScriptedDispatcher

STEP_SECONDS = 0.005
FRAME_SIZE = 200
STATUS_BYTES = slice(RESPONSE_STATUS_OFFSET, None, RESPONSE_RECORD.size)
FRAME = REQUEST_RECORD.pack(7, 0, 0, 1, 1, 1, Kind.RESERVE, 1) * FRAME_SIZE


def simulate_load(gateway_count, capacity, rates, duration_seconds=1.5):
    """Return each operator's answers by status. The region queues everything that it gets."""
    generator, queue = random.Random(0), deque()
    counts = [Counter() for _ in rates]
    now = busy_time = 0.0

    def receive_requests(dispatcher, payload):
        nonlocal busy_time
        requests = np.frombuffer(bytes(payload), REQUEST_DTYPE)
        busy_time = max(busy_time, now) + len(requests) / capacity
        responses = create_responses(requests, 0, Status.ACCEPTED, Reason.NONE)
        queue.append((busy_time + 0.035, dispatcher, responses.tobytes()))

    def create_sender(index):
        return Sender(index << 24, lambda responses: counts[index].update(responses[STATUS_BYTES]))

    dispatchers = [ScriptedDispatcher() for _ in range(gateway_count)]
    for each in dispatchers:
        each.set_gateway_count(gateway_count)
        each.connect_leader(lambda payload, dispatcher=each: receive_requests(dispatcher, payload))
    frame_count = 0
    while (now := now + STEP_SECONDS) < duration_seconds + 0.2:
        while frame_count * FRAME_SIZE < sum(rates) * min(now, duration_seconds):
            frame_count += 1
            (index,) = generator.choices(range(len(rates)), rates)
            generator.choice(dispatchers).submit_requests(create_sender(index), FRAME, now)
        while queue and queue[0][0] <= now:
            _, dispatcher, responses = queue.popleft()
            dispatcher.receive_responses(responses, now)
        for dispatcher in dispatchers:
            dispatcher.flush_requests()
            dispatcher.handle_tick(now)
    return counts


@pytest.mark.parametrize(("gateway_count", "capacity"), [(1, 300_000), (2, 60_000), (14, 300_000)])
def test_twice_the_capacity_is_shed_as_rejected_and_from_the_flooding_operators(
    gateway_count, capacity
):
    counts = simulate_load(
        gateway_count, capacity, [capacity * share for share in (1.27, 0.7, 0.03)]
    )

    total = sum(counts, Counter())
    assert total.keys() == {Status.ACCEPTED, Status.REJECTED}
    assert total[Status.ACCEPTED] > 0.9 * 1.5 * capacity
    assert counts[1][Status.ACCEPTED] > 0.7 * counts[0][Status.ACCEPTED]
    assert counts[2].keys() == {Status.ACCEPTED}


@pytest.mark.parametrize("region_rate", [10_500, 52_500, 105_000])
@pytest.mark.parametrize("election_seconds", [0.0, 0.06])
def test_one_gateway_takes_over_its_whole_region_at_once(region_rate, election_seconds):
    dispatcher, queue, statuses = ScriptedDispatcher(), deque(), Counter()
    dispatcher.set_gateway_count(2)
    failure_time, silence_seconds, capacity = 1.0, 0.055, 3 * region_rate
    now = busy_time = 0.0

    def receive_requests(payload):
        nonlocal busy_time
        requests = np.frombuffer(payload, REQUEST_DTYPE)
        for entry in np.array_split(requests, 1 + len(requests) // 200):
            busy_time = max(busy_time, now) + len(entry) / capacity
            responses = create_responses(entry, 0, Status.ACCEPTED, Reason.NONE)
            queue.append((busy_time + 0.04, responses.tobytes()))

    def submit_requests(count):
        for index in range(14):
            sender = Sender(index << 24, lambda responses: statuses.update(responses[STATUS_BYTES]))
            dispatcher.submit_requests(sender, FRAME[:32] * round(count / 14), now)

    dispatcher.connect_leader(receive_requests)
    for step in range(400):
        now = step * STEP_SECONDS
        elapsed_seconds = round(now - failure_time, 6)
        if election_seconds and elapsed_seconds == election_seconds:
            queue.clear()
            dispatcher.connect_leader(receive_requests, now)
        # The failed gateway's sites repeat what it had, and what they sent until they noticed.
        if elapsed_seconds == silence_seconds:
            submit_requests(region_rate / 2 * (0.04 + silence_seconds))
        submit_requests(region_rate * STEP_SECONDS / (1 + (elapsed_seconds < silence_seconds)))
        while queue and queue[0][0] <= now and not 0 <= elapsed_seconds < election_seconds:
            dispatcher.receive_responses(queue.popleft()[1], now)
        dispatcher.flush_requests()
        dispatcher.handle_tick(now)

    assert statuses.keys() == {Status.ACCEPTED}
