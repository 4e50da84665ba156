"""Frames and calls between nodes, over mutual TLS 1.3."""

from cerise.transport.calls import Buffer
from cerise.transport.connection import Connection, Limits, Router
from cerise.transport.frames import ProtocolError
from cerise.transport.link import Link, open_connection
from cerise.transport.listener import Listener

__all__ = [
    "Buffer",
    "Connection",
    "Limits",
    "Link",
    "Listener",
    "ProtocolError",
    "Router",
    "open_connection",
]
