"""The round log under simulated faults, and proof that the checks catch planted bugs."""

from collections.abc import Callable
from typing import Any

import pytest

from cerise.rounds.log import transitions
from cerise.rounds.log.application import RoundLog
from tests.rounds.simulated_log import run_random_scenario
from tests.simulation.events import InvariantError


@pytest.mark.parametrize("seed", range(8))
def test_rounds_are_safe_under_faults_and_publish_after_healing(seed: int) -> None:
    assert run_random_scenario(seed)["published"] >= 1


def plant_small_manifest(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(transitions, "THRESHOLD", 3)


def plant_replaced_contribution(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(transitions, "check_contribution", lambda *_: False)


def plant_short_certificate(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("cerise.rounds.log.state.THRESHOLD", 1)


def plant_trusted_leader_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(RoundLog, "correct_time", lambda _log, wall_seconds: wall_seconds)


def plant_incomplete_snapshot(monkeypatch: pytest.MonkeyPatch) -> None:
    restore_snapshot = RoundLog.restore_snapshot

    def restore_without_active_round(log: RoundLog, snapshot: Any) -> None:
        restore_snapshot(log, snapshot)
        log.state.active = None

    monkeypatch.setattr(RoundLog, "restore_snapshot", restore_without_active_round)


@pytest.mark.parametrize(
    "plant_bug",
    [
        plant_small_manifest,
        plant_replaced_contribution,
        plant_short_certificate,
        plant_trusted_leader_clock,
        plant_incomplete_snapshot,
    ],
)
def test_planted_bug_is_caught(
    monkeypatch: pytest.MonkeyPatch, plant_bug: Callable[[pytest.MonkeyPatch], None]
) -> None:
    plant_bug(monkeypatch)

    with pytest.raises(InvariantError):
        for seed in range(300):
            run_random_scenario(seed)


@pytest.mark.parametrize("seed", [700_040, 705_273])
def test_one_slow_clock_does_not_stop_the_aggregators(seed: int) -> None:
    assert run_random_scenario(seed)["published"] > 0
