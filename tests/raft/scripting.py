"""Controls the order of messages in scripted executions."""

from collections.abc import Callable

from cerise.raft.core.messages import VoteRequest, VoteResponse
from tests.raft.scenario import Scenario
from tests.simulation.network import Packet
from tests.simulation.node import SimulatedNode


def is_vote_message(packet: Packet, kind: type[VoteRequest | VoteResponse]) -> bool:
    return isinstance(packet.message, kind) and not packet.message.is_pre_vote


def permit_campaigns(scenario: Scenario, *candidates: SimulatedNode) -> None:
    """Let only `candidates` pass a pre-vote, and deliver everything else."""
    names = {node.name for node in candidates}
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, VoteRequest) and packet.source not in names
    )


def hold_also(scenario: Scenario, should_hold: Callable[[Packet], bool]) -> None:
    previous = scenario.network.should_hold
    assert previous is not None
    scenario.network.should_hold = lambda packet: previous(packet) or should_hold(packet)


def end_term(scenario: Scenario, leader: SimulatedNode) -> None:
    """Make the group leaderless without restarting anybody."""
    scenario.network.should_hold = lambda _packet: True
    scenario.run_until(lambda: not leader.raft.is_leader)
    scenario.run_for(0.1)
    scenario.network.held_packets.clear()


def finish_scenario(scenario: Scenario) -> None:
    scenario.network.heal()
    for node in scenario.nodes:
        node.resume()
        node.start()
    scenario.check_progress()
