"""Runs a small alliance and archives what it stored, without any secret.

Usage: python -m tests.compatibility.generate_fixture OUTPUT.tar.xz

`expected.json` in the archive holds what clients were told. The archive of a released version is
never regenerated: a release that changes a format adds another one.
"""

import io
import json
import os
import sys
import tarfile
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.client import Client, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Role
from cerise.identity.principal import TokenRole
from cerise.learning.history.registration import store_generated_history
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history
from cerise.protocol.changes import LimitChange, LimitStep, ScheduleChange, SinkOffer
from cerise.rounds.blocking import call_aggregators
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    wait_until,
)

SETTINGS = """
[reservations]
prepare_timeout_ms = 1500
deadline_ms = 2000
[training]
period_seconds = 1
grace_seconds = 0.3
key_grace_seconds = 1
parameter_set = "insecure-test"
hidden_width = 4
"""
INTERFACE = """
[[interface]]
name = "exports"
directions = ["north-south from north"]
weights = [0.5]
limit_mw = 500
"""
TIMEOUT_SECONDS = 300
# Only these are archived. Keys, key shares, tokens and ciphertexts are not among them.
NODE_PATTERNS = (
    *("node.json", "data/owner", "data/raft/log/*.log", "data/raft/files/*"),
    *("data/chunks/model-*/*", "data/history/history.sqlite3", "data/privacy/ledger.json"),
    *("data/rounds/signed.json", "data/rounds/model.safetensors"),
)
PROGRAM_NAME = "fixture"
REQUEST_LOG_PATTERNS = ("state/cerise/requests/*/*/*",)
SITE_PATTERNS = ("site.toml", "jobs.toml", "setpoints.json", "data/state.json", "data/model")


def list_paths(directory: Path, patterns: tuple[str, ...]) -> list[Path]:
    return sorted(path for pattern in patterns for path in directory.glob(pattern))


def run_site(cluster: LocalCluster, directory: Path) -> None:
    token_path = directory.with_suffix(".token")
    token_path.write_text(issue_test_token(cluster, site_index=7))
    run_cerise(
        *("site", "init", directory, "--cluster", cluster.path, "--token-file", token_path),
        *("--kind", "charging_depot", "--power-cap", "100kW"),
    )
    now = datetime.now(UTC)
    (directory / "jobs.toml").write_text(
        f'[[job]]\nname = "van"\nenergy_kwh = 60\nmax_power_kw = 22\n'
        f"release = {now.isoformat()}\ndeadline = {(now + timedelta(hours=3)).isoformat()}\n"
    )
    run_cerise_json("site", "run", directory, "--once")


def run_rounds(cluster: LocalCluster, site_directory: Path) -> dict[str, Any]:
    """Publish models until the round log has a snapshot and entries after it."""
    operator = cluster.list_nodes([Role.OPERATOR])[0]
    history = generate_history("op0", "north", cluster.alliance.start_time_seconds, 2, 20)
    data_directory = cluster.get_node_directory(operator.name).data_directory
    store_generated_history(HistoryStore(data_directory / DIRECTORY_NAME), history)
    cluster.start([Role.AGGREGATOR, Role.OPERATOR])
    leader = cluster.wait_for_leader(None, Role.AGGREGATOR)
    manifest_path = cluster.get_node_directory(leader).raft_directory / "files" / "raft-manifest"
    wait_until(manifest_path.exists, TIMEOUT_SECONDS)
    snapshot_round = cluster.get_node_status(leader)["latest_model_round"]
    wait_until(lambda: cluster.get_node_status(leader)["latest_model_round"] > snapshot_round)
    run_site(cluster, site_directory)
    for node in cluster.list_nodes([Role.OPERATOR]):
        cluster.stop_node(node.name)
    time.sleep(1)
    report = call_aggregators(cluster.path, lambda client: client.list_rounds(1000), 60)
    leader = cluster.wait_for_leader(None, Role.AGGREGATOR)
    cluster.stop()
    return {
        "operator": operator.name,
        "aggregator": leader,
        "published_rounds": sorted(
            summary.round_number for summary in report.rounds if summary.phase == "published"
        ),
        "series_sums": {series.name: float(np.nansum(series.values)) for series in history},
    }


def book_shifts(cluster: LocalCluster) -> dict[str, Any]:
    """Store each outcome once in sealed files and once only in the log, then kill the replicas."""
    cluster.start(RESERVATION_ROLES)
    start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=3)
    end = start + timedelta(minutes=15)
    with (
        Client(cluster.alliance, issue_test_token(cluster), program_name=PROGRAM_NAME) as site,
        Client(cluster.alliance, issue_test_token(cluster, TokenRole.CONTROL)) as control_room,
        Client(cluster.alliance, issue_test_token(cluster, TokenRole.CONTROL, 1)) as south_owner,
    ):

        def book_group(limit_kw: int) -> list[str]:
            change = LimitChange(limit_kw=limit_kw, reason="maintenance")
            control_room.change_line("north-south", "north", change)
            requests = [
                ShiftRequest(
                    source="north",
                    destination="south",
                    power_kw=power_kw,
                    start=start,
                    end=end,
                    sink="hall",
                )
                for power_kw in (100_000, 20_000, 390_000)
            ]
            shift_ids = [site.request_shift(request).id for request in requests]
            site.cancel_shift(shift_ids[1])
            return shift_ids

        def book_flexible_group() -> list[str]:
            """Book a plain shift, a partial fill, a later start and a replacement."""

            def request_shift(power_kw: int, **terms: Any) -> str:
                request = ShiftRequest(
                    source="south",
                    destination="north",
                    power_kw=power_kw,
                    start=start,
                    end=end,
                    **terms,
                )
                return site.request_shift(request).id

            first_id = request_shift(300_000)
            return [
                first_id,
                request_shift(200_000, min_power_kw=50_000),
                request_shift(200_000, latest_start=start + timedelta(hours=1)),
                request_shift(250_000, replaces=first_id),
            ]

        south_owner.change_sink("hall", "south", SinkOffer(power_kw=600_000, price=42.5))
        step = LimitStep(start + timedelta(hours=2), start + timedelta(hours=3), 123_000)
        south_owner.change_line("north-south", "south", ScheduleChange(steps=[step]))
        shift_ids = book_group(350_000)
        leaders = [cluster.wait_for_leader(region_index) for region_index in range(2)]
        for name in leaders:
            files_directory = cluster.get_node_directory(name).raft_directory / "files"
            wait_until(lambda path=files_directory: any(path.glob("accepted-*")), TIMEOUT_SECONDS)
        time.sleep(0.5)
        shift_ids += book_group(300_000)
        shifts, flexible_shifts = (
            [msgspec.to_builtins(site.get_shift(shift_id)) for shift_id in group]
            for group in (shift_ids, book_flexible_group())
        )
    cluster.kill_node(*(node.name for node in cluster.list_nodes(RESERVATION_ROLES)))
    return {
        "replicas": leaders,
        "shifts": shifts,
        "flexible_shifts": flexible_shifts,
        "start_seconds": int(start.timestamp()),
    }


def write_archive(output_path: Path, contents: dict[str, bytes]) -> None:
    with tarfile.open(output_path, "w:xz") as archive:
        for name, data in contents.items():
            member = tarfile.TarInfo(name)
            member.size, member.mode = len(data), 0o600
            archive.addfile(member, io.BytesIO(data))


def check_secrets(root: Path, contents: dict[str, bytes]) -> None:
    """Exit if `contents` holds the end of a secret file, which is past any public header."""
    paths = list_paths(root, ("**/*.key", "**/*.token", "**/*.share", "admin.pem"))
    for path in paths:
        secret = path.read_bytes()[-96:-40]
        if any(secret in data for data in contents.values()):
            sys.exit(f"the archive would hold a part of {path}")


def generate_fixture(root: Path, output_path: Path) -> None:
    os.environ["XDG_STATE_HOME"] = str(root / "state")
    topology = format_topology(("north", "south"), operator_count=10, settings=SETTINGS + INTERFACE)
    with create_cluster(root, topology) as cluster:
        expected = run_rounds(cluster, root / "site") | book_shifts(cluster)
    paths = [root / "alliance.json", *list_paths(root / "site", SITE_PATTERNS)]
    paths += list_paths(root, REQUEST_LOG_PATTERNS)
    for name in (expected["operator"], expected["aggregator"], *expected["replicas"]):
        paths += list_paths(cluster.get_node_directory(name).path, NODE_PATTERNS)
    contents = {str(path.relative_to(root)): path.read_bytes() for path in paths}
    contents["expected.json"] = json.dumps(expected, indent=2).encode()
    check_secrets(root, contents)
    write_archive(output_path, contents)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        generate_fixture(Path(temporary_directory), Path(sys.argv[1]))
