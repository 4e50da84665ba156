"""Host names that resolve slowly, to IPv6 only, or to a dead address first."""

import asyncio
import socket
import threading

import pytest

from cerise.transport import addresses
from cerise.transport.addresses import ALL_ADDRESSES, connect_socket, create_listening_socket
from tests.support.event_loop import run_in_loop


@pytest.fixture
def resolver(monkeypatch):
    """Answers every name with `hosts`, once `is_answering` is set."""
    resolve_address = socket.getaddrinfo

    def resolve_name(host, *arguments, **options):
        if host != "node.test":
            return resolve_address(host, *arguments, **options)
        assert resolve_name.is_answering.wait(60)
        return [resolve_address(each, *arguments, **options)[0] for each in resolve_name.hosts]

    resolve_name.hosts, resolve_name.is_answering = ["127.0.0.1"], threading.Event()
    resolve_name.is_answering.set()
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    monkeypatch.setattr(addresses, "_host_names", {})
    monkeypatch.setattr(addresses, "_MIN_REFRESH_SECONDS", 0)
    yield resolve_name
    resolve_name.is_answering.set()


async def get_connected_host(listener, timeout_seconds=30):
    with await connect_socket("node.test", listener.getsockname()[1], timeout_seconds) as client:
        return client.getpeername()[0]


@run_in_loop
async def test_slow_lookup_serves_later_attempts(resolver) -> None:
    resolver.is_answering.clear()
    with create_listening_socket("127.0.0.1", 0) as listener:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(get_connected_host(listener), 0.01)
        resolver.is_answering.set()
        await asyncio.wrap_future(addresses._host_names["node.test"]._lookup)
        resolver.is_answering.clear()

        assert await asyncio.wait_for(get_connected_host(listener), 30) == "127.0.0.1"


@run_in_loop
async def test_refusing_and_silent_addresses_are_passed_over(resolver) -> None:
    resolver.hosts = ["127.0.0.3", "127.0.0.2", "127.0.0.1"]
    with (
        create_listening_socket("127.0.0.1", 0) as listener,
        # With a full backlog, the kernel drops each further SYN.
        create_listening_socket("127.0.0.2", listener.getsockname()[1], backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):
        assert await get_connected_host(listener) == "127.0.0.1"


@pytest.mark.parametrize("host", ["::1", "127.0.0.1"])
@run_in_loop
async def test_name_of_either_family_reaches_a_node(resolver, host) -> None:
    try:
        create_listening_socket(host, 0).close()
    except OSError:
        pytest.skip(f"this machine has no address {host}")
    resolver.hosts = [host]
    with create_listening_socket(ALL_ADDRESSES, 0) as listener:
        assert await get_connected_host(listener) == host
