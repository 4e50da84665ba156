"""When a gateway writes answers to its sites, in simulated time."""

import numpy as np
import pytest

from cerise.gateway.kernels import forwarding, outputs, requests, responses
from cerise.gateway.senders import Sender
from cerise.native.frames import take_frames
from cerise.protocol.codes import Status
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE, create_responses
from cerise.protocol.wire import FRAME_HEADER, REQUEST_RECORD, REQUEST_TAG_WORD, RESPONSE_RECORD
from tests.gateway.scripted_dispatcher import LEADER_SLOT, ScriptedDispatcher

RECEIPT_INTERVAL_MS = 50


class Gateway:
    """Its leader accepts at once. `write_times` has the time of each write to a site."""

    def __init__(self, site_count):
        self.dispatcher, self.write_times, self.response_count = ScriptedDispatcher(), [], 0
        self.dispatcher.connect_leader(pytest.fail)
        senders = [Sender(site_key, pytest.fail) for site_key in range(site_count)]
        self._sender_indexes = [self.dispatcher.senders.register_sender(each) for each in senders]

    def forward_requests(self, now):
        """Send one request of each site, and return what the leader gets."""
        dispatcher, words = self.dispatcher, np.zeros(REQUEST_RECORD.size // 4, np.uint32)
        for index in self._sender_indexes:
            requests.submit_records(dispatcher.states, index, words, len(words), now, False, False)
        forwarding.forward_requests(dispatcher.states, dispatcher.frames)
        payload = b"".join(payload for _, _, payload in take_frames(dispatcher.frames))
        return np.frombuffer(payload, REQUEST_DTYPE)

    def decide_requests(self, now):
        records = create_responses(self.forward_requests(now), 0, status=Status.ACCEPTED, reason=0)
        responses.handle_responses(
            self.dispatcher.states, records.view(np.uint32), LEADER_SLOT, now
        )

    def write_outputs(self, now):
        count = outputs.collect_due_outputs(self.dispatcher.states, now)
        sizes = self.dispatcher.segments["size"][:count] - FRAME_HEADER.size
        self.write_times += [now] * count
        self.response_count += sizes.sum() // RESPONSE_RECORD.size

    def run_steps(self, step_count):
        """Run a step each millisecond, and return the time of the next."""
        for step in range(step_count):
            self.decide_requests(step / 1000)
            self.write_outputs(step / 1000)
        return step_count / 1000


def simulate_sites(rate, leader_ms, site_count=750, duration_ms=1000, deadline_seconds=0.2):
    """Send Poisson requests. Return the time, site and request ages in ms of each write."""
    dispatcher, generator = ScriptedDispatcher(0, deadline_seconds), np.random.default_rng(0)
    dispatcher.connect_leader(pytest.fail)
    senders = [Sender(site_key, pytest.fail) for site_key in range(site_count)]
    for sender in senders:
        sender.has_receipts = True
        dispatcher.senders.register_sender(sender)
    words, payloads, writes = np.zeros(REQUEST_RECORD.size // 4, np.uint32), {}, []
    request_count = 0
    for time_ms in range(duration_ms + 200):
        now, words[REQUEST_TAG_WORD] = time_ms / 1000, time_ms
        count = generator.poisson(rate / 1000) if time_ms < duration_ms else 0
        request_count += count
        for index in generator.integers(site_count, size=count).tolist():
            requests.submit_records(dispatcher.states, index, words, len(words), now, False, False)
        forwarding.forward_requests(dispatcher.states, dispatcher.frames)
        payloads[time_ms] = b"".join(each for _, _, each in take_frames(dispatcher.frames))
        decided = np.frombuffer(payloads.pop(time_ms - leader_ms, b""), REQUEST_DTYPE)
        records = create_responses(decided, 0, status=Status.ACCEPTED, reason=0)
        responses.handle_responses(dispatcher.states, records.view(np.uint32), LEADER_SLOT, now)
        if now >= dispatcher.state.tick_time:
            responses.handle_deadlines(dispatcher.states, now)
        count = outputs.collect_due_outputs(dispatcher.states, now)
        for _, site, offset, size, _, _ in dispatcher.segments[:count].tolist():
            frame = dispatcher.output_words.view(np.uint8)[offset : offset + size]
            tags = frame[FRAME_HEADER.size :].view(RESPONSE_DTYPE)["tag"]
            writes.append((time_ms, site, [time_ms - tag for tag in tags.tolist()]))
    assert sum(len(ages_ms) for _, _, ages_ms in writes) == request_count
    return writes


def test_answers_do_not_wait_below_the_write_rate():
    gateway = Gateway(site_count=9)

    gateway.run_steps(500)

    assert gateway.write_times == [step / 1000 for step in range(500) for _ in range(9)]


@pytest.mark.parametrize(("site_count", "expected_rate"), [(60, 10_000), (240, 30_000)])
def test_answers_share_writes_at_a_high_rate_and_wait_at_most_8_ms(site_count, expected_rate):
    gateway = Gateway(site_count)

    end_time = gateway.run_steps(500)
    write_times = np.array(gateway.write_times)
    gateway.write_outputs(end_time + 0.008)

    assert np.count_nonzero(write_times >= 0.3) / 0.2 == pytest.approx(expected_rate, rel=0.1)
    assert np.diff(write_times).max() < 0.0091
    assert gateway.response_count == 500 * site_count


@pytest.mark.parametrize("leader_ms", [40, 80])
def test_busy_site_gets_few_writes_but_no_late_answer_and_no_silence(leader_ms):
    writes = simulate_sites(rate=30_000, leader_ms=leader_ms, site_count=200)

    ages_ms = [age_ms for _, _, each in writes for age_ms in each]
    assert max(ages_ms) <= 100
    assert len(writes) < 0.4 * len(ages_ms)
    last_write_ms = {}
    for time_ms, site, each in writes:
        silence_ms = min(time_ms - last_write_ms.get(site, 0), max(each, default=0))
        assert silence_ms <= RECEIPT_INTERVAL_MS + 1000 * responses.TICK_SECONDS
        last_write_ms[site] = time_ms


def test_long_deadline_does_not_prolong_the_wait():
    writes = simulate_sites(rate=30_000, leader_ms=40, duration_ms=500, deadline_seconds=5.0)

    assert max(max(ages_ms) for _, _, ages_ms in writes) <= 100


def test_answer_to_the_only_open_request_of_a_site_waits_at_most_8_ms():
    writes = simulate_sites(rate=30_000, leader_ms=1, site_count=5000, duration_ms=400)

    assert np.median([max(ages_ms) for _, _, ages_ms in writes]) <= 1 + 8


def test_answers_do_not_wait_after_a_failover():
    gateway = Gateway(site_count=60)
    gateway.dispatcher.set_gateway_count(2)
    gateway.dispatcher.record_failover(0.0)

    gateway.run_steps(390)

    assert len(gateway.write_times) == 390 * 60


def test_answer_at_its_deadline_does_not_wait():
    gateway = Gateway(site_count=1)
    gateway.forward_requests(0.0)
    gateway.dispatcher.state.coalescing_end_time = 0.19

    responses.handle_deadlines(gateway.dispatcher.states, 0.186)
    gateway.write_outputs(0.186)

    assert gateway.response_count == 1
