"""The request path against a scripted leader, in simulated time."""

import random
from collections import Counter

import numpy as np
import pytest

from cerise.gateway.kernels import responses as response_kernels
from cerise.gateway.kernels.admission import SITE_REQUESTS_PER_SECOND
from cerise.gateway.kernels.layout import SLOT_COUNT
from cerise.gateway.kernels.responses import TICK_SECONDS
from cerise.gateway.kernels.window import REGION_HEADROOM, record_responses
from cerise.gateway.senders import Sender
from cerise.protocol.codes import Flag, InvalidField, Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE, Records, create_responses
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.protocol.wire import REQUEST_RECORD, RESPONSE_RECORD, ShiftResponse
from cerise.transport.batch.segments import NO_DESCRIPTOR, NO_OWNER
from tests.gateway.scripted_dispatcher import LEADER_SLOT, ScriptedDispatcher

SITE_KEY = 3 << 24 | 17


class Harness:
    """A dispatcher with one site, and what it has sent to leaders and to the site."""

    def __init__(self, *, has_leader: bool = True) -> None:
        self.dispatcher = ScriptedDispatcher(region_index=1)
        self.now = 0.0
        self.sent: list[Records] = []
        self.responses: list[ShiftResponse] = []
        self.sender = self.add_site(SITE_KEY)
        if has_leader:
            self.elect_leader()

    def add_site(self, site_key: int) -> Sender:
        def receive_responses(records: bytes) -> None:
            responses = [ShiftResponse(*fields) for fields in RESPONSE_RECORD.iter_unpack(records)]
            assert {response.site_key for response in responses} == {site_key}
            self.responses += responses

        return Sender(site_key, receive_responses)

    def elect_leader(self) -> None:
        self.dispatcher.connect_leader(
            lambda frame: self.sent.append(np.frombuffer(bytes(frame), REQUEST_DTYPE))
        )

    def submit_requests(
        self, tags: range, kind: Kind = Kind.RESERVE, sender: Sender | None = None
    ) -> None:
        records = b"".join(REQUEST_RECORD.pack(7, tag, tag, 100, 5, 1, kind, 2) for tag in tags)
        self.dispatcher.submit_requests(sender or self.sender, records, self.now)
        self.dispatcher.flush_requests()

    def send_responses(
        self, operations: Records, status: Status, reason: Reason = Reason.NONE, **fields: int
    ) -> None:
        responses = create_responses(operations, 1, status, reason)
        for name, value in fields.items():
            responses[name] = value
        self.dispatcher.receive_responses(responses.tobytes(), self.now)

    def advance_time(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            self.dispatcher.handle_tick(self.now)

    def list_outcomes(self) -> list[tuple[int, int]]:
        return [(response.status, response.reason) for response in self.responses]


def test_wire_answer_has_the_replica_layout() -> None:
    record = np.frombuffer(bytes(range(1, 65)), RESPONSE_DTYPE)[0]

    response = ShiftResponse(*RESPONSE_RECORD.unpack(record.tobytes()))

    for name in response.__struct_fields__:
        value = record["reserved" if name == "sink_number" else name]
        assert getattr(response, name) == (bytes(value) if name == "route" else value)


def test_site_key_comes_from_the_token_and_the_tag_returns() -> None:
    harness = Harness()

    harness.submit_requests(range(900, 903))
    harness.send_responses(harness.sent[0][::-1].copy(), Status.ACCEPTED)

    assert harness.sent[0]["site_key"].tolist() == [SITE_KEY] * 3
    assert sorted((response.tag, response.id_low) for response in harness.responses) == [
        (tag, tag) for tag in range(900, 903)
    ]


def test_receipts_cover_slow_requests_only_while_the_leader_is_heard() -> None:
    harness = Harness()
    receipt_times = []
    harness.sender.has_receipts = True
    harness.sender.send_empty_frame = lambda _: receipt_times.append(harness.now)

    def advance_with_leader(seconds: float) -> None:
        for _ in range(round(seconds / TICK_SECONDS)):
            harness.dispatcher.state.leader_time = harness.now
            harness.advance_time(TICK_SECONDS)

    harness.submit_requests(range(2))
    advance_with_leader(0.04)
    harness.send_responses(harness.sent[0][:1], Status.ACCEPTED)
    advance_with_leader(0.055)
    harness.advance_time(0.07)
    advance_with_leader(0.2)

    assert receipt_times == pytest.approx([0.09, 0.17], abs=0.006)


def test_sent_request_is_unknown_at_the_deadline() -> None:
    harness = Harness()
    harness.submit_requests(range(1))
    harness.send_responses(harness.sent[0], Status.PENDING)
    harness.dispatcher.set_leader(None)

    harness.advance_time(0.18)
    assert not harness.responses
    harness.advance_time(0.015)
    harness.send_responses(harness.sent[0], Status.ACCEPTED)

    assert harness.list_outcomes() == [(Status.UNKNOWN, Reason.NONE)]


def test_unsent_request_is_rejected_and_never_sent() -> None:
    harness = Harness(has_leader=False)
    harness.submit_requests(range(1))

    harness.advance_time(0.16)
    harness.elect_leader()

    assert harness.list_outcomes() == [(Status.REJECTED, Reason.NO_LEADER)]
    assert not harness.sent


def test_request_is_held_during_an_election() -> None:
    harness = Harness(has_leader=False)
    harness.submit_requests(range(1))
    harness.advance_time(0.1)

    harness.elect_leader()
    harness.send_responses(harness.sent[0], Status.REJECTED, Reason.OVERLOADED)

    assert harness.list_outcomes() == [(Status.REJECTED, Reason.OVERLOADED)]


@pytest.mark.parametrize(
    ("reason", "validation_error", "expected_status"),
    [
        (Reason.OVERLOADED, InvalidField.NONE, Status.UNKNOWN),
        (Reason.CLOCK_AHEAD, InvalidField.NONE, Status.UNKNOWN),
        (Reason.INVALID, InvalidField.DISTANT_WINDOW, Status.UNKNOWN),
        (Reason.INVALID, InvalidField.POWER, Status.REJECTED),
    ],
)
def test_rejection_of_a_resent_copy_does_not_speak_for_the_first(
    reason: Reason, validation_error: InvalidField, expected_status: Status
) -> None:
    harness = Harness()
    harness.submit_requests(range(2))
    harness.send_responses(harness.sent[0][:1], Status.ACCEPTED)

    harness.elect_leader()
    harness.send_responses(
        harness.sent[1], Status.REJECTED, reason, validation_error=validation_error
    )
    harness.advance_time(0.2)

    assert harness.sent[1]["id_low"].tolist() == [1]
    assert [response.status for response in harness.responses] == [Status.ACCEPTED, expected_status]


def test_cancelling_waits_for_cancelled_until_the_deadline() -> None:
    harness = Harness()
    harness.submit_requests(range(4), Kind.CANCEL)
    harness.send_responses(harness.sent[0][:2], Status.CANCELLING)
    harness.advance_time(0.18)
    assert not harness.responses

    harness.send_responses(harness.sent[0][:1], Status.CANCELLED)
    assert len(harness.responses) == 1
    harness.send_responses(harness.sent[0][3:], Status.CANCELLING)
    harness.advance_time(0.01)

    assert sorted((response.tag, response.status) for response in harness.responses) == [
        (0, Status.CANCELLED),
        (1, Status.CANCELLING),
        (2, Status.UNKNOWN),
        (3, Status.CANCELLING),
    ]


@pytest.mark.parametrize("seed", range(5))
def test_answers_have_the_same_effect_in_one_frame_as_one_by_one(seed: int) -> None:
    def run(frame_size: int) -> tuple[list[tuple[int, int]], int]:
        harness, generator = Harness(), np.random.default_rng(seed)
        harness.submit_requests(range(100))
        for _ in range(2):
            responses = create_responses(generator.permutation(harness.sent[0]), 1, 0, Reason.NONE)
            responses["status"] = generator.choice(list(Status), 100)
            responses["flags"] = (generator.random(100) < 0.3) & np.isin(
                responses["status"], [Status.PENDING, Status.CANCELLING]
            )
            for frame in responses.reshape(-1, frame_size):
                harness.dispatcher.receive_responses(frame.tobytes(), harness.now)
        harness.advance_time(0.2)
        return sorted((each.tag, each.status) for each in harness.responses), sum(
            map(len, harness.sent)
        )

    assert run(100) == run(1)


def test_displaced_request_is_repeated_with_growing_delays() -> None:
    harness = Harness()
    harness.submit_requests(range(1), Kind.LOOKUP)

    answered_count = 0
    while not harness.responses:
        for frame in harness.sent[answered_count:]:
            harness.send_responses(frame, Status.PENDING, flags=Flag.REPEAT)
            answered_count += 1
        harness.advance_time(TICK_SECONDS)

    assert [frame.tobytes() for frame in harness.sent] == [harness.sent[0].tobytes()] * 6


@pytest.mark.parametrize("count", [1, 100])
def test_answer_with_the_tag_of_another_id_is_ignored(count: int) -> None:
    harness = Harness()
    harness.submit_requests(range(count))

    harness.send_responses(harness.sent[0], Status.ACCEPTED, id_high=99)

    assert not harness.responses


@pytest.mark.parametrize(
    ("kind", "status"),
    [
        (Kind.RESERVE, Status.REFUSED),
        (Kind.RESERVE, Status.ACCEPTED),
        (Kind.CANCEL, Status.CANCELLED),
    ],
)
def test_site_that_floods_the_store_is_limited(
    kind: Kind, status: Status, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("cerise.gateway.dispatcher.MAX_SITE_BURST", 2000)
    harness = Harness()

    for _ in range(200):
        harness.submit_requests(range(100), kind)
        if harness.sent:
            harness.send_responses(harness.sent.pop(), status, power_kw=0)
        harness.advance_time(TICK_SECONDS)
    harness.submit_requests(range(1), Kind.ACKNOWLEDGE_REVOCATION)
    harness.submit_requests(range(1), sender=harness.add_site(SITE_KEY + 1))

    stored_count = sum(response.status == status for response in harness.responses)
    assert stored_count == pytest.approx(2000 + SITE_REQUESTS_PER_SECOND, abs=100)
    assert len(harness.sent) == 2


def test_lookups_do_not_use_the_budget_for_cancellations(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("cerise.gateway.dispatcher.MAX_SITE_BURST", 200)
    harness = Harness()
    for _ in range(10):
        harness.submit_requests(range(100), Kind.LOOKUP)
        harness.send_responses(harness.sent.pop(), Status.ACCEPTED)

    harness.submit_requests(range(1), Kind.CANCEL)

    assert len(harness.sent) == 1


def test_flooding_operator_does_not_starve_another() -> None:
    harness = Harness()
    other_sender = harness.add_site(5 << 24)
    for start in range(0, REGION_HEADROOM + 4096, 4096):
        harness.submit_requests(range(start, start + 4096))

    harness.submit_requests(range(500), sender=other_sender)

    assert Counter(harness.list_outcomes()) == {(Status.REJECTED, Reason.OVERLOADED): 4096}
    assert harness.responses[0].tag == REGION_HEADROOM
    assert harness.sent[-1]["site_key"].tolist() == [5 << 24] * 500


def test_slow_lookups_leave_room_for_reservations() -> None:
    harness = Harness()
    for _ in range(100):
        harness.submit_requests(range(100), Kind.LOOKUP)

    harness.submit_requests(range(4000))

    assert {response.kind for response in harness.responses} == {Kind.LOOKUP}
    assert len(harness.sent[-1]) == 4000


def test_admission_limit_follows_the_throughput_and_bounds_the_total() -> None:
    harness = Harness()
    dispatcher = harness.dispatcher

    def admit_requests(operator_index: int, count: int) -> bool:
        in_flight_count = dispatcher.in_flight_count
        harness.submit_requests(range(count), sender=harness.add_site(operator_index << 24))
        return dispatcher.in_flight_count == in_flight_count + count

    for operator_index in list(range(32)) * 10:
        admit_requests(operator_index, 1000)
    assert REGION_HEADROOM < dispatcher.in_flight_count <= 2 * REGION_HEADROOM

    # The rate is measured over 0.2 s, so this is 20,000 decisions in the target latency of 0.1 s.
    record_responses(dispatcher.window, 40_000, 40_000, 0.1, 1.0)
    assert admit_requests(0, 4096)
    record_responses(dispatcher.window, 1, 1, 0.1, 3.0)
    assert not admit_requests(0, 1)


@pytest.mark.parametrize("seed", range(3))
def test_every_request_gets_one_answer_within_the_deadline(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The tags wrap during the test.
    monkeypatch.setattr("secrets.randbits", lambda _: 2**32 - 20_000)
    generator = random.Random(seed)
    harness = Harness()
    senders = [harness.add_site(index << 24 | index) for index in range(5)]
    submit_times: list[float] = []
    unanswered: list[Records] = []
    response_counts: Counter[int] = Counter()

    def check_responses() -> None:
        assert all(harness.now - submit_times[response.tag] < 0.2 for response in harness.responses)
        assert all(response.tag == response.id_low for response in harness.responses)
        response_counts.update(response.tag for response in harness.responses)
        harness.responses.clear()

    admitted_count = 0
    while admitted_count < 50_000:
        tags = range(len(submit_times), len(submit_times) + generator.choice([1, 2, 100, 500]))
        submit_times += [harness.now] * len(tags)
        harness.submit_requests(tags, sender=generator.choice(senders))
        admitted_count = len(submit_times) - harness.dispatcher.statistics.shed_count
        unanswered += harness.sent
        harness.sent.clear()
        while len(unanswered) > 3:
            frames = [unanswered.pop(generator.randrange(len(unanswered))) for _ in range(2)]
            status = generator.choices([Status.ACCEPTED, Status.PENDING], [30, 1])[0]
            harness.send_responses(np.concatenate([*frames, frames[0]]), status)
        if generator.random() < 0.01:
            harness.dispatcher.set_leader(None)
        elif generator.random() < 0.05:
            harness.elect_leader()
        harness.advance_time(TICK_SECONDS)
        check_responses()
    harness.advance_time(0.19)
    response_counts.update(response.tag for response in harness.responses)

    assert response_counts == dict.fromkeys(range(len(submit_times)), 1)
    assert harness.dispatcher.in_flight_count == 0


def test_slow_request_keeps_its_slot_while_others_go_round_the_table() -> None:
    harness = Harness()
    harness.submit_requests(range(1))
    slow_request = harness.sent.pop()
    fast_sender = Sender(SITE_KEY + 1, lambda _responses: None)
    records = REQUEST_RECORD.pack(7, 0, 0, 100, 5, 1, Kind.LOOKUP, 2) * 2048

    for _ in range(SLOT_COUNT // 2048 + 1):
        harness.dispatcher.submit_requests(fast_sender, records, harness.now)
        harness.dispatcher.flush_requests()
        harness.send_responses(harness.sent.pop(), Status.REFUSED)
    harness.send_responses(slow_request, Status.ACCEPTED)

    assert harness.list_outcomes() == [(Status.ACCEPTED, Reason.NONE)]
    assert harness.dispatcher.in_flight_count == 0


def test_answer_for_a_closed_connection_is_not_written_to_its_descriptor() -> None:
    harness, descriptors = Harness(), []
    senders = harness.dispatcher.senders

    def write_segments(segments: Records, _words: Records, count: int) -> int:
        descriptors.extend(segments[:count]["descriptor"].tolist())
        return count

    harness.dispatcher.write_segments = write_segments
    successor = harness.add_site(SITE_KEY + 1)
    harness.sender.descriptor = successor.descriptor = 9
    harness.submit_requests(range(1))
    senders.disconnect_sender(harness.sender)
    harness.submit_requests(range(1), sender=successor)

    harness.send_responses(np.concatenate(harness.sent), Status.ACCEPTED)

    assert descriptors == [NO_DESCRIPTOR, 9]
    assert (harness.sender.index, successor.index) == (NO_OWNER, 1)


def test_unwritten_answer_keeps_its_sender_from_the_next_connection() -> None:
    harness, senders = Harness(), []
    dispatcher, harness.sender.descriptor = harness.dispatcher, 9
    harness.submit_requests(range(1))
    responses = create_responses(harness.sent[0], 1, Status.ACCEPTED, Reason.NONE)
    response_kernels.handle_responses(
        dispatcher.states, responses.view(np.uint32), LEADER_SLOT, 0.0
    )

    dispatcher.senders.disconnect_sender(harness.sender)
    dispatcher.senders.register_sender(Sender(SITE_KEY + 1, senders.append))
    dispatcher.deliver_outputs()

    assert (senders, len(harness.responses)) == ([], 1)


def test_only_the_later_requests_of_an_ordered_batch_are_marked() -> None:
    harness = Harness()
    records = b"".join(
        REQUEST_RECORD.pack(7, tag, tag, 100, 5, 1, Kind.RESERVE, 2) for tag in range(3)
    )

    harness.dispatcher.submit_requests(harness.sender, records, harness.now, is_ordered=True)
    harness.submit_requests(range(3, 5))

    is_marked = harness.sent[0]["route_mask"] == CONTINUES_BATCH_MASK
    assert is_marked.tolist() == [False, True, True, False, False]
