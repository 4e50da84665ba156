"""Killing processes under load loses no accepted shift. This cluster has default settings."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cerise.client import Shift
from tests.gateway.support import allocate_start, create_client, create_request, read_reserved_kw
from tests.support.clusters import format_topology, run_cluster, wait_until


def test_accepted_shifts_survive_killing_leaders_and_then_everything(tmp_path: Path) -> None:
    start = allocate_start()
    stop_event = threading.Event()
    shifts: list[Shift] = []

    def wait_for_acceptances() -> None:
        first_index = len(shifts)
        wait_until(
            lambda: (
                {
                    shift.source
                    for shift in shifts[first_index + 200 :]
                    if shift.status == "accepted"
                }
                == {"north", "south"}
            )
        )

    with (
        run_cluster(tmp_path, format_topology(has_long_timeouts=False)) as cluster,
        create_client(cluster, timeout_seconds=120) as client,
        ThreadPoolExecutor(2) as executor,
    ):

        def request_shifts(source: str, destination: str) -> None:
            while not stop_event.wait(0.01):
                requests = [create_request(start, 1, source, destination) for _ in range(10)]
                shifts.extend(client.request_shifts(requests))

        pairs = (("north", "south"), ("south", "north"))
        loads = [executor.submit(request_shifts, *pair) for pair in pairs]
        try:
            wait_for_acceptances()
            leaders = [cluster.wait_for_leader(region_index) for region_index in range(3)]
            cluster.kill_node(*leaders)
            wait_for_acceptances()
            cluster.kill_node(
                *(node.name for node in cluster.list_nodes() if node.name not in leaders)
            )
            cluster.start()
            wait_for_acceptances()
        finally:
            stop_event.set()
        for load in loads:
            load.result()

        assert {shift.status for shift in shifts} <= {"accepted", "refused"}
        accepted = [shift for shift in shifts if shift.status == "accepted"]
        recorded = client.read_events(limit=10**6).events
        assert {event.shift for event in recorded} == set(accepted)
        for source in ("north", "south"):
            expected_kw = sum(shift.source == source for shift in accepted)
            assert read_reserved_kw(cluster, start, source) == expected_kw
        wait_until(lambda: read_reserved_kw(cluster, start, "central") == len(accepted))
