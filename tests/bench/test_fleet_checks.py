"""The fleet check finds late setpoints, also at a site whose equipment fails at times."""

import pytest

from benchmarks.fleet_check.campaign import format_time
from benchmarks.fleet_check.checks import find_violations
from benchmarks.fleet_check.record import Record

RELIABLE_SITE, UNRELIABLE_SITE = 1, 7
JOB = {
    "name": "job",
    "energy_kwh": 100,
    "max_power_kw": 600,
    "release": format_time(0),
    "deadline": format_time(600),
}


def list_violations(site, delay_seconds=0, notes=(), missed_kwh=0):
    """The job needs full power in both intervals, and the second setpoint may be late."""
    setpoint = {"site": site, "home_kw": 600, "remote_loads": [], "job_power_kw": {"job": 600}}
    segments = [
        setpoint | {"start": x, "end": y} for x, y in ((0, 300), (300 + delay_seconds, 600))
    ]
    settings = {"kind": "data_center", "region": "north", "power_cap_kw": 600}
    notes = [
        {"type": "site", "site": site, **settings},
        {"type": "job", "site": site, "time": 0, "job": JOB},
        {"type": "admissions", "site": site, "jobs": {"job": True}},
        {"type": "end", "time": 600},
        *notes,
    ]
    decision = {"site": site, "start": 600, "missed_kwh": {"job": missed_kwh}, "version": 30}
    record = Record(segments, {}, notes, [decision | {"age": 0}], 0, 20)
    return sorted(find_violations(record))


@pytest.mark.parametrize(
    ("site", "delay_seconds", "missed_kwh", "expected"),
    [
        (RELIABLE_SITE, 0, 0, []),
        (RELIABLE_SITE, 1, 0, ["setpoint_missing"]),
        (RELIABLE_SITE, 12, 2, ["job_late", "setpoint_missing"]),
        (UNRELIABLE_SITE, 12, 2, ["setpoint_missing"]),
        (UNRELIABLE_SITE, 12, 0, ["setpoint_missing", "shortfall_unreported"]),
    ],
)
def test_late_setpoint_is_found(site, delay_seconds, missed_kwh, expected):
    assert list_violations(site, delay_seconds, missed_kwh=missed_kwh) == expected


@pytest.mark.parametrize(
    ("kind", "region", "is_excused"),
    [("fleet", "north", True), ("fleet", "south", False), ("gateway", "north", False)],
)
def test_only_a_fault_of_its_fleet_excuses_a_late_setpoint(kind, region, is_excused):
    fault = {"type": "fault", "kind": kind, "region": region, "start": 295, "time": 305}

    violations = list_violations(RELIABLE_SITE, 12, [fault], missed_kwh=2)

    assert violations == ([] if is_excused else ["job_late", "setpoint_missing"])


@pytest.mark.parametrize("site", [RELIABLE_SITE, UNRELIABLE_SITE])
def test_limit_binds_every_site(site):
    limit = {"type": "site_limit", "site": site, "start": 300, "end": 600, "power_kw": 599}

    assert list_violations(site, notes=[limit]) == ["site_limit_exceeded"]
