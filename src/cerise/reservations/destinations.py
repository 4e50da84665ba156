"""How a replica numbers its peers: as destinations of its FrameQueue, and as sources of frames.

A member of its own group is its slot in both. As a source, a gateway is its index.
"""

import sys

from cerise.jit import register_functions

MAX_SLOT_COUNT = 8
# The limits of the topology, which kernels do not import.
_MAX_GATEWAY_COUNT, _MAX_REGION_COUNT = 64, 32
_FIRST_PEER_DESTINATION = MAX_SLOT_COUNT + _MAX_GATEWAY_COUNT
_FIRST_SPARE_DESTINATION = _FIRST_PEER_DESTINATION + _MAX_REGION_COUNT * MAX_SLOT_COUNT
DESTINATION_COUNT = _FIRST_SPARE_DESTINATION + _MAX_REGION_COUNT * MAX_SLOT_COUNT


def get_gateway_destination(gateway_index: int) -> int:
    return MAX_SLOT_COUNT + gateway_index


def get_peer_source(region: int, slot: int) -> int:
    """Return the `source` of the stream frames from a replica of another region."""
    return region * MAX_SLOT_COUNT + slot


def get_peer_destination(region: int, slot: int) -> int:
    return _FIRST_PEER_DESTINATION + get_peer_source(region, slot)


def get_spare_destination(region: int, slot: int) -> int:
    """Return the second connection to that replica, for when a lost packet blocks the first."""
    return _FIRST_SPARE_DESTINATION + get_peer_source(region, slot)


register_functions(sys.modules[__name__])
