"""A request that bypasses its session reaches it exactly once, or ends as it would there."""

import random

import numpy as np
import pytest

from cerise.bench.load.direct_layout import MAX_START_COUNT, RING_SIZE
from cerise.bench.load.direct_requests import DirectRequests
from cerise.bench.load.exchange_log import ExchangeLog
from cerise.bench.load.record import REQUEST_DTYPE, RESPONSE_DTYPE, Origin, read_exchanges
from cerise.client.throttle import Throttle
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.wire import REQUEST_RECORD, SiteFrame, encode_frame
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from tests.client.simulation import Network

# No socket has the sites' descriptors.
FIRST_DESCRIPTOR = 900_000


class Sites:
    """Two sites with direct connections. `frames` has the time and bytes of each write."""

    def __init__(self, is_careless=False, **options):
        self.log, self.frames = ExchangeLog(), []
        self.direct = DirectRequests(self.log, [is_careless] * 2, **options)
        self.direct.descriptors[0], self.direct.descriptors[1] = FIRST_DESCRIPTOR, 900_001

    def send_message(self, site_index, now, kinds=(Kind.RESERVE,), **fields):
        rows = np.zeros(len(kinds), REQUEST_DTYPE)
        for name, value in {"time": now, "kind": kinds, **fields}.items():
            rows[name] = value
        self.log.append_requests(rows)
        self.direct.queue_messages(np.array([site_index]), rows["tag"][:1], np.array([len(rows)]))
        return self.start_messages(now)

    def start_messages(self, now):
        def write_segments(segments, words, count):
            for _, _, offset, size, _, _ in segments[:count].tolist():
                self.frames.append((now, words.view(np.uint8)[offset : offset + size].tobytes()))

        return self.direct.start_messages(write_segments, now)

    def receive_reads(self, reads, now):
        """Give site 0 these reads, and return the indexes of those that need its session."""
        segments = np.array(
            [
                (FIRST_DESCRIPTOR, 0, 256 * index, len(read), 0, Outcome.RECEIVED)
                for index, read in enumerate(reads)
            ],
            SEGMENT_DTYPE,
        )
        words = np.frombuffer(b"".join(read.ljust(256, b"\0") for read in reads), np.uint32)
        other_count = self.direct.take_responses(segments, words, len(reads), now)
        return (segments["offset"][:other_count] // 256).tolist()

    def list_expired_sites(self, now):
        return [site for site, _ in self.direct.take_expired_frames(now)]

    def read_log(self, directory):
        self.log.save(directory)
        return read_exchanges(directory)


def encode_response(tag, status, reason=Reason.NONE):
    response = np.zeros(1, RESPONSE_DTYPE)
    response["tag"], response["status"], response["reason"] = tag, status, reason
    return encode_frame(SiteFrame.ANSWERS, response.tobytes()[:64])


def list_tags(frames):
    return [frame.list_tags() for frame in frames]


def create_sites(silence_seconds=5.0):
    """Site 0 sends the tags 0 to 2 at 10 s and 4 at 12 s, and site 1 a flexible 3 at 11 s."""
    sites = Sites()
    sites.direct.silence_seconds = silence_seconds
    sites.send_message(0, 10.0, [Kind.RESERVE] * 3)
    sites.send_message(1, 11.0, max_delay=1)
    sites.send_message(0, 12.0)
    return sites


def test_expired_frame_has_only_its_open_requests():
    direct = create_sites().direct

    assert list_tags(direct.take_frames([1, 4])) == [[1], [4]]
    assert not list(direct.take_expired_frames(14.9))
    expired = list(direct.take_expired_frames(18.0))

    assert [(site, each.kind, each.send_time, each.list_tags()) for site, (each,) in expired] == [
        (0, SiteFrame.REQUESTS, 10, [0, 2]),
        (1, SiteFrame.FLEXIBLE_REQUESTS, 11, [3]),
    ]
    assert direct.take_site_frames(0) == []


def test_request_that_was_handed_over_is_no_longer_open():
    sites = create_sites()

    frames = sites.direct.take_site_frames(0)

    assert list_tags(frames) == [[0, 1, 2], [4]]
    assert encode_frame(frames[0].kind, frames[0].records) == sites.frames[0][1]
    assert sites.direct.take_frames([0, 4, 5, 2**31]) == []
    assert sites.list_expired_sites(18.0) == [1]


def test_acknowledgement_that_left_together_with_a_reservation_has_no_timeout():
    sites = Sites()
    for kind in (Kind.RESERVE, Kind.ACKNOWLEDGE_REVOCATION):
        sites.send_message(0, 10.0, [kind])

    frames = sites.direct.take_frames([0, 1])

    assert [(each.list_tags(), each.deadline) for each in frames] == [([0], 15), ([1], np.inf)]


def test_messages_wait_while_the_ring_is_full_of_open_ones():
    sites, rows = Sites(), np.zeros(RING_SIZE + 1, REQUEST_DTYPE)
    rows["kind"] = Kind.RESERVE
    sites.log.append_requests(rows)
    sites.direct.queue_messages(np.zeros(len(rows), int), rows["tag"], np.ones(len(rows), int))

    for _ in range(len(rows) // MAX_START_COUNT + 1):
        sites.direct.start_messages(lambda *_: None, 10.0)

    assert sites.log.get_requests()["copy_count"][-2:].tolist() == [1, 0]


def test_revocations_are_passed_on_and_the_answers_beside_them_taken():
    received = []
    sites = Sites(receive_revocations=lambda *arguments: received.append(arguments))
    sites.send_message(0, 10.0, [Kind.RESERVE] * 2)
    record = bytes(range(64))
    revocations = encode_frame(SiteFrame.REVOCATIONS, record)
    reads = [encode_response(0, Status.ACCEPTED) + revocations, 2 * revocations, revocations[:-4]]

    assert sites.receive_reads(reads, 10.1) == [1, 2]
    assert received == [(FIRST_DESCRIPTOR, record, 10.1)]
    assert list_tags(sites.direct.take_site_frames(0)) == [[1]]


def test_receipts_defer_the_handover_until_silence_or_the_maximum_age():
    sites = create_sites(silence_seconds=0.08)

    sites.direct.receive_times[0] = 10.05
    assert sites.list_expired_sites(10.12) == []
    assert sites.list_expired_sites(10.131) == [0]
    sites.direct.receive_times[1] = 11.45
    assert sites.list_expired_sites(11.49) == []
    assert sites.list_expired_sites(11.501) == [1]


def test_unacknowledged_request_is_handed_over_before_the_silence():
    sites = Sites(read_unacknowledged_seconds=lambda site_index: 3.0 * site_index)
    sites.direct.acknowledgement_seconds, sites.direct.silence_seconds = 0.05, 0.08
    sites.send_message(0, 1.0)
    sites.send_message(1, 1.0)

    assert [sites.list_expired_sites(now) for now in (1.049, 1.051, 1.081)] == [[], [1], [0]]


def test_only_whole_reads_of_decisions_on_open_requests_bypass_the_session(tmp_path):
    sites, decision = create_sites(), encode_response(0, Status.ACCEPTED)
    reads = [
        encode_frame(SiteFrame.RECEIPT) + decision,
        decision,
        encode_response(1, Status.REFUSED) + encode_response(2, Status.UNKNOWN),
        encode_response(4, Status.ACCEPTED)[:-8],
        encode_response(2**31, Status.ACCEPTED),
        encode_response(4, Status.REJECTED, Reason.OVERLOADED),
    ]

    assert sites.receive_reads(reads, 13.0) == [1, 2, 3, 4, 5]
    assert sites.read_log(tmp_path)[1][["tag", "status", "time", "origin"]].tolist() == [
        (0, Status.ACCEPTED, 13.0, Origin.GATEWAY | Origin.RESULT)
    ]
    assert sites.direct.receive_times[0] == 13.0
    assert list_tags(sites.direct.take_site_frames(0)) == [[1, 2], [4]]


@pytest.mark.parametrize("reason", list(Reason))
def test_only_a_transient_rejection_needs_the_session(reason):
    sites = create_sites()

    other_indexes = sites.receive_reads([encode_response(4, Status.REJECTED, reason)], 13.0)

    is_transient = reason in (Reason.OVERLOADED, Reason.NO_LEADER, Reason.REBUILDING)
    assert other_indexes == ([0] if is_transient else [])
    assert sites.direct.result_count == (0 if is_transient else 1)


@pytest.mark.parametrize("remaining_seconds", [-0.01, 0.03, 0.07])
@pytest.mark.parametrize("rejected_kind", [Kind.RESERVE, Kind.LOOKUP])
@pytest.mark.parametrize("kind", list(Kind))
def test_pause_sends_holds_or_rejects_a_request_as_the_session_does(
    kind, rejected_kind, remaining_seconds, tmp_path
):
    network = Network("a")
    (site,), (gateway,) = network.connect_sites(1), network.gateways
    gateway.outcome, gateway.decision_seconds = (Status.REJECTED, Reason.OVERLOADED), 0.0
    gateway.pause_ms = 200
    site.submit_requests(kinds=[rejected_kind])
    network.advance_time(0.01)
    throttle, sites = site.session.throttle, Sites()
    sites.direct.copy_pause(0, throttle)
    gateway.outcome = (Status.ACCEPTED, Reason.NONE)
    network.advance_time(throttle.lookup_pause_end_time - remaining_seconds - network.now)
    start_time = network.now

    site.submit_requests(kinds=[kind])
    network.advance_time(1)
    assert sites.send_message(0, start_time, [kind], number=5, power_kw=7) == []
    if not sites.frames and sites.direct.get_due_time() < network.now:
        sites.start_messages(sites.direct.get_due_time())

    requests, responses = sites.read_log(tmp_path)
    status, latency = list(site.statuses.values())[1], list(site.latencies.values())[1]
    if status == Status.REJECTED:
        expected = throttle.create_rejections(requests.tobytes()[:32], REQUEST_RECORD.size)
        assert (responses.tobytes()[:64], sites.frames) == (expected, [])
    else:
        ((send_time, _),) = sites.frames
        assert send_time - start_time == pytest.approx(latency - 2 * network.delay_seconds)
    assert requests["copy_count"].tolist() == [status != Status.REJECTED]


def test_paused_frame_with_urgent_and_other_requests_goes_to_the_session():
    sites, throttle, rejection = Sites(), Throttle(random.Random(0)), bytearray(64)
    PAUSE_FIELD.pack_into(rejection, PAUSE_OFFSET, 200)
    throttle.start_pause(bytes(rejection), bytes([Kind.RESERVE]), 1.0)
    sites.direct.copy_pause(1, throttle)

    assert sites.send_message(1, 1.0, [Kind.CANCEL, Kind.RESERVE]) == [(1, range(2))]
    assert sites.frames == []


def test_overdue_frames_of_one_site_share_a_write():
    together, apart = Sites(), Sites()
    rows = np.zeros(4, REQUEST_DTYPE)
    rows["time"], rows["max_delay"][2] = 1.0, 1
    together.log.append_requests(rows)
    together.direct.queue_messages(np.array([0, 1, 0, 1]), np.arange(4), np.ones(4, np.int64))
    for tag in range(4):
        apart.send_message(tag % 2, 1.0, (0,), max_delay=tag == 2)

    together.start_messages(2.0)

    frames = [frame for _, frame in apart.frames]
    assert together.frames == [(2.0, frames[0] + frames[2]), (2.0, frames[1] + frames[3])]
    assert (together.direct.frame_count, together.direct.write_count) == (4, 2)


def test_deferred_messages_start_in_the_order_of_their_times():
    sites, times = Sites(), random.Random(0).sample(range(1, 100), 50)
    sites.log.append_requests(np.zeros(len(times), REQUEST_DTYPE))
    for tag, due_time in enumerate(times):
        sites.direct.add_message(0, range(tag, tag + 1), float(due_time))

    for now in range(100):
        sites.start_messages(float(now))

    assert [(now, REQUEST_RECORD.unpack(frame[8:])[2]) for now, frame in sites.frames] == sorted(
        (due_time, tag) for tag, due_time in enumerate(times)
    )


def test_careless_site_repeats_the_rejections_of_its_session_in_one_write():
    sites, decision = Sites(is_careless=True), encode_response(1, Status.ACCEPTED)[8:]
    rejections = [encode_response(tag, Status.REJECTED, Reason.OVERLOADED)[8:] for tag in (0, 2)]
    sites.send_message(0, 1.0, [Kind.RESERVE] * 3)
    sites.direct.take_site_frames(0)

    assert sites.direct.repeat_rejected(0, decision.join(rejections), 1.0) == decision
    sites.start_messages(1.01)

    assert len(sites.frames) == 2
    assert sorted(list_tags(sites.direct.take_site_frames(0))) == [[0], [2]]


def test_careless_site_repeats_a_rejected_request_until_its_timeout(tmp_path):
    sites = Sites(is_careless=True)
    rejection = encode_response(0, Status.REJECTED, Reason.OVERLOADED)
    sites.send_message(0, 1.0)

    while not sites.direct.result_count:
        assert sites.receive_reads([rejection], sites.frames[-1][0]) == []
        sites.start_messages(min(sites.direct.get_due_time(), 100.0))

    requests, responses = sites.read_log(tmp_path)
    delays = np.diff([now for now, _ in sites.frames])
    max_delays = np.minimum(0.01 * 4.0 ** np.arange(len(delays)), 0.5)
    assert np.all((max_delays / 2 <= delays) & (delays <= max_delays))
    assert 5.5 <= sites.frames[-1][0] < 6
    assert requests["copy_count"].tolist() == [len(sites.frames)]
    assert responses["origin"].tolist() == [Origin.GATEWAY] * len(delays) + [
        Origin.GATEWAY | Origin.RESULT
    ]
