"""Time frames that are echoed over a lossy network, for several sets of TCP options.

Usage: python experiments/packet_loss.py serve PORT
       python experiments/packet_loss.py send HOST PORT GAP_MS FRAME_BYTES CONNECTIONS SECONDS
"""

import contextlib
import selectors
import socket
import struct
import sys
import time

TCP_THIN_LINEAR_TIMEOUTS = 16
TCP_RTO_MIN_US = 45
TCP_DELACK_MAX_US = 46
SHORT_TIMERS = {TCP_RTO_MIN_US: 20_000, TCP_DELACK_MAX_US: 20_000, TCP_THIN_LINEAR_TIMEOUTS: 1}
# Each set uses the next port.
OPTIONS_BY_NAME: dict[str, dict[int, int | bytes]] = {
    "cubic": {socket.TCP_CONGESTION: b"cubic"},
    "cubic, short timers": {socket.TCP_CONGESTION: b"cubic", **SHORT_TIMERS},
    "reno, short timers": {socket.TCP_CONGESTION: b"reno", **SHORT_TIMERS},
    "bbr, short timers": {socket.TCP_CONGESTION: b"bbr", **SHORT_TIMERS},
}


def create_socket(options: dict[int, int | bytes]) -> socket.socket:
    tcp_socket = socket.socket()
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option, value in options.items():
        tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)
    return tcp_socket


def echo_frames(first_port: int) -> None:
    selector = selectors.DefaultSelector()
    for port, options in enumerate(OPTIONS_BY_NAME.values(), first_port):
        listener = create_socket(options)
        listener.bind(("0.0.0.0", port))
        listener.listen(1024)
        selector.register(listener, selectors.EVENT_READ, (listener, True))
    while True:
        for key, _ in selector.select():
            tcp_socket, is_listener = key.data
            if is_listener:
                connection, _ = tcp_socket.accept()
                selector.register(connection, selectors.EVENT_READ, (connection, False))
            elif data := tcp_socket.recv(1 << 16):
                tcp_socket.sendall(data)
            else:
                selector.unregister(tcp_socket)
                tcp_socket.close()


def time_frames(
    host: str, first_port: int, gap_ms: int, frame_bytes: int, connection_count: int, seconds: int
) -> None:
    selector = selectors.DefaultSelector()
    delays_by_name: dict[str, list[float]] = {name: [] for name in OPTIONS_BY_NAME}
    connections = []
    for port, (name, options) in enumerate(OPTIONS_BY_NAME.items(), first_port):
        for _ in range(connection_count):
            connections.append(connection := create_socket(options))
            connection.connect((host, port))
            selector.register(connection, selectors.EVENT_READ, (connection, name, bytearray()))
    frame_count = len(connections) * seconds * 1000 // gap_ms
    sent_count = received_count = 0
    unsent_by_connection: dict[socket.socket, bytearray] = {}
    start_time = time.monotonic()
    while received_count < frame_count:
        while sent_count < frame_count * min(1, (time.monotonic() - start_time) / seconds):
            frame = struct.pack("d", time.monotonic()).ljust(frame_bytes)
            connection = connections[sent_count % len(connections)]
            unsent_by_connection.setdefault(connection, bytearray()).extend(frame)
            sent_count += 1
        for connection, unsent in list(unsent_by_connection.items()):
            with contextlib.suppress(BlockingIOError):
                del unsent[: connection.send(unsent, socket.MSG_DONTWAIT)]
            if not unsent:
                del unsent_by_connection[connection]
        for key, _ in selector.select(0.001):
            connection, name, buffer = key.data
            buffer += connection.recv(1 << 16)
            while len(buffer) >= frame_bytes:
                delays_by_name[name].append(time.monotonic() - struct.unpack_from("d", buffer)[0])
                del buffer[:frame_bytes]
                received_count += 1
    for name, delays in delays_by_name.items():
        delays.sort()
        quantiles_ms = [
            round(1000 * delays[int(q * len(delays))]) for q in (0.5, 0.99, 0.999, 0.9999)
        ]
        print(f"{name}: {len(delays)} frames; p50, p99, p99.9, p99.99 = {quantiles_ms} ms")


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        echo_frames(int(sys.argv[2]))
    else:
        time_frames(sys.argv[2], *map(int, sys.argv[3:]))
