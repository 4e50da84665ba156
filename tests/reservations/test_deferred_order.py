"""Which deferred messages wait for each other."""

from unittest.mock import Mock

import numpy as np

from cerise.protocol.codes import Kind
from cerise.reservations.leader.cold_messages import ColdMessages
from cerise.reservations.records import MESSAGE_DTYPE


def test_shifts_that_share_a_part_of_their_key_are_read_together():
    messages = np.zeros(4, MESSAGE_DTYPE)
    messages["kind"] = Kind.RELEASE
    messages["id_high"], messages["site_key"] = (1, 2, 2, 2), (1, 1, 2, 2)
    units = dict(enumerate(each.tobytes() for each in messages))
    streams = Mock(get_deferred_units=Mock(return_value=units))
    reader = Mock(find_message_rows=Mock(return_value=([], [])))

    ColdMessages(streams, 0, reader, Mock()).handle_tick(0)

    assert reader.find_message_rows.call_args.args[1].tobytes() == messages[:3].tobytes()
