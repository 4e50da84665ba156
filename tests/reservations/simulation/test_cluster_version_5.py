"""The random scenarios with the entries of cluster version 5, which stored logs still hold."""

from collections import Counter

import pytest

from tests.reservations.simulation import liveness_scenario
from tests.reservations.simulation.clock_scenario import run_clock_scenario
from tests.reservations.simulation.scenario import run_random_scenario


@pytest.mark.parametrize("has_early_responses", [False, True], ids=["new-log", "log-of-version-4"])
@pytest.mark.parametrize(
    ("options", "count_name"),
    [
        ({}, "revoked_shifts"),
        ({"is_flexible": True}, "replacing"),
        ({"is_flexible": True, "has_attestations": True}, "attestations"),
    ],
    ids=["plain", "flexible", "attestations"],
)
def test_promises_hold_under_faults_and_forced_recoveries(options, count_name, has_early_responses):
    counts = Counter()
    for seed in (2, 3, 34700059) if has_early_responses else (0, 1, 19):
        counts += run_random_scenario(
            seed, active_version=5, has_early_responses=has_early_responses, **options
        )

    assert counts[count_name] and counts["second_recovery"]


@pytest.mark.parametrize("seed", range(2))
def test_healthy_majorities_accept_shifts(seed):
    assert liveness_scenario.run_random_scenario(seed, active_version=5)["returns_without_election"]


def test_limits_hold_in_true_time_under_clock_steps():
    counts = Counter()
    for seed in range(64):
        counts += run_clock_scenario(seed, active_version=5)
        if seed >= 3 and counts["ahead"]:
            break

    assert counts["ahead"] and counts["synchronized"] and counts["limit_changes"]
