"""Allocation of loopback ports for local clusters."""

import fcntl
import os
import random
import tempfile
from pathlib import Path

from cerise.config.alliance import LOOPBACK_HOST
from cerise.errors import UnavailableError
from cerise.transport.addresses import create_listening_socket

# Below Linux's ephemeral ports, so no outgoing connection takes the port of a stopped node.
_PORTS = range(10_000, 32_768)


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
    # Ports belong to the machine, so processes with different values of TMPDIR share the cursor.
    directory = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    cursor_path = Path(directory) / f"cerise-port-cursor-{os.getuid()}"
    descriptor = os.open(cursor_path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cursor = int.from_bytes(os.read(descriptor, 4)) or random.randrange(len(_PORTS))
        ports: list[int] = []
        for position in range(cursor, cursor + len(_PORTS)):
            port = _PORTS[position % len(_PORTS)]
            if len(ports) == port_count:
                os.pwrite(descriptor, (position % len(_PORTS) + len(_PORTS)).to_bytes(4), 0)
                return ports
            if get_bind_error(LOOPBACK_HOST, port) is None:
                ports.append(port)
    finally:
        os.close(descriptor)
    raise UnavailableError(
        f"fewer than {port_count} ports are free from {_PORTS[0]} to {_PORTS[-1]}; "
        "stop other clusters, or set hosts with ports in the topology file"
    )
