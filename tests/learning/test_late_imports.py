"""History that arrives after its first round trains, and never gets a second budget."""

import random
from collections import Counter
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy import exemptions
from cerise.learning.privacy.budget import compute_budget
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import (
    charge_round,
    get_ledger_path,
    load_ledger,
)
from tests.learning.builders import START_HOUR, create_schedule

# A live block has 8 rounds of one day.
SCHEDULE = create_schedule(
    86_400, backlog_round_count=5, unit="block", budget_start="backlog", budget_period="lifetime"
)


def create_meter(start_day: int, end_day: int) -> SeriesSummary:
    start, end = (3600 * (START_HOUR + 24 * day) for day in (start_day, end_day))
    return SeriesSummary("a", SeriesKind.LOAD, "kW", "", 3600, start, end)


def count_uses(
    directory: Path,
    rounds: range,
    meters: list[SeriesSummary],
    schedule: PrivacySchedule = SCHEDULE,
) -> Counter[tuple[int, int]]:
    """Charge `rounds`, and count the eligible ones by a block's end hour and lifetime."""
    return Counter(
        (end_hour, cohort.round_count)
        for number in rounds
        for cohort in charge_round(directory, schedule, number, meters).list_cohorts(number)
        for meter in meters
        for end_hour in cohort.list_block_ends(
            meter.name, meter.first_start // 3600, meter.end // 3600
        )
    )


def assert_whole_budget_is_used(uses: Counter[tuple[int, int]], expected_count: int) -> None:
    assert len(uses) == expected_count
    assert all(count == lifetime for (_, lifetime), count in uses.items())


def test_backlog_and_live_blocks_get_their_whole_budget_after_a_late_import(tmp_path: Path) -> None:
    meters = [create_meter(-32, 32)]
    count_uses(tmp_path, range(50), [])

    uses = count_uses(tmp_path, range(50, 53), meters)
    budgets = compute_budget(meters, load_ledger(tmp_path).schedule, 52)
    uses += count_uses(tmp_path, range(53, 70), meters)

    assert [(each.state, each.charged_round_count) for each in budgets] == [("eligible", 3)] * 2
    assert_whole_budget_is_used(uses, 7)


def test_extending_a_history_trains_only_the_new_hours(tmp_path: Path) -> None:
    first = count_uses(tmp_path, range(50), [create_meter(-16, 0)])

    second = count_uses(tmp_path, range(50, 70), [create_meter(-32, 16)])

    assert_whole_budget_is_used(first + second, 3)


def test_readings_under_another_name_get_no_second_budget(tmp_path: Path) -> None:
    meter = create_meter(-32, 0)
    count_uses(tmp_path, range(5), [meter])
    count_uses(tmp_path, range(5, 20), [])

    assert not count_uses(tmp_path, range(20, 30), [replace(meter, name="b")])


def test_whole_site_has_one_budget_for_all_of_its_imports(tmp_path: Path) -> None:
    schedule = create_schedule(86_400, backlog_round_count=5, unit="site", budget_start="backlog")
    count_uses(tmp_path, range(10), [], schedule=schedule)

    uses = count_uses(tmp_path, range(10, 20), [create_meter(-16, 0)], schedule=schedule)

    assert_whole_budget_is_used(uses, 1)
    assert not count_uses(tmp_path, range(20, 30), [create_meter(-64, 0)], schedule=schedule)


def test_version_2_ledger_keeps_its_rounds_charged(tmp_path: Path) -> None:
    schedule = msgspec.to_builtins(SCHEDULE)
    del schedule["settings"]["budget_start"], schedule["first_round_by_site"]
    path = get_ledger_path(tmp_path)
    path.parent.mkdir()
    path.write_bytes(
        msgspec.json.encode({"format_version": 2, "schedule": schedule, "last_round": 2})
    )

    assert charge_round(tmp_path, SCHEDULE, 2, []) is None
    assert list(count_uses(tmp_path, range(3, 20), [create_meter(-16, 0)]).values()) == [2]
    assert load_ledger(tmp_path).format_version == 4


@pytest.mark.parametrize("seed", range(20))
def test_no_sequence_of_imports_and_restored_disks_exceeds_a_budget(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    generator, path = random.Random(seed), get_ledger_path(tmp_path)
    monkeypatch.setattr(exemptions, "MAX_EXEMPTION_COUNT", 6)
    first_round = generator.randrange(1, 30)
    count_uses(tmp_path, range(first_round), [])
    backups, meters, uses = [], [], Counter()

    for number in range(first_round, first_round + 60):
        backups.append(path.read_bytes())
        if generator.random() < 0.3 or not uses:
            meter = create_meter(*sorted(generator.sample(range(-60, 60), 2)))
            meters = generator.choice([[], [meter], [meter]])
        if generator.random() < 0.1:
            path.write_bytes(generator.choice(backups[-8:]))
        elif generator.random() < 0.02:
            path.unlink()
        uses += count_uses(tmp_path, range(number, number + 1), meters)

    assert uses
    assert all(count <= lifetime for (_, lifetime), count in uses.items())
