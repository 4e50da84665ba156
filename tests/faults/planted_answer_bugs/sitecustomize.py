"""Plants two bugs in the nodes of a test: `expired` for booked shifts, and inflated totals."""

import os
import sys
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks
from cerise.protocol.codes import Kind, Reason, Status


def _expire_lookups():
    from cerise.gateway.dispatcher import Dispatcher
    from cerise.transport.engine.engine import Engine

    handle_responses = Dispatcher.handle_responses

    def handle_altered_responses(dispatcher, records, source, now):
        data = bytearray(records)
        for offset in range(0, len(data), 64):
            if (data[offset + 30], data[offset + 48]) == (Kind.LOOKUP, Status.ACCEPTED):
                data[offset + 48], data[offset + 37] = Status.REFUSED, Reason.EXPIRED
                Path(os.environ["MARKER_DIRECTORY"], "lookup-expired").touch()
        handle_responses(dispatcher, bytes(data), source, now)

    Dispatcher.handle_responses = handle_altered_responses
    # Without a stage, Python gets every frame.
    Engine.bind_frame_stage = lambda *_: None


def _inflate_totals():
    from cerise.reservations.queries import settlement

    settlement.KW_MS_PER_MWH //= 2


install_hooks()
if any("-replica-" in argument for argument in sys.orig_argv):
    _inflate_totals()
if any("-gateway-" in argument for argument in sys.orig_argv):
    _expire_lookups()
