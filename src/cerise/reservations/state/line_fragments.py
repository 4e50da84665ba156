"""Carries a payload of any length in consecutive stream messages of Kind.LINE_FRAGMENT."""

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.records import Records, view_records
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.deferral import KIND_OFFSET, MESSAGE_SIZE

# The number of payload bytes in the message. Only a payload's last message is not full.
_LENGTH_OFFSET = KIND_OFFSET + 1
_PAYLOAD_OFFSETS = np.delete(np.arange(MESSAGE_SIZE), [KIND_OFFSET, _LENGTH_OFFSET])
_PAYLOAD_SIZE = len(_PAYLOAD_OFFSETS)
_KIND = Kind.LINE_FRAGMENT.value


def split_payload(payload: bytes) -> Records:
    """Return the messages that carry `payload`."""
    full_count, last_length = divmod(len(payload), _PAYLOAD_SIZE)
    padded = np.frombuffer(payload + bytes(_PAYLOAD_SIZE - last_length), np.uint8)
    table = np.empty((full_count + 1, MESSAGE_SIZE), np.uint8)
    table[:, _PAYLOAD_OFFSETS] = padded.reshape(-1, _PAYLOAD_SIZE)
    table[:, KIND_OFFSET], table[:, _LENGTH_OFFSET] = _KIND, _PAYLOAD_SIZE
    table[-1, _LENGTH_OFFSET] = last_length
    return view_records(table.tobytes(), MESSAGE_DTYPE)


def join_fragments(messages: memoryview, prefix: bytearray) -> list[bytes]:
    """Return the payloads that end in `messages`. `prefix` keeps the start of an incomplete one."""
    if _KIND not in messages.tobytes()[KIND_OFFSET::MESSAGE_SIZE]:
        return []
    table = np.frombuffer(messages, np.uint8).reshape(-1, MESSAGE_SIZE)
    table = table[table[:, KIND_OFFSET] == _KIND]
    data, payloads, start = table[:, _PAYLOAD_OFFSETS].tobytes(), [], 0
    for index in np.flatnonzero(table[:, _LENGTH_OFFSET] < _PAYLOAD_SIZE).tolist():
        prefix += data[start : index * _PAYLOAD_SIZE + int(table[index, _LENGTH_OFFSET])]
        payloads.append(bytes(prefix))
        prefix.clear()
        start = (index + 1) * _PAYLOAD_SIZE
    prefix += data[start:]
    return payloads
