"""Merges small files. The newest copy of a shift wins and totals add up, so any order is right."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec

from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.kernels.groups import MAX_SHORT_LEAD_INTERVAL_COUNT
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import FileInfo, FileWriter, SealedFile
from cerise.reservations.store.totals import encode_totals, merge_large_totals, merge_totals
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import Selection

# By category: files of similar size are merged in groups of this many, up to this record count.
MERGE_LIMITS = {
    "accepted": (16, 2**23),
    "refused": (16, 2**23),
    "overlay": (4, 2**23),
    "totals": (4, 2**20),
}
# The `open` files are rewritten without their settled shifts at least this often.
OPEN_REWRITE_MS = 600_000
# Only files from the same such part of their lifetime are merged, so that they can expire.
_PERIOD_COUNT = 8


def _has_long_leads(info: FileInfo) -> bool:
    """Return which of the two kinds of file that sealing writes for a category this is."""
    lead_count = info.zone.end_interval - info.zone.max_id_time_ms // INTERVAL_MS
    return info.category in ("accepted", "overlay") and lead_count > MAX_SHORT_LEAD_INTERVAL_COUNT


def _compute_period(info: FileInfo, times: StoreTimes) -> int:
    """A file expires only when the retention of its last shift's end has passed."""
    if info.category == "totals":
        return 0
    lead_count = HORIZON_INTERVAL_COUNT if _has_long_leads(info) else MAX_SHORT_LEAD_INTERVAL_COUNT
    lead_ms = 0 if info.category == "refused" else lead_count * INTERVAL_MS
    floor_ms = min(times.retention_floor_interval * INTERVAL_MS - lead_ms, times.refusal_floor_ms)
    period_ms = (times.log_time_ms - floor_ms) // _PERIOD_COUNT
    return info.sealed_timestamp >> TIMESTAMP_COUNTER_BITS + period_ms.bit_length()


def is_final(info: FileInfo, times: StoreTimes) -> bool:
    """Return whether a file is too large to be merged, or of a period that gets no new files."""
    if info.category not in MERGE_LIMITS:
        return False
    newest = msgspec.structs.replace(info, sealed_timestamp=times.timestamp)
    return _is_full(info) or _compute_period(info, times) < _compute_period(newest, times)


def _is_full(info: FileInfo) -> bool:
    return 2 * info.record_count >= MERGE_LIMITS[info.category][1]


def plan_merges(file_set: FileSet, times: StoreTimes) -> Iterator[Sequence[SealedFile]]:
    """Yield disjoint lists of files, each of one category."""
    tiers: dict[tuple[str, bool, int, int], list[SealedFile]] = defaultdict(list)
    for file in file_set.list_files(*MERGE_LIMITS):
        info = file.info
        file_count, _ = MERGE_LIMITS[info.category]
        if not _is_full(info) and file not in file_set.filters:
            tier = max(info.record_count.bit_length() - 8, 0) // (file_count.bit_length() - 1)
            tiers[info.category, _has_long_leads(info), _compute_period(info, times), tier].append(
                file
            )
    for (category, *_), files in tiers.items():
        file_count, record_count = MERGE_LIMITS[category]
        files.sort(key=lambda file: file.info.sealed_timestamp)
        start = total = 0
        for end, file in enumerate(files, 1):
            total += file.info.record_count
            if end - start == file_count or total >= record_count:
                yield files[start:end]
                start, total = end, 0
    if files := _find_overlapping_totals(file_set):
        yield files
    if files := [file for file in file_set.list_files("open") if file not in file_set.filters]:
        counts = sorted(file.info.record_count for file in files)
        age_ms = (
            times.timestamp - min(file.info.checked_timestamp for file in files)
            >> TIMESTAMP_COUNTER_BITS
        )
        if age_ms > OPEN_REWRITE_MS or 8 * sum(counts[:-1]) >= counts[-1]:
            yield files


def _find_overlapping_totals(file_set: FileSet) -> list[SealedFile]:
    """Return full files that share an interval, if there are enough. They may repeat every key."""
    files = [file for file in file_set.totals.files if _is_full(file.info)]
    file_count, _ = MERGE_LIMITS["totals"]
    overlapping: list[SealedFile] = []
    for file in sorted(files, key=lambda file: file.info.zone.start_interval):
        start = file.info.zone.start_interval
        overlapping = [each for each in overlapping if each.info.zone.end_interval > start]
        overlapping.append(file)
        if len(overlapping) == file_count:
            return overlapping
    return []


def merge_files(
    writer: FileWriter, files: Sequence[SealedFile], file_set: FileSet, region: int
) -> None:
    """Write the files that replace `files`."""
    category = files[0].info.category
    timestamp = max(file.info.sealed_timestamp for file in files)
    checked_timestamp = max(file.info.checked_timestamp for file in files)
    if category == "totals" and _is_full(files[0].info):
        for totals in merge_large_totals(files, MERGE_LIMITS[category][1] // 2):
            writer.write_file(category, encode_totals(totals), timestamp, checked_timestamp)
        return
    if category == "totals":
        content = encode_totals(merge_totals(files))
    elif category == "open":
        selection = Selection(
            include_settled=False,
            min_id_time_ms=min(file.info.zone.min_id_time_ms for file in files),
            max_id_time_ms=max(file.info.zone.max_id_time_ms for file in files) + 1,
        )
        pages = StoreView(selection, file_set.open_rows).iterate_pages()
        content, checked_timestamp = encode_rows(pages, region, category), file_set.sealed_timestamp
    else:
        content = encode_rows(
            StoreView(Selection(), Catalog(files)).iterate_pages(), region, category
        )
    merged = writer.write_file(category, content, timestamp, checked_timestamp)
    if merged is not None and len({file.load_bounds for file in files}) == 1:
        merged.load_bounds = files[0].load_bounds
