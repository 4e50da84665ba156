"""Allocation of loopback ports for local clusters."""

import fcntl
import os
import random
import tempfile
from pathlib import Path

from cerise.config.alliance import LOOPBACK_HOST
from cerise.errors import UnavailableError
from cerise.transport.addresses import create_listening_socket

_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_FIRST_UNPRIVILEGED_PORT = 1024
# Most other services listen below this port.
_FIRST_PREFERRED_PORT = 10_000
_END_PORT = 65_536
_MIN_PORT_COUNT = 2000


def select_port_range() -> range:
    """Return ports outside the kernel's ephemeral range, unless that range leaves too few.

    An outgoing connection can take an ephemeral port while the node that it belongs to is stopped.
    """
    try:
        first, last = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        # A sandbox may hide /proc/sys. These are Linux's defaults.
        first, last = 32_768, 60_999
    preferred = max(range(_FIRST_PREFERRED_PORT, first), range(last + 1, _END_PORT), key=len)
    for ports in (preferred, range(_FIRST_UNPRIVILEGED_PORT, first)):
        if len(ports) >= _MIN_PORT_COUNT:
            return ports
    return range(_FIRST_PREFERRED_PORT, _END_PORT)


def get_bind_error(host: str, port: int) -> str | None:
    """Return why a server could not listen on `host` and `port` now, or None if it could."""
    try:
        create_listening_socket(host, port).close()
    except OSError as error:
        return os.strerror(error.errno) if error.errno and error.errno > 0 else str(error)
    return None


def allocate_ports(port_count: int) -> list[int]:
    """Return free loopback ports that no recent call by this user has returned.

    A cursor in the temporary directory rotates through the range, so clusters that were created
    but are not listening yet do not get the same ports.
    """
    candidates = select_port_range()
    # Ports belong to the machine, so processes with different values of TMPDIR share the cursor.
    directory = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    cursor_path = Path(directory) / f"cerise-port-cursor-{os.getuid()}"
    descriptor = os.open(cursor_path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cursor = int.from_bytes(os.read(descriptor, 4)) or random.randrange(len(candidates))
        ports: list[int] = []
        for position in range(cursor, cursor + len(candidates)):
            port = candidates[position % len(candidates)]
            if len(ports) == port_count:
                next_cursor = position % len(candidates) + len(candidates)
                os.pwrite(descriptor, next_cursor.to_bytes(4), 0)
                return ports
            if get_bind_error(LOOPBACK_HOST, port) is None:
                ports.append(port)
    finally:
        os.close(descriptor)
    raise UnavailableError(
        f"fewer than {port_count} ports are free from {candidates[0]} to {candidates[-1]}; "
        "stop other clusters, or set hosts with ports in the topology file"
    )
