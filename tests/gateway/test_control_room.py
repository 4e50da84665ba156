"""Line changes, revocations, events and exports."""

import csv
import io
import queue
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pyarrow.parquet
import pytest

from cerise.client import LimitChange, Shift, SiteAcknowledgement, SiteAttestation, create_shift_id
from cerise.cluster.local import LocalCluster
from cerise.errors import AuthorizationError
from cerise.identity.tokens import TokenRole
from cerise.protocol.lines import LineStatus
from tests.gateway.support import (
    TIMEOUT_SECONDS,
    allocate_start,
    call_api,
    create_client,
    create_request,
    read_reserved_kw,
)
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json, wait_until


def get_owner_index(cluster: LocalCluster, direction: int) -> int:
    return cluster.alliance.topology.get_direction(direction).owner_index


def test_limit_is_pending_until_the_reconnected_site_acknowledges(cluster: LocalCluster) -> None:
    start = allocate_start()
    with create_client(cluster, site_index=11) as site:
        older, newer = (site.request_shift(create_request(start, 150_000)) for _ in range(2))
    line = ("--cluster", cluster.path, "central-south", "--from", "central")
    line += ("--start", start.isoformat(), "--duration", "10m")
    set_limit = ("line", "set-limit", *line, "--limit", "200MW", "--actor", "night shift")

    refusal = run_cerise_json(*set_limit, exit_code=3)["directions"][0]
    assert [each["reserved_kw"] for each in refusal["excess"]] == [300_000] * 2
    (preview,) = run_cerise_json(*set_limit, "--curtail", "--preview")["directions"]
    assert (preview["status"], [each["id"] for each in preview["shifts"]]) == (
        "pending",
        [newer.id],
    )
    assert run_cerise_json("line", "show", *line)["lines"][0]["intervals"][0]["limit_kw"] == 400_000
    assert run_cerise_json(*set_limit, "--curtail", "--reason", "storm")["status"] == "pending"
    text = wait_until(
        lambda: "op0/11" in (output := run_cerise("line", "show", *line).stdout) and output
    )
    assert "(pending)" in text
    assert "night shift (" in text
    assert read_reserved_kw(cluster, start, "central") == 300_000

    revoked: queue.Queue[Shift] = queue.Queue()
    with create_client(cluster, site_index=11, on_revocation=revoked.put) as site:
        shift = revoked.get(timeout=TIMEOUT_SECONDS)
        wait_until(lambda: read_reserved_kw(cluster, start, "central") == 150_000)
        assert (shift.id, shift.reason, shift.line) == (newer.id, "curtailed", "central-south")
        assert site.get_shift(older.id).status == "accepted"
    assert not run_cerise_json("line", "show", *line)["lines"][0]["pending"]


def test_operator_acknowledges_for_its_dead_site_on_the_audit_trail(cluster: LocalCluster) -> None:
    start = allocate_start()
    with create_client(cluster, site_index=12) as site:
        site.request_shifts([create_request(start, 250) for _ in range(600)])
    limit = LimitChange(limit_kw=0, start=start, end=start + timedelta(minutes=5), curtail=True)
    line, acknowledgement = ("north-central", "north"), SiteAcknowledgement(site_index=12)
    with create_client(cluster, TokenRole.CONTROL, get_owner_index(cluster, 2)) as owner:

        def read_status() -> LineStatus:
            return owner.list_lines(start, 1, "central").lines[0]

        # Until their outcomes reach the transit region, the shifts count as held there too.
        wait_until(lambda: read_status().intervals[0].booked_kw == 150_000)
        assert owner.change_line("central-south", "central", limit).shift_count == 600
        wait_until(lambda: read_status().intervals[0].held_kw == 150_000)
        assert read_status().intervals[0].booked_kw == 0
        with pytest.raises(AuthorizationError, match="role=operator"):
            owner.change_line(*line, acknowledgement)
        with create_client(cluster, TokenRole.OPERATOR, 1) as rival:
            assert rival.change_line(*line, acknowledgement).shift_count == 0
        assert read_status().pending

        run_cerise(
            "line", "acknowledge", "--cluster", cluster.path, "--site", 12, "--reason", "fire"
        )

        wait_until(lambda: not read_status().pending)
        entry = read_status().changes[-1]
    assert (entry.action, entry.operator, entry.site_index) == ("acknowledge", "op0", 12)
    assert entry.reason == "fire"
    assert read_reserved_kw(cluster, start) == 0
    with create_client(cluster, TokenRole.OPERATOR, 1) as rival:
        assert "fire" not in repr(rival.list_lines())


def test_owners_attest_a_replacement_that_its_site_never_acknowledges(
    cluster: LocalCluster,
) -> None:
    start = allocate_start()
    site_token = issue_test_token(cluster, TokenRole.SITE, 1, site_index=13)
    body = {"destination": "south", "start": start.isoformat(), "duration_seconds": 900}
    _, old = call_api(
        cluster,
        site_token,
        "POST",
        "/v1/shifts",
        body | {"id": create_shift_id(), "power_kw": 100_000},
    )
    body |= {"id": create_shift_id(), "power_kw": 1, "replaces": old["id"]}
    assert call_api(cluster, site_token, "POST", "/v1/shifts", body)[1]["status"] == "accepted"
    summary = (
        "shift",
        "export",
        "--cluster",
        cluster.path,
        "--summary",
        "--start",
        start.isoformat(),
    )
    for minute_count, expected_mwh in ((15, 25), (6, 10)):
        end = start + timedelta(minutes=minute_count)
        (row,) = run_cerise_json(*summary, "--end", end.isoformat())["rows"]
        assert (row["replaced_mwh"], row["held_mwh"]) == (expected_mwh, expected_mwh)
        # The replacement has 1 kW of the old shift's 100 MW.
        assert row["overlap_mwh"] == pytest.approx(expected_mwh / 100_000)
        rows = run_cerise_json(*summary[:4], *summary[5:], "--end", end.isoformat())["rows"]
        assert [each["overlap_mwh"] for each in rows] == pytest.approx([row["overlap_mwh"], 0])

    attestation = SiteAttestation(operator="op1", site_index=13)
    for role, index in (
        (TokenRole.OPERATOR, 1),
        (TokenRole.CONTROL, 1 - get_owner_index(cluster, 2)),
    ):
        with create_client(cluster, role, index) as client, pytest.raises(AuthorizationError):
            client.change_line("central-south", "central", attestation)
    attest = ("line", "attest", "--cluster", cluster.path, "central-south", "--from", "central")
    attest += ("--for", "op1", "--reason", "breaker open")
    run_cerise(*attest, exit_code=2)
    assert run_cerise_json(*attest, "--site", 14)["directions"][0]["shift_count"] == 0
    (result,) = run_cerise_json(*attest, "--site", 13)["directions"]
    assert (result["status"], result["shift_count"]) == ("applied", 1)
    assert [read_reserved_kw(cluster, start, each) for each in ("north", "central")] == [100_000, 1]
    owner_token = issue_test_token(cluster, TokenRole.CONTROL, get_owner_index(cluster, 0))
    change = {"action": "attest", "operator": "op1", "site_index": None}
    _, result = call_api(cluster, owner_token, "POST", "/v1/lines/north-central/changes", change)
    assert (result["status"], read_reserved_kw(cluster, start)) == ("applied", 1)

    with create_client(cluster, TokenRole.OPERATOR, 1) as operator:
        events = operator.read_events(source="north", limit=50_000).events
        entry = operator.list_lines(source="central").lines[0].changes[-1]
    actual_lines = [event.attested_line for event in events if event.shift.id == old["id"]]
    assert actual_lines == [None, None, "central-south", "north-central"]
    assert (entry.action, entry.site_index, entry.reason) == ("attest", 13, "")
    (row,) = run_cerise_json(*summary, "--end", end.isoformat())["rows"]
    assert (row["replaced_mwh"], row["held_mwh"]) == (10, 0)
    revoked: queue.Queue[Shift] = queue.Queue()
    with create_client(cluster, operator_index=1, site_index=13, on_revocation=revoked.put) as site:
        site.subscribe(["north"])
        assert revoked.get(timeout=TIMEOUT_SECONDS).id == old["id"]


def test_closure_and_quota_refuse_new_shifts(cluster: LocalCluster) -> None:
    start = allocate_start()
    line = ("--cluster", cluster.path, "central-south")
    window = ("--start", start.isoformat(), "--duration", "15m")
    with create_client(cluster, operator_index=1) as site:

        def request_reason() -> str | None:
            return site.request_shift(create_request(start, 2000, "south", "central")).reason

        run_cerise("line", "close", *line, *window)
        assert request_reason() == "line_closed"
        run_cerise("line", "open", *line, *window)
        run_cerise("line", "set-quota", *line, "--for", "op1", "--quota", "3MW")
        assert [request_reason(), request_reason()] == [None, "quota"]
        run_cerise("line", "set-quota", *line, "--for", "op1", "--quota", "none")
        assert request_reason() is None


def test_only_the_owner_changes_a_line_or_reads_its_shifts(cluster: LocalCluster) -> None:
    owner_index = get_owner_index(cluster, 0)
    change = LimitChange(limit_kw=400_000, start=allocate_start(), reason="private")
    with create_client(cluster, TokenRole.CONTROL, owner_index) as owner:
        assert owner.change_line("north-central", "north", change).status == "applied"
        assert owner.list_lines(source="north").lines[0].changes[-1].reason == "private"
    for role, operator_index in (
        (TokenRole.CONTROL, 1 - owner_index),
        *((role, owner_index) for role in (TokenRole.SITE, TokenRole.OPERATOR, TokenRole.VIEWER)),
    ):
        with create_client(cluster, role, operator_index) as client:
            with pytest.raises(AuthorizationError, match="belongs to operator"):
                client.change_line("north-central", "north", change)
            assert "private" not in repr(client.list_lines(source="north"))
            if role in (TokenRole.CONTROL, TokenRole.VIEWER):
                with pytest.raises(AuthorizationError):
                    client.read_events(line="north-central", source="north")


def test_feed_resumes_and_shows_each_token_only_its_own(cluster: LocalCluster) -> None:
    start = allocate_start()
    with create_client(cluster, TokenRole.OPERATOR) as operator:
        first_cursor = operator.read_events(limit=10**6).cursor
        ids = {}
        for operator_index, site_index, source in (
            (0, 21, "north"),
            (0, 22, "central"),
            (1, 21, "north"),
        ):
            with create_client(cluster, TokenRole.SITE, operator_index, site_index) as site:
                shift = site.request_shift(create_request(start, 1, source))
                ids[operator_index, site_index] = site.cancel_shift(shift.id).id

        cursor, seen = first_cursor, []
        while events := operator.read_events(cursor, limit=1).events:
            seen.append((events[0].shift.id, events[0].shift.status))
            cursor = events[0].cursor

    assert seen == [
        (ids[0, index], status) for index in (21, 22) for status in ("accepted", "cancelled")
    ]
    with create_client(cluster, site_index=21) as site:
        for selection in ({}, {"line": "north-central", "source": "north"}):
            events = site.read_events(first_cursor, **selection).events
            assert {event.shift.id for event in events} == {ids[0, 21]}
    arguments = ("--cursor", first_cursor, "--line", "central-south", "--from", "central")
    batch = run_cerise_json("events", "--cluster", cluster.path, *arguments)
    assert {event["shift"]["id"] for event in batch["events"]} == set(ids.values())


def test_export_says_who_reserved_a_line_and_how_much_energy(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    start = allocate_start()
    with create_client(cluster) as first, create_client(cluster, operator_index=1) as second:
        transit = first.request_shift(create_request(start, 100_000))
        local = second.request_shift(create_request(start, 60_000, "central"))
        first.cancel_shift(first.request_shift(create_request(start, 40_000)).id)
        assert first.request_shift(create_request(start, 399_000)).status == "refused"
    export = ("shift", "export", "--cluster", cluster.path)
    window = ("--start", start.isoformat(), "--duration", "6m")

    moment = (start + timedelta(minutes=5)).isoformat()
    rows = csv.DictReader(
        io.StringIO(run_cerise(*export, "--line", "central-south", "--at", moment).stdout)
    )
    summary = run_cerise_json(*export, *window, "--summary")["rows"]
    run_cerise(
        *export,
        *window,
        "--include-refused",
        "--operator",
        "op0",
        "--output",
        tmp_path / "a.parquet",
    )

    assert [(row["id"], row["operator"], row["route"], row["power_kw"]) for row in rows] == [
        (transit.id, "op0", "north-central central-south", "100000"),
        (local.id, "op1", "central-south", "60000"),
    ]
    assert [list(row.values()) for row in summary] == [
        ["op0", "north", "south", 2, 10.0, 4.0, 0.0, 0.0, 0.0],
        ["op1", "central", "south", 1, 6.0, 0.0, 0.0, 0.0, 0.0],
    ]
    table = pyarrow.parquet.read_table(tmp_path / "a.parquet").to_pylist()
    assert sorted((row["status"], row["energy_mwh"]) for row in table) == [
        ("accepted", 10.0),
        ("cancelled", 0.0),
        ("refused", 0.0),
    ]


def test_curtailment_racing_with_requests_cancellations_and_a_paused_region(
    cluster: LocalCluster,
) -> None:
    start = allocate_start()
    stop_event = threading.Event()
    lock = threading.Lock()
    # What the sites believe they may run, on the line from central to south.
    running_kw: dict[str, int] = {}
    revoked_ids: set[str] = set()

    def stop_shift(shift: Shift) -> None:
        with lock:
            revoked_ids.add(shift.id)
            running_kw.pop(shift.id, None)

    def run_site(site_index: int) -> None:
        generator = random.Random(site_index)
        source = ("north", "central")[site_index % 2]
        with create_client(cluster, site_index=site_index, on_revocation=stop_shift) as site:
            while not stop_event.wait(0.005):
                shift = site.request_shift(
                    create_request(start, generator.randint(1, 20) * 1000, source)
                )
                assert shift.status in ("accepted", "refused", "revoked")
                with lock:
                    if shift.status == "accepted" and shift.id not in revoked_ids:
                        running_kw[shift.id] = shift.power_kw
                if shift.status == "accepted" and generator.random() < 0.5:
                    with lock:
                        running_kw.pop(shift.id, None)
                    assert site.cancel_shift(shift.id, source).status in ("cancelled", "revoked")

    def get_running_kw() -> int:
        with lock:
            return sum(running_kw.values())

    north_replicas = [f"north-replica-{slot}" for slot in range(3)]
    with (
        ThreadPoolExecutor(4) as executor,
        create_client(cluster, TokenRole.CONTROL, get_owner_index(cluster, 2)) as control,
    ):

        def set_limit(limit_kw: int) -> None:
            end = start + timedelta(minutes=15)
            change = LimitChange(limit_kw=limit_kw, start=start, end=end, curtail=True)
            control.change_line("central-south", "central", change)

        def is_in_force() -> bool:
            lines = control.list_lines(start, 1, "central").lines
            return not any(line.intervals[0].pending for line in lines)

        sites = [executor.submit(run_site, site_index) for site_index in range(30, 34)]
        try:
            for limit_kw, paused_names in ((200_000, []), (50_000, north_replicas), (0, [])):
                set_limit(400_000)
                wait_until(lambda: get_running_kw() > 350_000)
                for name in paused_names:
                    cluster.pause_node(name)
                try:
                    set_limit(limit_kw)
                    assert not is_in_force() or get_running_kw() <= limit_kw
                    stop_event.wait(0.5 if paused_names else 0)
                finally:
                    for name in paused_names:
                        cluster.resume_node(name)
                wait_until(is_in_force)
                for _ in range(30):
                    assert get_running_kw() <= limit_kw
                    stop_event.wait(0.01)
        finally:
            stop_event.set()
        for site in sites:
            site.result()
    assert revoked_ids
