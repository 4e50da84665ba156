"""Joining all nodes of a machine at once, tokens in bulk, and the Compose file's topology."""

import json
import os
import re
import signal
from pathlib import Path

import pytest

from cerise.cluster import machine
from cerise.cluster.admin_client import fetch_node_status
from cerise.cluster.placement import place_nodes
from cerise.config.layout import NodeDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import CeriseError
from cerise.identity.tokens import TokenVerifier
from cerise.runtime.lock import get_lock_holder
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    wait_until,
)
from tests.support.documentation import REPOSITORY

COMPOSE_TOPOLOGY = (REPOSITORY / "deploy" / "compose-topology.toml").read_text()


def test_machine_joins_with_one_file_and_starts_its_units(tmp_path: Path, monkeypatch) -> None:
    topology = re.sub(r"north-\w+-(\d)", r"127.0.0.1\1", COMPOSE_TOPOLOGY)
    cluster = create_cluster(
        tmp_path / "authority", re.sub(r"south-\w+-(\d)", r"127.0.0.2\1", topology)
    )
    path, manifest = tmp_path / "machine", ("--manifest", cluster.path / "alliance.json")
    assert (
        "no node has"
        in run_cerise("member", "request", path, *manifest, "--host", "x", exit_code=2).stderr
    )
    result = run_cerise_json("member", "request", path, *manifest, "--host", "127.0.0.10")
    approve = (
        "member",
        "approve",
        "--cluster",
        cluster.path,
        "--fingerprint",
        result["fingerprint"],
    )
    (tmp_path / "part.json").write_text(
        json.dumps(json.loads(Path(result["request"]).read_text())[:1])
    )
    run_cerise(*approve, tmp_path / "part.json", exit_code=2)
    output = run_cerise(*approve, result["request"]).stdout
    assert re.findall(r"fingerprint ([^)]+)", output) == [result["fingerprint"]] * 2
    run_cerise("member", "install", path, *manifest)
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/calls\n')
    (tmp_path / "systemctl").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(machine, "SYSTEMD_DIRECTORY", path)

    machine.start_machine(path, uses_systemd=True)
    (path / "north-gateway-0" / "node.key").chmod(0o644)
    with pytest.raises(CeriseError, match="no node was started"):
        machine.start_machine(path, uses_systemd=True)

    calls = (tmp_path / "calls").read_text()
    assert calls == "enable --now cerise@north-gateway-0 cerise@north-replica-0\n"
    assert not list(cluster.path.rglob("node.key"))


def test_one_node_starts_in_the_background(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "cluster", format_topology(("north", "south")))
    path = cluster.get_node_directory("north-replica-0").path.rename(tmp_path / "node")
    manifest = "--manifest", cluster.path / "alliance.json"

    run_cerise("member", "install", path, *manifest, "--start", "background")

    try:
        assert wait_until(lambda: fetch_node_status(NodeDirectory(path)))
    finally:
        os.kill(get_lock_holder(NodeDirectory(path)), signal.SIGKILL)


def test_tokens_are_issued_in_bulk(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "grid")
    output_directory = tmp_path / "tokens"
    command = ("token", "issue", "--cluster", cluster.path, "--operator", "op1")
    for sites, exit_code in (("4,9-5", 2), ("0-99999999", 2), ("0-2,7", 0)):
        run_cerise(
            *command, "--sites", sites, "--output-directory", output_directory, exit_code=exit_code
        )

    verifier = TokenVerifier(cluster.alliance)
    assert {
        path.name: verifier.verify(path.read_text().strip()).site_index
        for path in output_directory.iterdir()
        if path.suffix != ".secret"
    } == {f"site-{index}.token": index for index in (0, 1, 2, 7)}
    assert len({path.read_text() for path in output_directory.glob("*.token.secret")}) == 4


def test_compose_file_has_a_service_for_each_node() -> None:
    text = (REPOSITORY / "deploy" / "compose.yaml").read_text()
    nodes = place_nodes(parse_topology(COMPOSE_TOPOLOGY))

    services = re.findall(r"^  (\S+): .*hostname: ([\w-]+)", text, re.MULTILINE)
    assert services == [(node.host, node.name) for node in nodes]
