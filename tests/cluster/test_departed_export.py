"""The export of a cluster directory has the shifts of an operator that has left."""

from datetime import timedelta

from cerise.client import Client
from cerise.config.layout import ClusterDirectory
from cerise.identity.principal import TokenRole
from tests.gateway.support import TIMEOUT_SECONDS, allocate_start, create_request
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise_json,
    run_cluster,
    wait_until,
)


def book_shift(client, request):
    wait_until(lambda: client.request_shift(create_request(*request)).status == "accepted")


def test_export_is_unchanged_by_a_departure(tmp_path):
    topology, start = format_topology(operator_count=4), allocate_start()
    with run_cluster(tmp_path / "grid", topology) as cluster:
        for operator_index in (0, 3):
            token = issue_test_token(cluster, operator_index=operator_index)
            with Client(cluster.alliance, token, timeout_seconds=TIMEOUT_SECONDS) as client:
                for source in ("north", "central"):
                    book_shift(client, (start, 4000, source))
        command = "shift", "export", "--cluster", cluster.path, "--timeout", f"{TIMEOUT_SECONDS}s"
        cut_time = (start + timedelta(seconds=90)).isoformat()

        def read_exports():
            return [
                sorted(run_cerise_json(*command, *options)["rows"], key=repr)
                for options in ([], ["--summary", "--start", cut_time], ["--from", "central"])
            ]

        expected = read_exports()
        assert [len(rows) for rows in expected] == [4, 4, 2]
        topology = topology.replace('name = "op3"', 'name = "op3"\nactive = false')
        (cluster.path / "topology.toml").write_text(topology)
        run_cerise_json("member", "apply", "--cluster", cluster.path)
        assert read_exports() == expected

        assert "op3" in run_cerise_json(*command, "--include-refused", exit_code=5)["error"]
        ClusterDirectory(cluster.path).get_token_path("op0", TokenRole.CONTROL).unlink()
        assert "op3" in run_cerise_json(*command, exit_code=5)["error"]
