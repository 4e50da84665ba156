"""Lets a replica that has missed entries keep its history, and download only the later files.

Replicas have different files, but the newest copy of a shift wins wherever it is. A replica's files
have every shift that was settled at its snapshot. Another replica has sealed each later change into
a file with at least that snapshot's timestamp, which merging never lowers. Totals add up and open
shifts leave their files, so those all come from the later snapshot. journal/snapshot-transfer.md
has the whole argument.
"""

import zlib

import msgspec
import numpy as np

from cerise.raft.interface import Snapshot
from cerise.reservations.state.snapshots import Image, decode_image
from cerise.reservations.store.kernels.zones import ZONE_DTYPE, Zone
from cerise.reservations.store.retention import add_deleted_zones
from cerise.reservations.store.sealed_file import FileInfo, format_file_name

_SETTLED_CATEGORIES = ("accepted", "refused", "overlay")


def _list_files(image: Image) -> list[FileInfo]:
    return msgspec.msgpack.decode(image.files, type=list[FileInfo])


def _format_name(info: FileInfo) -> str:
    return format_file_name(info.category, info.file_id)


def combine_snapshots(stored: Snapshot, offered: Snapshot) -> Snapshot:
    """Return the state of `offered`, with files of `stored`, which is earlier in the same log."""
    own_image, image = decode_image(stored.data), decode_image(offered.data)
    if min(own_image.format_version, image.format_version) <= 2:
        return offered
    own_files, offered_files = _list_files(own_image), _list_files(image)
    # The files that may supersede the rows of an `open` file stay with it.
    timestamps = [info.checked_timestamp for info in offered_files if info.category == "open"]
    timestamps.append(max((info.sealed_timestamp for info in own_files), default=0))
    first_timestamp = min(timestamps)
    omitted_names = {
        _format_name(info)
        for info in offered_files
        if info.category in _SETTLED_CATEGORIES and info.sealed_timestamp < first_timestamp
    }
    if not omitted_names:
        return offered
    files = {_format_name(x): x for x in own_files if x.category in _SETTLED_CATEGORIES}
    files |= {name: x for x in offered_files if (name := _format_name(x)) not in omitted_names}
    own_zones = map(Zone._make, np.frombuffer(own_image.deleted_zones, ZONE_DTYPE).tolist())
    zones = add_deleted_zones(np.frombuffer(image.deleted_zones, ZONE_DTYPE), own_zones)
    image = msgspec.structs.replace(
        image,
        files=msgspec.Raw(msgspec.msgpack.encode(list(files.values()))),
        deleted_zones=zones.tobytes(),
    )
    names = {*files, *(name for name in offered.file_names if name not in omitted_names)}
    data = zlib.compress(msgspec.msgpack.encode(image), 1)
    # In the order of the offer, which has the files that will soon be merged last.
    order = dict.fromkeys((*stored.file_names, *offered.file_names))
    return Snapshot(offered.log_index, data, tuple(name for name in order if name in names))
