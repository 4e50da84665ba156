"""Requests that bypass a site's session reach it exactly once, unless they are decided."""

import numpy as np

from cerise.bench.load.direct_requests import DirectRequests, encode_messages
from cerise.bench.load.record import REQUEST_DTYPE
from cerise.protocol.wire import SiteFrame


def create_direct_requests() -> DirectRequests:
    """Site 0 sends the tags 10 to 12 at 0 s and 14 at 2 s, and site 1 a flexible 13 at 1 s."""
    rows = np.zeros(5, REQUEST_DTYPE)
    rows["tag"], rows["max_delay"][3] = 10 + np.arange(5), 1
    direct = DirectRequests(2)
    direct.silence_seconds = 5.0
    for now, message in enumerate(encode_messages(rows, np.array([0, 3, 4, 5]), [0, 1, 0])):
        direct.add_message(message, now)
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
    for message in encode_messages(rows, np.arange(3), [0, 1]):
        direct.add_message(message, 1.0)

    sites_by_time = [
        [site for site, _ in direct.take_expired_frames(now)] for now in (1.049, 1.051, 1.081)
    ]

    assert sites_by_time == [[], [1], [0]]
