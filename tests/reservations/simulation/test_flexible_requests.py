"""Flexible requests and replacements, racing with cancellation, curtailment and faults."""

import re
from collections import Counter

import numpy as np
import pytest

from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind, Reason, Status
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.simulation.clients import History
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.support import disable_apply_stage


@pytest.mark.parametrize("seeds", [range(5), range(5, 10), (19, 29)])
def test_promises_hold_for_flexible_requests(seeds):
    counts = sum((run_random_scenario(seed, is_flexible=True) for seed in seeds), Counter())

    assert all(counts[name] for name in ("partial", "delayed", "redirected", "replacing"))


def alter_rows_after_each_entry(monkeypatch, alter_rows):
    apply_batch = StateMachine.apply_batch

    def apply_and_alter(machine, *arguments):
        results = apply_batch(machine, *arguments)
        rows = machine.store.live_rows
        machine.registers["open_count"] -= count_open_partners(rows)
        alter_rows(rows, rows["source"] == machine.region)
        machine.registers["open_count"] += count_open_partners(rows)
        return results

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", apply_and_alter)


def count_open_partners(rows):
    is_settled = (rows["status"] == Status.ACCEPTED) & (rows["flags"] == 0)
    return np.count_nonzero(rows["paired_id_high"][is_settled])


def plant_retry_compared_with_the_grant(monkeypatch):
    def forget_request(rows, _is_own):
        rows["requested_power_kw"] = np.minimum(rows["requested_power_kw"], rows["power_kw"])

    alter_rows_after_each_entry(monkeypatch, forget_request)


def plant_untrimmed_holds(monkeypatch):
    def make_holds_plain(rows, is_own):
        rows["requested_power_kw"][~is_own] = 0

    alter_rows_after_each_entry(monkeypatch, make_holds_plain)


def plant_release_before_the_site_has_heard(monkeypatch):
    finish_tick = RegionLeader.finish_tick

    def acknowledge_replaced(leader):
        rows = leader._machine.store.live_rows
        rows = rows[(rows["reason"] == Reason.REPLACED) & (rows["flags"] != 0)]
        leader.commands.add_commands(
            create_commands(Kind.ACKNOWLEDGE_REVOCATION, leader._machine.region, rows)
        )
        finish_tick(leader)
        leader._request_python_tick()

    monkeypatch.setattr(RegionLeader, "finish_tick", acknowledge_replaced)


def plant_replacement_that_holds_only_the_excess(monkeypatch):
    def separate_partners(rows, _is_own):
        rows["paired_id_high"] = 0

    alter_rows_after_each_entry(monkeypatch, separate_partners)


def plant_base_that_lends_twice(monkeypatch):
    def free_bases(rows, _is_own):
        is_base = rows["paired_id_low"] != rows["replaced_id_low"]
        rows["paired_id_high"][is_base & (rows["status"] == Status.ACCEPTED)] = 0

    alter_rows_after_each_entry(monkeypatch, free_bases)


def plant_acceptance_that_wins_over_a_termination(monkeypatch):
    stop_load = History.stop_load

    def stop_until_next_response(history, shift):
        stop_load(history, shift)
        shift.has_stopped = False

    monkeypatch.setattr(History, "stop_load", stop_until_next_response)


def plant_settlement_of_both_shifts(monkeypatch):
    def end_later(rows, _is_own):
        rows["ended_timestamp"][rows["reason"] == Reason.REPLACED] |= 63 << TIMESTAMP_COUNTER_BITS

    alter_rows_after_each_entry(monkeypatch, end_later)


def plant_wrapping_revision(monkeypatch):
    def wrap_revisions(rows, _is_own):
        rows["revision"] %= 4

    alter_rows_after_each_entry(monkeypatch, wrap_revisions)


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (plant_retry_compared_with_the_grant, "a retry is invalid"),
        (plant_untrimmed_holds, "ledger|exports of two regions"),
        (plant_release_before_the_site_has_heard, "overloaded|released while its site runs"),
        (plant_replacement_that_holds_only_the_excess, "overloaded|ledger"),
        (plant_base_that_lends_twice, "two replacements|overloaded|ledger"),
        (plant_acceptance_that_wins_over_a_termination, "overloaded|lost|released while"),
        (plant_settlement_of_both_shifts, "settled beyond its replacement|totals"),
        (plant_wrapping_revision, "diverge|no progress"),
    ],
)
def test_planted_bug_is_caught(plant_bug, expected_message, monkeypatch):
    plant_bug(monkeypatch)

    # On some seeds another check detects the bug first.
    for seed in range(20):
        try:
            run_random_scenario(seed, is_flexible=True)
        except AssertionError as error:
            if re.search(expected_message, str(error)):
                return
    pytest.fail(f"no seed fails with {expected_message=}")
