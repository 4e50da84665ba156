"""Keeps a region's line changes when a forced recovery must discard its corrupt sealed files."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from cerise.errors import StorageError
from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.protocol.control import SetClosed, SetLimit, SetQuota
from cerise.raft.interface import Entry, Snapshot
from cerise.reservations.state.snapshot_repair import ReplayStorage, replay_entry
from cerise.reservations.state.snapshots import create_image, encode_image, restore_machine
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.sealed_file import UnreadableFileError


def salvage_line_changes(
    region: int, files_directory: Path, snapshot: Snapshot, entries: Iterable[Entry]
) -> Snapshot:
    """Return a snapshot without shifts, as of the last of `entries` that needs no corrupt page."""
    storage = ReplayStorage(DirectoryStorage(files_directory), frozenset(snapshot.file_names))
    machine, log_index = restore_machine(region, snapshot, storage), snapshot.log_index
    with contextlib.suppress(StorageError, UnreadableFileError):
        for entry in entries:
            replay_entry(machine, entry)
            log_index = entry.log_index
    salvaged = StateMachine(region)
    salvaged.lines.initial_limits_kw = machine.lines.initial_limits_kw
    salvaged.lines.refused_limits = machine.lines.refused_limits
    # An attestation's record would make its repetition a no-op, although its rows are gone.
    # Caps, schedules and sinks return with the peers' copies.
    salvaged.lines.load_records(
        record
        for record in machine.lines.records.values()
        if record.change.direction < SINK_COUNTER_BASE
        if isinstance(change := record.change, SetClosed | SetQuota)
        or (isinstance(change, SetLimit) and not (change.cap or change.schedule))
    )
    salvaged.apply_configuration(machine.configuration)
    return Snapshot(log_index, encode_image(create_image(salvaged), salvaged.store.file_set, []))
