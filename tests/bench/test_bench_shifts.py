"""`cerise bench shifts` on real clusters."""

import csv
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import pyarrow.parquet
import pytest

from cerise.bench.shifts import probes
from cerise.bench.shifts.checkout import encode_without_defaults
from cerise.cluster.local import LocalCluster
from cerise.config.topology import Topology
from cerise.config.topology_file import parse_topology
from cerise.config.units import format_time
from cerise.runtime.steal import read_steal_seconds
from tests.bench.histories import TRACE_HEADER, create_observations
from tests.support.clusters import format_topology, run_cerise, run_cerise_json

OUTCOMES = (
    "accepted",
    "refused",
    "cancelled",
    "retried",
    "lookup",
    "rejected",
    "cancelling",
    "unknown",
)


def run_benchmark(*options: object) -> dict[str, Any]:
    report: dict[str, Any] = run_cerise_json("bench", "shifts", *options)
    assert report["violation_count"] == report["unresolved_count"] == 0
    assert sum(report[f"{outcome}_count"] for outcome in OUTCOMES) == report["request_count"]
    return report


def test_own_cluster_with_delay_and_killed_leader(tmp_path: Path) -> None:
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(
        format_topology(("north", "south"), operator_count=0, has_long_timeouts=False)
    )

    report = run_benchmark(
        *("--topology", topology_path, "--rate", 200, "--sites", 20, "--duration", 3),
        *("--round-trip-ms", 20, "--fault", "kill-leader", "--reconnect-storm", 10, "--flexible"),
        *("--history", tmp_path / "history.parquet"),
    )

    assert report["request_count"] == 600
    assert report["connection_count"] == 30
    assert report["accepted_p50_ms"] >= 20
    assert report["election_count"] >= 1
    assert report["reconnect_seconds"] > 0
    assert report["line_totals_checked"]
    assert report["library_accepted_count"] > 0
    assert report["usage_by_role"]["replica"]["process_count"] == 6
    history = pyarrow.parquet.read_table(tmp_path / "history.parquet").to_pylist()
    counts = Counter((row["action"], row["status"]) for row in history)
    assert counts["reserve", "accepted"] == report["accepted_count"] > 0
    assert counts["lookup", "accepted"] > 0


def test_destroyed_region_is_recovered_and_checked(tmp_path: Path) -> None:
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(format_topology(("north", "south"), has_long_timeouts=False))

    report = run_benchmark(
        *("--topology", topology_path, "--rate", 200, "--sites", 20, "--duration", 12),
        *("--fault", "destroy-region", "--recover-from", "backup"),
    )

    assert report["fault"]["target"].endswith(": backup")
    assert report["accepted_count"] > 0
    assert report["longest_gap_ms"] > 500 * report["fault"]["recovery_seconds"] > 0


def test_repeated_stalls_follow_the_leader(tmp_path: Path) -> None:
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(format_topology(("north", "south"), has_long_timeouts=False))

    report = run_benchmark(
        *("--topology", topology_path, "--rate", 200, "--sites", 20, "--duration", 4),
        *("--fault", "repeated-stalls"),
    )

    first, second = report["fault"]["stalls"]
    assert (first["stall_ms"], second["stall_ms"]) == (400, 20)
    assert first["leader"] != second["leader"]
    assert report["accepted_count"] > 0


def test_other_checkout_with_a_store_a_flood_and_a_slow_machine(tmp_path: Path) -> None:
    topology_path, marker_path = tmp_path / "topology.toml", tmp_path / "started-nodes"
    settings = "[reservations]\nsnapshot_interval_seconds = 0.5"
    topology_path.write_text(
        format_topology(
            ("north", "south"), operator_count=0, settings=settings, has_long_timeouts=False
        )
    )
    # Without __init__.py the installed package takes precedence, and its kernels are compiled.
    (tmp_path / "src" / "cerise").mkdir(parents=True)
    (tmp_path / "src" / "cerise" / "__main__.py").touch()
    # Each process that imports from the checkout logs its command line.
    (tmp_path / "src" / "sitecustomize.py").write_text(
        f"import sys\nprint(*sys.orig_argv, file=open({str(marker_path)!r}, 'a'), flush=True)"
    )

    report = run_benchmark(
        *("--topology", topology_path, "--rate", 200, "--sites", 20, "--duration", 3),
        *("--stored", 1000, "--flood", "lookups", "--flood-rate", 100, "--cold-cache"),
        *("--fault", "slow-machine", "--servers", tmp_path),
    )

    assert (report["request_count"], report["flood"]["request_count"]) == (600, 300)
    assert report["lookup_count"] > 0
    assert report["snapshot_seconds"]
    assert report["file_eviction_count"] > 0
    assert report["stages_by_region"]["north"].keys() >= {"batch", "commit", "peer", "gateway"}
    assert list(report["steal_cores_by_machine"]) == ["load-1"]
    commands = marker_path.read_text()
    assert "replica" in commands and "cerise.bench" not in commands
    # Only the checkout's own `precompile_kernels` selects the modules that run in it.
    assert "precompile_kernels(Role)" in commands
    assert commands.count("-m cerise.gateway.precompile") == 1


def test_other_checkout_gets_only_the_settings_that_differ_from_the_defaults() -> None:
    settings = "[reservations]\nmax_route_count = 2"
    topology = parse_topology(
        format_topology(operator_count=0, settings=settings, has_long_timeouts=False)
    )

    document = json.loads(encode_without_defaults(topology))

    assert (document["reservations"], document["raft"]) == ({"max_route_count": 2}, {})
    assert msgspec.convert(document, Topology) == topology


def test_steal_time_of_a_separate_machine_comes_from_its_servers(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The probe then takes this machine for another one.
    monkeypatch.setattr(probes, "LOOPBACK_HOST", None)
    observations = create_observations(cluster.alliance.topology)

    probes.ServerProbe(cluster).record_results(observations)

    (machine,) = observations.steal_times
    assert machine.regions == {0, 1, 2}
    assert (machine.cores is None) == (read_steal_seconds() is None)


def test_trace_replays_on_a_running_cluster(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "trace.csv").write_text(
        f"""{TRACE_HEADER}
0.0,1,1,cancel,0,1,,,,,
1.0,1,1,reserve,1,,north,south,300000,400,2
1.1,1,1,reserve,2,,north,south,300000,400,2
1.2,1,1,reserve,3,,south,south,1,400,2
2.0,1,1,reserve,4,,central,south,300000,401,2
2.1,1,1,retry,5,2,,,,,
"""
    )

    report = run_benchmark(
        *("--cluster", cluster.path, "--trace", tmp_path / "trace.csv"),
        *("--history", tmp_path / "history.csv"),
    )

    with (tmp_path / "history.csv").open() as file:
        # A lookup gives the final state even if an answer missed its deadline.
        rows = {
            row["request_index"]: row for row in csv.DictReader(file) if row["action"] == "lookup"
        }
    assert rows["1"]["status"] == "cancelled"
    assert (rows["2"]["status"], rows["2"]["route"]) == ("accepted", "north>central>south")
    refusal = [rows["4"][name] for name in ("limiting_line", "limiting_interval", "free_kw")]
    assert refusal == ["central-south", "401", "100000"]
    assert report["count_by_reason"]["invalid"] == 1
    assert report["connection_count"] == 3
    assert report["accepted_energy_ratio"] == 1


@pytest.mark.exclusive
def test_shards_merge_into_one_report(cluster: LocalCluster, tmp_path: Path) -> None:
    start_time = format_time(time.time() + 15)

    def run_shard(index: int) -> dict[str, Any]:
        return run_benchmark(
            *("--cluster", cluster.path, "--rate", 1000, "--sites", 30, "--duration", 1),
            *("--mix", "refused", "--batch-size", 10, "--shard", f"{index}/2"),
            *("--start-at", start_time, "--keep", tmp_path / str(index)),
        )

    with ThreadPoolExecutor() as executor:
        shards = list(executor.map(run_shard, (1, 2)))
    report = run_benchmark("--merge", tmp_path / "1", "--merge", tmp_path / "2")

    # The first shard also has the sites that use the client library.
    assert [shard["request_count"] for shard in shards] == [550, 450]
    assert report["refused_count"] == sum(shard["refused_count"] for shard in shards) > 0
    assert report["connection_count"] == 30
    assert shards[0]["accepted_energy_ratio"] is None
    assert report["accepted_energy_ratio"] > 0


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--duration 0", "--duration 0 is out of range"),
        ("--rate 1 --duration 1 --batch-size 500", "gives 1 requests"),
        ("--cluster . --round-trip-ms 30", "omit them or --cluster"),
        ("--fault rolling-upgrade", "and --upgrade-to together"),
        ("--fault destroy-region --cluster .", "deletes data; omit --cluster"),
        ("--recover-from backup", "needs --fault destroy-region"),
        ("--shard 1/2", "--shard needs --cluster"),
    ],
)
def test_invalid_options_name_the_correction(options: str, message: str) -> None:
    assert message in run_cerise("bench", "shifts", *options.split(), exit_code=2).stderr


def test_flush_delay_is_part_of_every_acceptance(tmp_path: Path) -> None:
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(format_topology(["north", "south"]))

    report = run_benchmark(
        *("--topology", topology_path, "--rate", 200, "--sites", 20, "--duration", 2),
        *("--round-trip-ms", 0, "--flush-delay-ms", 20),
    )

    # An acceptance takes three commits, one after another.
    assert report["accepted_p50_ms"] >= 60
