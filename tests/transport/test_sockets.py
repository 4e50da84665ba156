"""What the kernel reports about a connection."""

import ctypes
import socket
import struct
import time

from cerise.transport.sockets import read_unacknowledged_seconds

SO_ATTACH_FILTER = 26
BPF_RETURN = 6


def drop_incoming_packets(tcp_socket: socket.socket) -> None:
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    description = struct.pack("HP", 1, ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, description)


def test_data_is_unacknowledged_only_if_the_peer_machine_is_silent() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
    ):
        client.send(b"unread")
        time.sleep(0.25)
        assert read_unacknowledged_seconds(client) == 0

        drop_incoming_packets(server)
        client.send(b"lost")
        time.sleep(0.1)
        assert read_unacknowledged_seconds(client) > 0.1

    assert read_unacknowledged_seconds(client) == 0
