"""Lists the sites of each sealed file, so that a site's query skips the groups of other sites.

The indexes of large files are saved, or each listing after a restart would search every group for
minutes. Such a file has the CRC-32 of its name and the rest, the masks and the site keys.
"""

import contextlib
import zlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from cerise.files import write_file_atomically
from cerise.paths import list_paths
from cerise.reservations.store.kernels.groups import DIGEST_BITS
from cerise.reservations.store.sealed_file import SealedFile, SiteIndex, UnreadableFileError

# One call reads the index entries of about this many rows, in under half a second.
_MAX_INDEXED_ROW_COUNT = 2**24
# Smaller files are soon merged. At the rated load they have about 2 million rows together.
_MIN_SAVED_ROW_COUNT = 2**18
SUFFIX = ".sites1"
_CHECKSUM_SIZE = 8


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
    site_masks = np.bitwise_or.reduceat(np.concatenate(masks)[order], starts)
    return SiteIndex(unique_keys.data, site_masks.data)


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


def _get_path(directory: Path, file: SealedFile) -> Path:
    return directory / f"{file.info.file_id:016x}{SUFFIX}"


def _compute_checksum(path: Path, content: bytes) -> bytes:
    return zlib.crc32(content, zlib.crc32(path.name.encode())).to_bytes(_CHECKSUM_SIZE, "little")


def save_site_indexes(directory: Path, files: Sequence[SealedFile]) -> None:
    """Make `directory` have the indexes of the large `files` and no others, or raise OSError."""
    indexes = {
        _get_path(directory, file): file.site_index
        for file in files
        if file.site_index is not None and file.info.record_count >= _MIN_SAVED_ROW_COUNT
    }
    saved_paths = set(list_paths(directory, f"*{SUFFIX}"))
    for path in saved_paths.difference(indexes):
        path.unlink()
    for path in indexes.keys() - saved_paths:
        content = b"".join([indexes[path].masks, indexes[path].site_keys])
        directory.mkdir(mode=0o700, exist_ok=True)
        write_file_atomically(path, _compute_checksum(path, content), content, is_durable=False)


def restore_site_indexes(directory: Path, files: Sequence[SealedFile]) -> None:
    """Give `files` their saved indexes. Delete the corrupt ones, so that they are saved again."""
    for file in files:
        if file.info.record_count >= _MIN_SAVED_ROW_COUNT:
            with contextlib.suppress(OSError):
                data = (path := _get_path(directory, file)).read_bytes()
                content = data[_CHECKSUM_SIZE:]
                if data[:_CHECKSUM_SIZE] != _compute_checksum(path, content):
                    path.unlink()
                    continue
                # A site takes 8 bytes and 4.
                view, mask_size = memoryview(content), len(content) // 12 * 8
                file.site_index = SiteIndex(view[mask_size:].cast("I"), view[:mask_size].cast("Q"))
