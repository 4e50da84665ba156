"""When a gateway forwards queued requests to the leader, in simulated time."""

from unittest import mock

import pytest

from cerise.gateway import server
from cerise.gateway.dispatcher import FORWARDED_SIZE, Dispatcher
from cerise.gateway.senders import Sender
from cerise.protocol.wire import REQUEST_RECORD
from tests.simulation.events import EventQueue


def forward_requests(gateway_count, arrivals):
    """Take (time in µs, request count) of each arrival, and return the same of each frame."""
    events, frames, unread_counts = EventQueue(0), [], []
    dispatcher, sender = Dispatcher(0, 0.2, lambda: None), Sender(1, pytest.fail)
    dispatcher.set_leader(
        lambda frame: frames.append((round(events.now * 1e6), len(frame) // FORWARDED_SIZE))
    )
    wake_time = 0.0

    def block_loop(seconds):
        nonlocal wake_time
        wake_time = events.now + seconds
        events.call_at(wake_time, read_requests)

    def read_requests(*new_counts):
        unread_counts.extend(new_counts)
        if unread_counts and events.now >= wake_time:
            records = bytes(sum(unread_counts) * REQUEST_RECORD.size)
            unread_counts.clear()
            dispatcher.submit_requests(sender, records, events.now)
            finish_reads()

    context = mock.MagicMock()
    context.alliance.topology.regions = [mock.Mock(gateway_count=gateway_count)]
    create_server = mock.Mock(return_value=mock.Mock(accept_times={}))
    with mock.patch.multiple(
        server,
        GatewayServices=lambda *_: mock.Mock(dispatcher=dispatcher, region_index=0),
        TlsServer=create_server,
        BatchTlsServer=create_server,
        create_server_context=mock.DEFAULT,
        RoundEndpoints=mock.DEFAULT,
        create_application=mock.DEFAULT,
        asyncio=mock.Mock(get_running_loop=lambda: events),
        time=mock.Mock(monotonic=lambda: events.now, sleep=block_loop),
    ):
        server.Gateway(context)
        finish_reads = create_server.call_args.args[-1]
        for time_us, request_count in arrivals:
            events.call_at(time_us / 1e6, read_requests, request_count)
        events.run_for(0.02)
    return frames


@pytest.mark.parametrize(
    ("gateway_count", "expected_frames"),
    [
        (1, [(0, 1), (500, 2), (1000, 2), (1500, 2)]),
        (3, [(0, 1), (750, 3), (1500, 3)]),
        (8, [(0, 1), (2210, 6)]),
        (32, [(0, 1), (4210, 6)]),
    ],
)
def test_requests_in_quick_succession_share_a_frame(gateway_count, expected_frames):
    arrivals = [(210 * index, 1) for index in range(7)]

    assert forward_requests(gateway_count, arrivals) == expected_frames


@pytest.mark.parametrize("gateway_count", [1, 8])
@pytest.mark.parametrize("arrivals", [[(0, 1), (3000, 1)], [(0, 200), (100, 200)]])
def test_lone_request_or_full_batch_leaves_at_once(gateway_count, arrivals):
    assert forward_requests(gateway_count, arrivals) == arrivals
