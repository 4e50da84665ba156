"""Frames and calls between nodes, over mutual TLS 1.3.

The names below are imported on first use. A client needs only `addresses` and `sockets`, and the
other modules would add a third to a command's start-up time.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cerise.transport.calls import Buffer as Buffer
    from cerise.transport.connection import Connection as Connection
    from cerise.transport.connection import Limits as Limits
    from cerise.transport.connection import Router as Router
    from cerise.transport.frames import ProtocolError as ProtocolError
    from cerise.transport.link import Link as Link
    from cerise.transport.link import open_connection as open_connection
    from cerise.transport.listener import Listener as Listener
else:

    def __getattr__(name):
        if not name.startswith("_"):
            for module_name in ("frames", "calls", "connection", "link", "listener"):
                module = importlib.import_module(f"{__name__}.{module_name}")
                if hasattr(module, name):
                    return getattr(module, name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
