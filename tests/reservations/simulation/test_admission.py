"""Which requests a leader rejects, and which copies it keeps out of its log."""

import numpy as np
import pytest

from cerise.protocol.codes import Flag, InvalidField, Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK, MAX_REQUESTS_PER_FRAME
from cerise.reservations.leader.stages.state import MAX_UNAPPLIED_COUNT
from cerise.transport import ProtocolError
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.leaders import LeaderProbe
from tests.reservations.support import CENTRAL, NORTH, SOUTH

ALL_KINDS = [Kind.RESERVE, Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION, Kind.LOOKUP]


@pytest.fixture
def grid():
    return SimulatedGrid(0, active_version=6)


@pytest.fixture
def probe(grid):
    return LeaderProbe(grid)


@pytest.fixture
def request_record(grid):
    return grid.create_shift(NORTH, SOUTH, 1).request


def list_rejected_kinds(probe, request):
    probe.responses.clear()
    ids = probe.grid.generator.getrandbits(60) + np.arange(len(ALL_KINDS))
    probe.send_request(0, request.repeat(len(ALL_KINDS)), kind=ALL_KINDS, id_low=ids)
    assert {answer[1:] for answer in probe.list_answers("status", "reason")} <= {
        (Status.REJECTED, Reason.OVERLOADED)
    }
    return [kind for _, kind in probe.list_answers("kind")]


def get_merged_counts(probe):
    return probe.replica.host.statistics.merged_counts.tolist()


def test_urgent_requests_are_rejected_last(grid, probe, request_record):
    probe.replica.leader.path.registers.max_wait_seconds = 0.01
    probe.set_sync_seconds(0.02)
    assert list_rejected_kinds(probe, request_record) == []

    grid.simulation.run_for(0.005)
    assert list_rejected_kinds(probe, request_record) == []
    grid.simulation.run_for(0.01)
    assert list_rejected_kinds(probe, request_record) == [Kind.RESERVE, Kind.LOOKUP]

    requests = request_record.repeat(MAX_REQUESTS_PER_FRAME)
    for start in range(0, MAX_UNAPPLIED_COUNT, len(requests)):
        probe.send_request(0, requests, kind=Kind.CANCEL, id_low=start + np.arange(len(requests)))
    assert list_rejected_kinds(probe, request_record) == ALL_KINDS


@pytest.mark.parametrize("size", [0, 1, 63, 65, 64 * (MAX_REQUESTS_PER_FRAME + 1)])
def test_malformed_frame_is_refused_whole(grid, probe, size):
    with pytest.raises(ProtocolError, match=f"{size} bytes"):
        probe.replica.handle_requests(0, bytes(size))

    grid.simulation.run_for(0.1)
    assert probe.responses == []


def test_every_request_of_random_frames_is_answered_once(grid, probe):
    generator, tags = np.random.default_rng(0), []
    for _ in range(40):
        count = generator.integers(1, 200)
        requests = np.frombuffer(generator.bytes(64 * count), REQUEST_DTYPE).copy()
        requests["kind"] %= 6
        # Half of the records are copies of others.
        for gateway_index in range(2):
            tags += range(len(tags), len(tags) + count)
            probe.send_request(gateway_index, requests, tag=tags[-count:])
        grid.simulation.run_for(0.003)
    grid.simulation.run_for(0.5)

    assert sorted(tag for (tag,) in probe.list_answers()) == tags


@pytest.mark.parametrize("delay_seconds", [0, 0.001, 0.02])
def test_copies_of_an_undecided_request_share_its_decision(
    grid, probe, request_record, delay_seconds
):
    probe.send_request(0, request_record, tag=1)
    grid.simulation.run_for(delay_seconds)
    probe.send_request(1, request_record, tag=2)
    probe.send_request(0, request_record, tag=3)
    grid.simulation.run_for(0.2)

    assert sorted(probe.list_answers("gateway_index", "status", "flags")) == [
        (1, 0, Status.ACCEPTED, 0),
        (2, 1, Status.ACCEPTED, 0),
        (3, 0, Status.ACCEPTED, 0),
    ]
    assert get_merged_counts(probe) == [1, 1]


def test_overload_rejects_no_copy(grid, probe, request_record):
    probe.replica.leader.path.registers.max_wait_seconds = 0.01
    probe.set_sync_seconds(0.02)
    probe.send_request(0, request_record, tag=1)
    grid.simulation.run_for(0.015)
    assert probe.replica.leader.path.is_overloaded()

    probe.send_request(1, request_record, tag=2)
    grid.simulation.run_for(0.3)

    assert probe.list_answers("status") == [(1, Status.ACCEPTED), (2, Status.ACCEPTED)]


def test_request_with_other_fields_is_no_copy(grid, probe, request_record):
    probe.send_request(0, request_record, tag=1)
    probe.send_request(1, request_record, tag=2, power_kw=2)
    grid.simulation.run_for(0.2)

    assert probe.list_answers("status", "validation_error") == [
        (2, Status.REJECTED, InvalidField.ID_CONFLICT),
        (1, Status.ACCEPTED, InvalidField.NONE),
    ]


def test_copy_that_arrives_after_the_deciding_entry_gets_its_own(grid, probe):
    """The commit of that entry does not show that the leader still led when the copy came."""
    request = grid.create_shift(NORTH, SOUTH, 10**6).request
    probe.set_sync_seconds(0.01)
    probe.send_request(0, request, tag=1)
    grid.simulation.run_until(probe.count_logged_requests)
    probe.send_request(1, request, tag=2)

    grid.simulation.run_until(lambda: probe.responses)
    assert probe.list_answers("status") == [(1, Status.REFUSED)]
    grid.simulation.run_for(0.1)
    assert probe.list_answers("status") == [(1, Status.REFUSED), (2, Status.REFUSED)]


def test_displaced_request_tells_its_copies_to_repeat(grid, probe, request_record):
    probe.send_request(0, request_record, tag=1)
    probe.send_request(1, request_record, tag=2)
    probe.send_request(0, request_record, tag=3, kind=Kind.LOOKUP)
    grid.simulation.run_for(0.2)

    answers = probe.list_answers("status", "flags")
    assert {(1, Status.PENDING, Flag.REPEAT), (2, Status.PENDING, Flag.REPEAT)} <= set(answers)
    assert answers[-1] == (3, Status.ACCEPTED, 0)


def test_copy_of_a_stalled_cancellation_gets_an_interim_response_in_time(grid):
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.2)
    probe = LeaderProbe(grid)
    for node in grid.groups[SOUTH].nodes:
        node.pause()
    probe.send_request(0, shift.request, tag=1, kind=Kind.CANCEL)
    grid.simulation.run_for(0.5)

    probe.send_request(1, shift.request, tag=2, kind=Kind.CANCEL)
    grid.simulation.run_for(0.15)

    assert probe.list_answers("status")[-1] == (2, Status.CANCELLING)


def test_copy_waits_for_the_protection_of_its_outcome(grid, probe, request_record):
    others = [node for region in (CENTRAL, SOUTH) for node in grid.groups[region].nodes]
    for node in others:
        node.pause()
    probe.send_request(0, request_record, tag=1)
    probe.send_request(1, request_record, tag=2)
    grid.simulation.run_for(0.4)
    assert probe.responses == []

    for node in others:
        node.resume()
    grid.simulation.run_for(0.4)
    assert probe.list_answers("reason") == [(1, Reason.TIMEOUT), (2, Reason.TIMEOUT)]


@pytest.mark.parametrize(("known_count", "merged_count"), [(3, 3), (2, 0)])
def test_batch_is_merged_only_up_to_its_end(grid, probe, known_count, merged_count):
    """A request that entered the queue alone could overtake an earlier one that awaits a row."""
    requests = np.concatenate([grid.create_shift(NORTH, SOUTH, 1).request for _ in range(3)])
    requests["route_mask"][1:] = CONTINUES_BATCH_MASK

    probe.send_request(0, requests[:known_count])
    probe.send_request(1, requests)

    assert get_merged_counts(probe) == [0, merged_count]
