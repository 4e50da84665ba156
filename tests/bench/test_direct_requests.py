"""Requests that bypass a site's session reach it exactly once, unless they are decided."""

import numpy as np

from cerise.bench.load.direct_requests import DirectRequests, Message, encode_messages
from cerise.bench.load.record import REQUEST_DTYPE, RESPONSE_DTYPE
from cerise.protocol.codes import Status
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome


def send_messages(direct: DirectRequests, messages: list[Message], times: list[float]) -> None:
    """Start each message at its time. No socket has the sites' descriptors."""
    direct.descriptors[0], direct.descriptors[1] = 900_000, 900_001
    direct.queue_messages(messages, times)
    for now in times:
        direct.start_messages(lambda *_: None, now)


def create_direct_requests() -> DirectRequests:
    """Site 0 sends the tags 10 to 12 at 0 s and 14 at 2 s, and site 1 a flexible 13 at 1 s."""
    rows = np.zeros(5, REQUEST_DTYPE)
    rows["tag"], rows["max_delay"][3] = 10 + np.arange(5), 1
    direct = DirectRequests(2)
    direct.silence_seconds = 5.0
    send_messages(direct, encode_messages(rows, np.array([0, 3, 4, 5]), [0, 1, 0]), [0.0, 1.0, 2.0])
    return direct


def test_expired_frame_has_only_its_open_requests() -> None:
    direct = create_direct_requests()

    assert direct.close_requests(np.array([11, 14]))
    assert not list(direct.take_expired_frames(4.9))
    frames = list(direct.take_expired_frames(8.0))

    assert [(site, each.kind, each.send_time, each.list_tags()) for site, each in frames] == [
        (0, SiteFrame.REQUESTS, 0, [10, 12]),
        (1, SiteFrame.FLEXIBLE_REQUESTS, 1, [13]),
    ]
    assert direct.take_site_frames(0) == []


def test_request_that_was_handed_over_is_no_longer_open() -> None:
    direct = create_direct_requests()

    assert [frame.list_tags() for frame in direct.take_site_frames(0)] == [[10, 11, 12], [14]]

    assert not direct.close_requests(np.array([13, 14]))
    assert not direct.close_requests(np.array([13, 2**31]))
    assert not direct.has_open_request(np.array([9, 10, 2**31]))
    assert [site for site, _ in direct.take_expired_frames(8.0)] == [1]


def test_receipts_defer_the_handover_until_silence_or_the_maximum_age() -> None:
    direct = create_direct_requests()
    direct.silence_seconds = 0.08

    def list_expired_sites(now: float) -> list[int]:
        return [site for site, _ in direct.take_expired_frames(now)]

    direct.receive_times[0] = 0.05
    assert list_expired_sites(0.12) == []
    assert list_expired_sites(0.131) == [0]
    direct.receive_times[1] = 1.45
    assert list_expired_sites(1.49) == []
    assert list_expired_sites(1.501) == [1]


def test_unacknowledged_request_is_handed_over_before_the_silence() -> None:
    rows = np.zeros(2, REQUEST_DTYPE)
    rows["tag"] = np.arange(2)
    direct = DirectRequests(2, read_unacknowledged_seconds=lambda site_index: 3.0 * site_index)
    direct.acknowledgement_seconds, direct.silence_seconds = 0.05, 0.08
    send_messages(direct, encode_messages(rows, np.arange(3), [0, 1]), [1.0, 1.0])

    sites_by_time = [
        [site for site, _ in direct.take_expired_frames(now)] for now in (1.049, 1.051, 1.081)
    ]

    assert sites_by_time == [[], [1], [0]]


def test_only_whole_reads_of_decisions_on_open_requests_bypass_the_session() -> None:
    def encode_response(tag: int, status: Status) -> bytes:
        response = np.zeros(1, RESPONSE_DTYPE)
        response["tag"], response["status"] = tag, status
        return encode_frame(SiteFrame.ANSWERS, response.tobytes()[:64])

    direct, receipt = create_direct_requests(), encode_frame(SiteFrame.RECEIPT)
    decision = encode_response(10, Status.ACCEPTED)
    reads = [
        receipt + decision,
        decision,
        encode_response(11, Status.REFUSED) + encode_response(12, Status.UNKNOWN),
        encode_response(14, Status.ACCEPTED)[:-8],
        encode_response(2**31, Status.ACCEPTED),
    ]
    segments = np.array(
        [(900_000, 0, 256 * i, len(read), 0, Outcome.RECEIVED) for i, read in enumerate(reads)],
        SEGMENT_DTYPE,
    )
    words = np.frombuffer(b"".join(read.ljust(256, b"\0") for read in reads), np.uint32)

    assert direct.take_decisions(segments, words, len(reads), 3.0) == (4, decision[8:])
    assert segments["offset"][:4].tolist() == [256, 512, 768, 1024]
    assert direct.receive_times[0] == 3.0
    assert [frame.list_tags() for frame in direct.take_site_frames(0)] == [[11, 12], [14]]
