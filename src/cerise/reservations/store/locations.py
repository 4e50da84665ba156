"""Runs of locations, which tell a search the `overlay` files of a key in one page.

Those files are ordered by time, for the event feed, so each spans nearly all IDs. A run is derived
from immutable files and names them by ID. No snapshot names it, and a search is only slower without
it. Its pages are: zeros, the locations, the IDs of its files and its fences, and their counts.
"""

import contextlib
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from cerise.paths import list_paths
from cerise.reservations.host import Payload
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.kernels import pages
from cerise.reservations.store.kernels.locations import (
    LOCATION_COLUMNS,
    ORDINAL_MASK,
    compute_locations,
)
from cerise.reservations.store.kernels.pages import Words

_SUFFIX = ".locations1"
_BLOCK_PAGE_COUNT = 512
_WORD_COLUMNS = pages.create_columns(np.dtype([("word", "<i8")]), {})


class UnreadableRunError(Exception):
    def __init__(self, path: Path) -> None:
        super().__init__(f"{path} is incomplete or corrupt")
        self.path = path


class LocationRun:
    """Immutable. Any thread may read it."""

    def __init__(self, path: Path) -> None:
        """Open the run at `path`, or raise UnreadableRunError."""
        self.path = path
        self._path_bytes = np.frombuffer(os.fsencode(path) + b"\0", np.uint8)
        self.path_address: int = self._path_bytes.ctypes.data
        try:
            self.run_id = int(path.name.removesuffix(_SUFFIX), 16) % 2**63
            last_page = path.stat().st_size // pages.PAGE_SIZE - 1
        except (ValueError, OSError):
            raise UnreadableRunError(path) from None
        # No other page passes for the last, so an interrupted write is detected.
        counts = self._read_words(self.run_id ^ 1, last_page, last_page + 1, 2)
        file_count, fence_count = counts.tolist()
        words = self._read_words(self.run_id, 1 + fence_count, last_page, file_count + fence_count)
        self.file_ids: list[int] = words[:file_count].tolist()
        self.fences = words[file_count:]

    def iterate_locations(self) -> Iterator[Words]:
        for start in range(1, 1 + len(self.fences), _BLOCK_PAGE_COUNT):
            end = min(start + _BLOCK_PAGE_COUNT, 1 + len(self.fences))
            block = np.full((end - start) * pages.MAX_PAGE_RECORD_COUNT, -1)
            self._read_pages(self.run_id, (start, end), LOCATION_COLUMNS, block)
            yield block[: np.count_nonzero(block >= 0)]

    def _read_words(self, checksum_id: int, start: int, end: int, count: int) -> Words:
        words = np.empty(count, np.int64)
        self._read_pages(checksum_id, (start, end), _WORD_COLUMNS, words)
        return words

    def _read_pages(
        self, checksum_id: int, page_range: tuple[int, int], columns: Words, output: Words
    ) -> None:
        if not pages.read_records(self.path_address, checksum_id, page_range, columns, output):
            raise UnreadableRunError(self.path)


def open_runs(directory: Path) -> list[LocationRun]:
    """Return the intact runs, by ascending count of files."""
    runs = []
    for path in list_paths(directory, f"*{_SUFFIX}"):
        with contextlib.suppress(UnreadableRunError):
            runs.append(LocationRun(path))
    return sorted(runs, key=lambda run: len(run.file_ids))


def _write_run(directory: Path, file_ids: Sequence[int], blocks: Iterable[Words]) -> LocationRun:
    """`blocks` together are sorted."""
    storage = DirectoryStorage(directory)
    run_id, page_count = storage.generate_file_id(), 1

    def finish_pages(block: Words, checksum_id: int) -> Payload:
        nonlocal page_count
        pages.write_checksums(block, checksum_id, page_count)
        page_count += len(block)
        return block.reshape(-1).view(np.uint8).data

    def iterate_parts() -> Iterator[Payload]:
        yield bytes(pages.PAGE_SIZE)
        fences = [np.empty(0, np.int64)]
        for locations in blocks:
            block = pages.encode_pages(locations, LOCATION_COLUMNS)
            # A page begins with the count of its records.
            counts = block[:, 0] & 0xFFFF
            fences.append(locations[counts.cumsum() - counts])
            yield finish_pages(block, run_id)
        counts = np.array([len(file_ids), page_count - 1])
        words = np.concatenate([file_ids, *fences])
        yield finish_pages(pages.encode_pages(words, _WORD_COLUMNS), run_id)
        yield finish_pages(pages.encode_pages(counts, _WORD_COLUMNS), run_id ^ 1)

    directory.mkdir(mode=0o700, exist_ok=True)
    storage.write_file(name := f"{run_id:016x}{_SUFFIX}", iterate_parts())
    return LocationRun(storage.get_path(name))


def write_file_run(
    directory: Path, file_id: int, row_count: int, blocks: Iterable[Words]
) -> LocationRun:
    """Write the run of one file, whose rows are in `blocks`."""
    locations, end = np.empty(row_count, np.int64), 0
    for rows in blocks:
        compute_locations(rows, locations[end : (end := end + len(rows))])
    locations.sort()
    # Keys with equal locations would let a site overflow a search's list of ordinals.
    return _write_run(directory, [file_id], [locations[np.diff(locations, prepend=-1) != 0]])


def merge_runs(directory: Path, runs: Sequence[tuple[LocationRun, set[int]]]) -> LocationRun:
    """Write one run with the files of each run whose IDs are in the set beside it."""
    file_ids: list[int] = []
    sources = []
    for run, kept_ids in runs:
        is_kept = np.array([file_id in kept_ids for file_id in run.file_ids])
        ordinals = np.where(is_kept, len(file_ids) + is_kept.cumsum() - 1, -1)
        sources.append(_renumber_locations(run, ordinals))
        file_ids += [file_id for file_id in run.file_ids if file_id in kept_ids]
    return _write_run(directory, file_ids, _merge_blocks(sources))


def _renumber_locations(run: LocationRun, ordinals: Words) -> Iterator[Words]:
    """Yield blocks that are not empty. An ordinal of -1 drops its locations."""
    for block in run.iterate_locations():
        block = block & ~ORDINAL_MASK | ordinals[block & ORDINAL_MASK]
        if len(block := block[block >= 0]) > 0:
            yield block


def _merge_blocks(sources: list[Iterator[Words]]) -> Iterator[Words]:
    blocks = {source: block for source in sources if (block := next(source, None)) is not None}
    while blocks:
        last_location, parts = min(block[-1] for block in blocks.values()), []
        for source, block in list(blocks.items()):
            count = block.searchsorted(last_location, "right")
            parts.append(block[:count])
            if (rest := block[count:] if count < len(block) else next(source, None)) is None:
                del blocks[source]
            else:
                blocks[source] = rest
        yield np.sort(np.concatenate(parts), kind="stable")
