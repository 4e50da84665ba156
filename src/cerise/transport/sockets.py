"""Options of every latency-sensitive TCP socket."""

import contextlib
import socket
import struct
from typing import NamedTuple

# From linux/tcp.h. The last two need Linux 6.15.
_TCP_THIN_LINEAR_TIMEOUTS = 16
_TCP_RTO_MIN_US = 45
_TCP_DELACK_MAX_US = 46
_TIMER_MICROSECONDS = 20_000
# A client with Linux's defaults delays an acknowledgement by 40 ms and a timer tick.
_PUBLIC_RETRANSMISSION_MICROSECONDS = 50_000
# Of struct tcp_info: snd_mss, unacked, snd_cwnd, total_retrans, notsent_bytes and dsack_dups.
_TCP_INFO = struct.Struct("=16xI4xI52xI16xI40xI68xI")
# Of the same: unacked and last_ack_recv.
_TCP_ACK_INFO = struct.Struct("=24xI28xI")


class PathStatistics(NamedTuple):
    segment_bytes: int
    # Retransmitted packets that the peer has not reported as duplicates.
    loss_count: int
    # What the congestion window lets leave at once.
    free_bytes: int


def read_path_statistics(tcp_socket: socket.socket) -> PathStatistics:
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    (
        segment_bytes,
        flight_count,
        window_count,
        retransmission_count,
        unsent_bytes,
        duplicate_count,
    ) = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    free_bytes = (window_count - flight_count) * segment_bytes - unsent_bytes
    return PathStatistics(max(segment_bytes, 1), retransmission_count - duplicate_count, free_bytes)


def read_unacknowledged_seconds(tcp_socket: socket.socket) -> float:
    """Return the time since the peer's last acknowledgement, or 0 if no sent data awaits one."""
    try:
        info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_ACK_INFO.size)
    except OSError:
        return 0.0
    flight_count, age_ms = _TCP_ACK_INFO.unpack(info)
    return age_ms / 1000 if flight_count else 0.0


def configure_tcp_socket(tcp_socket: socket.socket) -> None:
    """Make each write leave at once. Accepted sockets inherit the options of their listener."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # BBR, the default of some kernels, paces a stream of small frames at the low rate that it has
    # observed (journal/transport.md). Reno is always permitted, and CUBIC replaces it if it is too.
    for algorithm in (b"reno", b"cubic"):
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
    # By default, a lost packet that no other follows is sent again after 200 ms, the whole deadline
    # (journal/packet-loss.md).
    with contextlib.suppress(OSError):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _TIMER_MICROSECONDS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_DELACK_MAX_US, _TIMER_MICROSECONDS)


def permit_delayed_acknowledgements(tcp_socket: socket.socket) -> None:
    """Retransmit later, for a peer that may not have called `configure_tcp_socket`."""
    with contextlib.suppress(OSError):
        tcp_socket.setsockopt(
            socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _PUBLIC_RETRANSMISSION_MICROSECONDS
        )
