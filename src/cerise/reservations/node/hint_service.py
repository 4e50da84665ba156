"""Gives a gateway the hints that the leader has, from which it answers questions on capacity."""

from cerise.errors import UnavailableError
from cerise.protocol.capacity import HintTable
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.table.layout import RING_LENGTH

# A new leader has no hints. The other regions send theirs every 100 ms.
_HINT_TIMEOUT_SECONDS = 1.0


def read_hint_table(machine: StateMachine, leader: RegionLeader) -> HintTable:
    peers, directions = leader.peers, machine.configuration.directions
    hints = peers.copy_hints()
    is_usable = [peers.is_reachable(importer) for _, importer, _ in directions]
    routes = [
        [route for route in candidates if all(map(is_usable.__getitem__, route))]
        for candidates in machine.configuration.routes
    ]
    lacks_hint = any(x not in hints for candidates in routes for each in candidates for x in each)
    if lacks_hint and leader.get_monotonic_seconds() < leader.start_seconds + _HINT_TIMEOUT_SECONDS:
        raise UnavailableError("the new leader awaits the other regions' hints; repeat the call")
    return HintTable(leader.status.get_time_ms(), RING_LENGTH, routes, hints)
