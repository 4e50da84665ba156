"""Real processes with the default timers respond within the deadline, whatever else is down."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cerise.config.failover import DEFAULT_DEADLINE_MS, derive_failover_timers
from tests.gateway.support import allocate_start, create_client, create_request
from tests.support.clusters import format_topology, run_cluster

pytestmark = pytest.mark.exclusive

REQUEST_COUNT = 60
REQUEST_INTERVAL_SECONDS = 0.02
SOUTH_REPLICAS = [f"south-replica-{index}" for index in range(3)]


def record_stalls(path, stop_event):
    """Return the (start, end) of each synced write over half the margin of a refusal."""
    stalls = []
    with path.open("wb", buffering=0) as file:
        start_time = time.monotonic()
        while not stop_event.wait(0.002):
            os.pwrite(file.fileno(), b"0", 0)
            os.fdatasync(file.fileno())
            end_time = time.monotonic()
            if end_time - start_time > derive_failover_timers().refusal_seconds / 2:
                stalls.append((start_time, end_time))
            start_time = end_time
    return stalls


def measure_requests(client, power_kw, probe_path):
    """Return each decision with its latency in ms, less the stalls of the machine meanwhile."""
    start = allocate_start()
    stop_event = threading.Event()

    def time_request():
        send_time = time.monotonic()
        shift = client.request_shift(create_request(start, power_kw, "north", "south"))
        return shift, send_time, time.monotonic()

    with ThreadPoolExecutor(REQUEST_COUNT + 1) as executor:
        probe = executor.submit(record_stalls, probe_path, stop_event)
        try:
            futures = []
            for _ in range(REQUEST_COUNT):
                futures.append(executor.submit(time_request))
                time.sleep(REQUEST_INTERVAL_SECONDS)
            results = [future.result() for future in futures]
        finally:
            stop_event.set()

    def compute_latency_ms(send_time, response_time):
        stall_seconds = sum(
            max(0.0, min(end_time, response_time) - max(start_time, send_time))
            for start_time, end_time in probe.result()
        )
        return 1000 * (response_time - send_time - stall_seconds)

    return [(shift, compute_latency_ms(*times)) for shift, *times in results]


@pytest.mark.parametrize(
    ("power_kw", "fault_name", "expected_reasons"),
    [
        (400_001, None, {"capacity"}),
        (1, "pause_node", {"timeout", "region_unreachable"}),
        (1, "kill_node", {"timeout", "region_unreachable"}),
    ],
)
def test_each_refusal_arrives_within_the_deadline(tmp_path, power_kw, fault_name, expected_reasons):
    # East is the witness of the timeouts.
    topology = format_topology(("north", "south", "east"), has_long_timeouts=False)
    with run_cluster(tmp_path / "grid", topology) as cluster, create_client(cluster) as client:
        request = create_request(allocate_start(), 1, "north", "south")
        assert client.request_shift(request).status == "accepted"
        for name in SOUTH_REPLICAS if fault_name else ():
            getattr(cluster, fault_name)(name)

        results = measure_requests(client, power_kw, tmp_path / "probe")

    assert {shift.status for shift, _ in results} == {"refused"}
    assert {shift.reason for shift, _ in results} <= expected_reasons
    assert max(latency_ms for _, latency_ms in results) <= DEFAULT_DEADLINE_MS


def test_source_without_a_reachable_region_refuses_all_but_its_holds_in_flight(tmp_path):
    topology = format_topology(("north", "south"), has_long_timeouts=False)
    with (
        run_cluster(tmp_path / "grid", topology) as cluster,
        create_client(cluster, timeout_seconds=5) as client,
    ):
        request = create_request(allocate_start(), 1, "north", "south")
        assert client.request_shift(request).status == "accepted"
        for name in SOUTH_REPLICAS:
            cluster.pause_node(name)

        results = measure_requests(client, 1, tmp_path / "probe")

        for name in SOUTH_REPLICAS:
            cluster.resume_node(name)
        held_ids = [shift.id for shift, _ in results if shift.status == "unknown"]
        held_reasons = {client.get_shift(shift_id, "north").reason for shift_id in held_ids}

    refusals = [(shift, latency_ms) for shift, latency_ms in results if shift.id not in held_ids]
    assert held_reasons == {"timeout"}
    assert len(held_ids) <= DEFAULT_DEADLINE_MS / 1000 / REQUEST_INTERVAL_SECONDS
    assert {shift.reason for shift, _ in refusals} == {"region_unreachable"}
    assert max(latency_ms for _, latency_ms in refusals) <= DEFAULT_DEADLINE_MS
