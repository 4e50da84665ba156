"""One network namespace for each machine, and a router that delays or drops packets between them.

Machine N has the address 10.9.N.2. The calling process reaches every machine without delay.
"""

import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path

import msgspec

from cerise.bench.workers import WorkerProcess, receive_from_parent, send_to_parent

_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_MTU = 60000


class Conditions(msgspec.Struct):
    delay_seconds: float = 0.005
    # The numbers of the sending and the receiving machine.
    blocked_pairs: set[tuple[int, int]] = set()


def _run_ip(commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


class Network:
    """Needs a network namespace of its own, whose interfaces and routes it changes."""

    def __init__(self, exit_stack: ExitStack) -> None:
        self.conditions = Conditions()
        self._exit_stack = exit_stack
        self._router = exit_stack.enter_context(WorkerProcess(__name__))
        self._router.receive_message(bool)
        _run_ip(
            f"link set lo up\nlink set delay mtu {_MTU} txqueuelen 10000 up\n"
            "route add default dev delay table 100\n"
        )
        for name, value in (
            ("ip_forward", 1),
            ("conf/all/rp_filter", 0),
            ("conf/delay/rp_filter", 0),
        ):
            Path("/proc/sys/net/ipv4", name).write_text(str(value))

    def add_machine(self, number: int) -> tuple[str, ...]:
        """Return the prefix that runs a command on the new machine."""
        holder = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._exit_stack.enter_context(holder).stdout.readline()
        prefix = ("nsenter", "-t", str(holder.pid), "-n")
        _run_ip(
            f"link add m{number} mtu {_MTU} type veth peer name eth0 netns {holder.pid}\n"
            f"addr add 10.9.{number}.1/24 dev m{number}\nlink set m{number} up\n"
            f"rule add iif m{number} lookup 100\n"
        )
        _run_ip(
            f"link set lo up\nlink set eth0 mtu {_MTU} up\naddr add 10.9.{number}.2/24 dev eth0\n"
            f"route add default via 10.9.{number}.1\n",
            prefix,
        )
        return prefix

    def apply_conditions(self) -> None:
        self._router.send_message(self.conditions)
        self._router.receive_message(bool)


def _forward_packets() -> None:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, _TUNSETIFF, struct.pack("16sH", b"delay", _IFF_TUN | _IFF_NO_PI))
    send_to_parent(True)
    conditions = Conditions()
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_seconds = max(0.001, packets[0][0] - time.monotonic()) if packets else None
        readable = select.select([tunnel, sys.stdin], [], [], timeout_seconds)[0]
        if sys.stdin in readable:
            conditions = receive_from_parent(Conditions)
            send_to_parent(True)
        if tunnel in readable:
            packets.append((time.monotonic() + conditions.delay_seconds, os.read(tunnel, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            packet = packets.popleft()[1]
            # These are the third bytes of the IPv4 source and destination.
            if (packet[14], packet[18]) not in conditions.blocked_pairs:
                os.write(tunnel, packet)


if __name__ == "__main__":
    _forward_packets()
