"""Random losses of regions lose no answer. RECOVERY_SEED_COUNT sets the number of runs."""

import contextlib
import os
from collections import Counter

from tests.reservations.recovery_scenario import RecoveryScenario
from tests.reservations.support import shrink_store

SEEDS = range(int(os.environ.get("RECOVERY_SEED_COUNT", "20")))


def run_scenario(seed):
    with shrink_store() if seed % 2 else contextlib.nullcontext():
        try:
            return RecoveryScenario(seed).run()
        except AssertionError as error:
            error.add_note(f"seed={seed}")
            raise


def test_no_answer_is_lost_and_no_line_is_overloaded():
    counts = sum(map(run_scenario, SEEDS), Counter())

    assert counts["derived_acceptances"] > 0 and counts["overlaps"] > 0
