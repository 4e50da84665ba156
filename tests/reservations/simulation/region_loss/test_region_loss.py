"""Regions that lose their disks under load keep every answer, and need each rule for that."""

from collections import Counter

import pytest

from tests.reservations import protection_bugs
from tests.reservations.simulation.region_loss import fast_clocks, removals, scenario, scripts

_SEED_COUNT = 35
_COUNTER_SEED_COUNT = 6
_SCRIPT_SEED_COUNT = 3
_COUNTER_EVENTS = """
    capacity_in_destinations line_closed_in_destinations running_shifts_of_lost_destinations
    replacements partial_grants revoked_shifts acceptances_in_sinks sink_capacity_in_sinks
    applied_OfferSink
"""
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
    applied_AcknowledgeSite applied_ConfirmLimits checked_declarations incremental_resends
    expired_repetitions
"""


def _run_seeds(seed_count, expected_events, *arguments):
    """Run at least `seed_count` seeds, and return the `expected_events` that none had."""
    counts, missing_events = Counter(), expected_events.split()
    # Any change of the protocol changes which seeds have the rarest events.
    for seed in range(max(3 * seed_count, 40)):
        if seed < seed_count or missing_events:
            counts += scenario.run_random_scenario(seed, *arguments)
            missing_events = [event for event in missing_events if counts[event] == 0]
    return missing_events


def test_no_answer_is_lost_and_no_line_is_overloaded():
    assert _run_seeds(_SEED_COUNT, _EXPECTED_EVENTS) == []


def test_no_interface_or_sink_is_overloaded():
    assert _run_seeds(_COUNTER_SEED_COUNT, _COUNTER_EVENTS, True) == []


@pytest.mark.parametrize("seed", range(2))
def test_no_answer_to_an_id_from_a_fast_clock_is_lost(seed):
    scripts.run_script(scripts.lose_refusal_of_future_id, seed)
    assert fast_clocks.run_random_scenario(seed)["future_ids"] > 0


_LOST_CHANGE = "applied (setting|change) is lost"
_RULES = [
    (removals.remove_line_copies, scripts.lose_applied_limit, _LOST_CHANGE),
    (removals.remove_line_receipts, scripts.lose_unsent_limit, _LOST_CHANGE),
    (removals.remove_hold_times, scripts.lose_unsent_acceptance, "not exact|exported row has"),
    (removals.remove_derived_acceptances, scripts.lose_unsent_acceptance, "an acceptance is lost"),
    (removals.remove_derived_refusals, scripts.lose_unsent_refusal, "overloaded line"),
    (protection_bugs.plant_unprotected_responses, scripts.lose_unsent_release, "a release is lost"),
    (removals.remove_protection_of_exports, scripts.lose_unsent_release, "exported row has"),
    (protection_bugs.plant_unheld_releases, scripts.lose_transit_release, "without a lower limit"),
    (removals.remove_witnesses, scripts.lose_witness_and_source, "no answer beside a reachable"),
    (
        protection_bugs.plant_unrestored_witnesses,
        scripts.lose_witness_and_source,
        "release is lost",
    ),
    (removals.remove_overlap_detection, scripts.lose_both_ends, "overloaded line"),
    (removals.remove_cold_start, scripts.roll_back_transit_region, "overloaded line"),
    (
        removals.remove_guard_of_rebuilding_destinations,
        scripts.lose_importing_region,
        r"overloaded line: \(253",
    ),
    (removals.remove_guard_of_rebuilding_destinations, scripts.lose_hosting_region, "overloaded"),
    (
        removals.remove_held_releases_of_interfaces,
        scripts.lose_interface_release,
        "without a lower limit",
    ),
    (removals.remove_line_copies, scripts.lose_import_limit, _LOST_CHANGE),
    (removals.remove_unverifiable_cold_starts, scripts.roll_back_beside_loss, "overloaded line"),
    (removals.remove_admission_floor, scripts.lose_refusal, "a refusal is reversed"),
    (removals.remove_detection_of_repetitions, scripts.repeat_lost_curtailment, _LOST_CHANGE),
    (removals.remove_record_of_losses, scripts.lose_revocation, "lost at its acknowledgement"),
    (removals.remove_leases, scripts.request_at_replaced_group, "an acceptance is lost"),
    (removals.remove_leases, scripts.look_up_at_replaced_group, "an acceptance is lost"),
]


@pytest.mark.parametrize("script", dict.fromkeys(script for _, script, _ in _RULES))
def test_script_keeps_every_answer(script):
    for seed in range(_SCRIPT_SEED_COUNT):
        scripts.run_script(script, seed)


def test_recovery_beside_a_restarted_region_is_exact_after_its_resumption():
    for seed in range(_SCRIPT_SEED_COUNT):
        scripts.run_script(scripts.restart_beside_loss, seed)


@pytest.mark.parametrize(("remove_rule", "script", "pattern"), _RULES)
def test_scenario_fails_without_a_rule(monkeypatch, remove_rule, script, pattern):
    remove_rule(monkeypatch)

    for seed in range(_SCRIPT_SEED_COUNT):
        with pytest.raises(AssertionError, match=pattern):
            scripts.run_script(script, seed)
