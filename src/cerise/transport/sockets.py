"""Options of every latency-sensitive TCP socket."""

import contextlib
import socket


def configure_tcp_socket(tcp_socket: socket.socket) -> None:
    """Make each write leave at once. Accepted sockets inherit the options of their listener."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # BBR, the default of some kernels, paces a stream of small frames at the low rate that it has
    # observed (journal/transport.md). Reno is always permitted, and CUBIC replaces it if it is too.
    for algorithm in (b"reno", b"cubic"):
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
