"""Keeps a search's reads independent of the number of files.

A file that will still be merged has a Bloom filter in memory. The others, which are *final*, have
none, so the filters' memory is bounded. Final `accepted` and `refused` files barely share IDs, and
final `overlay` files are in runs of locations. journal/row-search.md has the measurements.
"""

import contextlib
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import structlog

from cerise.paths import path_exists
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.reservations.store import load_bounds, locations, site_index
from cerise.reservations.store.compaction import is_final
from cerise.reservations.store.kernels.locations import MAX_RUN_FILE_COUNT
from cerise.reservations.store.locations import LocationRun, UnreadableRunError
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.row_files import create_bloom_filter, iterate_blocks
from cerise.reservations.store.sealed_file import SealedFile, UnreadableFileError

# One call reads about this many rows for filters, in half a second, and this many for runs.
_MAX_FILTERED_ROW_COUNT = 2**22
_MAX_LOCATED_ROW_COUNT = 2**25
# Two runs are merged if both have a count of files in one of these ranges, and neither is final.
_MERGED_FILE_COUNTS = [range(*x) for x in pairwise((1, 8, 128, 2048, MAX_RUN_FILE_COUNT // 2))]
# A run is final once it has this many files, which is 2 days of the busiest region at the rated
# load, and spans the horizon. A shift changes only within the horizon, so at any load its ID is in
# the range of at most two final runs, and of one other for each range of counts.
_MIN_FINAL_FILE_COUNT = 128
_HORIZON_SPAN = HORIZON_INTERVAL_COUNT * INTERVAL_MS << TIMESTAMP_COUNTER_BITS

_logger = structlog.get_logger(__name__)


def restore_indexes(directory: Path | None, files: Sequence[SealedFile], times: StoreTimes) -> None:
    """Give the `files` of a snapshot the indexes in `directory`, and the smallest filters."""
    if directory is not None:
        load_bounds.restore_bounds(directory, files, times.log_time_ms // INTERVAL_MS)
        site_index.restore_site_indexes(directory, files)
        for run in locations.open_runs(directory):
            _assign_run(files, run)
    _update_bloom_filters(files, times)


def _assign_run(files: Sequence[SealedFile], run: LocationRun) -> None:
    file_ids = set(run.file_ids)
    for file in files:
        if file.info.file_id in file_ids:
            file.location_run = run


def _update_bloom_filters(files: Sequence[SealedFile], times: StoreTimes) -> None:
    row_count = 0
    for file in sorted(files, key=lambda file: file.info.record_count):
        if file.info.category == "totals":
            continue
        if is_final(file.info, times):
            if file.info.category != "overlay" or file.location_run is not None:
                file.bloom_filter = None
        elif file.bloom_filter is None and row_count < _MAX_FILTERED_ROW_COUNT:
            row_count += file.info.record_count
            with contextlib.suppress(UnreadableFileError):
                file.bloom_filter = create_bloom_filter(file, iterate_blocks(file))


class Indexer:
    """`update_indexes` runs in the background. Its results reach the next SearchIndex."""

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        # After each of the last two calls. A SearchIndex may still use those runs.
        self._recent_paths: list[set[Path]] = []

    def update_indexes(self, files: Sequence[SealedFile], times: StoreTimes) -> None:
        overlays = [file for file in files if file.info.category == "overlay"]
        site_index.update_site_indexes(files, times.log_time_ms // INTERVAL_MS)
        try:
            if (directory := self._directory) is not None:
                self._delete_unused_runs(directory, overlays)
            # On a full disk, this follows the deletions and still updates the bounds in memory.
            load_bounds.update_bounds(directory, files, times.log_time_ms // INTERVAL_MS)
            if directory is not None:
                _add_runs(directory, [file for file in overlays if is_final(file.info, times)])
                site_index.save_site_indexes(directory, files)
        except UnreadableRunError as error:
            _logger.warning("an index of sealed files will be rebuilt", reason=str(error))
            _forget_run(overlays, error.path)
        except OSError as error:
            _logger.error("indexing sealed files failed and will be repeated", reason=str(error))
        _update_bloom_filters(files, times)

    def _delete_unused_runs(self, directory: Path, files: Sequence[SealedFile]) -> None:
        present_paths = set(directory.iterdir()) if path_exists(directory) else set()
        present_paths = {path for path in present_paths if path.suffix != site_index.SUFFIX}
        present_paths.discard(directory / load_bounds.FILE_NAME)
        used_paths = {run.path for run in _group_by_run(files)}
        for path in used_paths - present_paths:
            _forget_run(files, path)
        for path in present_paths.difference(used_paths, *self._recent_paths):
            path.unlink()
        self._recent_paths = [*self._recent_paths[-1:], used_paths]


def _group_by_run(files: Sequence[SealedFile]) -> dict[LocationRun, set[int]]:
    file_ids_by_run: dict[LocationRun, set[int]] = {}
    for file in files:
        if file.location_run is not None:
            file_ids_by_run.setdefault(file.location_run, set()).add(file.info.file_id)
    return file_ids_by_run


def _forget_run(files: Sequence[SealedFile], path: Path) -> None:
    for file in files:
        if file.location_run is not None and file.location_run.path == path:
            file.location_run = None


def _add_runs(directory: Path, files: Sequence[SealedFile]) -> None:
    """Put the latest `files` without a run into runs, and merge those."""
    row_count = 0
    _merge_runs(directory, files)
    for file in sorted(files, key=lambda file: -file.info.sealed_timestamp):
        if file.location_run is None and row_count < _MAX_LOCATED_ROW_COUNT:
            row_count += file.info.record_count
            blocks = (rows for rows, _ in iterate_blocks(file))
            with contextlib.suppress(UnreadableFileError):
                file.location_run = locations.write_file_run(
                    directory, file.info.file_id, file.info.record_count, blocks
                )
            _merge_runs(directory, files)


def _is_run_final(run: LocationRun, files: Sequence[SealedFile]) -> bool:
    """A run that has lost files to the retention is final too, and soon deleted."""
    if len(run.file_ids) < _MIN_FINAL_FILE_COUNT:
        return False
    timestamps = [file.info.sealed_timestamp for file in files if file.location_run is run]
    has_expired_files = len(timestamps) < len(run.file_ids)
    return has_expired_files or max(timestamps) - min(timestamps) >= _HORIZON_SPAN


def _merge_runs(directory: Path, files: Sequence[SealedFile]) -> None:
    for file_counts in _MERGED_FILE_COUNTS:
        runs = [
            (run, file_ids)
            for run, file_ids in _group_by_run(files).items()
            if len(run.file_ids) in file_counts and not _is_run_final(run, files)
        ]
        if len(runs) >= 2:
            _assign_run(files, locations.merge_runs(directory, runs[:2]))
