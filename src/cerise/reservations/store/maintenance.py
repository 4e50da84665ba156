"""Merges and indexes sealed files, and reads them slowly to find corruption early."""

import contextlib
from collections.abc import Sequence
from functools import partial

from cerise.reservations.host import FileStorage
from cerise.reservations.store.compaction import merge_files, plan_merges
from cerise.reservations.store.curtailed_rows import load_curtailed_sample
from cerise.reservations.store.file_set import FileChange, FileSet
from cerise.reservations.store.indexing import Indexer
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.sealed_file import (
    FileWriter,
    SealedFile,
    UnreadableFileError,
    run_file_job,
)

# With a snapshot every 5 s, that is 140 GB a day.
_VERIFIED_PAGE_COUNT = 2048


class Maintenance:
    """`run_once` runs in the background after a snapshot, one call at a time."""

    def __init__(self, storage: FileStorage, region: int) -> None:
        self._storage = storage
        self._region = region
        self._indexer = Indexer(storage.index_directory)
        # The (file ID, page index) at which verification continues.
        self._position = (storage.generate_file_id(), 0)

    def run_once(self, file_set: FileSet, times: StoreTimes) -> list[FileChange]:
        def merge(files: Sequence[SealedFile]) -> FileChange:
            with FileWriter(self._storage) as writer:
                merge_files(writer, files, file_set, self._region)
            return FileChange(files, writer.files)

        self._verify_next_pages(file_set)
        changes = (run_file_job(partial(merge, files)) for files in plan_merges(file_set, times))
        merged = [change for change in changes if change is not None]
        removed = {file for change in merged for file in change.removed}
        files = [file for file in file_set.rows.files if file not in removed]
        files += [x for change in merged for x in change.added if x.info.category != "totals"]
        for file in files:
            if file.info.category == "open":
                run_file_job(partial(load_curtailed_sample, file))
        self._indexer.update_indexes(files, times)
        return merged

    def _verify_next_pages(self, file_set: FileSet) -> None:
        file_id, start = self._position
        budget = _VERIFIED_PAGE_COUNT
        for file in sorted(file_set.files, key=lambda file: (file.info.file_id - file_id) % 2**63):
            start = start if file.info.file_id == file_id else 0
            end = min(start + budget, file.info.page_count)
            with contextlib.suppress(UnreadableFileError):
                file.verify_pages(start, end)
            budget -= end - start
            if budget == 0:
                self._position = (file.info.file_id, end)
                return
        self._position = (file_id, 0)
