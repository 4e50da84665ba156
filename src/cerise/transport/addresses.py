"""Connecting to and listening on a host, whether it is a name or an IPv4 or IPv6 address."""

import asyncio
import ipaddress
import os
import socket
import threading
import time
from concurrent.futures import Future
from typing import Any

import aiohappyeyeballs

# As a host to listen on: every IPv4 and IPv6 address of the machine.
ALL_ADDRESSES = ""
# An attempt on the next address of a name starts after this time (RFC 8305).
_ATTEMPT_DELAY_SECONDS = 0.05
_MIN_REFRESH_SECONDS = 1.0

AddressInfo = tuple[Any, ...]


class _HostName:
    """The last addresses of a name, which stay in use while a lookup is slow or fails.

    A lookup outlives the connection attempt that started it: the system's resolver waits 5 s for a
    silent DNS server, which is longer than any attempt.
    """

    def __init__(self, name: str) -> None:
        self._name = name
        self._addresses: list[AddressInfo] = []
        self._start_lookup()

    async def get_addresses(self) -> list[AddressInfo]:
        if self._lookup.done() and time.monotonic() > self._refresh_seconds:
            self._start_lookup()
        return self._addresses or await asyncio.wrap_future(self._lookup)

    def _start_lookup(self) -> None:
        self._refresh_seconds = time.monotonic() + _MIN_REFRESH_SECONDS
        lookup: Future[list[AddressInfo]] = Future()
        # A running future ignores the cancellation of one of its waiters.
        lookup.set_running_or_notify_cancel()
        self._lookup = lookup
        threading.Thread(target=self._run_lookup, args=(lookup,), name="dns", daemon=True).start()

    def _run_lookup(self, lookup: Future[list[AddressInfo]]) -> None:
        try:
            self._addresses = list(socket.getaddrinfo(self._name, 0, type=socket.SOCK_STREAM))
        except (OSError, UnicodeError) as error:
            lookup.set_exception(OSError(f"cannot resolve {self._name}: {error}"))
        else:
            lookup.set_result(self._addresses)


_host_names: dict[str, _HostName] = {}
# A child does not inherit the threads of unfinished lookups.
os.register_at_fork(after_in_child=_host_names.clear)


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


async def _resolve_host(host: str) -> list[AddressInfo]:
    if is_ip_address(host):
        return list(
            socket.getaddrinfo(host.encode(), 0, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST)
        )
    if host not in _host_names:
        _host_names[host] = _HostName(host)
    return await _host_names[host].get_addresses()


def _create_socket(address_info: AddressInfo) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    # If the kernel picks a stopped node's port as the source port, that node can still bind.
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return tcp_socket


async def connect_socket(
    host: str, port: int, timeout_seconds: float | None = None
) -> socket.socket:
    """Return a non-blocking socket to the first address of `host` that answers, or raise OSError.

    `timeout_seconds` starts once the name is resolved.
    """
    addresses: list[Any] = [
        (*fields, (address[0], port, *address[2:]))
        for *fields, address in await _resolve_host(host)
    ]
    async with asyncio.timeout(timeout_seconds):
        return await aiohappyeyeballs.start_connection(
            addresses, happy_eyeballs_delay=_ATTEMPT_DELAY_SECONDS, socket_factory=_create_socket
        )


def create_listening_socket(host: str, port: int, backlog: int | None = None) -> socket.socket:
    """Return a non-blocking socket that listens on `host`, or raise OSError."""
    is_dual_stack = host == ALL_ADDRESSES and socket.has_dualstack_ipv6()
    if host == ALL_ADDRESSES:
        family = socket.AF_INET6 if is_dual_stack else socket.AF_INET
    else:
        # IPv4, if a name has addresses of both families.
        family = min(each[0] for each in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    listener = socket.create_server(
        (host, port), family=family, backlog=backlog, dualstack_ipv6=is_dual_stack
    )
    listener.setblocking(False)
    return listener
