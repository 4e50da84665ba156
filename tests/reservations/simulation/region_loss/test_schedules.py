"""Caps and schedules survive the loss of their region, and need each of their rules for that."""

from collections import Counter

import pytest

from cerise.protocol.codes import Status
from cerise.reservations.state.line_replication import LineReplication
from cerise.reservations.state.lines import OwnedLines
from tests.reservations.simulation.region_loss import removals, schedules, scripts

# Seeds beyond the minimum run only while an expected event has not occurred.
_MIN_SEED_COUNT, _MAX_SEED_COUNT = 8, 40
_EXPECTED_EVENTS = """
    stored_pending_caps stored_applied_caps applied_SetSchedule exceeded_caps checked_schedules
"""


def test_caps_and_schedules_keep_every_answer():
    counts = Counter()
    for seed in range(_MAX_SEED_COUNT):
        if seed >= _MIN_SEED_COUNT and all(map(counts.get, _EXPECTED_EVENTS.split())):
            break
        counts += schedules.run_random_scenario(seed)

    assert [event for event in _EXPECTED_EVENTS.split() if counts[event] == 0] == []


def cap_full_line(run):
    shift = scripts._book_line(run, 0, 1)
    run.control_room.set_limit(0, 100, is_cap=True, is_schedule=True, repeat_probability=0)
    run.wait_for_clients()
    return shift


def lose_pending_cap(run):
    shift = cap_full_line(run)
    scripts._lose_regions(run, 0)
    run.simulation.run_for(0.5)
    assert shift.last_status == Status.ACCEPTED, "curtailed under a cap"


def lose_unsent_cap(run):
    scripts._book_line(run, 0, 1)
    scripts._drop_frames(run, 0, 1, 2)
    run.control_room.set_limit(0, 100, is_cap=True, is_schedule=True, repeat_probability=0)
    run.wait_for_clients()
    scripts._lose_regions(run, 0)


def change_sent_rows(monkeypatch, change_rows):
    send_updates = LineReplication.send_updates

    def send_changed_updates(replication):
        for update in replication._lines.unsent_updates:
            update.limit_rows[:] = change_rows(update.limit_rows)
        send_updates(replication)

    monkeypatch.setattr(LineReplication, "send_updates", send_changed_updates)


def remove_tolerance_at_peers(monkeypatch):
    change_sent_rows(monkeypatch, lambda rows: [(*row[:3], 0) for row in rows])


def remove_last_steps_at_peers(monkeypatch):
    change_sent_rows(monkeypatch, lambda rows: rows[:-5])


def remove_cap_from_ledger(monkeypatch):
    """The owner records a cap, but its cells keep their limits."""
    apply_change = OwnedLines.apply_change

    def keep_limits(lines, change, timestamp):
        limits_kw = lines.ledger.cells["limit_kw"].copy()
        result = apply_change(lines, change, timestamp)
        lines.ledger.cells["limit_kw"] = limits_kw
        return result

    monkeypatch.setattr(OwnedLines, "apply_change", keep_limits)


def book_under_pending_cap(run):
    cap_full_line(run)
    scripts._request_line(run, 0, 1, scripts.SPARE_INTERVAL - 1)
    run.wait_for_clients()


_RULES = [
    (remove_tolerance_at_peers, lose_pending_cap, "curtailed"),
    (remove_last_steps_at_peers, lose_pending_cap, "is incomplete"),
    (removals.remove_line_copies, lose_pending_cap, "cap is lost|above a stored cap"),
    (removals.remove_line_receipts, lose_unsent_cap, "cap is lost|above a stored cap"),
    (remove_cap_from_ledger, book_under_pending_cap, "above a stored cap"),
]


@pytest.mark.parametrize("script", dict.fromkeys(script for _, script, _ in _RULES))
def test_script_keeps_every_answer(script):
    scripts.run_script(script, 0, schedules.ScheduleScenario)


@pytest.mark.parametrize(("remove_rule", "script", "pattern"), _RULES)
def test_scenario_fails_without_a_rule(monkeypatch, remove_rule, script, pattern):
    remove_rule(monkeypatch)

    with pytest.raises(AssertionError, match=pattern):
        scripts.run_script(script, 0, schedules.ScheduleScenario)
