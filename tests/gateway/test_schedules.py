"""Limit schedules through the command line, the Python client and HTTP."""

from datetime import timedelta

import pytest

from cerise.client import LimitChange, LimitStep, ScheduleChange
from cerise.errors import AuthorizationError
from cerise.identity.tokens import TokenRole
from cerise.protocol.control import MAX_SCHEDULE_STEP_COUNT
from tests.gateway.support import allocate_start, call_api, create_client, create_request
from tests.gateway.test_control_room import get_owner_index
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json

INTERVAL = timedelta(minutes=5)


def write_limits(path, start, limits_mw_by_direction):
    rows = [
        f"{direction},{start + index * INTERVAL},{start + (index + 1) * INTERVAL},{limit_mw}\n"
        for direction, limits_mw in limits_mw_by_direction.items()
        for index, limit_mw in enumerate(limits_mw)
    ]
    path.write_text("line,from,start,end,limit_mw\n" + "".join(rows))
    return path


def test_command_loads_a_file_of_several_owners(cluster, tmp_path):
    start = allocate_start()
    with create_client(cluster, site_index=31) as site:
        shift = site.request_shift(create_request(start, 150_000))
    limits = {"north-central,north": [300, 200], "central-south,central": [100, 250]}
    load = "line", "load", "--cluster", cluster.path, write_limits(tmp_path / "a", start, limits)
    window = "--cluster", cluster.path, "--start", start.isoformat(), "--duration", "10m"

    def read_steps(line):
        steps = run_cerise_json("line", "schedule", line, *window)["schedules"][0]["steps"]
        return [(step["limit_kw"] // 1000, step["pending"]) for step in steps]

    assert run_cerise_json(*load, "--on-excess", "refuse", exit_code=3)["status"] == "refused"
    assert shift.id in run_cerise(*load, "--on-excess", "curtail", "--preview").stdout
    assert read_steps("north-central") == [(400, False)]

    results = run_cerise_json(*load)["directions"]
    assert [(x["status"], x["stored"]) for x in results] == [("applied", True), ("pending", True)]
    assert read_steps("central-south") == [(100, True), (250, False)]
    assert "pending cap" in run_cerise("line", "schedule", "central-south", *window).stdout
    cap = "line", "set-limit", "north-central", "--from", "north", *window, "--limit", "1MW"
    assert "those shifts stay" in run_cerise(*cap, "--on-excess", "cap").stdout
    with create_client(cluster, site_index=31) as site:
        assert site.request_shift(create_request(start, 1)).reason == "capacity"
        assert site.get_shift(shift.id).status == "accepted"
        site.cancel_shift(shift.id)


def test_client_changes_nothing_unless_it_owns_every_direction(cluster, tmp_path):
    start, own = allocate_start(), {"north-central,north": [7]}
    assert get_owner_index(cluster, 0) != get_owner_index(cluster, 2)
    with create_client(cluster, TokenRole.CONTROL, get_owner_index(cluster, 0)) as owner:

        def read_limit_kw():
            schedule = owner.read_schedule("north-central", "north", start, start + INTERVAL)
            return [step.limit_kw for step in schedule.steps]

        path = write_limits(tmp_path / "a", start, own | {"central-south,central": [7]})
        with pytest.raises(AuthorizationError, match="central-south from central"):
            owner.load_limits(path)
        assert read_limit_kw() == [400_000]

        assert owner.load_limits(write_limits(path, start, own)).status == "applied"
        assert read_limit_kw() == [7000]


def test_longest_schedule_is_one_change_and_is_read_back(cluster):
    start = allocate_start() + timedelta(days=30)
    steps = [
        LimitStep(start + index * INTERVAL, start + (index + 1) * INTERVAL, 2**30 + index)
        for index in range(MAX_SCHEDULE_STEP_COUNT)
    ]
    line = "north-central", "north"
    with create_client(cluster, TokenRole.CONTROL, get_owner_index(cluster, 0)) as owner:
        assert owner.change_line(*line, ScheduleChange(steps=steps, reason="é" * 400)).stored
        schedule = owner.read_schedule(*line, start, steps[-1].end)
        owner.change_line(*line, LimitChange(limit_kw=400_000, start=start))

    assert [LimitStep(each.start, each.end, each.limit_kw) for each in schedule.steps] == steps


def test_http_sets_and_reads_a_schedule(cluster):
    start = allocate_start()
    token = issue_test_token(cluster, TokenRole.CONTROL, get_owner_index(cluster, 0))
    times = [f"{start + index * INTERVAL:%Y-%m-%dT%H:%M:%SZ}" for index in range(3)]
    steps = [{"start": times[x], "end": times[x + 1], "limit_kw": 5 + x} for x in range(2)]
    path = "/v1/lines/north-central"

    def post_steps(steps):
        body = {"action": "set-schedule", "steps": steps}
        return call_api(cluster, token, "POST", f"{path}/changes", body)

    assert post_steps(steps)[1]["status"] == "applied"
    assert post_steps(steps * 2)[0] == 400
    viewer = issue_test_token(cluster, TokenRole.VIEWER)
    _, body = call_api(cluster, viewer, "GET", f"{path}/schedule?start={times[0]}&end={times[2]}")
    assert [{key: each[key] for key in steps[0]} for each in body["steps"]] == steps
