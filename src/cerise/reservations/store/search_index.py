"""Tells a search which sealed files may have a key. `kernels/lookup.py` describes the arrays."""

from collections.abc import Sequence

import numpy as np

from cerise.native.reference import create_reference
from cerise.protocol.records import Records
from cerise.reservations.store.kernels import lookup
from cerise.reservations.store.kernels.locations import RUN_DTYPE
from cerise.reservations.store.kernels.page_cache import NO_SHARED_PAGES, WAIT_ON_MISS
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.store.locations import LocationRun
from cerise.reservations.store.sealed_file import SealedFile

_NO_FILTER = np.empty(0, np.int64)
_SLOT_COUNT = 16


class SearchIndex:
    """Immutable. Kernels take its `address`, which is valid while the object exists."""

    def __init__(self, files: Sequence[SealedFile], records: Records) -> None:
        """`records` has the FILE_DTYPE record of each of `files`."""
        self._files = files
        self._filters = [_NO_FILTER if x.bloom_filter is None else x.bloom_filter for x in files]
        summaries = np.empty(len(files), lookup.SUMMARY_DTYPE)
        summaries["max_timestamp"] = np.maximum(
            records["max_decided_timestamp"], records["max_ended_timestamp"]
        )
        summaries["file_id"] = records["file_id"]
        summaries["bloom_word_count"] = list(map(len, self._filters))
        summaries["bloom_address"] = [x.ctypes.data if len(x) > 0 else 0 for x in self._filters]
        self._runs = [file.location_run for file in files]
        file_indexes = np.argsort(-summaries["max_timestamp"], kind="stable")
        file_indexes = file_indexes[
            np.array([run is None for run in self._runs], bool)[file_indexes]
        ]
        ranges = _divide_id_times(records, file_indexes)
        self._arrays = (records, summaries, *ranges, *_describe_runs(records, self._runs))
        self._extents = np.array(
            [(x.ctypes.data, x.nbytes, len(x)) for x in self._arrays], lookup.EXTENT_DTYPE
        )
        self.address: int = self._extents.ctypes.data

    def fill_rows(self, rows: Records) -> None:
        """Replace each of `rows`, which has a key and no status, by its newest copy, if any.

        Raise UnreadableFileError unless all can be read.
        """
        searcher = lookup.create_searcher(_SLOT_COUNT, WAIT_ON_MISS, NO_SHARED_PAGES)
        failed_ids = np.empty(len(rows), np.int64)
        lookup.search_files(create_reference(searcher), self.address, rows, failed_ids)
        for file in self.find_files(failed_ids):
            file.report_corruption()

    def find_files(self, file_ids: Words) -> list[SealedFile]:
        known_ids = set(file_ids.tolist()) - {lookup.NO_FILE}
        return [x for x in self._files if x.info.file_id in known_ids] if known_ids else []


def _divide_id_times(records: Records, file_indexes: Words) -> tuple[Words, Words, Records]:
    """Return the times, starts and members of the ranges of the files with `file_indexes`."""
    bounds = (records["min_id_time_ms"], records["max_id_time_ms"] + 1)
    times_ms = np.unique(np.concatenate([[0], *(bound[file_indexes] for bound in bounds)]))
    first_ranges, end_ranges = map(times_ms.searchsorted, bounds)
    starts, members = lookup.list_range_members(
        first_ranges, end_ranges, file_indexes, len(times_ms)
    )
    return times_ms, starts, members


def _describe_runs(records: Records, runs: Sequence[LocationRun | None]) -> tuple[Records, Records]:
    """Return the RUN_DTYPE records and the members of `runs`, which has the run of each file."""
    indexes_by_run: dict[LocationRun, dict[int, int]] = {}
    for file_index, (run, file_id) in enumerate(
        zip(runs, records["file_id"].tolist(), strict=True)
    ):
        if run is not None:
            indexes_by_run.setdefault(run, {})[file_id] = file_index
    fields, members = [], list[int]()
    for run, index_by_id in indexes_by_run.items():
        files = records.take(list(index_by_id.values()))
        times_ms = (files["min_id_time_ms"].min(), files["max_id_time_ms"].max())
        content = (run.run_id, run.path_address, run.fences.ctypes.data, len(run.fences))
        fields.append((*times_ms, *content, len(members), len(run.file_ids)))
        members += [index_by_id.get(file_id, -1) for file_id in run.file_ids]
    return np.array(fields, RUN_DTYPE), np.array(members, lookup.MEMBER_DTYPE)
