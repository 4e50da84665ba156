"""What a running replica does with the certificate of a node that has another role or region.

Only north's replicas run. The tests connect with the certificates of the other nodes.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cerise.cluster.local import LocalCluster
from cerise.cluster.recovery import confirm_group_time
from cerise.config.alliance import Revocation, load_alliance, read_manifest
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.identity.tls import (
    NodeTls,
    create_admin_context,
    create_site_context,
    get_node_identity,
)
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS, Kind
from cerise.protocol.hints import RUN_DTYPE
from cerise.protocol.records import (
    REQUEST_DTYPE,
)
from cerise.protocol.replica_wire import CONTROL_CALL_METHOD, FrameKind
from cerise.protocol.shifts import create_shift_id, parse_shift_id
from cerise.raft.core import messages
from cerise.reservations.peers.frame import STREAM_FRAME_KIND
from cerise.reservations.state.batch import encode_message
from cerise.runtime.gossip import Update, publish_update
from cerise.transport import Connection, Router, open_connection
from tests.reservations.peers.support import create_frame
from tests.support.clusters import create_cluster, format_topology, wait_until

TIMEOUT_SECONDS = 20
RAFT_FRAME_KIND = 2
NORTH, CENTRAL, SOUTH = range(3)
REPLICA_NAMES = [f"north-replica-{slot}" for slot in range(3)]
OWN_GATEWAY = "north-gateway-0"
ADMIN, NO_CERTIFICATE = "admin", "no certificate"
OUTSIDERS = ["central-gateway-0", "operator-op0", "aggregator-0", ADMIN, NO_CERTIFICATE]
# A busy machine must not depose the leader during a test.
SETTINGS = "[raft]\nheartbeat_ms = 100\nelection_timeout_ms = 1000"

Result = TypeVar("Result")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    topology = format_topology(operator_count=10, settings=SETTINGS)
    with create_cluster(tmp_path_factory.mktemp("authorization"), topology) as local_cluster:
        for name in REPLICA_NAMES:
            local_cluster.start_node(name, wait=False)
        # The other regions stay down, so that the tests can use their identities.
        local_cluster.wait_for_leader(NORTH)
        confirm_group_time(local_cluster.get_node_directory(REPLICA_NAMES[0]), time.time())
        local_cluster.wait_until_ready(REPLICA_NAMES)
        yield local_cluster


def run_as(
    cluster: LocalCluster, name: str, operation: Callable[[Connection], Awaitable[Result]]
) -> Result:
    """Run `operation` on a connection to north's leader, with the certificate of `name`."""
    alliance = cluster.alliance
    leader = alliance.get_node(cluster.wait_for_leader(NORTH))
    if name == ADMIN:
        context = create_admin_context(alliance, cluster.path)
    elif name == NO_CERTIFICATE:
        context = create_site_context(alliance)
    else:
        context = NodeTls(alliance, cluster.get_node_directory(name)).peer_client
    router = Router()
    router.add_frame_handler(FrameKind, lambda *_: None)

    async def connect_and_run() -> Result:
        identity = get_node_identity(alliance, leader)
        connection = await open_connection(leader.host, leader.port, identity, context, router)
        try:
            return await operation(connection)
        finally:
            connection.close()

    return asyncio.run(connect_and_run())


def call_as(cluster: LocalCluster, name: str, request: bytes) -> bytes:
    return run_as(
        cluster,
        name,
        lambda connection: connection.call(
            CONTROL_CALL_METHOD, request, timeout_seconds=TIMEOUT_SECONDS
        ),
    )


def is_frame_accepted(cluster: LocalCluster, name: str, kind: int, *payloads: bytes) -> bool:
    """Return whether the connection is still open after the replica has read the frames."""

    async def send_frames(connection: Connection) -> bool:
        for payload in payloads:
            connection.send(kind, payload)
        with pytest.raises((InputError, UnavailableError)) as error:
            await connection.call(0, timeout_seconds=TIMEOUT_SECONDS)
        assert error.type is InputError or connection.is_closed
        return error.type is InputError

    return run_as(cluster, name, send_frames)


def read_status(cluster: LocalCluster) -> control.ReplicaStatus:
    """Return the leader's status once it has applied everything that it had received."""
    barrier = control.SetClosed(
        change_id=create_shift_id(), direction=0, actor="", reason="", closed=False
    )
    call_as(cluster, OWN_GATEWAY, encode_message(barrier))
    reply = call_as(cluster, OWN_GATEWAY, encode_message(control.GetStatus()))
    return msgspec.msgpack.decode(reply, type=control.ReplicaStatus)


def count_shifts(cluster: LocalCluster) -> int:
    status = read_status(cluster)
    return status.accepted_count + status.refused_count + status.open_count


def read_limit_kw(cluster: LocalCluster) -> int:
    reply = call_as(cluster, OWN_GATEWAY, encode_message(control.ListLines()))
    return msgspec.msgpack.decode(reply, type=control.LineReport).directions[0].limit_kw[-1]


def encode_request() -> bytes:
    request = np.zeros(1, REQUEST_DTYPE)
    request["id_high"], request["id_low"] = parse_shift_id(create_shift_id())
    request["start_interval"] = time.time() // INTERVAL_SECONDS + 6
    request["power_kw"] = request["interval_count"] = 1
    request["kind"], request["destination"] = Kind.RESERVE, CENTRAL
    return request.tobytes()


def encode_stream_frame(sender: int, hints: dict[int, bytes] | None = None) -> bytes:
    return create_frame(hints=hints, sender=sender)


def encode_limit(limit_kw: int, direction: int = 0) -> bytes:
    change = control.SetLimit(
        change_id=create_shift_id(), direction=direction, actor="", reason="", limit_kw=limit_kw
    )
    return encode_message(change)


@pytest.mark.parametrize("name", OUTSIDERS)
def test_unauthorized_role_is_disconnected_before_it_sends_a_frame(
    cluster: LocalCluster, name: str
) -> None:
    run_as(
        cluster,
        name,
        lambda connection: asyncio.wait_for(connection.wait_closed(), TIMEOUT_SECONDS),
    )


@pytest.mark.parametrize("name", [OWN_GATEWAY, *OUTSIDERS, "north-replica-1", "central-replica-0"])
def test_only_the_regions_own_gateway_submits_requests(cluster: LocalCluster, name: str) -> None:
    previous_count = count_shifts(cluster)

    is_accepted = is_frame_accepted(cluster, name, FrameKind.REQUESTS, encode_request())

    assert is_accepted == (name == OWN_GATEWAY)
    assert count_shifts(cluster) - previous_count == is_accepted


@pytest.mark.parametrize("name", [*OUTSIDERS, "north-replica-1", "central-replica-0"])
def test_only_the_regions_own_gateway_reads_shifts_or_changes_a_limit(
    cluster: LocalCluster, name: str
) -> None:
    limit_kw = read_limit_kw(cluster)

    for request in (encode_message(control.ScanShifts()), encode_limit(limit_kw + 1)):
        with pytest.raises(CeriseError, match=r"not a gateway of this region|closed"):
            call_as(cluster, name, request)

    assert read_limit_kw(cluster) == limit_kw
    call_as(cluster, OWN_GATEWAY, encode_limit(limit_kw + 1))
    assert read_limit_kw(cluster) == limit_kw + 1


@pytest.mark.parametrize(
    ("request_bytes", "message"),
    [
        (encode_limit(1, direction=2), "not exported by this region"),
        (bytes(65 << 10), "exceeds 65536"),
        (b"\xc1", "invalid control call"),
    ],
    ids=["line of another region", "oversized", "malformed"],
)
def test_invalid_call_of_the_own_gateway_is_refused(
    cluster: LocalCluster, request_bytes: bytes, message: str
) -> None:
    with pytest.raises(InputError, match=message):
        call_as(cluster, OWN_GATEWAY, request_bytes)


@pytest.mark.parametrize(
    ("name", "claimed_region", "is_expected"),
    [
        ("central-replica-0", CENTRAL, True),
        ("south-replica-2", SOUTH, True),
        ("central-replica-0", SOUTH, False),
        ("central-replica-0", NORTH, False),
        ("north-replica-1", CENTRAL, False),
        ("north-replica-1", NORTH, False),
        # Each of these has a certificate of the region that it claims.
        ("central-gateway-0", CENTRAL, False),
        ("operator-op1", CENTRAL, False),
        (OWN_GATEWAY, NORTH, False),
    ],
)
def test_only_a_regions_replicas_speak_for_it(
    cluster: LocalCluster, name: str, claimed_region: int, is_expected: bool
) -> None:
    frame = encode_stream_frame(claimed_region)

    assert is_frame_accepted(cluster, name, STREAM_FRAME_KIND, frame) == is_expected


@pytest.mark.parametrize(("direction", "is_expected"), [(2, True), (3, False)])
def test_region_reports_free_capacity_only_for_its_own_lines(
    cluster: LocalCluster, direction: int, is_expected: bool
) -> None:
    frame = encode_stream_frame(CENTRAL, {direction: bytes(RUN_DTYPE.itemsize)})

    assert is_frame_accepted(cluster, "central-replica-0", STREAM_FRAME_KIND, frame) == is_expected


@pytest.mark.parametrize(
    "name", [OWN_GATEWAY, *OUTSIDERS, "central-replica-0", "central-replica-1"]
)
def test_node_outside_the_group_cannot_speak_raft(cluster: LocalCluster, name: str) -> None:
    term = read_status(cluster).term

    for slot in range(3):
        vote_request = messages.VoteRequest(0, term + 1000, slot, 1, False, False, 2**40, term, 0)
        message = messages.encode_message(vote_request)
        assert not is_frame_accepted(cluster, name, RAFT_FRAME_KIND, message)
    # The empty frame claims the slot that the certificate names.
    assert not is_frame_accepted(cluster, name, RAFT_FRAME_KIND, b"")

    assert read_status(cluster).term < term + 1000


def test_replica_cannot_speak_as_another_slot(cluster: LocalCluster) -> None:
    leader_name = cluster.wait_for_leader(NORTH)
    slot, other_slot = (i for i, name in enumerate(REPLICA_NAMES) if name != leader_name)
    term = read_status(cluster).term
    vote_request = messages.VoteRequest(0, term + 1000, other_slot, 1, False, False, 2**40, term, 0)

    assert not is_frame_accepted(
        cluster, REPLICA_NAMES[slot], RAFT_FRAME_KIND, b"", messages.encode_message(vote_request)
    )

    log_path = cluster.get_node_directory(leader_name).log_path
    wait_until(lambda: f"is not connected as slot={other_slot}" in log_path.read_text())
    assert read_status(cluster).term < term + 1000


def test_member_cannot_publish_a_foreign_manifest_or_revoke_for_another_operator(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    alliance = cluster.alliance
    node = alliance.get_node(REPLICA_NAMES[0])
    context = NodeTls(alliance, cluster.get_node_directory("operator-op1")).peer_client
    valid_update = Update(read_manifest(cluster.path), (), 0.0)
    revocation = Revocation(0, "token", int(time.time()) + 3600, bytes(64))

    asyncio.run(publish_update(alliance, node, context, valid_update))
    for update in (
        replace(valid_update, manifest=read_manifest(create_cluster(tmp_path).path)),
        replace(valid_update, revocations=(revocation,)),
    ):
        with pytest.raises(AuthorizationError):
            asyncio.run(publish_update(alliance, node, context, update))

    assert load_alliance(cluster.get_node_directory(node.name).path) == alliance


def test_log_and_stored_shifts_are_private_files(cluster: LocalCluster) -> None:
    paths = list(cluster.path.glob("nodes/north-replica-*/data/**/*"))

    assert len(paths) > len(REPLICA_NAMES)
    assert [path for path in paths if path.exists() and path.stat().st_mode & 0o077] == []
