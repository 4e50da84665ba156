"""Regions that lose their disks under load keep every answer, and need each rule for that."""

from collections import Counter

from tests.reservations.simulation.region_loss.scenario import run_random_scenario

_SEED_COUNT = 35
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
    counts = sum(map(run_random_scenario, range(_SEED_COUNT)), Counter())

    assert [event for event in _EXPECTED_EVENTS.split() if counts[event] == 0] == []
