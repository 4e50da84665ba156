"""Shifts through the Python client and the command line."""

import subprocess
import sys
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import msgspec
import pytest

from cerise.client import create_shift_id
from cerise.cluster.local import LocalCluster
from cerise.errors import InputError
from tests.gateway.support import allocate_start, create_client, create_request, read_reserved_kw
from tests.support.clusters import run_cerise, run_cerise_json, wait_until


def test_only_one_of_two_simultaneous_requests_fits(cluster: LocalCluster) -> None:
    with create_client(cluster) as client, ThreadPoolExecutor(2) as executor:
        for _ in range(5):
            start = allocate_start()
            # Both use the line from central to south, and north's is in transit.
            requests = [create_request(start, 300_000, source) for source in ("north", "central")]

            shifts = list(executor.map(client.request_shift, requests))

            assert Counter(shift.status for shift in shifts) == {"accepted": 1, "refused": 1}
            refusal = next(shift for shift in shifts if shift.status == "refused")
            assert refusal.reason in ("capacity", "contended")
            assert (refusal.line, refusal.interval, refusal.free_kw) == (
                "central-south",
                start,
                100_000,
            )
            assert read_reserved_kw(cluster, start, "central") == 300_000


def test_id_is_idempotent_and_scoped_to_its_site(cluster: LocalCluster) -> None:
    request = create_request(allocate_start(), 1000)
    with (
        create_client(cluster, site_index=1) as owner,
        create_client(cluster, site_index=2) as other,
    ):
        shift = owner.request_shift(request)

        assert (shift.status, shift.route) == ("accepted", ("north-central", "central-south"))
        assert owner.request_shift(request) == shift
        with pytest.raises(InputError, match="other fields"):
            owner.request_shift(msgspec.structs.replace(request, power_kw=2000))
        assert other.get_shift(request.id).reason == "not_found"
        assert other.cancel_shift(request.id).power_kw is None
        assert owner.get_shift(request.id) == shift
        assert read_reserved_kw(cluster, request.start) == 1000
        assert owner.cancel_shift(request.id).status == "cancelled"
        assert read_reserved_kw(cluster, request.start) == 0


def test_cancellation_may_overtake_its_request(cluster: LocalCluster) -> None:
    request = create_request(allocate_start(), 1000)
    with create_client(cluster) as client:
        assert client.cancel_shift(request.id).status == "cancelled"
        assert client.request_shift(request).status == "cancelled"


def test_batch_fills_the_line_exactly(cluster: LocalCluster) -> None:
    start = allocate_start()
    requests = [create_request(start, 200, "central", "north") for _ in range(2500)]
    requests.append(create_request(start, 1, "south", "south"))
    with create_client(cluster) as client:
        shifts = client.request_shifts(requests)

    assert [shift.id for shift in shifts] == [request.id for request in requests]
    statuses = Counter(shift.status for shift in shifts)
    assert statuses == {"accepted": 2000, "refused": 500, "rejected": 1}


def test_unaligned_window_is_covered(cluster: LocalCluster) -> None:
    start = allocate_start()
    with create_client(cluster) as client:
        shift = client.request_shift(create_request(start + timedelta(seconds=1), 1))

    assert (shift.start, shift.end) == (start, start + timedelta(minutes=20))


@pytest.mark.parametrize("end_option", ["--duration=15m", "--end=+2835m"])
def test_request_command_repeats_a_relative_window_in_a_later_interval(
    cluster: LocalCluster, end_option: str
) -> None:
    request = [
        *("shift", "request", f"--cluster={cluster.path}", "--from=north", "--to=south"),
        *("--power=1kW", "--start=+47h", end_option, f"--id={create_shift_id()}"),
    ]
    script = (
        "import runpy, time; later_seconds = time.time() + 300; time.time = lambda: later_seconds;"
        "runpy.run_module('cerise', run_name='__main__')"
    )

    first = run_cerise_json(*request)
    output = subprocess.check_output([sys.executable, "-c", script, *request, "--format=json"])

    assert first["status"] == "accepted"
    assert msgspec.json.decode(output) == first
    run_cerise("shift", "cancel", "--cluster", cluster.path, first["id"])


def test_commands_request_get_list_and_cancel(cluster: LocalCluster) -> None:
    options = ("--cluster", cluster.path)
    window = ("--start", allocate_start().isoformat(), "--duration", "15m")
    request = ("shift", "request", *options, "--from", "North", "--to", "south", "--power", "300MW")
    shift_id = create_shift_id()

    accepted = run_cerise_json(*request, *window, "--id", shift_id)
    refusal = run_cerise(*request, *window, exit_code=3).stdout
    listing = run_cerise_json("line", "list", *options, *window)

    assert (accepted["id"], accepted["status"], accepted["reason"]) == (shift_id, "accepted", None)
    assert "line north-central has 100 MW free" in refusal
    assert {
        (line["source"], line["destination"]): [each["booked_kw"] for each in line["intervals"]]
        for line in listing["lines"]
    } == {
        ("north", "central"): [300_000] * 3,
        ("central", "south"): [300_000] * 3,
        ("south", "central"): [0] * 3,
        ("central", "north"): [0] * 3,
    }
    assert run_cerise_json("shift", "get", *options, shift_id) == accepted
    assert run_cerise_json("shift", "cancel", *options, shift_id)["status"] == "cancelled"
    missing = run_cerise_json("shift", "get", *options, create_shift_id(), exit_code=2)
    assert missing["reason"] == "not_found"


@pytest.mark.parametrize(
    ("option", "value", "exit_code", "expected_text"),
    [
        ("--power", "-5MW", 2, "too low"),
        ("--power", "9999GW", 2, "out of range"),
        ("--to", "mars", 2, "'mars' is unknown"),
        ("--to", "north", 2, "same region"),
        ("--start", "-1h", 2, "in the past"),
        ("--start", "+49h", 2, "too far ahead"),
        ("--id", str(uuid.UUID(int=1, version=4)), 2, "version 7"),
        ("--token", "a.b.c", 5, "malformed"),
    ],
)
def test_request_command_names_bad_input(
    cluster: LocalCluster, option: str, value: str, exit_code: int, expected_text: str
) -> None:
    options = {
        "--from": "north",
        "--to": "south",
        "--power": "1MW",
        "--duration": "5m",
        option: value,
    }
    arguments = [f"{name}={text}" for name, text in options.items()]

    error = run_cerise_json(
        "shift", "request", "--cluster", cluster.path, *arguments, exit_code=exit_code
    )

    assert expected_text in error["error"]


def test_shift_commands_import_no_heavy_library() -> None:
    program = "import sys, cerise.cli.shift, cerise.cli.line; print(*sys.modules)"
    output = subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, check=True
    )

    assert not {"numpy", "pyarrow", "cryptography", "structlog"} & set(output.stdout.split())


def test_client_moves_to_another_gateway(cluster: LocalCluster) -> None:
    start = allocate_start()
    with create_client(cluster) as client:
        for name, stop in (
            ("south-gateway-0", cluster.kill_node),
            ("south-gateway-1", cluster.stop_node),
        ):
            assert (
                client.request_shift(create_request(start, 1, "south", "north")).status
                == "accepted"
            )
            stop(name)
            assert (
                client.request_shift(create_request(start, 1, "south", "north")).status
                == "accepted"
            )
            cluster.start_node(name)

    wait_until(lambda: read_reserved_kw(cluster, start, "south") == 4)
