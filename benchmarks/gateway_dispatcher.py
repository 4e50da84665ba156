"""Times the gateway's request path without sockets, for several shapes of batch.

python benchmarks/gateway_dispatcher.py
"""

import sys
import time
from pathlib import Path

import numpy as np

from cerise.gateway.senders import Sender
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import (
    REQUEST_DTYPE,
    create_responses,
)
from cerise.protocol.wire import REQUEST_RECORD, RESPONSE_RECORD

sys.path.append(str(Path(__file__).parents[1]))
from tests.gateway.scripted_dispatcher import ScriptedDispatcher

BATCH_COUNT = 3000


def measure_batches(frame_count: int, frame_size: int) -> float:
    """Return the microseconds per request for batches of `frame_count` frames."""
    dispatcher = ScriptedDispatcher()
    sent: list[bytes] = []
    received: list[bytes] = []
    dispatcher.connect_leader(sent.append)
    senders = [Sender(index, received.append) for index in range(frame_count)]
    frame = b"".join(
        REQUEST_RECORD.pack(1, tag, tag, 1, 1, 1, Kind.RESERVE, 1) for tag in range(frame_size)
    )
    seconds = 0.0
    for now in map(float, range(BATCH_COUNT)):
        start_time = time.perf_counter()
        for sender in senders:
            dispatcher.submit_requests(sender, frame, now)
        dispatcher.flush_requests()
        seconds += time.perf_counter() - start_time
        operations = np.frombuffer(sent.pop(), REQUEST_DTYPE)
        responses = create_responses(operations, 0, Status.ACCEPTED, Reason.NONE).tobytes()
        start_time = time.perf_counter()
        dispatcher.receive_responses(responses, now)
        seconds += time.perf_counter() - start_time
        last_tags = [RESPONSE_RECORD.unpack(each[-RESPONSE_RECORD.size :])[8] for each in received]
        if last_tags != [frame_size - 1] * frame_count:
            raise RuntimeError("a sender got the wrong answers")
        received.clear()
        dispatcher.handle_tick(now + 0.5)
    return seconds / (BATCH_COUNT * frame_count * frame_size) * 1e6


if __name__ == "__main__":
    for shape in ((1, 1), (2, 1), (4, 1), (16, 1), (128, 1), (1, 500), (8, 500)):
        print("{:3} frames of {:3}: {:6.2f} us a request".format(*shape, measure_batches(*shape)))
