"""Regions that lose their disks under load keep every answer, and need each rule for that."""

import re
from collections import Counter

import pytest

from tests.reservations import protection_bugs
from tests.reservations.simulation.region_loss import removals, scenario

_SEED_COUNT = 35
_MAX_SEARCHED_SEED_COUNT = 200
_EXPECTED_EVENTS = """
    runs_with_2_regions runs_with_3_regions runs_with_4_regions runs_with_5_regions
    recoveries_from_empty_disk recoveries_from_backup recoveries_from_survivor
    recoveries_from_snapshots leader_changes_in_recovered_groups losses_during_own_rebuild
    running_shifts_of_lost_sources running_shifts_of_lost_transits
    running_shifts_of_lost_destinations derived_answered_acceptances derived_unanswered_acceptances
    replaced_groups_running overlapping_losses detected_rollbacks cold_starts_awaiting_peers
    losses_after_a_release losses_of_a_witness_and_its_source region_partitions unknown_answers
    replacements partial_grants cancelled_shifts revoked_shifts lost_refusals restored_timeouts
    refusals_capacity refusals_line_closed refusals_quota exported_rows settled_totals
    applied_SetLimit applied_SetClosed applied_SetQuota applied_AttestStopped
    applied_AcknowledgeSite applied_ConfirmLimits checked_declarations
"""


def test_no_answer_is_lost_and_no_line_is_overloaded():
    counts = sum(map(scenario.run_random_scenario, range(_SEED_COUNT)), Counter())

    assert [event for event in _EXPECTED_EVENTS.split() if counts[event] == 0] == []


def find_violation(seed):
    try:
        scenario.run_random_scenario(seed)
    except AssertionError as error:
        return str(error)
    return ""


@pytest.mark.parametrize(
    ("remove_rule", "known_seed", "pattern"),
    [
        (removals.remove_line_copies, 1, "overloaded line|applied (setting|change) is lost"),
        (removals.remove_line_receipts, 7, "overloaded line|applied (setting|change) is lost"),
        (removals.remove_hold_times, 12, "not exact|settled from after|exported row has changed"),
        (protection_bugs.plant_unprotected_responses, 5, "(release|refusal) is (lost|reversed)"),
        (removals.remove_protection_of_exports, 52, "(exported row|settled total) has changed"),
        (protection_bugs.plant_unheld_releases, 29, "curtailed without a lower limit"),
        (removals.remove_witnesses, 5, "no answer beside a reachable peer"),
        (protection_bugs.plant_unrestored_witnesses, 32, "(release|refusal) is (lost|reversed)"),
        (removals.remove_derived_acceptances, 0, "an acceptance is lost"),
        (removals.remove_derived_refusals, 5, "exports other rows|reversed|curtailed without"),
        (removals.remove_overlap_detection, 61, "overloaded line"),
        (removals.remove_cold_start, 16, "overloaded line|(acceptance|release) is lost"),
    ],
)
def test_scenario_fails_without_a_rule(monkeypatch, remove_rule, known_seed, pattern):
    """Any change of the product's timing changes what a seed does, so others are tried next."""
    remove_rule(monkeypatch)
    monkeypatch.setattr(scenario, "PROGRESS_TIMEOUT_SECONDS", 4)

    seeds = known_seed, *range(_MAX_SEARCHED_SEED_COUNT)

    assert any(re.search(pattern, find_violation(seed)) for seed in seeds)
