"""Constraints under arbitrary forecasts, optimality, shifts and outlooks."""

import itertools
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.forecast import Policy
from cerise.learning.model.dimensions import QUANTILE_LEVELS
from cerise.learning.outlook import compute_outlook
from cerise.learning.planner import plan_site
from cerise.learning.sites import (
    BatteryBank,
    ChargingDepot,
    DataCenterPark,
    Job,
    Outlook,
    Shift,
    Tariff,
)
from cerise.learning.synthetic import generate_meter, generate_prices
from tests.learning.builders import START_SECONDS

TOLERANCE = 1e-5


def create_invalid_outlook(random: np.random.Generator, interval_seconds: int) -> Outlook:
    def draw_values() -> np.ndarray:
        values = random.normal(0, 10.0 ** random.integers(0, 6), 86_400 // interval_seconds)
        values[random.integers(len(values), size=5)] = np.nan, np.inf, -np.inf, 1e300, -1e300
        return values

    offsets_kw = np.column_stack([draw_values() for _ in QUANTILE_LEVELS])
    remote_prices = {"south": draw_values()}
    return Outlook(interval_seconds, draw_values(), draw_values(), remote_prices, offsets_kw)


@pytest.mark.parametrize("interval_seconds", [3600, 300])
@pytest.mark.parametrize("seed", range(12))
def test_jobs_meet_energy_deadline_and_cap_under_any_forecast(seed, interval_seconds) -> None:
    random = np.random.default_rng(seed)
    outlook = create_invalid_outlook(random, interval_seconds)
    jobs, even_kw = [], np.zeros(len(outlook.prices))
    for _ in range(1 + seed % 4):
        release, deadline = map(int, np.sort(random.choice(len(even_kw) + 1, 2, replace=False)))
        mean_kw = random.uniform(10, 200)
        even_kw[release:deadline] += mean_kw
        energy_kwh = mean_kw * (deadline - release) * outlook.interval_hours
        jobs.append(Job(energy_kwh, mean_kw * random.uniform(1, 3), release, deadline))
    cap_kw, tariff = even_kw.max(), Tariff(100, 50, demand_price=10 * (seed % 3))
    accepted = [Shift("south", -2, 9, 5000)]

    for site, efficiency in (
        (DataCenterPark(jobs, cap_kw, tariff, movable_kw=80), 1),
        (ChargingDepot([replace(j, energy_kwh=0.92 * j.energy_kwh) for j in jobs], cap_kw), 0.92),
    ):
        plan = plan_site(site, outlook, accepted if efficiency == 1 else ())
        assert plan.power_kw.max() <= cap_kw + TOLERANCE
        assert (plan.home_kw <= plan.power_kw).all()
        for job, power_kw in zip(jobs, plan.job_power_kw, strict=True):
            in_window_kw = power_kw[job.release_index : job.deadline_index]
            assert in_window_kw.sum() * outlook.interval_hours == pytest.approx(job.energy_kwh)
            assert power_kw.sum() == pytest.approx(in_window_kw.sum())
            assert 0 <= power_kw.min() <= power_kw.max() <= job.max_power_kw + TOLERANCE
        for shift in plan.shifts:
            assert shift.power_kw <= min(80, plan.home_kw[shift.intervals].min() + TOLERANCE)


@pytest.mark.parametrize("interval_seconds", [3600, 300])
@pytest.mark.parametrize("seed", range(12))
def test_battery_stays_within_its_limits_under_any_forecast(seed, interval_seconds) -> None:
    outlook = create_invalid_outlook(np.random.default_rng(seed), interval_seconds)
    bank = BatteryBank(
        1000, 400, 100, 700, Tariff(100, 50, demand_price=10 * (seed % 3)), efficiency=0.9
    )

    power_kw = plan_site(bank, outlook).power_kw

    changes_kw = np.where(power_kw > 0, 0.9 * power_kw, power_kw / 0.9)
    stored_kwh = 100 + outlook.interval_hours * changes_kw.cumsum()
    assert np.abs(power_kw).max() <= 400 + TOLERANCE
    assert -TOLERANCE <= stored_kwh.min() <= stored_kwh.max() <= 1000 + TOLERANCE
    assert stored_kwh[-1] >= 700 - TOLERANCE


@pytest.mark.parametrize("job_count", [1, 2])
@pytest.mark.parametrize("seed", range(10))
def test_plan_is_as_cheap_as_exhaustive_search(seed: int, job_count: int) -> None:
    random = np.random.default_rng(seed)
    outlook = Outlook(3600, random.normal(30, 30, 5), random.integers(0, 4, 5).astype(float))
    jobs, tariff = [Job(4, 2, 0, 4), Job(3, 2, 2, 5)][:job_count], Tariff(3, 40)
    choices = [
        [
            np.pad(powers, (job.release_index, 5 - job.deadline_index))
            for powers in itertools.product(range(3), repeat=job.deadline_index - job.release_index)
            if sum(powers) == job.energy_kwh
        ]
        for job in jobs
    ]

    def compute_cost(power_kw: np.ndarray) -> float:
        return tariff.compute_cost_rate(outlook.prices, outlook.base_load_kw, power_kw).sum()

    totals = [sum(rows) for rows in itertools.product(*choices)]
    expected = min(compute_cost(total) for total in totals if total.max() <= 3)
    plan = plan_site(DataCenterPark(jobs, 3, tariff), outlook)
    assert compute_cost(plan.power_kw) == pytest.approx(expected)


@pytest.mark.parametrize(
    "create_site",
    [
        lambda tariff: DataCenterPark([Job(100, 100, 0, 2)], 100, tariff),
        lambda tariff: ChargingDepot([Job(50, 100, 0, 2)] * 2, 100, tariff, 1),
        lambda tariff: BatteryBank(100, 100, 0, 100, tariff, 1),
    ],
)
@pytest.mark.parametrize(("price_difference", "expected_kw"), [(5, 5), (20, 20), (50, 50)])
def test_cheap_interval_is_filled_until_the_expected_overrun_costs_more(
    create_site, price_difference: float, expected_kw: float
) -> None:
    """The first load is uniform from 0 to 100 kW, so `p` kW overrun with probability `p` / 100."""
    offsets_kw = np.outer([100, 0], QUANTILE_LEVELS)
    outlook = Outlook(3600, np.array([0.0, price_difference]), np.zeros(2), {}, offsets_kw)

    plan = plan_site(create_site(Tariff(100, 100)), outlook)

    assert plan.power_kw == pytest.approx([expected_kw, 100 - expected_kw], abs=1e-4)


@pytest.mark.parametrize(
    "create_site",
    [
        lambda tariff: DataCenterPark([Job(240, 500, 0, 288)], 500, tariff),
        lambda tariff: ChargingDepot([Job(120, 500, 0, 288)] * 2, 500, tariff, 1),
        lambda tariff: BatteryBank(240, 500, 0, 240, tariff, 1),
    ],
)
@pytest.mark.parametrize(
    ("fields", "expected_peak_kw"),
    [
        ({"demand_price": 10}, 60),
        ({"demand_price": 10, "peak_kw": 150}, 150),
        # One kW more in the cheap hour saves 0.1 a day, which repays 2 in 30 days but not in 10.
        ({"demand_price": 2, "remaining_days": 30}, 290),
        ({"demand_price": 2, "remaining_days": 10}, 60),
    ],
)
def test_peak_is_raised_only_if_the_rest_of_the_billing_period_repays_it(
    create_site, fields: dict, expected_peak_kw: float
) -> None:
    outlook = Outlook(300, np.repeat([0.0, 100], [12, 276]), np.full(288, 50.0))

    plan = plan_site(create_site(Tariff(**fields)), outlook)

    assert 50 + plan.power_kw.max() == pytest.approx(expected_peak_kw)


@pytest.mark.parametrize(
    "create_site",
    [
        lambda tariff: DataCenterPark([Job(600, 200, 0, 12)], 200, tariff),
        lambda tariff: DataCenterPark([Job(600, 200, 0, 100)], 200, tariff, movable_kw=50),
        lambda tariff: BatteryBank(600, 200, 0, 600, tariff, 1),
    ],
)
@pytest.mark.parametrize("remaining_hours", [6, 6.5])
def test_peak_of_this_billing_period_does_not_cover_the_next(create_site, remaining_hours) -> None:
    outlook = Outlook(3600, np.repeat([101.0, 100], [6, 18]), np.full(24, 20.0))
    tariff = Tariff(demand_price=15, peak_kw=300, remaining_days=remaining_hours / 24)

    plan = plan_site(create_site(tariff), outlook)

    assert plan.power_kw[:6].sum() == pytest.approx(600)


def test_job_is_deferred_only_as_far_as_this_billing_period_has_room() -> None:
    """The period ends 2 hours after the outlook, and half of that time is cheap."""
    outlook = Outlook(3600, np.repeat([101.0, 100], [12, 12]), np.full(24, 20.0))
    tariff = Tariff(demand_price=15, peak_kw=300, remaining_days=26 / 24)

    plan = plan_site(DataCenterPark([Job(4000, 200, 0, 300)], 200, tariff), outlook)

    assert plan.power_kw.sum() == pytest.approx(4000 - 200)


def test_load_in_another_region_does_not_count_toward_the_peak() -> None:
    outlook = Outlook(3600, np.full(24, 50.0), np.zeros(24), {"south": np.full(24, 60.0)})
    site = DataCenterPark([Job(100, 100, 0, 1)], 100, Tariff(demand_price=10, peak_kw=30), 100)

    assert [shift.power_kw for shift in plan_site(site, outlook).shifts] == [70]


def test_job_due_in_three_days_takes_its_share_of_the_cheap_hours_today() -> None:
    outlook = Outlook(3600, np.arange(24.0)[::-1], np.zeros(24))

    plan = plan_site(DataCenterPark([Job(1800, 100, 0, 72)], 500), outlook)

    assert plan.power_kw.tolist() == [0] * 18 + [100] * 6


def test_battery_trades_only_when_the_spread_covers_its_losses() -> None:
    bank = BatteryBank(90, 100, 0, 0, efficiency=0.9)

    wide, narrow = (
        plan_site(bank, Outlook(3600, np.array([100.0, later_price]), np.zeros(2))).power_kw
        for later_price in (130, 120)
    )

    np.testing.assert_allclose([wide, narrow], [[100, -81], [0, 0]], atol=TOLERANCE)


def test_alternatives_are_the_regions_that_keep_nine_tenths_of_the_saving() -> None:
    prices = {"far": 11.0, "near": 9.0, "best": 0.0, "nearest": 1.0, "refused": 0.0}
    outlook = Outlook(
        3600, np.array([100.0]), np.zeros(1), {n: np.array([p]) for n, p in prices.items()}
    )
    site = DataCenterPark([Job(100, 100, 0, 1)], 100, movable_kw=100)

    (shift,) = plan_site(site, outlook, refused=[Shift("refused", 0, 1, 100)]).shifts

    assert (shift.region, shift.alternative_regions) == ("best", ("nearest", "near"))


def test_refusals_lead_to_the_next_best_region_and_then_home() -> None:
    remote_prices = {"south": np.array([90.0, 10, 10, 90]), "east": np.array([20.0, 20, 90, 90])}
    outlook = Outlook(3600, np.array([60.0, 70, 80, 50]), np.zeros(4), remote_prices)
    site = DataCenterPark([Job(200, 100, 0, 4)], 100, movable_kw=100, shift_price=5)

    first = plan_site(site, outlook)
    second = plan_site(site, outlook, refused=first.shifts)
    third = plan_site(site, outlook, refused=first.shifts + second.shifts)
    accepted = plan_site(site, outlook, accepted=second.shifts)

    assert first.shifts == (Shift("south", 1, 2, 100, pytest.approx(12.0)),)
    assert second.shifts == (Shift("east", 0, 2, 100, pytest.approx(8.0)),)
    assert (third.shifts, third.home_kw.tolist()) == ((), [100, 0, 0, 100])
    assert first.home_kw.sum() == second.home_kw.sum() == 200
    assert (accepted.power_kw.tolist(), accepted.home_kw.sum()) == ([100, 100, 0, 0], 0)
    assert accepted.shifts == ()


@pytest.mark.parametrize(
    ("create_site", "message"),
    [
        (lambda: DataCenterPark([Job(500, 100, 0, 4)], 100), "energy_kwh=500 does not fit"),
        (lambda: DataCenterPark([Job(300, 100, 0, 4)] * 2, 100), "cannot all meet"),
        (lambda: DataCenterPark([Job(400, 100, 0, 7)] * 2, 100), "cannot all meet"),
        (lambda: ChargingDepot([Job(np.nan, 100, 0, 4)], 100), "energy_kwh=nan"),
        (lambda: BatteryBank(1000, 10, 0, 1000), "final_kwh=1000 cannot be reached"),
    ],
)
def test_impossible_constraints_are_refused(create_site, message: str) -> None:
    with pytest.raises(InputError, match=message):
        plan_site(create_site(), Outlook(3600, np.ones(4), np.zeros(4)))


def test_site_without_jobs_draws_nothing() -> None:
    plan = plan_site(DataCenterPark([], 100), Outlook(3600, -np.ones(4), np.zeros(4)))

    assert plan.power_kw.tolist() == [0] * 4


@pytest.mark.parametrize("price_interval_seconds", [3600, 300])
def test_published_prices_replace_their_forecasts(price_interval_seconds: int) -> None:
    start, history_start = START_SECONDS + 900, START_SECONDS - 10 * 86_400
    meter = generate_meter("a", "north", history_start, start)
    prices = generate_prices("north", history_start, START_SECONDS + 7200, price_interval_seconds)

    outlook = compute_outlook(Policy(), meter, prices, start, 300)

    expected = prices.resample(300).select_range(start, START_SECONDS + 7200).values
    np.testing.assert_array_equal(outlook.prices[:21], expected)
    assert outlook.prices.shape == outlook.base_load_kw.shape == (288,)
    assert np.isfinite([outlook.prices, outlook.base_load_kw]).all()


def test_five_minute_plan_waits_out_a_price_spike() -> None:
    prices = generate_prices("north", START_SECONDS - 10 * 86_400, START_SECONDS + 300, 300)
    meter = generate_meter("a", "north", START_SECONDS - 10 * 86_400, START_SECONDS)
    site = DataCenterPark([Job(100, 100, 0, 36)], 100)

    first_hour_kw = []
    for price in (15_000, -500):
        prices.values[-1] = price
        outlook = compute_outlook(Policy(), meter, prices, START_SECONDS, 300)
        first_hour_kw.append(plan_site(site, outlook).power_kw[:12].mean())

    assert first_hour_kw == pytest.approx([0, 100])


def test_generated_series_continues_in_a_later_call() -> None:
    whole = generate_meter("a", "north", START_SECONDS, START_SECONDS + 30 * 86_400)
    part = generate_meter("a", "north", START_SECONDS + 11 * 86_400, START_SECONDS + 12 * 86_400)

    np.testing.assert_allclose(part.values, whole.values[11 * 24 : 12 * 24])


def test_documented_planning_example_runs() -> None:
    text = (Path(__file__).parents[2] / "docs" / "policy.md").read_text()
    namespace: dict = {}

    exec(text.split("```python\n")[1].split("```")[0], namespace)

    assert namespace["plan"].shifts[0].region == "south"
