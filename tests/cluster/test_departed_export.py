"""The export of a cluster directory has each shift once, whatever its operators do."""

import time
from datetime import timedelta

import pyarrow.csv

from cerise.cli.client_options import ClusterAccess
from cerise.cli.shift_export import run_export
from cerise.client import Client
from cerise.client.export import ExportQuery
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
    def request_once():
        status = client.request_shift(create_request(*request)).status
        return status != "refused" and status

    assert wait_until(request_once) == "accepted"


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


def test_moment_includes_a_departed_shift_that_holds_only_its_second_line(tmp_path):
    topology, start = format_topology(operator_count=4), allocate_start()
    with run_cluster(tmp_path / "grid", topology) as cluster:
        token = issue_test_token(cluster, operator_index=3, site_index=0)
        with Client(cluster.alliance, token, timeout_seconds=TIMEOUT_SECONDS) as client:
            for power_kw in (1000, 4000):
                book_shift(client, (start, power_kw, "north", "south"))
        options = "--cluster", cluster.path, "--timeout", f"{TIMEOUT_SECONDS}s"
        line = *options, "north-central", "--from", "north", "--reason", "test"
        topology = topology.replace('name = "op3"', 'name = "op3"\nactive = false')
        (cluster.path / "topology.toml").write_text(topology)
        run_cerise_json("member", "apply", "--cluster", cluster.path)
        run_cerise_json("line", "set-limit", *line, "--limit", "1MW", "--curtail")
        run_cerise_json("line", "attest", *line, "--for", "op3", "--site", "0")

        rows = run_cerise_json("shift", "export", *options, "--at", start.isoformat())["rows"]

        assert sorted(row["status"] for row in rows) == ["accepted", "revoked"]


def test_renewal_during_an_export_repeats_no_scan(tmp_path):
    with run_cluster(tmp_path / "grid", format_topology()) as cluster:
        token = issue_test_token(cluster)
        with Client(cluster.alliance, token, timeout_seconds=TIMEOUT_SECONDS) as client:
            book_shift(client, (allocate_start(), 4000, "north", "south"))

        class RenewingAccess(ClusterAccess):
            has_renewed = False

            def create_client(self, token):
                if not self.has_renewed:
                    self.has_renewed = True
                    # A token's expiry time is in seconds, and must differ from the previous one.
                    time.sleep(1)
                    run_cerise_json("member", "renew", "--cluster", cluster.path)
                return super().create_client(token)

        for line in (None, "north-central"):
            access = RenewingAccess(cluster.path, None, None, TIMEOUT_SECONDS)
            path = tmp_path / "shifts.csv"
            run_export(
                access, ExportQuery(), line=line, source=None, is_summary=False, output_path=path
            )
            assert len(pyarrow.csv.read_csv(path)) == 1
