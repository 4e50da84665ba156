"""Which files have expired, and the record of what was deleted. Only whole files are deleted."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.kernels.zones import ZONE_DTYPE, Zone, merge_zones
from cerise.reservations.store.sealed_file import FileInfo, SealedFile
from cerise.reservations.table.scanning import REFUSED_MASK

# A file keeps its key filter, and is not merged, for at most this long after its last ID.
RECENT_FILE_MS = 60_000


class StoreTimes(NamedTuple):
    """The registers of these names, when a table was frozen."""

    timestamp: int
    log_time_ms: int
    admission_floor_ms: int
    refusal_floor_ms: int
    retention_floor_interval: int

    @property
    def recent_floor_ms(self) -> int:
        return max(self.admission_floor_ms, self.log_time_ms - RECENT_FILE_MS)

    def is_recent(self, info: FileInfo) -> bool:
        last_time_ms = max(
            info.zone.max_id_time_ms, info.sealed_timestamp >> TIMESTAMP_COUNTER_BITS
        )
        return last_time_ms >= self.recent_floor_ms


def find_expired_files(file_set: FileSet, times: StoreTimes) -> set[SealedFile]:
    """Return the files whose shifts are all forgotten, and whose events are as old."""
    floor_timestamp = times.retention_floor_interval * INTERVAL_MS << TIMESTAMP_COUNTER_BITS
    expired = {
        file
        for file in file_set.rows.files
        if (zone := file.info.zone).max_id_time_ms < times.refusal_floor_ms
        and (
            file.info.category == "refused"
            or (
                zone.end_interval < times.retention_floor_interval
                and zone.max_timestamp < floor_timestamp
            )
        )
    }
    # Deleting the last copy of a shift would bring its copy in an `open` file back.
    return expired.difference(file_set.open_rows.files)


def add_deleted_zones(deleted_zones: Records, zones: Iterable[Zone]) -> Records:
    """Return `FileSet.deleted_zones` extended over `zones`."""
    deleted_zones = deleted_zones.copy()
    for zone in zones:
        first_index = 0 if zone.status_mask == REFUSED_MASK else MAX_OPERATOR_COUNT
        for operator_index in range(MAX_OPERATOR_COUNT):
            if zone.operator_mask >> operator_index & 1:
                index = first_index + operator_index
                pair = [
                    deleted_zones[index].item(),
                    zone._replace(operator_mask=1 << operator_index),
                ]
                deleted_zones[index] = merge_zones(np.array(pair, ZONE_DTYPE))
    return deleted_zones


def list_unrestored_zones(total_messages: Records) -> list[Zone]:
    """Return zones over the shifts that the senders of `total_messages` have forgotten."""
    unrestored = total_messages[total_messages["has_rows"] == 0]
    zones = []
    for operator_index in set(unrestored["operator_index"].tolist()):
        intervals = unrestored["interval"][unrestored["operator_index"] == operator_index]
        zones.append(create_past_zone(int(intervals.max()) + 1, 1 << operator_index))
    return zones


def create_past_zone(end_interval: int, operator_mask: int = -1) -> Zone:
    """Return a zone that covers every shift, but no refusal, that ends by `end_interval`."""
    end_ms = end_interval * INTERVAL_MS
    timestamps = (end_ms << TIMESTAMP_COUNTER_BITS,) * 2
    return Zone(0, 0, 0, 0, end_ms, *timestamps, end_interval, operator_mask, -1, -1, ~REFUSED_MASK)
