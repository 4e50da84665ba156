"""The real dispatcher behind a model of a saturated CPU, in simulated time."""

import heapq
from collections import Counter
from functools import partial

import pytest

from cerise.gateway.kernels.window import record_socket_delay
from cerise.gateway.senders import Sender
from cerise.protocol.codes import Status
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.wire import RESPONSE_STATUS_FIELDS
from tests.gateway.test_dispatcher import SITE_KEY, Harness

# The gateway's CPU time for a request, whether it is decided or rejected.
REQUEST_SECONDS = 0.0005
DECISION_SECONDS = 0.04
SITE_COUNT = 200
TIMEOUT_SECONDS = 5.0
# New requests in each second: 70% of the capacity, and a burst of four times that.
RATES = [1400, 1400, 5600, 5600, 5600, 1400, 1400, 1400]
RECOVERY_TIME = 6.0


def measure_timely_share(obeys_pauses):
    """Return the share of the requests from RECOVERY_TIME on that are accepted within 200 ms."""
    harness = Harness()
    times = [second + index / rate for second, rate in enumerate(RATES) for index in range(rate)]
    arrivals = [(time, tag) for tag, time in enumerate(times)]
    pause_periods = [[] for _ in range(SITE_COUNT)]
    rejection_counts, timely_tags, decision_times = Counter(), set(), []

    def receive_response(site_index, response):
        tag, _, status, *_ = RESPONSE_STATUS_FIELDS.unpack(response)
        if status == Status.ACCEPTED:
            if harness.now - times[tag] < 0.2:
                timely_tags.add(tag)
        elif obeys_pauses:
            pause_seconds = PAUSE_FIELD.unpack_from(response, PAUSE_OFFSET)[0] / 1000
            pause_periods[site_index].append((harness.now, harness.now + pause_seconds))
        elif harness.now < times[tag] + TIMEOUT_SECONDS:
            # The backoff of the clients before 0.3.0.
            delay_seconds = min(0.01 * 4 ** rejection_counts[tag], 0.5)
            rejection_counts[tag] += 1
            heapq.heappush(arrivals, (harness.now + delay_seconds, tag))

    senders = [Sender(SITE_KEY + x, partial(receive_response, x)) for x in range(SITE_COUNT)]
    while arrivals:
        send_time, tag = heapq.heappop(arrivals)
        if any(start <= send_time < end for start, end in pause_periods[tag % SITE_COUNT]):
            continue
        harness.now = max(harness.now + REQUEST_SECONDS, send_time)
        record_socket_delay(harness.dispatcher.window, harness.now - send_time, harness.now)
        harness.submit_requests(range(tag, tag + 1), sender=senders[tag % SITE_COUNT])
        if len(harness.sent) > len(decision_times):
            decision_times.append(harness.now + DECISION_SECONDS)
        while decision_times and (decision_times[0] <= harness.now or not arrivals):
            harness.now = max(harness.now, decision_times.pop(0))
            harness.send_responses(harness.sent.pop(0), Status.ACCEPTED)
    measured_tags = {tag for tag, time in enumerate(times) if time >= RECOVERY_TIME}
    return len(measured_tags & timely_tags) / len(measured_tags)


def test_most_decisions_are_timely_a_second_after_a_burst():
    assert measure_timely_share(obeys_pauses=True) > 0.5


@pytest.mark.xfail(reason="KR40: old clients ignore pauses", raises=AssertionError, strict=True)
def test_most_decisions_are_timely_a_second_after_a_burst_of_old_clients():
    assert measure_timely_share(obeys_pauses=False) > 0.5
