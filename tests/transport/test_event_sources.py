"""The timer and the connection group, on a real event loop."""

import asyncio
import socket
import time

import pytest
import uvloop

from cerise.errors import UnavailableError
from cerise.transport.connection_group import ConnectionGroup
from cerise.transport.timer import Timer

TIMEOUT_SECONDS = 30


def test_timer_fires_once_at_its_latest_deadline() -> None:
    async def check_timer() -> None:
        times: asyncio.Queue[float] = asyncio.Queue()
        timer = Timer(lambda: times.put_nowait(time.monotonic()))
        timer.set_deadline(0.0)
        timer.set_deadline(deadline := time.monotonic() + 0.02)

        assert await asyncio.wait_for(times.get(), TIMEOUT_SECONDS) >= deadline
        await asyncio.sleep(0.02)
        assert times.empty()
        timer.close()

    uvloop.run(check_timer())


def test_closed_group_refuses_a_reader() -> None:
    async def check_group() -> None:
        group = ConnectionGroup()
        group.close()
        with socket.socket() as receiver, pytest.raises(UnavailableError, match="stopping"):
            group.add_reader(receiver.fileno(), lambda: None)

    uvloop.run(check_group())


def test_paused_group_is_read_only_on_demand() -> None:
    async def check_group(sender: socket.socket, receiver: socket.socket) -> None:
        group, received = ConnectionGroup(), asyncio.Queue[bytes]()
        group.add_reader(receiver.fileno(), lambda: received.put_nowait(receiver.recv(9)))
        group.set_paused(True)
        for data in (b"a", b"b"):
            sender.send(data)
            await asyncio.sleep(0.01)
        group.read_connections()
        assert received.get_nowait() == b"ab"

        sender.send(b"c")
        group.set_paused(False)
        assert await asyncio.wait_for(received.get(), TIMEOUT_SECONDS) == b"c"
        group.close()

    sender, receiver = socket.socketpair()
    with sender, receiver:
        uvloop.run(check_group(sender, receiver))
