"""Lists the sites of each sealed file, so that a site's query skips the groups of other sites."""

import contextlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cerise.reservations.store.kernels.groups import DIGEST_BITS
from cerise.reservations.store.sealed_file import SealedFile, SiteIndex, UnreadableFileError

# One call reads the index entries of about this many rows, in under half a second.
_MAX_INDEXED_ROW_COUNT = 2**24


def _read_site_index(file: SealedFile) -> SiteIndex:
    def read_site_keys(group_index: int) -> NDArray[np.int64]:
        site_keys = file.read_entries(group_index)["digest"] >> DIGEST_BITS
        return np.asarray(site_keys[np.diff(site_keys, prepend=-1) != 0])

    bits, site_keys, masks = SiteIndex.get_bits(file.info.group_count), [], []
    for bit in np.unique(bits):
        keys = np.concatenate([*map(read_site_keys, np.flatnonzero(bits == bit).tolist())])
        site_keys.append(np.unique(keys).astype(np.uint32))
        masks.append(np.full(len(site_keys[-1]), bit))
    all_keys = np.concatenate(site_keys)
    order = np.argsort(all_keys)
    unique_keys, starts = np.unique(all_keys[order], return_index=True)
    return SiteIndex(unique_keys, np.bitwise_or.reduceat(np.concatenate(masks)[order], starts))


def update_site_indexes(files: Sequence[SealedFile], current_interval: int) -> None:
    """Index the files whose shifts a site's listing can have, and free the others' indexes."""
    row_count = 0
    for file in sorted(files, key=lambda file: file.info.record_count):
        if (
            file.info.category in ("refused", "totals")
            or file.info.zone.end_interval <= current_interval
        ):
            file.site_index = None
        elif file.site_index is None and row_count < _MAX_INDEXED_ROW_COUNT:
            row_count += file.info.record_count
            with contextlib.suppress(UnreadableFileError):
                file.site_index = _read_site_index(file)
