"""Topologies, requests and in-memory files for the reservation tests."""

import itertools
import random

import numpy as np

from cerise.config.alliance import Alliance, Node, Role
from cerise.config.reservations import ReservationSettings
from cerise.config.topology import Line, Operator, Region, Topology
from cerise.errors import StorageError
from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
    view_bytes,
)

NORTH, CENTRAL, SOUTH = range(3)
CHAIN = ((NORTH, CENTRAL), (CENTRAL, SOUTH))
TRIANGLE = (*CHAIN, (NORTH, SOUTH))
NORTH_TO_CENTRAL, CENTRAL_TO_NORTH, CENTRAL_TO_SOUTH, SOUTH_TO_CENTRAL, NORTH_TO_SOUTH = range(5)

_id_counter = itertools.count(1)
_change_ids = map(str, itertools.count())


def create_alliance(lines=CHAIN, limit_kw=400_000, replica_count=3, revision=1, **settings):
    """Return a manifest without keys, with two gateways in each region."""
    region_count = 1 + max(map(max, lines))
    topology = Topology(
        tuple(Region(f"region{index}", replica_count, 2) for index in range(region_count)),
        tuple(Line(f"line{index}", ends, (limit_kw, limit_kw)) for index, ends in enumerate(lines)),
        (Operator("operator"),),
        reservations=ReservationSettings(**settings),
    )
    gateways = tuple(
        Node(f"gateway{region}-{index}", Role.GATEWAY, region, index, "", 0, 0, 0, 0)
        for region in range(region_count)
        for index in range(2)
    )
    return Alliance("test", revision, 0, topology, gateways, "", ())


def create_request(
    time_ms, destination, power_kw, start_interval, interval_count=1, operator_index=0, id_low=None
):
    """Return one RESERVE record with a new ID."""
    request = np.zeros(1, REQUEST_DTYPE)
    request["id_high"] = time_ms << 16 | 0x7000
    request["id_low"] = next(_id_counter) if id_low is None else id_low
    request["site_key"] = operator_index << SITE_INDEX_BITS | 1
    request["kind"] = Kind.RESERVE
    request["destination"] = destination
    request["power_kw"] = power_kw
    request["start_interval"] = start_interval
    request["interval_count"] = interval_count
    return request


def create_change(change_type, direction=CENTRAL_TO_SOUTH, **fields):
    return change_type(
        change_id=next(_change_ids), direction=direction, actor="test", reason="test", **fields
    )


def change_fields(request, **values):
    """Return a copy of `request` with other field values."""
    changed = request.copy()
    for name, value in values.items():
        changed[name] = value
    return changed


class MemoryFile:
    def __init__(self, content):
        self.mapping = memoryview(content)

    def read_into(self, rows, offset):
        view_bytes(rows)[:] = self.mapping[offset : offset + rows.nbytes]


class MemoryStorage:
    """FileStorage on a dictionary from name to content."""

    def __init__(self, contents=None, generator=None):
        self.contents = {} if contents is None else contents
        self._generator = generator or random.Random(0)

    def generate_file_id(self):
        return self._generator.getrandbits(64)

    def write_file(self, name, parts):
        self.contents[name] = b"".join([bytes(part) for part in parts])

    def open_file(self, name):
        if name not in self.contents:
            raise StorageError(f"sealed file {name} is missing")
        return MemoryFile(self.contents[name])

    def delete_file(self, name):
        self.contents.pop(name, None)
