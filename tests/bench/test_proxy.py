"""The delay proxy, between sockets of the test."""

import os
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cerise.bench.proxy import ProxyPlan, ProxyRoute, ProxyUpdate
from cerise.bench.workers import WorkerProcess
from cerise.config.alliance import LOOPBACK_HOST

DELAY_SECONDS = 0.02
ProxiedConnection = tuple[WorkerProcess, socket.socket, socket.socket]


@pytest.fixture
def connection() -> Iterator[ProxiedConnection]:
    """A proxy, a client in region 0 and the server's end in region 1."""
    with (
        socket.create_server((LOOPBACK_HOST, 0)) as listener,
        WorkerProcess("cerise.bench.proxy") as proxy,
    ):
        proxy.send_message(ProxyPlan(DELAY_SECONDS, [ProxyRoute(0, 1, *listener.getsockname())]))
        (port,) = proxy.receive_message(list[int])
        with (
            socket.create_connection((LOOPBACK_HOST, port), 30) as client,
            listener.accept()[0] as server,
        ):
            server.settimeout(30)
            yield proxy, client, server


def set_blocked_pairs(proxy: WorkerProcess, *pairs: tuple[int, int]) -> None:
    proxy.send_message(ProxyUpdate(set(pairs), {}))
    proxy.receive_message(bool)


def test_both_directions_are_delayed(connection: ProxiedConnection) -> None:
    _, client, server = connection
    for sender, receiver in ((client, server), (server, client)):
        start_time = time.monotonic()
        sender.send(b"x")

        assert receiver.recv(1) == b"x"
        assert time.monotonic() - start_time >= DELAY_SECONDS


def test_one_way_partition_holds_data_until_it_heals(connection: ProxiedConnection) -> None:
    proxy, client, server = connection
    # More than the proxy queues, so the sender is blocked too.
    data = os.urandom(40 << 20)
    set_blocked_pairs(proxy, (0, 1))

    with ThreadPoolExecutor(1) as executor:
        sending = executor.submit(client.sendall, data)
        server.send(b"x")
        assert client.recv(1) == b"x"
        server.settimeout(10 * DELAY_SECONDS)
        with pytest.raises(TimeoutError):
            server.recv(1)
        server.settimeout(30)
        set_blocked_pairs(proxy)
        sending.add_done_callback(lambda _: client.close())

        assert server.makefile("rb").read() == data
