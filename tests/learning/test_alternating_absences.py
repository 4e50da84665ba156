"""Rounds should publish while at most four of 14 operators are absent, whichever those are."""

import itertools

import pytest

from benchmarks import trainer_failures

WARMUP_ROUND_COUNT = 20
ABSENCE_ROUND_COUNT = 100


@pytest.mark.parametrize(
    "absent_groups",
    [
        pytest.param([range(4)], id="same four"),
        pytest.param([range(4), range(4, 8)], id="alternating fours"),
    ],
)
def test_rounds_learn_while_four_operators_are_absent(monkeypatch, absent_groups):
    interval = trainer_failures.SCHEDULE.site_rounds.daily_interval
    absences = itertools.chain([()] * WARMUP_ROUND_COUNT, itertools.cycle(absent_groups))
    history = (
        trainer_failures.Conditions(index * interval, absent=absent)
        for index, absent in enumerate(absences)
    )
    monkeypatch.setattr(trainer_failures, "generate_history", lambda *_: history)

    outcomes = trainer_failures.simulate_rounds(
        [643] * 14, "none", WARMUP_ROUND_COUNT + ABSENCE_ROUND_COUNT, version=7
    )

    assert outcomes.learned_count >= WARMUP_ROUND_COUNT // 2
    assert outcomes.max_consecutive_abort_count <= 1
    assert outcomes.aborted_count <= 0.05 * ABSENCE_ROUND_COUNT
    assert outcomes.learned_count >= 0.9 * outcomes.round_count
