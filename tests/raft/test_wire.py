"""Frames with fixed headers carry exactly what their MessagePack form carries."""

import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cerise.errors import InputError
from cerise.raft.core import messages, wire
from cerise.raft.core.health import Health
from tests.raft.test_parsers import change_byte, conflicts, counts, headers, quick, records

flags = st.booleans()
healths = st.none() | st.builds(Health, flags, st.frozensets(st.text(max_size=3), max_size=3))
kernel_messages = st.one_of(
    st.builds(
        messages.Append, *headers, *(counts,) * 5, records, *(counts,) * 3, flags, flags, counts
    ),
    st.builds(
        messages.AppendResponse,
        *(*headers, *(counts,) * 3, flags, counts, conflicts, *(flags,) * 3, healths, counts),
    ),
)


@quick
@given(kernel_messages, st.integers(0, 500), st.integers(1, 255))
def test_frame_round_trips_and_damage_gives_input_error(message, offset, mask):
    kind, payload = wire.encode_frame(message)
    assert wire.decode_frame(kind, payload) == message
    with pytest.raises(InputError):
        wire.decode_frame(kind, payload[:-1])
    with contextlib.suppress(InputError):
        changed = wire.decode_frame(kind, change_byte(payload, offset, mask))
        assert messages.decode_message(messages.encode_message(changed)) == changed
