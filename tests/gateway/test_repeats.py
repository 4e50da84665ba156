"""A leader that is behind gets no second copy of a request, in simulated time."""

import random

import pytest

from cerise.gateway.kernels.merging import MAX_MERGE_SECONDS
from cerise.protocol.codes import NO_DIRECTION, Flag, Kind, Reason, Status
from cerise.protocol.wire import REQUEST_RECORD
from tests.gateway.test_dispatcher import SITE_KEY, Harness


def create_expired_request(kind=Kind.RESERVE):
    """Return a harness whose connection has got `unknown` for the request with tag 0."""
    harness = Harness()
    harness.sender.descriptor = 9
    harness.submit_requests(range(1), kind)
    harness.advance_time(0.2)
    assert harness.responses.pop().status == Status.UNKNOWN
    return harness


def get_repeat_counts(harness):
    counts = harness.dispatcher.statistics.get_repeat_counts()
    return {origin: count for origin, count in counts.items() if count}


@pytest.mark.parametrize(
    ("kind", "status"), [(Kind.RESERVE, Status.ACCEPTED), (Kind.CANCEL, Status.CANCELLED)]
)
def test_repeats_get_the_decision_of_the_first_copy(kind, status):
    harness = create_expired_request(kind)
    for _ in range(2):
        harness.submit_requests(range(1), kind)
        harness.advance_time(0.2)
    harness.submit_requests(range(1), kind)

    harness.send_responses(harness.sent[0], Status.PENDING)
    harness.send_responses(harness.sent[0], status)

    assert len(harness.sent) == 1
    assert [each.status for each in harness.responses] == [Status.UNKNOWN] * 2 + [status]
    assert get_repeat_counts(harness) == {"merged": 3}
    assert harness.dispatcher.in_flight_count == 0


def test_thousands_of_repeats_are_merged():
    harness = Harness()
    harness.sender.descriptor = 9
    harness.submit_requests(range(4000))
    harness.advance_time(0.2)
    harness.responses.clear()

    harness.submit_requests(range(4000))
    harness.send_responses(harness.sent[0], Status.ACCEPTED)

    assert len(harness.sent) == 1
    assert [(each.tag, each.id_low) for each in harness.responses] == [(x, x) for x in range(4000)]


@pytest.mark.parametrize("difference", ["tag", "power", "connection", "reconnection"])
def test_other_request_for_the_shift_does_not_get_an_earlier_decision(difference):
    harness = create_expired_request()
    if difference == "reconnection":
        harness.dispatcher.senders.disconnect_sender(harness.sender)
    sender = harness.add_site(SITE_KEY) if "connection" in difference else harness.sender
    tag, power_kw = int(difference == "tag"), 100 + (difference == "power")
    record = REQUEST_RECORD.pack(7, 0, tag, power_kw, 5, 1, Kind.RESERVE, 2)

    harness.dispatcher.submit_requests(sender, record, harness.now)
    harness.dispatcher.flush_requests()
    harness.send_responses(harness.sent[0], Status.ACCEPTED)

    assert (len(harness.sent), harness.responses) == (2, [])


def test_lookup_does_not_get_an_earlier_state():
    harness = create_expired_request(Kind.LOOKUP)

    harness.submit_requests(range(1), Kind.LOOKUP)
    harness.send_responses(harness.sent[0], Status.ACCEPTED)

    assert (len(harness.sent), harness.responses) == (2, [])


@pytest.mark.parametrize(
    ("status", "reason", "flags"),
    [
        (Status.REJECTED, Reason.NOT_FOUND, 0),
        (Status.REJECTED, Reason.OVERLOADED, 0),
        (Status.PENDING, Reason.NONE, Flag.REPEAT),
    ],
)
def test_repeat_is_sent_once_the_first_copy_has_ended_without_a_decision(status, reason, flags):
    harness = create_expired_request(Kind.CANCEL)
    harness.submit_requests(range(1), Kind.CANCEL)

    harness.send_responses(harness.sent[0], status, reason, flags=flags)
    harness.advance_time(0.02)
    harness.send_responses(harness.sent[1], Status.CANCELLED)

    assert harness.list_outcomes() == [(Status.CANCELLED, Reason.NONE)]


@pytest.mark.parametrize(
    ("first_direction", "has_leader_change", "expected"),
    [
        (NO_DIRECTION, False, (Status.REJECTED, Reason.REGION_UNREACHABLE)),
        (NO_DIRECTION, True, (Status.UNKNOWN, Reason.NONE)),
        (0, False, (Status.UNKNOWN, Reason.NONE)),
    ],
)
def test_repeat_is_rejected_only_if_no_copy_was_stored(
    first_direction, has_leader_change, expected
):
    """A `pending` response without a route is that of a leader that awaits its lease."""
    harness = Harness()
    harness.submit_requests(range(1))
    if has_leader_change:
        harness.elect_leader()
    for direction in (first_direction, NO_DIRECTION):
        harness.send_responses(harness.sent[-1], Status.PENDING, flags=Flag.REPEAT, route=direction)
        harness.advance_time(0.03)

    harness.send_responses(harness.sent[-1], Status.REJECTED, Reason.REGION_UNREACHABLE)
    harness.advance_time(0.2)

    assert harness.list_outcomes() == [expected]


@pytest.mark.parametrize("cause", ["decision", "leader change", "age"])
def test_repeat_is_sent_if_no_answer_is_owed(cause):
    harness = create_expired_request()
    if cause == "decision":
        harness.send_responses(harness.sent[0], Status.ACCEPTED)
    elif cause == "leader change":
        harness.elect_leader()
    else:
        harness.advance_time(MAX_MERGE_SECONDS)

    harness.submit_requests(range(1))

    assert len(harness.sent) == 2


def test_merged_repeat_is_sent_to_a_new_leader():
    harness = create_expired_request()
    harness.submit_requests(range(1))

    harness.elect_leader()
    harness.send_responses(harness.sent[1], Status.ACCEPTED)

    assert harness.list_outcomes() == [(Status.ACCEPTED, Reason.NONE)]
    assert get_repeat_counts(harness) == {"merged": 1, "leader_change": 1}


def test_merged_repeat_is_never_rejected_as_unsent():
    harness = create_expired_request()
    harness.submit_requests(range(1))

    harness.dispatcher.set_leader(None)
    harness.advance_time(0.2)

    assert harness.list_outcomes() == [(Status.UNKNOWN, Reason.NONE)]


def test_merged_cancellation_keeps_its_interim_answer():
    harness = Harness()
    harness.sender.descriptor = 9
    harness.submit_requests(range(1), Kind.CANCEL)
    harness.send_responses(harness.sent[0], Status.CANCELLING)
    harness.advance_time(0.2)

    harness.submit_requests(range(1), Kind.CANCEL)
    harness.advance_time(0.2)

    assert [each.status for each in harness.responses] == [Status.CANCELLING] * 2


@pytest.mark.parametrize("seed", range(5))
def test_each_copy_gets_one_answer_and_every_request_is_decided(seed):
    """The leader is up to 0.8 s behind, changes, and ends some copies without a decision."""
    harness, generator = Harness(), random.Random(seed)
    harness.sender.descriptor = 9
    due_tags, open_tags, decided_tags, queue = set(range(300)), set(), set(), []
    for _ in range(4000):
        for tag in generator.sample(sorted(due_tags), min(len(due_tags), 3)):
            due_tags.remove(tag)
            open_tags.add(tag)
            harness.submit_requests(range(tag, tag + 1))
        if generator.random() < 0.005:
            queue.clear()
            harness.elect_leader()
        for frame in harness.sent:
            queue += [(harness.now + generator.uniform(0, 0.8), each) for each in frame[:, None]]
        harness.sent.clear()
        for _, request in [each for each in queue if each[0] <= harness.now]:
            status, flags = generator.choice([(Status.ACCEPTED, 0), (Status.PENDING, Flag.REPEAT)])
            harness.send_responses(request, status, flags=flags)
        queue = [each for each in queue if each[0] > harness.now]
        harness.advance_time(0.005)
        for response in harness.responses:
            open_tags.remove(response.tag)
            assert response.id_low == response.tag
            (decided_tags if response.status == Status.ACCEPTED else due_tags).add(response.tag)
        harness.responses.clear()

    assert (len(decided_tags), harness.dispatcher.in_flight_count) == (300, 0)
    assert get_repeat_counts(harness)["merged"] > 300
