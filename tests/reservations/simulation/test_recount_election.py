"""The count for a new site share continues when its leader fails."""

from unittest import mock

import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import Status
from cerise.reservations.capacity.site_usage import list_site_rows
from cerise.reservations.leader import recounts
from cerise.reservations.state import usage_corrections, usage_counts
from cerise.reservations.table.layout import RING_MASK
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, create_alliance
from tests.reservations.test_sharing import FAR


@pytest.mark.parametrize("is_correcting", [False, True])
def test_successor_finishes_without_starting_again(monkeypatch, is_correcting):
    monkeypatch.setattr(recounts, "MAX_SMALL_ROW_COUNT", -1)
    monkeypatch.setattr(usage_counts, "_STEPS_PER_JOB", 1)
    monkeypatch.setattr(usage_corrections, "_ROWS_PER_CORRECTION", 1)
    monkeypatch.setattr(
        usage_counts, "_start_count", start_count := mock.Mock(wraps=usage_counts._start_count)
    )
    grid, site_keys = SimulatedGrid(0), range(1, 31)
    shifts = [grid.request_shift(NORTH, CENTRAL, x, FAR, site_key=x) for x in site_keys]
    grid.simulation.run_for(2)
    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}
    group = grid.groups[NORTH]
    machines = [node.application.machine for node in group.nodes]

    def list_started_counts():
        return [sum(call.args[0] is x for call in start_count.call_args_list) for x in machines]

    grid.alliance = create_alliance(revision=2, sharing=SharingSettings(site_percent=50))
    for node in grid.simulation.nodes:
        node.application.update_alliance(grid.alliance)
    grid.simulation.run_until(lambda: list_started_counts() == [1, 1, 1])
    if is_correcting:
        grid.simulation.run_until(lambda: all(x.usage_counts.corrected_keys for x in machines))
    assert all(map(usage_corrections.list_subjects, machines))

    group.get_leader().crash()
    grid.simulation.run_for(5)

    machine = grid.get_machine(NORTH)
    assert not usage_corrections.list_subjects(machine)
    assert list_started_counts() == [1, 1, 1]
    assert list_site_rows(machine.lines.ledger)[1][:, FAR & RING_MASK].tolist() == list(site_keys)
