"""Chooses the regions that can protect an outcome (`transitions/protection.py`).

`stages/responses.py` withholds what shows an outcome until then.
"""

from collections.abc import Callable

import numpy as np

from cerise.protocol.codes import Kind
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.transitions.protection import find_stalled_releases

_MAX_STALLED_COUNT = 2048


class Protection:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        peers: PeerStreams,
        submit_command: Callable[[LeaderCommand, Callable[[bool], None]], None],
    ) -> None:
        self._machine = machine
        self._peers = peers
        self._submit_command = submit_command
        self._command_count = 0

    def handle_tick(self) -> None:
        if self._machine.unprotected.release_count > 0 and self._command_count == 0:
            self._replace_witnesses()

    def _replace_witnesses(self) -> None:
        """Find a witness for each release whose receivers have stopped responding."""
        machine, keys = self._machine, np.empty(_MAX_STALLED_COUNT, KEY_DTYPE)
        responsive_mask = sum(1 << peer for peer in self._peers.get_responsive_peers())
        count = responsive_mask and find_stalled_releases(machine.arrays, responsive_mask, keys)
        for command in create_commands(Kind.REPLACE_WITNESS, machine.region, keys[:count]):
            self._command_count += 1
            self._submit_command(command, self._finish_command)

    def _finish_command(self, _is_committed: bool) -> None:
        self._command_count -= 1
