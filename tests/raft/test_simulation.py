"""Random faults against the real member code, and against planted bugs."""

import pytest

from tests.raft import planted_bugs
from tests.raft.scenario import run_random_scenario
from tests.simulation.events import InvariantError

# The real code passes these seeds, so a failure among them is due to the planted bug.
SEED_COUNT = 84


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, 21))
def test_random_faults_preserve_safety_and_progress(first_seed: int) -> None:
    for seed in range(first_seed, first_seed + 21):
        assert run_random_scenario(seed)["entries"] > 5


def test_same_seed_gives_same_run() -> None:
    assert run_random_scenario(4) == run_random_scenario(4) != run_random_scenario(10)


@pytest.mark.parametrize(
    "plant_bug",
    [
        planted_bugs.acknowledge_before_sync,
        planted_bugs.count_unsynced_leader,
        planted_bugs.commit_unverified_entries,
        planted_bugs.skip_previous_term_check,
        planted_bugs.vote_for_shorter_log,
        planted_bugs.skip_recovery,
        planted_bugs.use_leader_clock,
        planted_bugs.let_log_time_decrease,
    ],
)
def test_random_faults_catch_planted_bug(
    plant_bug: planted_bugs.Bug, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError):
        for seed in range(SEED_COUNT):
            run_random_scenario(seed)
