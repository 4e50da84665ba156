"""The answers of a scripted gateway."""

import numpy as np

from cerise.protocol.overload import copy_answer
from cerise.protocol.records import REQUEST_DTYPE, create_answers
from cerise.protocol.wire import REQUEST_RECORD


def encode_answers(records: bytes, status: int, reason: int) -> bytes:
    """Return an answer with `status` and `reason` for each of a client's plain `records`."""
    template = create_answers(np.zeros(1, REQUEST_DTYPE), 0, status, reason)
    return copy_answer(template.tobytes(), records, REQUEST_RECORD.size)
