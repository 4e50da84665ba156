"""When a region's leader makes entries, reads its input and sends to each follower."""

import pytest

from cerise.raft.core.timing import RaftOptions
from cerise.raft.kernels.applying import MAX_APPLY_BYTES
from tests.raft.compiled_ledger import CompiledLedger
from tests.raft.ledger import Ledger
from tests.raft.scenario import Scenario

INTERVAL_SECONDS = RaftOptions().entry_interval_seconds
# Two messages of at most 1 ms, a write of at most 0.4 ms, and the steps between them.
MAX_COMMIT_SECONDS = 0.0025
member_counts = pytest.mark.parametrize("member_count", [3, 5])


def create_fast_scenario(member_count: int = 3) -> Scenario:
    scenario = Scenario(member_count=member_count, options=RaftOptions())
    for node in scenario.nodes:
        node.sync_seconds = 0.0002
    scenario.run_for(0.1)
    return scenario


def count_writes_under_load(scenario: Scenario, duration_seconds: float) -> list[int]:
    """Return the log writes of each member, the leader's first."""
    nodes = scenario.list_nodes_leader_first()
    start_counts = [node.raft.get_status().write_count for node in nodes]
    for _ in range(round(duration_seconds / 0.0002)):
        nodes[0].application.propose(b".")
        scenario.run_for(0.0002)
    return [
        node.raft.get_status().write_count - count
        for node, count in zip(nodes, start_counts, strict=True)
    ]


@member_counts
def test_only_a_majority_writes_at_each_entry_interval(member_count: int) -> None:
    scenario = create_fast_scenario(member_count)

    leader_count, *follower_counts = count_writes_under_load(scenario, 100 * INTERVAL_SECONDS)

    assert 95 <= leader_count <= 101
    assert sum(follower_counts) < 0.7 * leader_count * len(follower_counts)
    scenario.check_progress()


@member_counts
def test_reads_under_load_are_confirmed_without_further_messages(member_count: int) -> None:
    def count_messages(has_reads: bool) -> int:
        scenario = create_fast_scenario(member_count)
        leader, sent_count = scenario.get_leader(), scenario.network.sent_count
        for _ in range(100):
            count_writes_under_load(scenario, INTERVAL_SECONDS)
            if has_reads:
                leader.raft.request_read(results.append)
        return scenario.network.sent_count - sent_count

    results: list[bool] = []

    assert count_messages(has_reads=True) < 1.1 * count_messages(has_reads=False)
    assert len(results) >= 96
    assert all(results)


@member_counts
@pytest.mark.parametrize("paused_index", [1, 2])
def test_read_after_the_last_entry_does_not_wait_for_a_paused_follower(
    member_count: int, paused_index: int
) -> None:
    scenario = create_fast_scenario(member_count)
    count_writes_under_load(scenario, 0.02)
    nodes, results = scenario.list_nodes_leader_first(), []
    nodes[paused_index].pause()

    nodes[0].raft.request_read(results.append)

    scenario.run_until(lambda: results, timeout_seconds=3 * INTERVAL_SECONDS + MAX_COMMIT_SECONDS)
    assert results == [True]


def test_compiled_proposals_follow_each_other_sooner() -> None:
    scenario = Scenario(options=RaftOptions(), ledger_class=CompiledLedger)

    leader_count, *_ = count_writes_under_load(scenario, 0.12)

    # Python proposes every fifth entry, so five entries take 6 ms.
    assert 95 <= leader_count <= 101
    scenario.check_progress()
    assert all(node.application.stage_entry_count > 75 for node in scenario.nodes)


@pytest.mark.parametrize(("max_write_count", "min_count", "max_count"), [(1, 2, 20), (32, 95, 101)])
def test_entries_need_not_wait_for_a_slow_write(max_write_count, min_count, max_count) -> None:
    scenario = create_fast_scenario()
    for node in scenario.nodes:
        node.sync_seconds, node.disk.max_write_count = 0.015, max_write_count
    log = scenario.get_leader().raft.state.log
    last_index = log.last_index

    count_writes_under_load(scenario, 100 * INTERVAL_SECONDS)

    assert min_count <= log.last_index - last_index <= max_count
    scenario.check_progress()


class SaturatedLedger(Ledger):
    """Its leader always has a large entry, which takes longer than the spacing to apply."""

    is_loaded = False
    apply_seconds = 1.1 * INTERVAL_SECONDS

    def take_proposal(self):
        if not self.is_loaded:
            return None
        self._node.raft.request_proposal()
        return bytes(MAX_APPLY_BYTES)

    def apply_entries(self, entries):
        super().apply_entries(entries)
        if self.is_loaded:
            self._node.pause()
            self._node.cpu_seconds += self.apply_seconds
            self._node.simulation.call_later(self.apply_seconds, self._finish_applying)

    def _finish_applying(self):
        """Like an engine, take all input before the next step."""
        self._node.resume()
        self._node.raft.request_step()


class StallingLedger(SaturatedLedger):
    """Each step takes so long that it counts as a stall, and the next frame goes to Python."""

    apply_seconds = 1.5 * RaftOptions().heartbeat_seconds

    def _finish_applying(self):
        self._node.resume()


@pytest.mark.parametrize(("ledger_class", "seconds"), [(SaturatedLedger, 0.2), (StallingLedger, 1)])
def test_saturated_leader_works_off_the_entries_that_commit_together(ledger_class, seconds) -> None:
    scenario = Scenario(options=RaftOptions(), ledger_class=ledger_class)
    leader, *followers = scenario.list_nodes_leader_first()
    state = leader.raft.state
    leader.application.is_loaded = True
    leader.raft.request_proposal()
    for node in followers:
        node.pause()
    scenario.run_for(0.04)
    assert state.log.last_index - state.applied_index >= 15
    for node in scenario.nodes:
        node.sync_seconds = 0.0002
        node.resume()

    scenario.run_for(seconds)

    assert state.is_leader
    assert state.log.last_index - state.applied_index <= 5


def test_steady_state_needs_python_only_for_rare_ticks() -> None:
    scenario = create_fast_scenario()
    scenario.run_for(0.1)
    for node in scenario.nodes:
        node._raft_loop.phase_counts.clear()

    count_writes_under_load(scenario, 0.5)

    for node in scenario.nodes:
        counts = node._raft_loop.phase_counts
        assert 8 <= counts["_run_tick"] == counts["_run_control"] <= 11


def test_candidate_needs_no_python_in_a_step_without_input() -> None:
    """A server's engine runs a step after each return from Python, so it would never sleep."""
    scenario = create_fast_scenario()
    *others, candidate = scenario.list_nodes_leader_first()
    for node in others:
        node.pause()
    scenario.run_until(lambda: candidate.raft.core.campaign is not None)
    raft_loop = candidate._raft_loop
    raft_loop.run_step()
    raft_loop.phase_counts.clear()

    raft_loop.run_step()

    assert not raft_loop.phase_counts


def test_idle_leader_proposes_at_once() -> None:
    scenario = create_fast_scenario()
    leader = scenario.get_leader()
    count_writes_under_load(scenario, 0.02)
    scenario.run_for(3 * INTERVAL_SECONDS)
    last_index = leader.raft.state.log.last_index
    leader.application.handle_message = lambda _, payload: leader.application.propose(payload)

    leader.receive_message("gateway", b"request")
    scenario.run_for(0.0001)

    assert leader.raft.state.log.last_index == last_index + 1


@member_counts
@pytest.mark.parametrize("stalled_index", range(3))
def test_stalled_disk_delays_a_commit_by_one_interval(
    member_count: int, stalled_index: int
) -> None:
    scenario = create_fast_scenario(member_count)
    count_writes_under_load(scenario, 0.02)
    scenario.list_nodes_leader_first()[stalled_index].is_disk_stalled = True

    for number in range(20):
        scenario.run_for(INTERVAL_SECONDS)
        scenario.commit_payload(
            b"<%d>" % number, timeout_seconds=INTERVAL_SECONDS + MAX_COMMIT_SECONDS
        )


@pytest.mark.parametrize("is_leader_silent", [False, True])
def test_follower_reads_its_input_before_an_election_timeout(is_leader_silent: bool) -> None:
    scenario = create_fast_scenario()
    leader, follower, _ = scenario.list_nodes_leader_first()
    messages = []
    follower.application.handle_message = lambda _, message: messages.append(message)
    if is_leader_silent:
        leader.pause()

    follower.receive_message("peer", b"frame")

    assert not messages
    scenario.run_until(lambda: messages, timeout_seconds=0.031)
