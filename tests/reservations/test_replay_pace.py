"""A gateway's work for revocations in each tick, while it gets all of them again."""

from unittest import mock

import numpy as np
import pytest

from cerise.protocol.codes import Flag
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.leader import revocations
from cerise.reservations.leader.revocations import ROWS_PER_TICK, Revocations
from cerise.reservations.leader.stages.commands import MAX_SCAN_KEY_COUNT
from cerise.reservations.records import ROW_DTYPE

PAGE = np.zeros(2**14, ROW_DTYPE)
PAGE["flags"] = Flag.UNACKNOWLEDGED


class ScriptedLeader:
    """Its open revocations have no last page."""

    def __init__(self):
        self._registers = {"rebuilding_mask": 0, "timestamp": 2**60, "open_count": 10**6}
        machine = mock.Mock(get_register=self._registers.get, region=0)
        self._host = mock.Mock(run_job=lambda _queue, job, handle_result: handle_result(job()))
        self.revocations = Revocations(machine, self._host)

    def run_ticks(self, tick_count, new_count):
        """Return the replayed rows of each tick, with `new_count` new revocations in each."""
        row_counts = []
        for _ in range(tick_count):
            self._registers["open_count"] += new_count
            self._host.send_to_gateway.reset_mock()
            self.revocations.send_next_rows(is_rolled_back=False)
            frames = (call.args for call in self._host.send_to_gateway.call_args_list)
            size = sum(len(payload) for _, kind, payload in frames if kind == FrameKind.REVOCATIONS)
            row_counts.append(size // RESPONSE_DTYPE.itemsize)
        return row_counts


@pytest.fixture
def leader(monkeypatch):
    monkeypatch.setattr(revocations, "_read_page", lambda _view, key: (PAGE, key))
    monkeypatch.setattr(revocations, "refresh_rows", lambda *_arguments: True)
    return ScriptedLeader()


@pytest.mark.parametrize("new_count", [MAX_SCAN_KEY_COUNT // 2, MAX_SCAN_KEY_COUNT])
def test_new_leaders_replay_yields_to_a_curtailment_after_the_latest_rows(leader, new_count):
    leader.revocations.synchronize_gateway(0)

    row_counts = leader.run_ticks(500, new_count)

    # The old leader may have crashed before it sent the revocations of its last seconds.
    assert row_counts[:250] == [ROWS_PER_TICK] * 250
    assert all(0 < each <= 1.125 * ROWS_PER_TICK - new_count for each in row_counts[300:])
    assert leader.run_ticks(100, 0)[-1] == ROWS_PER_TICK
    assert leader.run_ticks(100, -new_count)[-1] == ROWS_PER_TICK


def test_replay_to_a_gateway_that_connects_does_not_yield(leader):
    """It may have no revocation at all."""
    leader.run_ticks(1, 0)
    leader.revocations.synchronize_gateway(0)

    assert leader.run_ticks(500, MAX_SCAN_KEY_COUNT) == [ROWS_PER_TICK] * 500
