"""A gateway whose lease ends serves only health, also on the connections that it has."""

import asyncio
import contextlib
import math
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient
from cerise.config.alliance import Revocation
from cerise.errors import UnavailableError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.server import Gateway
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol.codes import Reason, Status
from cerise.protocol.replica_wire import FrameKind, Leadership
from cerise.protocol.wire import SiteFrame
from cerise.runtime.context import NodeContext
from tests.gateway.support import RawSite, encode_record
from tests.gateway.test_revocations import create_records
from tests.support.clusters import create_cluster, format_topology, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true


class ServingGateway:
    """A gateway in this process, with a lease and a mock leader. No timer checks its lease."""

    def __init__(self, path, has_long_timeouts):
        self.cluster = create_cluster(path, format_topology(has_long_timeouts=has_long_timeouts))
        self.token = issue_test_token(self.cluster)
        self.context = NodeContext(self.cluster.get_node_directory("north-gateway-0"))
        self.context.lease_expiry_seconds = math.inf
        with mock.patch("cerise.gateway.replicas.Link", return_value=mock.Mock(is_connected=False)):
            self.gateway = Gateway(self.context)
        self.replicas = self.gateway._services.replicas
        self.replicas.check_leader = lambda _now: None
        self.leader = self.announce_leader(mock.Mock(buffered_byte_count=0))

    def announce_leader(self, connection):
        payload = msgspec.msgpack.encode(Leadership(0, 1, True, 0))
        connection.peer.index = 0
        self.gateway._engine.divert_frames(0, connection.send)
        self.replicas._handle_leadership(connection, FrameKind.LEADERSHIP, payload)
        return connection

    def revoke_shift(self):
        records = create_records([1], get_site_key(read_unverified_principal(self.token)))
        self.replicas._handle_revocations(self.leader, FrameKind.REVOCATIONS, records)

    def end_lease(self):
        self.context.lease_expiry_seconds = -math.inf

    async def send_request(self, path):
        node = self.context.node
        tls_context = create_site_context(self.context.alliance)
        reader, writer = await asyncio.open_connection(
            node.host, node.http_port, ssl=tls_context, server_hostname=get_server_name(node)
        )
        writer.write(f"GET {path} HTTP/1.1\r\nauthorization: Bearer {self.token}\r\n\r\n".encode())
        return reader, writer


@contextlib.asynccontextmanager
async def serve_gateway(path, has_long_timeouts=False):
    serving = ServingGateway(path, has_long_timeouts)
    try:
        yield serving
    finally:
        await serving.gateway.stop()


@run_in_loop
async def test_open_connection_gets_no_leader_and_reaches_none(tmp_path):
    async with serve_gateway(tmp_path) as serving:
        with await asyncio.to_thread(RawSite, serving.cluster, serving.token) as site:
            serving.end_lease()

            response = await asyncio.to_thread(site.exchange_record, encode_record())

    assert (response.status, response.reason) == (Status.REJECTED, Reason.NO_LEADER)
    serving.leader.send.assert_not_called()


@run_in_loop
async def test_new_connection_gets_no_revoked_shift_and_no_ping(tmp_path):
    async with serve_gateway(tmp_path) as serving:
        serving.revoke_shift()
        serving.end_lease()

        with await asyncio.to_thread(RawSite, serving.cluster, serving.token) as site:
            serving.announce_leader(serving.leader)
            serving.revoke_shift()
            site.send_frame(SiteFrame.PING, b"")
            response = await asyncio.to_thread(site.exchange_record, encode_record())

        assert response.reason == Reason.NO_LEADER
        assert not serving.context.is_ready()


@run_in_loop
async def test_new_lease_reloads_the_revoked_shifts(tmp_path):
    async with serve_gateway(tmp_path) as serving:
        serving.end_lease()
        serving.announce_leader(serving.leader)
        serving.context.lease_expiry_seconds = math.inf

        serving.announce_leader(serving.leader).close.assert_called_once()
        serving.announce_leader(mock.Mock())

        assert serving.context.is_ready()


@run_in_loop
async def test_only_health_is_served(tmp_path, monkeypatch):
    # The mock leader signs no proof.
    monkeypatch.setattr("cerise.client.key_trust.KeyTrust.is_trusted", lambda *_: True)
    async with serve_gateway(tmp_path) as serving:
        token = issue_test_token(serving.cluster, TokenRole.VIEWER)
        async with AsyncClient(serving.cluster.alliance, token, timeout_seconds=2) as client:
            assert (await client.get_health("north")).has_lease
            serving.end_lease()

            assert not (await client.get_health("north")).has_lease
            with pytest.raises(UnavailableError, match="has no lease"):
                await client.list_lines(source="north")
        reader, writer = await serving.send_request("/v1/regions")
        with contextlib.closing(writer):
            assert b" 503 " in await reader.readline()


@run_in_loop
async def test_event_stream_sends_nothing_more(tmp_path):
    async with serve_gateway(tmp_path) as serving:
        serving.gateway._services.codec.decode_responses = lambda records: [0] * bool(records)
        reader, writer = await serving.send_request("/v1/revocations/stream")
        with contextlib.closing(writer):
            serving.revoke_shift()
            await reader.readuntil(b"data:")
            serving.revoke_shift()
            serving.end_lease()

            remainder = b""
            with contextlib.suppress(ConnectionError):
                while b"data:" not in remainder and (line := await reader.readline()):
                    remainder += line

    assert b"data:" not in remainder


@run_in_loop
async def test_request_of_a_revoked_token_does_not_wait_for_the_next_lease(tmp_path):
    async with serve_gateway(tmp_path, has_long_timeouts=True) as serving:
        context, dispatcher = serving.context, serving.gateway._services.dispatcher
        with await asyncio.to_thread(RawSite, serving.cluster, serving.token) as site:
            serving.end_lease()
            site.send_frame(SiteFrame.REQUESTS, encode_record())
            await wait_until_true(lambda: dispatcher.in_flight_count)
            entry = Revocation(0, read_unverified_principal(serving.token).token_id, 2**36, b"")

            context.adopt_alliance(replace(context.alliance, revoked_tokens=(entry,)))
            context.lease_expiry_seconds = math.inf
            leader = serving.announce_leader(mock.Mock())

            assert (await asyncio.to_thread(site.read_failure))["code"] == "unauthorized"
        assert serving.replicas.has_leader
        leader.send.assert_not_called()
