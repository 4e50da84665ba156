"""The leader answers early only what its unapplied entries will accept."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.records import RESPONSE_DTYPE, view_records
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.early_responses import EarlyResponses
from cerise.reservations.state.batch import FORMAT_VERSION, Batch
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation import early_response_bugs as bugs
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, SOUTH


class Leader:
    """The leader of NORTH, with one shift whose prepares CENTRAL and SOUTH are about to get."""

    def __init__(self, power_kw=1, is_term_started=True, **options):
        self.grid = ScriptedGrid()
        self.north, self.central, self.south = (
            self.grid.regions[index] for index in (NORTH, CENTRAL, SOUTH)
        )
        self.request = self.grid.create_request(SOUTH, power_kw, **options)
        self.north.submit(self.request)
        self.early_responses = EarlyResponses(self.north.machine)
        self.responses = []
        self._batches = []
        if is_term_started:
            self.append_chunk(self.central.create_chunk(self.north))
            self.apply_entries()

    def create_vote_chunk(self, participant):
        self.north.send_to(participant)
        return participant.create_chunk(self.north)

    def append_chunk(self, chunk, directives=(), epoch=0, **fields):
        batch = Batch(
            FORMAT_VERSION, epoch, None, 0, [chunk], directives, [], memoryview(b""), **fields
        )
        self._batches.append(batch)
        self.early_responses.add_batch(batch)
        self.responses += self._take_responses()

    def apply_entries(self):
        """Return the answers."""
        responses = []
        for batch in self._batches:
            self.north.machine.apply_batch(batch, self.grid.time_ms)
            self.early_responses.finish_batch()
            responses += self._take_responses()
        self._batches = []
        return responses

    def _take_responses(self):
        outputs = self.north.machine.outputs
        responses = outputs.responses[0, : outputs.response_counts[0]].tobytes()
        outputs.response_counts.fill(0)
        outputs.counts.fill(0)
        return list(view_records(responses, RESPONSE_DTYPE))


@pytest.mark.parametrize("is_first_vote_applied", [False, True])
def test_last_vote_is_answered_once_and_as_a_lookup_would_be(is_first_vote_applied):
    leader = Leader()
    leader.append_chunk(leader.create_vote_chunk(leader.central))
    if is_first_vote_applied:
        leader.apply_entries()
    assert not leader.responses

    leader.append_chunk(leader.create_vote_chunk(leader.south))

    assert leader.apply_entries() == []
    (response,) = leader.responses
    fields = [name for name in RESPONSE_DTYPE.names if name != "revision"]
    expected = leader.north.submit(leader.request)
    assert response["status"] == Status.ACCEPTED
    assert all((response[name] == expected[name]).all() for name in fields)


def test_no_answer_is_early_until_the_first_entry_of_the_term_is_applied():
    leader = Leader(is_term_started=False)
    for participant in (leader.central, leader.south):
        leader.append_chunk(leader.create_vote_chunk(participant))

    assert not leader.responses
    assert [response["status"] for response in leader.apply_entries()] == [Status.ACCEPTED]


@pytest.mark.parametrize("has_bug", [False, True])
def test_first_entry_that_starts_a_rebuild_prevents_the_answer(has_bug, monkeypatch):
    if has_bug:
        bugs.plant_response_before_first_entry(monkeypatch)
    leader = Leader(is_term_started=False)
    for participant in (leader.central, leader.south):
        leader.append_chunk(leader.create_vote_chunk(participant), epoch=1)
    leader.apply_entries()

    assert len(leader.north.machine.select_pending_shifts()) == 1
    assert len(leader.responses) == has_bug


@pytest.mark.parametrize(("has_bug", "expected_kw"), [(False, 250_000), (True, 300_000)])
def test_answer_has_the_power_of_an_unapplied_vote(has_bug, expected_kw, monkeypatch):
    if has_bug:
        bugs.plant_ignored_grant(monkeypatch)
    leader = Leader(300_000, min_power_kw=1)
    leader.central.submit(leader.grid.create_request(SOUTH, 150_000))
    for participant in (leader.central, leader.south):
        leader.append_chunk(leader.create_vote_chunk(participant))
    leader.apply_entries()

    assert leader.north.submit(leader.request)["power_kw"] == 250_000
    assert [response["power_kw"] for response in leader.responses] == [expected_kw]


def lower_transit_limit(leader):
    change = SetLimit(
        change_id="a", direction=CENTRAL_TO_SOUTH, actor="", reason="", limit_kw=0, curtail=True
    )
    leader.central.commit(changes=[change])


def append_no_vote(leader):
    lower_transit_limit(leader)
    leader.append_chunk(leader.create_vote_chunk(leader.central))


def append_revocation_request(leader):
    leader.north.send_to(leader.central)
    lower_transit_limit(leader)
    leader.central.commit(directives=create_directives(Kind.CURTAIL, NORTH, leader.request))
    leader.append_chunk(leader.central.create_chunk(leader.north))


def append_timeout(leader):
    directives = create_directives(Kind.TIME_OUT, NORTH, leader.request)
    leader.append_chunk(leader.create_vote_chunk(leader.central), directives)


def append_wrong_hash(leader):
    leader.append_chunk(replace(leader.create_vote_chunk(leader.central), running_hash=1))


def append_wrong_position(leader):
    leader.append_chunk(replace(leader.create_vote_chunk(leader.central), received_sequence=2**63))


def append_new_epoch_before_the_vote(leader):
    chunk = leader.create_vote_chunk(leader.central)
    leader.append_chunk(replace(chunk, epochs=(1, 0), received_sequence=0, messages=b""))
    leader.append_chunk(chunk)


def append_deferred_vote(leader):
    chunk = leader.create_vote_chunk(leader.central)
    leader.early_responses.block_unit(bytes(chunk.messages))
    leader.append_chunk(chunk, deferred_sequences={CENTRAL: [0]})


@pytest.mark.parametrize("has_bug", [False, True])
@pytest.mark.parametrize(
    ("append_entries", "plant_bug"),
    [
        (append_no_vote, bugs.plant_ignored_no_vote),
        (append_revocation_request, bugs.plant_ignored_revocation_request),
        (append_timeout, bugs.plant_ignored_directive),
        (append_wrong_hash, bugs.plant_ignored_hash),
        (append_wrong_position, bugs.plant_ignored_stream_positions),
        (append_new_epoch_before_the_vote, bugs.plant_ignored_stream_positions),
        (append_deferred_vote, bugs.plant_ignored_deferral),
    ],
)
def test_unapplied_entry_that_prevents_the_acceptance_prevents_the_answer(
    append_entries, plant_bug, has_bug, monkeypatch
):
    if has_bug:
        plant_bug(monkeypatch)
    leader = Leader()
    append_entries(leader)
    leader.append_chunk(leader.create_vote_chunk(leader.south))
    leader.apply_entries()

    assert leader.north.get_status(leader.request) != Status.ACCEPTED
    assert len(leader.responses) == has_bug
