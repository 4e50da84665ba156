"""Replaces a corrupt sealed file, with content from another replica of the region.

Replicas have different files, so the content is fetched by query. Rows may be newer than this
replica's, and are adopted once it has applied as much. Totals are the other replica's, less what
this one's remaining files and tables had at the same timestamp.
"""

from collections.abc import Callable, Generator
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec
import numpy as np
import structlog

from cerise.protocol.codes import Status
from cerise.protocol.records import Records, join_records, view_bytes
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import Catalog, FileChange
from cerise.reservations.store.kernels.totals import TOTAL_DTYPE, select_totals
from cerise.reservations.store.kernels.zones import ZONE_DTYPE, Zone, merge_zones
from cerise.reservations.store.row_files import encode_indexed_rows, encode_rows
from cerise.reservations.store.sealed_file import (
    MIN_KEY,
    FileWriter,
    Key,
    SealedFile,
    UnreadableFileError,
    run_file_job,
)
from cerise.reservations.store.sealing import split_rows
from cerise.reservations.store.totals import (
    TotalsView,
    add_totals,
    compute_totals,
    encode_totals,
    salvage_totals,
    view_values,
)
from cerise.reservations.store.view import StoreView, sort_current_rows
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, REFUSED_MASK, Selection

_PAGE_ROW_COUNT = 16_384
# More corrupt pages than this are fetched with one query.
_MAX_QUERY_COUNT = 16
_MAX_OTHER_REPLICA_COUNT = 4
_logger = structlog.get_logger(__name__)

# A repair yields functions that start a step and pass its result, or None, to their argument.
Steps = Generator[Callable[[Callable[[Any], None]], None], Any, Any]


class FetchRecords(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Asks for a page of rows from `start_key`, or of totals if that is None."""

    epoch: int
    min_timestamp: int
    selection: Selection
    start_key: Key | None
    # The Raft epoch and log index of a sender that cannot apply later entries.
    position: tuple[int, int] | None = None


class RecordPage(msgspec.Struct, frozen=True, array_like=True):
    timestamp: int
    records: bytearray
    next_position: Key | int | None
    deleted_zones: list[Zone]


def _is_recovering(machine: StateMachine) -> bool:
    return bool(machine.get_register("rebuilding_mask") or machine.get_register("resending_mask"))


def serve_fetch(
    machine: StateMachine,
    host: ReplicaHost,
    request: bytes,
    reply: Callable[[bytes | None], None],
    position: tuple[int, int] | None = None,
) -> None:
    """Answer a FetchRecords with a RecordPage, or with None if this replica cannot."""
    call = msgspec.msgpack.decode(request, type=FetchRecords)
    timestamp, store = machine.get_register("timestamp"), machine.store
    is_current = call.epoch == machine.streams.get_own_epoch() and timestamp > call.min_timestamp
    if call.position is not None:
        is_earlier = position is not None and (call.position[0], 0) <= position < call.position
        is_current = position == call.position or (is_current and is_earlier)
    if not is_current or (call.start_key is None and _is_recovering(machine)):
        reply(None)
        return
    read_page: Callable[[], tuple[Records, Any]]
    if call.start_key is None:
        read_page = store.create_totals_view(call.selection).iterate_ranges().__next__
    else:
        read_page = partial(
            store.create_view(call.selection).read_page, call.start_key, _PAGE_ROW_COUNT
        )
    zones = store.file_set.deleted_zones

    def encode_page() -> bytes:
        records, position = read_page()
        return msgspec.msgpack.encode((timestamp, view_bytes(records), position, zones.tolist()))

    host.run_job("queries", partial(run_file_job, encode_page), reply)


def _copy_intact_rows(writer: FileWriter, file: SealedFile, region: int) -> list[Zone]:
    """Write the readable rows to a new file. Return zones that cover the others."""
    info, lost_zones = file.info, []
    try:
        group_count = len(file.groups)
    except UnreadableFileError:
        return [info.zone]

    def read_rows(group_index: int) -> Records:
        rows, zones = file.salvage_group(group_index)
        lost_zones.append(zones)
        return sort_current_rows(rows)

    content = encode_rows(map(read_rows, range(group_count)), region, info.category)
    writer.write_file(info.category, content, info.sealed_timestamp, info.checked_timestamp)
    zones = join_records(lost_zones, ZONE_DTYPE)
    if len(zones) > _MAX_QUERY_COUNT:
        return [merge_zones(zones)]
    return [Zone(*fields) for fields in zones.tolist()]


def _copy_intact_totals(writer: FileWriter, file: SealedFile) -> list[Selection]:
    """Write the readable totals to a new file. Return selections that cover the others."""
    totals, lost = salvage_totals(file, range(1, file.info.footer_page))
    writer.write_file("totals", encode_totals(totals), file.info.sealed_timestamp)
    return lost


def _select_zone(zone: Zone, category: str) -> Selection:
    """Return a narrow selection of the zone's rows, so that the peer reads few of its own pages.

    It may omit a row that has changed since. This replica has that later copy itself.
    """

    def get_only_bit(mask: int) -> int:
        return mask.bit_length() - 1 if mask.bit_count() == 1 else ANY

    is_ended = zone.status_mask & (1 << Status.ACCEPTED | REFUSED_MASK) == 0
    first_timestamp = min(
        zone.min_ended_timestamp, MAX_INTEGER if is_ended else zone.min_decided_timestamp
    )
    return Selection(
        zone.min_id_time_ms,
        zone.max_id_time_ms + 1,
        after_timestamp=first_timestamp - 1,
        last_timestamp=zone.max_timestamp,
        source=get_only_bit(zone.source_mask),
        operator_index=get_only_bit(zone.operator_mask),
        # A cancellation that overtook its request has the empty window at 0.
        start_interval=zone.start_interval or ANY,
        end_interval=zone.end_interval or MAX_INTEGER,
        # A refusal that a recovery may need is stored with the acceptances.
        status_mask=REFUSED_MASK if category == "refused" else ~REFUSED_MASK | zone.status_mask,
    )


def _compute_missing_totals(page: RecordPage, own: TotalsView, later: StoreView) -> Records:
    timestamps = (page.timestamp, MAX_INTEGER)
    added = [np.frombuffer(page.records, TOTAL_DTYPE)]
    for rows in later.iterate_pages():
        added.append(select_totals(compute_totals(rows, timestamps, timestamps), own.selection))
    known = own.read_totals()
    totals = add_totals(added, [known.compress(known["is_imported"] == 0)])
    return totals.compress(view_values(totals).any(axis=1))


class Repairer:
    """Repairs one file at a time. Each page of rows comes from any replica that can read it."""

    def __init__(
        self, machine: StateMachine, host: ReplicaHost, adopt_change: Callable[[FileChange], None]
    ) -> None:
        self._machine = machine
        self._host = host
        self._storage = host.files
        # See `FetchRecords.position`.
        self._position: tuple[int, int] | None = None
        self._adopt_change = adopt_change
        self._member_index = 0
        self._is_running = False
        self._resume: Callable[[Any], None] | None = None
        self._retry_seconds = 0.0

    def advance(self) -> None:
        """Call after applying entries, while a file is reported and no change awaits adoption."""
        names = self._host.files.corrupt_names
        if not self._resume_step() and self._is_attempt_due():
            files = [file for file in self._machine.store.file_set.files if file.name in names]
            names.intersection_update(file.name for file in files)
            if files:
                self._start_attempt(self._repair_files(files))

    def _resume_step(self) -> bool:
        """Continue after `_await_advance`. Return False if no repair was waiting there."""
        resume, self._resume = self._resume, None
        if resume is not None:
            resume(True)
        return resume is not None

    def _await_advance(self) -> Steps:
        yield partial(setattr, self, "_resume")

    def _is_attempt_due(self) -> bool:
        return not self._is_running and self._host.get_monotonic_seconds() >= self._retry_seconds

    def _start_attempt(self, steps: Steps) -> None:
        self._is_running = True
        self._run_step(steps, None)

    def _run_step(self, steps: Steps, result: object) -> None:
        def finish_step(result: object) -> None:
            if result is None:
                steps.close()
            self._run_step(steps, result)

        try:
            start_step = steps.send(result)
        except StopIteration:
            self._is_running, self._retry_seconds = False, self._host.get_monotonic_seconds() + 0.2
        else:
            start_step(finish_step)

    def _run_job(self, job: Callable[[], object]) -> Steps:
        (result,) = yield partial(
            self._host.run_job, "repair", partial(run_file_job, lambda: (job(),))
        )
        return result

    def _fetch_page(
        self,
        selection: Selection,
        start_key: Key | None,
        min_timestamp: int,
        is_required: bool = True,
    ) -> Steps:
        """Return a page once this replica has applied more than its sender had.

        If no replica answers, end the repair if `is_required`, and otherwise return None.
        """
        machine = self._machine
        epoch = machine.streams.get_own_epoch()
        call = FetchRecords(epoch, min_timestamp, selection, start_key, self._position)
        request = msgspec.msgpack.encode(call)

        def call_members(remaining_count: int, finish_step: Callable[[Any], None]) -> None:
            def handle_result(data: bytes | None) -> None:
                self._member_index += data is None
                if data is None and remaining_count > 1:
                    call_members(remaining_count - 1, finish_step)
                else:
                    finish_step(None if data is None and is_required else (data,))

            self._host.call_member(self._member_index, request, handle_result)

        (data,) = yield partial(call_members, _MAX_OTHER_REPLICA_COUNT)
        if data is None:
            return None
        page = msgspec.msgpack.decode(data, type=RecordPage)
        while call.position is None and machine.get_register("timestamp") <= page.timestamp:
            yield from self._await_advance()
        return page

    def _await_any_member(self, min_timestamp: int) -> Steps:
        """Fail before a file is copied, if no other replica answers."""
        yield from self._fetch_page(Selection(max_id_time_ms=0), MIN_KEY, min_timestamp)

    def _repair_files(self, files: list[SealedFile]) -> Steps:
        # Totals are repaired last and together, because that reads the other files.
        files = [file for file in files if file.info.category != "totals"][:1] or files
        with FileWriter(self._storage) as writer:
            if files[0].info.category == "totals":
                yield from self._restore_totals(writer, files)
                deleted_zones = []
            else:
                deleted_zones = yield from self._restore_rows(writer, files[0])
        _logger.warning("damaged sealed files repaired", names=[file.name for file in files])
        self._adopt_change(FileChange(files, writer.files, deleted_zones))

    def _restore_rows(self, writer: FileWriter, file: SealedFile) -> Steps:
        info, region = file.info, self._machine.region
        yield from self._await_any_member(info.sealed_timestamp)
        zones = yield from self._run_job(partial(_copy_intact_rows, writer, file, region))

        def write_rows(page: RecordPage) -> None:
            rows = np.frombuffer(page.records, ROW_DTYPE)
            floor_ms = 0 if info.category == "accepted" else MAX_INTEGER
            for category, order in split_rows(rows, floor_ms, len(rows)):
                content = encode_indexed_rows(rows, order, region, category)
                writer.write_file(category, content, info.sealed_timestamp, info.checked_timestamp)

        deleted_zones: list[Zone] = []
        for zone in zones:
            selection, start_key = _select_zone(zone, info.category), MIN_KEY
            while start_key is not None:
                page = yield from self._fetch_page(selection, start_key, info.sealed_timestamp)
                yield from self._run_job(partial(write_rows, page))
                start_key = page.next_position
            deleted_zones += page.deleted_zones
        return deleted_zones

    def _restore_totals(self, writer: FileWriter, files: list[SealedFile]) -> Steps:
        timestamp = max(file.info.sealed_timestamp for file in files)
        yield from self._await_any_member(timestamp)
        lost: list[Selection] = []
        for file in files:
            lost += yield from self._run_job(partial(_copy_intact_totals, writer, file))
        while lost:
            selection = lost.pop()
            start, end = selection.start_interval, selection.end_interval
            # Each other replica may have a corrupt page in another part of the range.
            page = yield from self._fetch_page(selection, None, timestamp, end - start == 1)
            middle = (start + end) // 2 if page is None else page.next_position or end
            if middle < end:
                lost.append(selection._replace(start_interval=middle))
            selection, store = selection._replace(end_interval=middle), self._machine.store
            if page is None:
                lost.append(selection)
                continue
            # With the new files, so that overlapping selections add nothing twice.
            intact = [each for each in store.file_set.totals.files if each not in files]
            own = replace(
                store.create_totals_view(selection), catalog=Catalog(intact + writer.files)
            )
            later = store.create_view(selection._replace(after_timestamp=page.timestamp))
            totals = yield from self._run_job(partial(_compute_missing_totals, page, own, later))
            content = encode_totals(totals)
            yield from self._run_job(partial(writer.write_file, "totals", content, timestamp))
