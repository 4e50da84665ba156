"""Fixed bugs of backups, statuses, recoveries and promoted standbys."""

import asyncio
import io
import json
import os
from unittest import mock

import pyrage
import pytest
from msgspec.structs import replace

from cerise.client import Client
from cerise.client.key_trust import KeyTrust
from cerise.cluster.backup_archive import write_archive
from cerise.config.alliance import RegionRecovery, Role
from cerise.errors import AuthorizationError
from cerise.reservations.node import recovery_service
from cerise.reservations.node.log_copies import freeze_copy
from cerise.runtime.admin import encode_status
from cerise.runtime.context import NodeContext
from tests.cluster.shifts import request_shift, request_shift_after_outage
from tests.cluster.test_standby import NORTH_NODES, TOPOLOGY, revoke_token, wait_for_action
from tests.dashboard.support import write_min_free_disk
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cluster,
)
from tests.support.event_loop import run_in_loop
from tests.support.recovery import recover_region

REPLICA = "north-replica-0"


def test_archive_takes_no_space_from_a_disk_that_is_below_its_reserve(tmp_path):
    """Cases `archive_fills_node_disk` and `operator_archive_needs_half_the_disk`."""
    cluster = create_cluster(tmp_path, format_topology(operator_count=12, settings=""))
    name = cluster.alliance.list_nodes(Role.OPERATOR)[0].name
    directory = cluster.get_node_directory(name)
    write_min_free_disk(cluster, name, 2**40)
    directory.data_directory.mkdir(exist_ok=True)
    (directory.data_directory / "checkpoint").write_bytes(os.urandom(8 << 20))

    def count_stored_bytes():
        statuses = [path.stat() for path in directory.path.rglob("*") if path.is_file()]
        return sum({status.st_ino: status.st_size for status in statuses}.values())

    class MeasuringOutput(io.BytesIO):
        def write(self, data):
            byte_counts.append(count_stored_bytes())
            return super().write(data)

    byte_counts, output = [count_stored_bytes()], MeasuringOutput()

    write_archive(directory, [pyrage.x25519.Identity.generate().to_public()], output)

    assert output.tell() > 8 << 20
    assert max(byte_counts) - byte_counts[0] < 1 << 20


def test_status_has_an_action_while_the_disk_is_nearly_full(tmp_path):
    """Case `status_action_missing_on_full_disk`."""
    context = NodeContext(create_cluster(tmp_path).get_node_directory(REPLICA))
    context.has_free_disk = False

    status = json.loads(encode_status(context))

    assert status["has_free_disk"] is False
    assert "disk" in (status.get("action") or "")


def test_full_disk_of_a_recovered_region_names_the_old_logs(tmp_path):
    context = NodeContext(create_cluster(tmp_path).get_node_directory(REPLICA))
    context.has_free_disk = False
    assert b"raft-before" not in encode_status(context)

    context.alliance = replace(context.alliance, recoveries=(RegionRecovery(0, 1),))

    assert "move any data/raft-before-*" in json.loads(encode_status(context))["action"]


async def count_founder_restarts(path, has_adopted_epoch):
    """Return how often the founder of an empty log restarts when it gets the revision."""
    directory = create_cluster(path).get_node_directory(REPLICA)
    directory.data_directory.mkdir(exist_ok=True)
    context, replica = NodeContext(directory), mock.Mock()
    context.restart_process, replica.raft.epoch = mock.Mock(), 0
    recovery_service.RecoveryService(context, replica)
    recovery = RegionRecovery(0, 1, founder_id=freeze_copy(directory, None).founder_id)
    replica.raft.epoch = int(has_adopted_epoch)
    context.adopt_alliance(replace(context.alliance, revision=9, recoveries=(recovery,)))
    for _ in range(20):
        await asyncio.sleep(0.002)
    return context.restart_process.call_count


@run_in_loop
async def test_founder_restarts_although_a_pre_vote_gave_it_the_epoch(tmp_path, monkeypatch):
    """Case `empty_founder_never_founds_group`. Only a restart founds the group."""
    monkeypatch.setattr(recovery_service, "_RESTART_DELAY_SECONDS", 0)
    assert await count_founder_restarts(tmp_path / "first", has_adopted_epoch=False) == 1

    restart_count = await count_founder_restarts(tmp_path / "second", has_adopted_epoch=True)

    assert restart_count == 1


def test_promoted_standby_reports_a_revoked_token_despite_an_old_manifest(tmp_path, monkeypatch):
    with run_cluster(tmp_path / "grid", TOPOLOGY) as cluster:
        old_alliance = cluster.alliance
        assert revoke_token(cluster).exception is None
        cluster.kill_node(*NORTH_NODES)
        for name in NORTH_NODES:
            cluster.get_node_directory(name).path.rename(tmp_path / name)
        wait_for_action(cluster, "`cerise region recover north")
        recover_region(cluster.path)
        assert not any(map(cluster.get_pid, NORTH_NODES))
        with Client(old_alliance, issue_test_token(cluster), timeout_seconds=30) as client:
            assert request_shift_after_outage(client).status == "accepted"
        revoked_token = cluster.path.with_name("revoked.token").read_text()

        # As in a new process, which has seen no proof of the gateway's key.
        monkeypatch.setattr("cerise.client.manifest._tls_contexts", {})

        with Client(old_alliance, revoked_token, timeout_seconds=30) as client:
            with pytest.raises(AuthorizationError, match="revoked"):
                request_shift(client)
            # The next call does not await the process's next search.
            monkeypatch.setattr(KeyTrust, "start_search", lambda _self: False)
            with pytest.raises(AuthorizationError, match="revoked"):
                client.list_shifts("north")
