"""Topologies, requests and in-memory files for the reservation tests."""

import itertools
import random
import shutil
import tempfile
import weakref
import zlib
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from cerise.config.alliance import Alliance, Node, Role
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.reservations import ReservationSettings
from cerise.config.sharing import SharingSettings
from cerise.config.topology import Line, Operator, Region, Topology
from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
)
from cerise.protocol.shifts import format_shift_id
from cerise.protocol.sink_names import encode_name
from cerise.reservations.state import packing, streams
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store import compaction, retention, row_files, shift_store, totals, view
from cerise.reservations.store.directory import DirectoryStorage

NORTH, CENTRAL, SOUTH = range(3)
CHAIN = ((NORTH, CENTRAL), (CENTRAL, SOUTH))
TRIANGLE = (*CHAIN, (NORTH, SOUTH))
NORTH_TO_CENTRAL, CENTRAL_TO_NORTH, CENTRAL_TO_SOUTH, SOUTH_TO_CENTRAL, NORTH_TO_SOUTH = range(5)

_id_counter = itertools.count(1)
_change_ids = map(str, itertools.count())


def create_alliance(
    lines=CHAIN,
    limit_kw=400_000,
    replica_count=3,
    revision=1,
    sharing=None,
    active_version=MAX_CLUSTER_VERSION,
    interfaces=(),
    **settings,
):
    """Return a manifest without keys, with two gateways in each region."""
    region_count = 1 + max(map(max, lines))
    topology = Topology(
        tuple(Region(f"region{index}", replica_count, 2) for index in range(region_count)),
        tuple(Line(f"line{index}", ends, (limit_kw, limit_kw)) for index, ends in enumerate(lines)),
        (Operator("operator"),),
        reservations=ReservationSettings(**settings),
        sharing=sharing or SharingSettings(),
        interfaces=tuple(interfaces),
    )
    gateways = tuple(
        Node(f"gateway{region}-{index}", Role.GATEWAY, region, index, "", 0, 0, 0, 0)
        for region in range(region_count)
        for index in range(2)
    )
    return Alliance("test", revision, 0, topology, gateways, "", (), active_version=active_version)


def create_request(
    time_ms,
    destination,
    power_kw,
    start_interval,
    interval_count=1,
    operator_index=0,
    id_low=None,
    alternatives=(),
    replaces=None,
    sink=None,
    **fields,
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
    request["alternative_count"] = len(alternatives)
    request["alternative_destinations"][0, : len(alternatives)] = alternatives
    if sink is not None:
        request["alternative_count"] = encode_name(sink)[0]
        request["alternative_destinations"] = list(encode_name(sink)[1:])
    if replaces is not None:
        request[["replaced_id_high", "replaced_id_low"]] = replaces[["id_high", "id_low"]]
    return change_fields(request, **fields)


def create_timed_id(time_ms, index=0):
    """Return a version 7 UUID, as a client's default `change_id` is."""
    return format_shift_id(int(time_ms) << 16 | 0x7000, 1 << 63 | index)


def create_new_change(time_ms, change_type, direction=CENTRAL_TO_SOUTH, **fields):
    change = create_change(change_type, direction, **fields)
    change_id = create_timed_id(time_ms, zlib.crc32(change.change_id.encode()))
    return msgspec.structs.replace(change, change_id=change_id)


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


def disable_apply_stage(monkeypatch):
    """Have `StateMachine.apply_batch` apply every entry, so that a test can wrap it."""
    monkeypatch.setattr(StateMachine, "schedule_check", lambda *_: None)


@contextmanager
def shrink_store(max_carried_row_count=0):
    """Make a few shifts fill groups and pages, seal open rows and outboxes, and merge files."""
    with (
        # Below this, a packed array would rarely be shorter.
        patch.object(packing, "MIN_PACKED_BYTE_COUNT", 48),
        patch.dict(compaction.MERGE_LIMITS, dict.fromkeys(compaction.MERGE_LIMITS, (2, 2**20))),
        patch.dict(row_files.GROUP_ROW_COUNTS, dict.fromkeys(row_files.GROUP_ROW_COUNTS, 16)),
        patch.object(compaction, "OPEN_REWRITE_MS", 500),
        patch.object(shift_store, "WARM_PERIOD_MS", 3 * max_carried_row_count),
        patch.object(retention, "RECENT_FILE_MS", 300),
        patch.object(shift_store, "MAX_CARRIED_ROW_COUNT", max_carried_row_count),
        patch.object(streams, "MAX_RING_BACKLOG_COUNT", max_carried_row_count),
        patch.object(totals, "_RANGE_TOTAL_COUNT", 5),
        patch.object(view, "_PAGE_ROW_COUNT", 7),
    ):
        yield


class MemoryStorage(DirectoryStorage):
    """FileStorage on a dictionary from name to content. Kernels read copies in a directory."""

    def __init__(self, contents=None, generator=None):
        directory = Path(tempfile.mkdtemp())
        weakref.finalize(self, shutil.rmtree, directory)
        super().__init__(directory, directory / "index")
        self.contents = {} if contents is None else contents
        self._generator = generator or random.Random(0)

    def generate_file_id(self):
        return self._generator.getrandbits(63)

    def write_file(self, name, parts):
        self.contents[name] = b"".join([bytes(part) for part in parts])

    def get_path(self, name):
        path = super().get_path(name)
        if name in self.contents and not path.exists():
            path.write_bytes(self.contents[name])
        return path

    def delete_file(self, name):
        self.contents.pop(name, None)
        super().delete_file(name)

    def set_file_aside(self, name, suffix):
        if name in self.contents:
            self.contents[name + suffix] = self.contents[name]
        self.delete_file(name)

    def flip_bit(self, name, offset):
        content = bytearray(self.contents[name])
        content[offset] ^= 1
        self.contents[name] = bytes(content)
        self.get_path(name).write_bytes(content)
