"""Turns a file of limits into one schedule for each line direction."""

import contextlib
import itertools
import time
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from cerise.client.limit_files.csv_limits import read_csv_limits
from cerise.client.limit_files.entsoe_limits import find_withdrawal, read_entsoe_limits
from cerise.client.limit_files.rows import MAX_ROW_COUNT, FileOptions, FileRow
from cerise.config.topology import Topology
from cerise.config.units import format_power, format_time
from cerise.errors import InputError
from cerise.learning.history.formats.source import list_sources
from cerise.paths import is_regular_file
from cerise.protocol.changes import (
    MAX_REVISION,
    WITHDRAWAL_END_INTERVAL,
    LimitStep,
    ScheduleChange,
    remove_sender,
)
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.control import MAX_SCHEDULE_DOCUMENT_COUNT, MAX_SCHEDULE_STEP_COUNT
from cerise.protocol.lines import get_direction_names
from cerise.protocol.shifts import MAX_INTERVAL, get_interval_start

_READ_ERRORS = (OSError, EOFError, zipfile.BadZipFile, zlib.error)
# Older rows are left out. The region decides about later ones, because this clock may be ahead.
_PAST_SECONDS = 3600


def read_limit_file(
    path: Path, topology: Topology, options: FileOptions
) -> dict[int, ScheduleChange]:
    """Return the schedules by direction, or raise an InputError that names the file and the row."""
    rows_by_direction: dict[int, list[FileRow]] = defaultdict(list)
    try:
        if not is_regular_file(path):
            raise InputError("it is not a regular file; save the limits in one")
        all_rows = list(itertools.islice(_read_rows(path, topology, options), MAX_ROW_COUNT + 1))
        if len(all_rows) > MAX_ROW_COUNT:
            raise InputError(f"it has more than {MAX_ROW_COUNT} limits; split it")
        for row in _exclude_superseded_rows(all_rows):
            rows_by_direction[row.direction].append(row)
        if not rows_by_direction:
            raise InputError("it has no limits; pass a CSV table or an A61 document")
        return {
            direction: _create_schedule(rows, topology)
            for direction, rows in sorted(rows_by_direction.items())
        }
    except InputError as error:
        raise type(error)(f"{path}: {error}") from None
    except UnicodeDecodeError:
        raise InputError(f"{path}: the file is not UTF-8 text; save it as CSV UTF-8") from None
    except _READ_ERRORS as error:
        raise InputError(f"{path}: cannot read the file ({error}); get a new copy") from None


def list_withdrawals(path: Path) -> list[ScheduleChange]:
    """Return the change that records each withdrawn document in the readable part of `path`."""
    revisions: dict[str, int] = {}
    with contextlib.suppress(InputError, *_READ_ERRORS):
        for source in list_sources(path) if is_regular_file(path) else ():
            with contextlib.suppress(InputError, UnicodeDecodeError):
                document, revision = find_withdrawal(source) or ("", 0)
                if document:
                    revisions[document] = max(revision, revisions.get(document, 0))
    step = LimitStep(get_interval_start(0), get_interval_start(WITHDRAWAL_END_INTERVAL), 0)
    # A withdrawal may keep the number of the revision that it withdraws.
    return [
        ScheduleChange(steps=[step], document=document, revision=min(revision + 1, MAX_REVISION))
        for document, revision in revisions.items()
    ]


def _read_rows(path: Path, topology: Topology, options: FileOptions) -> Iterator[FileRow]:
    for source in list_sources(path):
        with source.open_stream() as stream:
            is_xml = stream.read(1024).lstrip(b"\xef\xbb\xbf \t\r\n").startswith(b"<")
        prefix = f"{source.member_name}: " if source.member_name else ""
        try:
            rows: Iterable[FileRow] = (read_entsoe_limits if is_xml else read_csv_limits)(
                source, topology, options
            )
            if prefix:
                rows = (row._replace(location=prefix + row.location) for row in rows)
            yield from rows
        except InputError as error:
            raise type(error)(f"{prefix}{error}") from None


def _exclude_superseded_rows(rows: list[FileRow]) -> Iterator[FileRow]:
    """Yield the `rows` of the highest revision of each document."""
    revisions = dict(sorted({(row.document, row.revision) for row in rows}))
    return (row for row in rows if not row.document or row.revision == revisions[row.document])


def _check_borders(rows: list[FileRow], subject: str) -> None:
    """The capacities of two borders or lines add up, so neither is the direction's limit."""
    first, *others = {row.border: row for row in rows if row.border}.values() or [rows[0]]
    if others:
        raise InputError(
            f"{first.location} is for {first.border} and {others[0].location} for "
            f"{others[0].border}, but both would set {subject}; load only one, or their sum as a "
            "CSV table"
        )


def _check_times(row: FileRow) -> None:
    for name, seconds in (("start", row.start_seconds), ("end", row.end_seconds)):
        if not 0 <= seconds < MAX_INTERVAL * INTERVAL_SECONDS:
            raise InputError(f"{row.location}: the {name} is out of range; correct its year")
        if seconds % INTERVAL_SECONDS:
            raise InputError(
                f"{row.location}: {name}={format_time(seconds)} is within a 5-minute interval; use "
                "a multiple of 5 minutes, and end a limit where the next one starts"
            )
    if row.end_seconds <= row.start_seconds:
        raise InputError(
            f"{row.location}: end={format_time(row.end_seconds)} is not after "
            f"start={format_time(row.start_seconds)}; correct one of them"
        )


def _check_senders(revisions: dict[str, int], subject: str) -> None:
    """A direction stores one revision for each mRID, so no schedule may supersede itself."""
    keys_by_document: dict[str, str] = {}
    for key, revision in revisions.items():
        other = keys_by_document.setdefault(remove_sender(key), key)
        if revisions[other] != revision:
            raise InputError(
                f"the limits of {subject} come from revision {revisions[other]} of {other!r} and "
                f"revision {revision} of {key!r}, but a direction stores one revision for each "
                "mRID; give one sender's document another mRID"
            )


def _create_schedule(rows: list[FileRow], topology: Topology) -> ScheduleChange:
    """Join the rows of one direction that have the same limit and no gap between them."""
    steps: list[list[int]] = []
    previous = rows[0]
    subject = "{} from {}".format(*get_direction_names(topology, previous.direction))
    _check_borders(rows, subject)
    for row in sorted(rows):
        _check_times(row)
        if steps and row.start_seconds <= steps[-1][1] and row.limit_kw == steps[-1][2]:
            steps[-1][1] = max(steps[-1][1], row.end_seconds)
        elif steps and row.start_seconds < steps[-1][1]:
            raise InputError(
                f"{row.location} sets {format_power(row.limit_kw)} at "
                f"{format_time(row.start_seconds)}, but {previous.location} sets "
                f"{format_power(previous.limit_kw)}; remove one of them"
            )
        else:
            steps.append([row.start_seconds, row.end_seconds, row.limit_kw])
        if row.end_seconds == steps[-1][1]:
            previous = row
    floor_seconds = time.time() - _PAST_SECONDS
    steps = [step for step in steps if step[1] > floor_seconds]
    if not steps:
        raise InputError(
            f"{previous.location}: the limits of {subject} end at "
            f"{format_time(previous.end_seconds)}, which has passed; load current ones"
        )
    if len(steps) > MAX_SCHEDULE_STEP_COUNT:
        raise InputError(
            f"the limit of {subject} has {len(steps)} steps; load at most "
            f"{MAX_SCHEDULE_STEP_COUNT} at once"
        )
    revisions = {
        row.document: row.revision
        for row in rows
        if row.document and row.end_seconds > floor_seconds
    }
    if len(revisions) > MAX_SCHEDULE_DOCUMENT_COUNT:
        raise InputError(
            f"the limits of {subject} come from {len(revisions)} documents; load at most "
            f"{MAX_SCHEDULE_DOCUMENT_COUNT} at once"
        )
    _check_senders(revisions, subject)
    key, revision = revisions.popitem() if revisions else ("", 0)
    if (document := remove_sender(key)) != key:
        revisions[key] = revision
    return ScheduleChange(
        steps=[
            LimitStep(
                get_interval_start(start // INTERVAL_SECONDS),
                get_interval_start(end // INTERVAL_SECONDS),
                limit_kw,
            )
            for start, end, limit_kw in steps
        ],
        document=document,
        revision=revision,
        documents=revisions,
    )
