"""Frames from the engine's queue take several connections only while packets are lost."""

import asyncio
import itertools
from contextlib import closing
from types import SimpleNamespace

from cerise.config.alliance import LOOPBACK_HOST, Role
from cerise.identity.tls import NodeTls, get_node_identity
from cerise.reservations.destinations import DESTINATION_COUNT, get_peer_destination
from cerise.reservations.node.peer_links import PeerLinks
from cerise.transport import Connection, Link, Listener, Router, redundant_link
from cerise.transport.engine.engine import Engine
from cerise.transport.sockets import PathStatistics
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_in_loop, wait_until_true

KIND = 1


@run_in_loop
async def test_frames_to_a_leader_are_sent_twice_while_packets_are_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(redundant_link, "_LOSS_WINDOW_SECONDS", 0.5)
    cluster = create_cluster(tmp_path, format_topology(["north", "south"]))
    alliance = cluster.alliance
    source, target = (alliance.list_nodes(Role.REPLICA, region)[0] for region in (0, 1))
    source_tls, target_tls = (
        NodeTls(alliance, cluster.get_node_directory(node.name)) for node in (source, target)
    )
    received, failures, router = [], [], Router()
    router.add_frame_handler(KIND, lambda *frame: received.append(frame[2]))
    engine = Engine(DESTINATION_COUNT, failures.append)
    listener = Listener(LOOPBACK_HOST, target.port, lambda: target_tls.peer_server, router)
    context = SimpleNamespace(
        node=source,
        alliance=alliance,
        is_learner=False,
        get_address=lambda node: (LOOPBACK_HOST, node.port),
    )
    replica = SimpleNamespace(
        leader=True, get_peer_leader_slot=lambda _: 0, handle_peer_connected=lambda *_: None
    )

    def create_link(node, link_router):
        identity = get_node_identity(alliance, node)
        return Link(LOOPBACK_HOST, node.port, identity, lambda: source_tls.peer_client, link_router)

    async def count_copies(payload):
        engine.send_frame(destination, KIND, payload)
        await wait_until_true(lambda: payload in received)
        for connection in listener.connections:
            await asyncio.gather(connection.call(0, timeout_seconds=30), return_exceptions=True)
        return received.count(payload)

    links, destination = (
        PeerLinks(context, engine, replica, create_link),
        get_peer_destination(1, 0),
    )
    queued = engine.frames.destinations[destination]
    links.update_links(alliance)
    watcher = asyncio.create_task(links.watch_losses())
    with closing(engine), closing(listener), closing(links):
        await wait_until_true(lambda: queued.is_connected)
        assert await count_copies(b"healthy") == 1

        with monkeypatch.context() as patch:
            counter = itertools.count()
            statistics = lambda _: PathStatistics(100, next(counter), 1000)  # noqa: E731
            patch.setattr(Connection, "read_path_statistics", statistics)
            await wait_until_true(lambda: len(listener.connections) >= 4)
            assert await count_copies(b"lossy") == 2
            assert queued.max_payload_size < 200
        await wait_until_true(lambda: queued.max_payload_size > 1 << 20)
        diverted_count = engine.call_counts["diverted"]

        assert await count_copies(b"healed") == 1
        assert engine.call_counts["diverted"] == diverted_count
        assert failures == []
        watcher.cancel()
