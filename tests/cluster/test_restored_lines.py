"""A region that has lost every disk gets its line settings back from the other regions."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.identity.tokens import TokenRole
from tests.cluster.shifts import create_client, request_shift
from tests.cluster.test_lost_limits import OWNER_INDEX, TOPOLOGY, run_line_command
from tests.gateway.support import call_api
from tests.support.clusters import issue_test_token, run_cerise_json, run_cluster
from tests.support.recovery import NORTH_REPLICAS, destroy_disks, recover_region


def test_lines_reopen_as_they_were_without_a_confirmation(tmp_path: Path) -> None:
    def show_line(start):
        window = ("--start", start.isoformat(), "--duration", "1h", "--timeout", "30s")
        return run_cerise_json("line", "show", "north-south", "--from", "north", *options, *window)

    with run_cluster(tmp_path / "grid", TOPOLOGY) as cluster, create_client(cluster.path) as client:
        options, now = ("--cluster", cluster.path), datetime.now(UTC)
        assert request_shift(client, power_kw=40_000).status == "accepted"
        for arguments in (
            ("set-limit", "north-south", "--limit", "100MW", "--reason", "Hot day"),
            ("set-limit", "north-south", "--limit", "7MW", "--start", "+30d", "--duration", "1d"),
            (
                "set-quota",
                "north-south",
                "--for",
                cluster.alliance.topology.operators[1].name,
                "--quota",
                "5MW",
            ),
            ("close", "west-north"),
        ):
            assert ": applied" in run_line_command(cluster, *arguments)
        starts = (now, now + timedelta(days=30, hours=1))
        expected = [show_line(start) for start in starts]
        assert "'limit_kw': 7000" in str(expected[1])

        destroy_disks(cluster, NORTH_REPLICAS)
        recover_region(cluster.path)

        refusal = request_shift(client, power_kw=60_001)
        assert (refusal.reason, refusal.free_kw) == ("capacity", 60_000)
        assert request_shift(client, "north", "west").reason == "line_closed"
        assert ": applied" in run_line_command(cluster, "open", "west-north")
        for start, status in zip(starts, expected, strict=True):
            actual = show_line(start)
            actual["lines"][0]["recovery_epoch"] = 0
            assert actual == status
        assert request_shift(client, "west", power_kw=60_000).status == "accepted"


def test_change_of_a_region_without_peers_is_pending_and_hides_its_quota(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "grid", TOPOLOGY) as cluster:
        names = [f"{region}-replica-{index}" for region in ("west", "south") for index in range(3)]
        cluster.kill_node(*names)
        operator = cluster.alliance.topology.operators[OWNER_INDEX].name
        command = ("line", "set-quota", "north-south", "--from", "north", "--cluster", cluster.path)

        result = run_cerise_json(*command, "--for", operator, "--quota", "5MW", "--timeout", "2s")

        assert result["status"] == "pending"
        assert "(pending)" in run_line_command(cluster, "show", "north-south")
        token = issue_test_token(cluster, TokenRole.OPERATOR)
        lines = call_api(cluster, token, "GET", "/v1/lines")[1]["lines"]
        assert [line["changes"] for line in lines] == [[], []]
