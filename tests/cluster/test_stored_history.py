"""Settlement, listing and the repair of sealed files, on real processes."""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

import pytest

from cerise.client import Shift
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from tests.gateway.support import create_client, create_request
from tests.support.clusters import format_topology, run_cerise_json, run_cluster, wait_until

SETTINGS = "[training]\nenabled = false\n[reservations]\nsnapshot_interval_seconds = 0.2"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    topology = format_topology(("north", "south"), settings=SETTINGS)
    with run_cluster(tmp_path_factory.mktemp("history"), topology) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shifts(cluster: LocalCluster) -> list[Shift]:
    """Return a running shift and a cancelled one."""
    with create_client(cluster) as site:
        requests = [
            create_request(datetime.now(UTC) + timedelta(seconds=5), x) for x in (90_000, 60_000)
        ]
        running, other = map(site.request_shift, requests)
        return [running, site.cancel_shift(other.id)]


def test_summary_with_any_bounds_equals_the_sum_of_the_rows(
    cluster: LocalCluster, shifts: list[Shift]
) -> None:
    end = shifts[0].end
    export = ("shift", "export", "--cluster", cluster.path)
    for start_minutes, end_minutes in ((9, 1), (4, 2)):
        start_text, end_text = (
            (end - timedelta(minutes=minutes)).isoformat()
            for minutes in (start_minutes, end_minutes)
        )
        (total,) = run_cerise_json(*export, "--summary", "--start", start_text, "--end", end_text)[
            "rows"
        ]
        minutes = start_minutes - end_minutes
        assert list(total.values())[3:] == [2, 1.5 * minutes, minutes, 0, 0, 0]

    (total,) = run_cerise_json(*export, "--summary")["rows"]
    expected_mwh = sum(row["energy_mwh"] for row in run_cerise_json(*export)["rows"])
    assert total["energy_mwh"] == pytest.approx(expected_mwh, abs=1e-6)


def test_leader_replaces_files_that_it_cannot_read_and_keeps_running(
    cluster: LocalCluster, shifts: list[Shift]
) -> None:
    names = [node.name for node in cluster.alliance.list_nodes(Role.REPLICA, 0)]
    leader = wait_until(lambda: [x for x in names if cluster.get_node_status(x)["leader"]])[0]
    directory = cluster.get_node_directory(leader).raft_directory / "files"
    data_paths = set()
    wait_until(lambda: data_paths.update(directory.glob("raft-data-*")) or len(data_paths) > 4)
    pids = list(map(cluster.get_pid, names))
    paths = [*directory.glob("accepted-*"), *directory.glob("totals-*")]

    for path in paths:
        path.write_bytes(b"")

    with create_client(cluster) as site:
        assert [site.get_shift(shift.id, "north") for shift in shifts] == shifts
    wait_until(lambda: not any(path.exists() for path in paths))
    assert len(paths) > 1 and list(map(cluster.get_pid, names)) == pids
    (total,) = run_cerise_json("shift", "export", "--cluster", cluster.path, "--summary")["rows"]
    assert total["shift_count"] == 2
