"""When a gateway forwards queued requests to the leader, in simulated time."""

import math

import pytest

from cerise.gateway.senders import Sender
from cerise.protocol.records import REQUEST_DTYPE
from cerise.protocol.wire import REQUEST_RECORD
from tests.gateway.scripted_dispatcher import ScriptedDispatcher


def forward_requests(gateway_count, arrivals, rate=6000):
    """Take (time in µs, request count) of each arrival, and return the same of each frame."""
    dispatcher, sender, frames = ScriptedDispatcher(), Sender(1, pytest.fail), []
    dispatcher.set_gateway_count(gateway_count)
    dispatcher.window.peak_rate = rate
    dispatcher.connect_leader(
        lambda frame: frames.append((round(now * 1e6), len(frame) // REQUEST_DTYPE.itemsize))
    )
    unread, deadline = [(time_us / 1e6, count) for time_us, count in arrivals], math.inf
    while unread:
        is_paused = dispatcher.state.input_pause_end_time > 0
        now = deadline if is_paused else min(deadline, unread[0][0])
        while unread and unread[0][0] <= now:
            dispatcher.submit_requests(sender, bytes(unread.pop(0)[1] * REQUEST_RECORD.size), now)
        deadline = dispatcher.advance_time(now)
    return frames


@pytest.mark.parametrize(
    ("gateway_count", "expected_frames"),
    [
        (1, [(0, 1), (500, 2), (1000, 2), (1500, 2)]),
        (3, [(0, 1), (750, 3), (1500, 3)]),
        (8, [(0, 1), (2000, 6)]),
        (32, [(0, 1), (4000, 6)]),
    ],
)
def test_requests_in_quick_succession_share_a_frame(gateway_count, expected_frames):
    arrivals = [(210 * index, 1) for index in range(7)]

    assert forward_requests(gateway_count, arrivals) == expected_frames


def test_requests_do_not_wait_at_a_low_rate():
    arrivals = [(210 * index, 1) for index in range(7)]

    assert forward_requests(2, arrivals, rate=5000) == arrivals


@pytest.mark.parametrize("gateway_count", [1, 8])
@pytest.mark.parametrize("arrivals", [[(0, 1), (3000, 1)], [(0, 200), (100, 200)]])
def test_lone_request_or_full_batch_leaves_at_once(gateway_count, arrivals):
    assert forward_requests(gateway_count, arrivals) == arrivals
