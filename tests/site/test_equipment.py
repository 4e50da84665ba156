"""Minimum powers and run times, regions, limits and a battery's bounds."""

import itertools
from collections import defaultdict
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.optimize import Bounds, LinearConstraint, milp

from cerise.errors import InputError
from cerise.learning.planning import switching
from cerise.learning.sites import Outlook, Shift
from cerise.site.limits import list_limits
from cerise.site.placement import place_jobs
from cerise.site.settings import Limit, SiteSettings
from cerise.site.state import Booking, Commitment, load_state, save_state
from cerise.site.workload import Workload
from tests.site.test_workload import START, HourlyWorkload, create_job, decide_hour

FLAT_PRICES = np.full(24, 50.0)


@pytest.fixture(autouse=True)
def extend_solver_timeouts(monkeypatch):
    """Otherwise the machine's load would decide which plan is found."""
    monkeypatch.setattr(switching, "_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("cerise.site.run_planner._SEARCH_SECONDS", 60)


def create_van(name, energy_kwh, release, deadline, min_power_kw=4.1, min_run_minutes=30, **fields):
    job = create_job(name, energy_kwh, fields.pop("max_power_kw", 11), release, deadline)
    return replace(job, min_power_kw=min_power_kw, min_run_minutes=min_run_minutes, **fields)


def create_limit(first_hour, end_hour, **powers_kw):
    start, end = (datetime.fromtimestamp(START + 3600 * x, UTC) for x in (first_hour, end_hour))
    return Limit(start=start, end=end, **powers_kw)


def list_runs(commitments, name):
    """Return the start and end of each period in which the job is on."""
    runs = []
    for each in commitments:
        if name in each.job_power_kw:
            is_continued = runs and runs[-1][1] == each.start
            runs.append((runs.pop()[0] if is_continued else each.start, each.end))
    return runs


def sum_energies(commitments):
    energies_kwh = defaultdict(float)
    for each in commitments:
        for name, power_kw in each.job_power_kw.items():
            energies_kwh[name] += power_kw * (each.end - each.start) / 3600
    return energies_kwh


def check_job(commitments, job, efficiency=1.0):
    for each in commitments:
        if job.name in each.job_power_kw:
            assert job.min_power_kw <= each.job_power_kw[job.name] <= job.max_power_kw * (1 + 1e-9)
    for start, end in list_runs(commitments, job.name):
        assert job.release.timestamp() <= start and end <= job.deadline.timestamp()
        assert end - start >= 60 * job.min_run_minutes - 1
    excess_kwh = sum_energies(commitments)[job.name] * efficiency - job.energy_kwh
    assert -1e-6 * job.energy_kwh <= excess_kwh <= job.max_power_kw / 3000


def draw_jobs(generator, count, hour):
    for index in range(count):
        release = hour + generator.uniform(0, 3)
        yield create_van(
            f"{hour}-{index}",
            generator.uniform(17, 40),
            release,
            release + generator.uniform(2, 9),
            *[(4.1, 30), (11, 90), (7, 0), (0, 0)][generator.integers(4)],
        )


@pytest.mark.parametrize("has_program", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_admitted_jobs_finish_within_every_constraint(seed, has_program, monkeypatch, tmp_path):
    if not has_program:
        monkeypatch.setattr(switching, "_MAX_SWITCH_COUNT", 0)
    generator, jobs, commitments, refused = np.random.default_rng(seed), [], [], set()
    workload = HourlyWorkload("charging_depot", 25, demand_price=seed % 2)
    workload.set_limits([create_limit(5, 7, import_kw=9)], START)
    for hour in range(20):
        jobs += draw_jobs(generator, 3 * (hour in (0, 2, 4, 7)), hour)
        reasons = workload.replace_jobs(jobs, START + 3600 * hour)
        assert all(name.startswith(f"{hour}-") for name in reasons), "an admission was lost"
        refused |= reasons.keys()
        jobs = [job for job in jobs if job.name not in reasons]
        workload.replace_jobs(jobs, START + 3600 * hour)
        decided, missed_kwh = decide_hour(workload, hour, generator.normal(50, 100, 24))
        assert missed_kwh == {}
        commitments += decided
        save_state(tmp_path / "state.json", workload.state)
        workload.state = load_state(tmp_path / "state.json")
        Workload.__init__(workload, workload._settings, workload.state)

    assert len(jobs) >= 5 and refused
    for job in jobs:
        check_job(commitments, job, 0.95)
    for each in commitments:
        is_limited = 5 <= (each.start - START) // 3600 < 7
        assert sum(each.job_power_kw.values()) <= (9 if is_limited else 25) * (1 + 1e-6)


def solve_by_patterns(jobs, prices, cap_kw):
    """Return the lowest cost with hourly switching. It enumerates each job's valid patterns."""
    hour_count, blocks, costs, is_integer = len(prices), [], [], []
    for job in jobs:
        first, end = ((each.timestamp() - START) / 3600 for each in (job.release, job.deadline))
        patterns = [
            pattern
            for pattern in itertools.product([0, 1], repeat=hour_count)
            if all(first <= hour < end for hour in np.flatnonzero(pattern))
            and all(
                60 * len(list(run)) >= job.min_run_minutes
                for is_on, run in itertools.groupby(pattern)
                if is_on
            )
        ]
        blocks.append((job, len(costs), np.array(patterns).T))
        costs += [*prices, *[0] * len(patterns)]
        is_integer += [0] * hour_count + [1] * len(patterns)
    constraints, total = [], np.zeros((hour_count, len(costs)))
    for job, offset, patterns in blocks:
        powers, switches = np.zeros((2, hour_count, len(costs)))
        powers[:, offset : offset + hour_count] = np.eye(hour_count)
        choices = slice(offset + hour_count, offset + hour_count + patterns.shape[1])
        switches[:, choices], choice = patterns, np.zeros(len(costs))
        choice[choices] = 1
        total += powers
        constraints += [
            LinearConstraint(choice, 1, 1),
            LinearConstraint(powers.sum(axis=0), job.energy_kwh, job.energy_kwh),
            LinearConstraint(powers - job.min_power_kw * switches, 0),
            LinearConstraint(powers - job.max_power_kw * switches, ub=0),
        ]
    constraints.append(LinearConstraint(total, ub=cap_kw))
    result = milp(costs, constraints=constraints, integrality=is_integer, bounds=Bounds(0))
    return result.fun


@pytest.mark.parametrize("seed", range(8))
def test_plan_costs_within_2_percent_of_the_optimum(seed):
    generator, optimum = np.random.default_rng(seed), None
    while optimum is None:
        prices = generator.uniform(10, 150, 24)
        jobs = [
            create_van(
                str(index),
                generator.uniform(14, 30),
                *(int(generator.integers(*span)) for span in ((0, 3), (5, 9))),
                generator.choice([4.1, 7]),
                generator.choice([0, 60, 120]),
            )
            for index in range(4)
        ]
        optimum = solve_by_patterns(jobs, prices[:8], 18)
    workload = HourlyWorkload(power_cap_kw=18)

    assert workload.replace_jobs(jobs, START) == {}
    schedule = workload.create_schedule(START, Outlook(3600, prices, 0 * prices), workload.tariff)

    for job in jobs:
        check_job(schedule.list_commitments(np.inf), job)
    assert schedule.plan.power_kw @ prices <= 1.02 * optimum


def test_started_job_keeps_running_although_prices_change():
    workload, van = HourlyWorkload(), create_van("van", 44, 0, 12, 11, 180)
    workload.replace_jobs([van], START)

    commitments = decide_hour(workload, 0, np.arange(24.0))[0]
    for hour in range(1, 12):
        commitments += decide_hour(workload, hour, 100 - np.arange(24.0))[0]

    assert list_runs(commitments, "van") == [(START, START + 4 * 3600)]


@pytest.mark.parametrize("plan_hour", [1, 2])
def test_revision_keeps_the_decided_runs_after_a_plan_from_a_later_start(plan_hour, monkeypatch):
    workload, van = HourlyWorkload(), create_van("van", 33, 0, 4)
    outlook = Outlook(3600, FLAT_PRICES, 0 * FLAT_PRICES)
    workload.set_limits([create_limit(2, 3, import_kw=0)], START)
    assert workload.replace_jobs([van], START) == {}
    for hour in range(plan_hour):
        decide_hour(workload, hour, FLAT_PRICES)

    # A revocation causes such a plan, and so does each decision, which precedes its interval.
    workload.create_schedule(START + 3600 * plan_hour, outlook, workload.tariff)
    monkeypatch.setattr(switching, "solve_switching", lambda *_: None)
    revision = workload.create_schedule(START + 3600 * plan_hour - 1800, outlook, workload.tariff)

    assert revision.list_shortfalls() == []
    assert revision.list_commitments(np.inf)[0].job_power_kw == {"van": pytest.approx(11)}


def test_job_that_is_not_admitted_gets_a_valid_run_beside_the_others():
    workload = HourlyWorkload(power_cap_kw=11)
    jobs = [create_van("first", 22, 0, 2), create_van("second", 22, 0, 3)]

    assert workload.replace_jobs(jobs, START).keys() == {"second"}
    results = [decide_hour(workload, hour, FLAT_PRICES) for hour in range(3)]

    commitments = [each for decided, _ in results for each in decided]
    check_job(commitments, jobs[0])
    check_job(commitments, replace(jobs[1], energy_kwh=11))
    assert results[0][1] == {"second": pytest.approx(11)}


@pytest.mark.parametrize(
    ("fields", "pattern"),
    [
        ({"min_power_kw": 12}, "min_power_kw=12"),
        ({"min_power_kw": float("nan")}, "min_power_kw=nan"),
        ({"min_run_minutes": 500}, "min_run_minutes=500"),
        ({"min_power_kw": 0}, "min_run_minutes needs"),
        ({"energy_kwh": 1}, "energy_kwh=1 is below"),
    ],
)
def test_impossible_job_names_its_field(fields, pattern):
    arguments = {"name": "van", "energy_kwh": 20, "release": 0, "deadline": 8} | fields

    with pytest.raises(InputError, match=pattern):
        job = create_van(**arguments)
        HourlyWorkload().replace_jobs(
            [type(job)(**{x: getattr(job, x) for x in job.__struct_fields__})], START
        )


def plan_shifts(jobs, accepted=()):
    workload = HourlyWorkload(power_cap_kw=100, movable_kw=100)
    workload.replace_jobs(jobs, START)
    remote_prices = {"south": FLAT_PRICES - 40, "west": FLAT_PRICES - 20}
    outlook = Outlook(3600, FLAT_PRICES, 0 * FLAT_PRICES, remote_prices)
    plan = workload.create_schedule(START, outlook, workload.tariff, accepted).plan
    return {shift.region: shift.power_kw for shift in plan.shifts}


def test_jobs_move_only_to_their_regions():
    jobs = [
        replace(create_job(name, power_kw, power_kw, 0, 1), regions=regions)
        for name, power_kw, regions in [
            ("home", 10, ()),
            ("west", 20, ("west",)),
            ("any", 30, None),
        ]
    ]

    assert plan_shifts(jobs) == {"south": 30, "west": 20}
    assert plan_shifts(jobs, [Shift("south", 0, 1, 60)]) == {"west": 20}
    assert plan_shifts(jobs[:1]) == {}

    commitment = Commitment(START, START + 3600, 60, {}, {0: 10, 1: 20, 2: 30})
    shifts = {name: Booking(name, START, START + 3600, 40) for name in ("west", "south")}
    loads = place_jobs(commitment, dict(enumerate(jobs)), shifts, 100)
    assert [each.job_power_kw for each in loads] == [{"west": 20, "any": 20}, {"any": 10}]


@pytest.mark.parametrize(("shift_kw", "expected_kw"), [(3, []), (5, [5]), (9, [7]), (11, [11])])
def test_each_part_of_a_moved_job_has_its_minimum_power(shift_kw, expected_kw):
    commitment = Commitment(START, START + 3600, 11, {"van": 11}, {0: 11})
    shifts = {"id": Booking("south", START, START + 3600, shift_kw)}

    loads = place_jobs(commitment, {0: create_van("van", 11, 0, 1, 4)}, shifts, 100)

    assert [each.power_kw for each in loads] == expected_kw


def test_limit_ends_only_the_admission_that_no_longer_fits():
    workload = HourlyWorkload(power_cap_kw=20)
    jobs = [create_job("first", 20, 10, 0, 2), create_job("second", 20, 10, 0, 2)]
    workload.replace_jobs(jobs, START)

    assert workload.set_limits([create_limit(1.5, 1.75, import_kw=10)], START).keys() == {"second"}
    results = [decide_hour(workload, hour, FLAT_PRICES) for hour in range(2)]

    assert [decided[0].power_kw for decided, _ in results] == pytest.approx([20, 10])
    assert results[0][1] == {"second": pytest.approx(10)}


def test_limit_beyond_the_outlook_advances_a_job():
    workload = HourlyWorkload(power_cap_kw=10)
    workload.set_limits([create_limit(24, 48, import_kw=0)], START)

    assert workload.replace_jobs([create_job("long", 240, 10, 0, 48)], START) == {}
    assert decide_hour(workload, 0, 100 - np.arange(24.0))[0][0].power_kw == pytest.approx(10)


def test_limits_replace_earlier_ones_and_a_bad_list_changes_nothing():
    workload = HourlyWorkload()
    workload.set_limits([create_limit(0, 4, import_kw=5, export_kw=1)], START)
    workload.set_limits([create_limit(1, 2), create_limit(3, 4, import_kw=7)], START)
    expected = [create_limit(*span, import_kw=5, export_kw=1) for span in ((0, 1), (2, 3))]

    with pytest.raises(InputError, match="within the next 31 days"):
        workload.set_limits([create_limit(0, 1), create_limit(-2, -1, import_kw=0)], START)

    assert list_limits(workload.state, START) == [*expected, create_limit(3, 4, import_kw=7)]


def run_bank(stored_kwh=50, limits=(), **fields):
    """Return each hour's power and the energy after it, under alternating prices."""
    workload = HourlyWorkload("battery_bank", 40, capacity_kwh=100, efficiency=1, **fields)
    workload.accounts.set_stored_energy(stored_kwh, START)
    workload.set_limits(limits, START)
    prices = np.tile([20.0, 20.0, 80.0, 80.0], 12)
    decisions = [decide_hour(workload, hour, prices[hour : hour + 24])[0] for hour in range(8)]
    powers_kw = np.array([decided[0].power_kw for decided in decisions]).round(5)
    return powers_kw, stored_kwh + powers_kw.cumsum()


@pytest.mark.parametrize("stored_kwh", [0, 50, 100])
def test_bank_stays_within_its_bounds(stored_kwh):
    energies_kwh = run_bank(stored_kwh, min_kwh=20, max_kwh=70)[1]

    assert (energies_kwh.min(), energies_kwh.max()) == pytest.approx((20, 70))


@pytest.mark.parametrize(("cycle_price", "is_cycling"), [(59, True), (61, False)])
def test_bank_cycles_only_if_that_pays_for_its_wear(cycle_price, is_cycling):
    assert run_bank(cycle_price=cycle_price)[0].any() == is_cycling


def test_bank_obeys_both_limits():
    powers_kw = run_bank(0, [create_limit(0, 40, import_kw=1, export_kw=0.5)], min_kwh=2)[0]

    assert powers_kw.max() == 1 and powers_kw.min() >= -0.5
    assert run_bank(limits=[create_limit(0, 40, export_kw=3)])[0].min() == -3


@pytest.mark.parametrize(
    ("kind", "fields"),
    [("battery_bank", {"capacity_kwh": 10, "min_kwh": 11}), ("data_center", {"min_kwh": 1})],
)
def test_wrong_bounds_are_refused(kind, fields):
    with pytest.raises(InputError, match="min_kwh"):
        SiteSettings(kind=kind, power_cap_kw=1, **fields)
