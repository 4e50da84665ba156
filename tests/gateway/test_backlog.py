"""The priority of repeated cancellations, against a scripted leader."""

import pytest

from cerise.gateway.kernels.window import REGION_HEADROOM
from cerise.protocol.codes import Kind, Status
from cerise.protocol.overload import BACKLOG_PAUSE_MS
from tests.gateway.test_dispatcher import Harness

TAG_LIMIT = 1 << 32


def create_busy_harness(first_tag=0):
    """Return a harness that has rejected 300 cancellations from `first_tag` + REGION_HEADROOM on.

    Its window is half full, and repeats have no credit.
    """
    harness, rejected_tag = Harness(), first_tag + REGION_HEADROOM
    for start in range(first_tag, rejected_tag, 4096):
        harness.submit_requests(range(start, start + 4096), Kind.CANCEL)
    harness.submit_requests(range(rejected_tag, rejected_tag + 300), Kind.CANCEL)
    assert harness.dispatcher.statistics.shed_count == 300
    harness.send_responses(harness.sent[0][:4096], Status.CANCELLED)
    harness.submit_requests(range(rejected_tag, rejected_tag + 200), Kind.CANCEL)
    assert harness.dispatcher.statistics.shed_count == 300
    return harness, range(rejected_tag + 200, rejected_tag + 300)


def is_admitted(harness, tags, kind=Kind.CANCEL):
    shed_count = harness.dispatcher.statistics.shed_count
    harness.submit_requests(tags, kind)
    return harness.dispatcher.statistics.shed_count == shed_count


def test_repeat_yields_to_new_requests_without_pausing_them():
    harness, tags = create_busy_harness()
    harness.now += 0.6

    assert not is_admitted(harness, tags)
    assert harness.responses[-1].sink_number == BACKLOG_PAUSE_MS
    assert is_admitted(harness, range(tags.stop, tags.stop + 1), Kind.RESERVE)
    assert is_admitted(harness, range(tags.stop + 1, tags.stop + 2))
    assert is_admitted(harness, range(1), Kind.ACKNOWLEDGE_REVOCATION)


def test_repeat_gets_a_share_of_the_admitted_requests():
    harness, tags = create_busy_harness()
    harness.now += 0.6

    assert is_admitted(harness, range(tags.stop, tags.stop + 500), Kind.RESERVE)
    assert is_admitted(harness, tags)


def test_repeat_of_an_expired_cancellation_counts_as_new():
    harness, tags = create_busy_harness()
    harness.advance_time(0.2)
    assert is_admitted(harness, range(tags.stop, tags.stop + 1500), Kind.CANCEL)

    assert not is_admitted(harness, tags)
    assert is_admitted(harness, range(4096, 4097))


@pytest.mark.parametrize("first_tag", [0, TAG_LIMIT - REGION_HEADROOM - 300])
def test_cancellation_with_the_next_tag_is_new(first_tag):
    harness, tags = create_busy_harness(first_tag)
    tag = tags.stop % TAG_LIMIT

    assert is_admitted(harness, range(tag, tag + 1))


def test_order_of_tags_does_not_matter_without_a_recent_rejection():
    harness, tags = create_busy_harness()
    harness.now += 2.1

    assert is_admitted(harness, tags)
