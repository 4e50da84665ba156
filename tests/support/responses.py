"""The answers of a scripted gateway."""

import numpy as np

from cerise.protocol.overload import copy_response
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.wire import REQUEST_RECORD


def encode_responses(records: bytes, status: int, reason: int) -> bytes:
    """Return an answer with `status` and `reason` for each of a client's plain `records`."""
    template = create_responses(np.zeros(1, REQUEST_DTYPE), 0, status, reason)
    return copy_response(template.tobytes(), records, REQUEST_RECORD.size)
