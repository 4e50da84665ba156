"""The frames that carry a site's output on its fleet's connection."""

from unittest import mock

import pytest

from cerise.gateway.fleet_streams import FleetStreams
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.wire import MAX_STREAM_BYTES, STREAM_HEADER


@pytest.mark.parametrize("sizes", [[0], [MAX_STREAM_BYTES], [MAX_STREAM_BYTES] * 2 + [1]])
def test_output_is_split_at_the_documented_size(sizes):
    output, parts = bytearray(), [bytes([index]) * size for index, size in enumerate(sizes)]
    streams = FleetStreams(mock.Mock(), mock.Mock(), mock.Mock(write=output.extend), mock.Mock())

    streams.send_bytes(7, b"".join(parts))

    payloads = [payload for _, payload in SiteFrameParser().parse_frames(bytes(output))]
    assert payloads == [STREAM_HEADER.pack(7) + part for part in parts]
