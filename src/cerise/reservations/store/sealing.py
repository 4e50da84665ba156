"""Turns a frozen table into files, merges small files and drops forgotten ones.

Merging is commutative, since the highest revision of a shift wins, so any files may be merged. The
layout is local to a replica: no decision depends on it.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from cerise.protocol.records import Records
from cerise.reservations.host import FileStorage
from cerise.reservations.kernels.scanning import REFUSED_MASK, Selection
from cerise.reservations.store.sealed_file import Category, SealedFile, write_sealed_file
from cerise.reservations.store.view import StoreView, select_rows, sort_current_rows

# Files are merged in groups of this many, of similar size, until they have the final row count.
MERGE_FILE_COUNT = 16
_FINAL_ROW_COUNT = 2**17


def seal_rows(
    storage: FileStorage, rows: Records, retained: Selection, admission_floor_ms: int
) -> Iterator[SealedFile]:
    """Write the settled rows among `rows`, in one file for each category."""
    settled = retained._replace(include_open=False)
    recent = settled._replace(min_id_time_ms=admission_floor_ms)
    selections: dict[Category, Selection] = {
        "accepted": recent._replace(status_mask=~REFUSED_MASK),
        "refused": recent._replace(status_mask=REFUSED_MASK),
        "overlay": settled._replace(max_id_time_ms=admission_floor_ms),
    }
    for category, selection in selections.items():
        selected = select_rows(rows, selection)
        if len(selected) > 0:
            yield from write_sealed_file(storage, category, [sort_current_rows(selected)])


def compact_files(
    storage: FileStorage, files: Sequence[SealedFile], retained: Selection
) -> list[SealedFile]:
    """Return `files` without the forgotten ones, and with at most one group merged."""
    kept = [
        file
        for file in files
        if file.info.max_key[0] >> 16 >= retained.refusal_floor_ms
        or file.info.max_accepted_end >= retained.retention_floor_interval
    ]
    groups: dict[tuple[Category, int], list[SealedFile]] = defaultdict(list)
    for file in kept:
        if file.info.row_count < _FINAL_ROW_COUNT:
            groups[file.info.category, (file.info.row_count.bit_length() + 2) // 4].append(file)
    for (category, _), group in groups.items():
        if len(group) >= MERGE_FILE_COUNT:
            pages = StoreView(retained, group).iterate_pages()
            merged = write_sealed_file(storage, category, pages)
            return [file for file in kept if file not in group] + merged
    return kept
