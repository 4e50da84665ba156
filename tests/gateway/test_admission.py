"""Priorities, pauses and the window's reaction to latency and socket delay, in simulated time."""

import os
import select
import socket
from contextlib import ExitStack

import numpy as np
import pytest

from cerise.gateway.kernels.admission import MAX_PAUSE_SECONDS, SUSPENSION_SECONDS
from cerise.gateway.kernels.window import REGION_HEADROOM, record_responses, record_socket_delay
from cerise.gateway.senders import Sender
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.wire import REQUEST_RECORD, SiteFrame, encode_frame
from cerise.transport.batch.delay import create_delay_probes, measure_delay
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from tests.gateway.scripted_dispatcher import ScriptedDispatcher
from tests.gateway.test_dispatcher import SITE_KEY, Harness


def create_full_harness(kind=Kind.RESERVE):
    """Return a harness whose one operator fills the window with `kind`."""
    harness = Harness()
    for _ in range(REGION_HEADROOM // 4096):
        harness.submit_requests(range(4096), kind)
    harness.sent.clear()
    return harness


def read_pause_seconds(harness, site_key):
    responses = []
    harness.submit_requests(range(1), sender=Sender(site_key, responses.append))
    return PAUSE_FIELD.unpack_from(responses[0], PAUSE_OFFSET)[0] / 1000


def test_cancellations_and_acknowledgements_pass_the_operators_reservations():
    harness = create_full_harness()
    kinds = [Kind.RESERVE, Kind.CANCEL, Kind.LOOKUP, Kind.ACKNOWLEDGE_REVOCATION]
    records = b"".join(REQUEST_RECORD.pack(7, 1, 1, 100, 5, 1, kind, 2) for kind in kinds)

    harness.dispatcher.submit_requests(harness.sender, records, harness.now)
    harness.submit_requests(range(1), Kind.CANCEL)

    assert [response.kind for response in harness.responses] == [Kind.RESERVE, Kind.LOOKUP]
    assert harness.sent[0]["kind"].tolist() == [kinds[1], kinds[3], Kind.CANCEL]


def test_cancellations_do_not_exceed_their_operators_share():
    harness = create_full_harness(Kind.CANCEL)

    harness.submit_requests(range(1), Kind.CANCEL)
    harness.submit_requests(range(1), sender=harness.add_site(5 << 24))

    assert [response.kind for response in harness.responses] == [Kind.CANCEL]
    assert harness.sent[0]["site_key"].tolist() == [5 << 24]


def test_full_window_without_a_leader_pauses_nobody():
    harness = create_full_harness()
    harness.dispatcher.set_leader(None)

    assert read_pause_seconds(harness, SITE_KEY) == 0
    harness.submit_requests(range(1))
    assert [response.reason for response in harness.responses] == [Reason.NO_LEADER]


@pytest.mark.parametrize("is_shedding", [False, True])
def test_rejection_by_the_leader_gets_a_pause_while_the_gateway_sheds_load(is_shedding):
    harness, responses = Harness(), []
    harness.submit_requests(range(1), sender=Sender(SITE_KEY, responses.append))
    for _ in range(1 + is_shedding):
        harness.submit_requests(range(4096))

    harness.send_responses(harness.sent[0], Status.REJECTED, Reason.OVERLOADED)

    assert (PAUSE_FIELD.unpack_from(responses[0], PAUSE_OFFSET)[0] > 0) == is_shedding


def test_pause_grows_with_the_operators_rejected_connections_and_decays():
    harness = create_full_harness()

    pauses = [read_pause_seconds(harness, SITE_KEY + index) for index in range(200)]
    harness.now += 3

    assert pauses == sorted(pauses)
    assert pauses[0] < 0.05
    assert pauses[-1] == pytest.approx(MAX_PAUSE_SECONDS, abs=0.002)
    assert read_pause_seconds(harness, SITE_KEY) < 0.05


@pytest.mark.parametrize(("delay_seconds", "is_suspended"), [(0.02, False), (0.2, True)])
def test_connection_that_ignores_its_pause_is_not_read(delay_seconds, is_suspended):
    harness, suspensions = create_full_harness(), []
    harness.sender.suspend_reading = suspensions.append
    for index in range(200):
        read_pause_seconds(harness, SITE_KEY + 1 + index)
    harness.submit_requests(range(1))

    harness.now += delay_seconds
    harness.submit_requests(range(1))

    assert suspensions == [SUSPENSION_SECONDS] * is_suspended


def test_frames_of_one_read_suspend_once_and_a_cancellation_never():
    harness, suspensions = create_full_harness(Kind.CANCEL), []
    harness.sender.suspend_reading = suspensions.append
    for index in range(200):
        read_pause_seconds(harness, SITE_KEY + 1 + index)
    harness.submit_requests(range(1))
    harness.now += 0.2

    harness.submit_requests(range(1), Kind.CANCEL)
    assert suspensions == []
    for _ in range(3):
        harness.submit_requests(range(1))
    assert suspensions == [SUSPENSION_SECONDS]


@pytest.mark.parametrize(("careless_count", "is_admitted"), [(10, False), (90, True)])
def test_socket_delay_rejects_only_while_most_connections_obey_their_pauses(
    careless_count, is_admitted
):
    harness = Harness()
    dispatcher, window = harness.dispatcher, harness.dispatcher.window
    senders = [Sender(SITE_KEY + index, lambda _responses: None) for index in range(100)]
    record = REQUEST_RECORD.pack(7, 1, 1, 100, 5, 1, Kind.RESERVE, 2)
    frame = encode_frame(SiteFrame.REQUESTS, record)

    def read_connections(connections, now):
        segments = np.zeros(len(connections), SEGMENT_DTYPE)
        for segment, sender in zip(segments, connections, strict=True):
            sender.descriptor = 900_000
            segment["owner"] = dispatcher.senders.register_sender(sender)
        segments["size"], segments["outcome"] = len(frame), Outcome.RECEIVED
        dispatcher.submit_segments(segments, frame, now)

    # Without any throughput so far, a lasting socket delay admits one request.
    for offset_seconds in (-0.2, 0.0):
        record_socket_delay(window, 0.04, harness.now + offset_seconds)
    read_connections(senders[::-1], harness.now)
    for _ in range(2):
        read_connections(senders[:careless_count], harness.now + 0.1)
    in_flight_count = dispatcher.in_flight_count
    read_connections(senders[:1], harness.now + 0.1)

    assert dispatcher.in_flight_count - in_flight_count == is_admitted


@pytest.mark.parametrize(
    ("condition", "expected_kinds"),
    [
        ("idle", [SiteFrame.PING, SiteFrame.CAPACITY]),
        ("half full", [SiteFrame.PING]),
        ("delayed", [SiteFrame.PING]),
        ("recently shedding", [SiteFrame.PING]),
        ("no leader", []),
    ],
)
def test_gateway_returns_the_probes_that_its_state_permits(condition, expected_kinds):
    harness, frames = Harness(), []
    dispatcher, sender = harness.dispatcher, harness.add_site(SITE_KEY + 1)
    sender.descriptor, sender.send_empty_frame = 9, frames.append
    if condition == "half full":
        harness.submit_requests(range(REGION_HEADROOM // 2))
    elif condition == "delayed":
        record_socket_delay(dispatcher.window, 0.02, harness.now)
    elif condition == "recently shedding":
        for _ in range(3):
            harness.submit_requests(range(4096))
        harness.advance_time(0.2)
    elif condition == "no leader":
        dispatcher.set_leader(None)

    for kind in (SiteFrame.PING, SiteFrame.CAPACITY):
        segment = (9, dispatcher.senders.register_sender(sender), 0, 8, 0, Outcome.RECEIVED)
        segments = np.array([segment], SEGMENT_DTYPE)
        assert dispatcher.submit_segments(segments, encode_frame(kind), harness.now) == 0

    assert frames == list(map(encode_frame, expected_kinds))


def run_window(window, start_time, duration_seconds, latency_seconds, delay_seconds=0.0):
    """Decide 10,000 requests a second."""
    for step in range(round(100 * duration_seconds)):
        now = start_time + step / 100
        record_socket_delay(window, delay_seconds, now)
        record_responses(window, 100, 100, latency_seconds, now)


def test_window_covers_the_measured_latency():
    window = ScriptedDispatcher().window

    run_window(window, 0, 1, latency_seconds=0.12)

    assert window.target_seconds > 0.14
    assert window.congested_seconds < 0.2


def test_queue_under_overload_does_not_raise_the_target():
    window = ScriptedDispatcher().window
    run_window(window, 0, 1, latency_seconds=0.04)

    for step in range(400):
        window.has_shed = True
        run_window(window, 1 + step / 5, 0.2, latency_seconds=0.11)

    assert window.target_seconds == pytest.approx(0.1)


def test_window_covers_a_stall_at_the_sustained_rate_until_requests_are_shed():
    dispatcher = ScriptedDispatcher()
    window = dispatcher.window
    run_window(window, 0, 1, latency_seconds=0.04)

    run_window(window, 1, 0.3, latency_seconds=0.09)
    assert dispatcher.admission_limit == pytest.approx(1600 + REGION_HEADROOM, rel=0.01)
    window.has_shed = True
    run_window(window, 1.3, 0.1, latency_seconds=0.09)
    assert dispatcher.admission_limit < REGION_HEADROOM / 3


def test_only_a_lasting_socket_delay_lowers_the_limit_below_the_load():
    dispatcher, in_flight_count = ScriptedDispatcher(), 400
    window = dispatcher.window
    run_window(window, 0, 1, 0.04)

    run_window(window, 1, 0.05, 0.04, delay_seconds=0.06)
    assert dispatcher.admission_limit > 2 * in_flight_count
    run_window(window, 1.05, 0.3, 0.04, delay_seconds=0.06)
    assert dispatcher.admission_limit < in_flight_count
    run_window(window, 1.35, 0.6, 0.04)
    assert dispatcher.admission_limit > 2 * in_flight_count


def test_probe_measures_the_wait_behind_the_ready_sockets():
    with ExitStack() as stack:
        poller = stack.enter_context(select.epoll())
        probes, readers = create_delay_probes(poller), {}
        stack.callback(os.close, probes["descriptor"][0])
        for _ in range(100):
            reader, writer = map(stack.enter_context, socket.socketpair())
            writer.send(b"x")
            poller.register(reader, select.EPOLLIN)
            readers[reader.fileno()] = reader

        def poll_sockets(now):
            descriptors = [descriptor for descriptor, _ in poller.poll(0, 10)]
            segments = np.zeros(len(descriptors), SEGMENT_DTYPE)
            segments["descriptor"] = descriptors
            delay_seconds = measure_delay(probes, segments, len(segments), float(now))
            others = segments["descriptor"][: len(segments) - probes["has_returned"][0]]
            assert set(others) == readers.keys() & descriptors
            return delay_seconds

        # Each poll takes a second, and its sockets stay readable.
        delays = list(map(poll_sockets, range(25)))
        for reader in readers.values():
            reader.recv(1)

        assert delays[-1] in (10, 11)
        assert poll_sockets(25) == 0
