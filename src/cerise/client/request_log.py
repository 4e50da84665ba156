"""Records on this machine which program requested each shift, since only that one stops its load.

Each request appends an entry to the file for its ID's time. A client with a revocation callback
also holds a lock on one byte of a shared file, which the kernel releases when its process ends.
A lost entry only leaves a revocation unacknowledged, so no file is synchronized.
"""

import contextlib
import fcntl
import hashlib
import logging
import mmap
import os
import secrets
import struct
import sys
import time
from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from cerise.client.ownership import OwnershipFile
from cerise.config.alliance import Alliance
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.protocol.shifts import DAEMON_ID_MARK, parse_shift_id
from cerise.runtime.lock import FLOCK_RECORD

# An entry has its requester first, so that a truncated entry matches no key.
# The digest of the program's name, and the offset of the client's lock.
_REQUESTER = struct.Struct("<8sQ")
# The halves of the ID, and the site key.
_KEY = struct.Struct("<QQI")
# The requester of a client without a callback, which leaves its revocations to any program.
_NO_REQUESTER = bytes(_REQUESTER.size)
# A file has the IDs of 2**16 ms.
_FILE_NUMBER_SHIFT = 32
_FILE_SECONDS = 2**16 / 1000
_CLEANUP_INTERVAL_SECONDS = 3600
_MAX_RECENT_COUNT = 65_536
_LOCK_FILE_NAME = "lock"
_DAEMON_MARK = int(DAEMON_ID_MARK, 16)
_logger = logging.getLogger("cerise.client")


class Requester(NamedTuple):
    """`lock_offset` is 0 unless the requester is another client that is still open."""

    is_other_program: bool
    lock_offset: int = 0


def _get_program_name() -> str:
    """Return the main module's name, or the script's without its directory, which may change."""
    module_spec = getattr(sys.modules.get("__main__"), "__spec__", None)
    return module_spec.name if module_spec else Path("".join(sys.argv[:1])).name


class RequestLog:
    """The requests of one client, which its forked processes or a fleet's sites share."""

    def __init__(self, alliance: Alliance, has_callback: bool) -> None:
        # Unlike `Path.home`, it does not raise for a user without a home directory.
        state_name = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111
        self.directory = Path(state_name, "cerise", "requests", alliance.cluster_id).absolute()
        self._retention_seconds = (
            alliance.topology.reservations.admission_window_seconds
            + HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS
            + _CLEANUP_INTERVAL_SECONDS
        )
        self._program = hashlib.blake2s(os.fsencode(_get_program_name()), digest_size=8).digest()
        self._lock_offset = 1 + secrets.randbits(62)
        self._requester = _NO_REQUESTER
        if has_callback:
            self._requester = _REQUESTER.pack(self._program, self._lock_offset)
        self._lock_file: OwnershipFile | None = None
        self._has_requests = False
        self._cleanup_seconds = 0.0
        # They spare a fleet's burst of revocations a search of a large file for each shift.
        self._recent_keys: OrderedDict[bytes, None] = OrderedDict()
        # The entries that could not be written, by file number.
        self._unwritten: defaultdict[int, bytearray] = defaultdict(bytearray)

    def record_requests(self, site_key: int, ids: Iterable[tuple[int, int]]) -> None:
        """Call this with the halves of each ID before its request is sent."""
        entries_by_file: defaultdict[int, bytearray] = defaultdict(bytearray)
        for id_high, id_low in ids:
            # Only a version 7 UUID has a time, and a site daemon's mark already names its program.
            if id_high >> 12 & 0xF == 7 and id_low >> 16 & 0xFFFF_FFFF != _DAEMON_MARK:
                key = _KEY.pack(id_high, id_low, site_key)
                entries_by_file[id_high >> _FILE_NUMBER_SHIFT] += self._requester + key
                if self._requester != _NO_REQUESTER:
                    self._recent_keys[key] = None
        while len(self._recent_keys) > _MAX_RECENT_COUNT:
            self._recent_keys.popitem(last=False)
        for file_number, entries in entries_by_file.items():
            self._has_requests = True
            try:
                self._append_entries(file_number, entries)
            except OSError as error:
                if not self._unwritten:
                    _logger.warning(
                        "cannot record requests in %s (%s), so no later process will acknowledge "
                        "their revocations; set XDG_STATE_HOME to a writable directory",
                        self.directory,
                        error,
                    )
                self._unwritten[file_number] += entries

    def find_requester(self, site_key: int, shift_id: str) -> Requester | None:
        """Return who requested the shift, or None if this machine has no record of it."""
        id_high, id_low = parse_shift_id(shift_id)
        file_number, key = id_high >> _FILE_NUMBER_SHIFT, _KEY.pack(id_high, id_low, site_key)
        if key in self._recent_keys or key in self._unwritten.get(file_number, b""):
            return Requester(is_other_program=False)
        requesters = self._read_requesters(file_number, key)
        if not requesters:
            return None
        requesters.discard(_NO_REQUESTER)
        if not requesters or self._requester in requesters:
            return Requester(is_other_program=False)
        programs, lock_offsets = zip(*map(_REQUESTER.unpack, requesters), strict=True)
        return Requester(self._program not in programs, next(filter(self.is_open, lock_offsets), 0))

    def is_open(self, lock_offset: int) -> bool:
        """Return whether another client holds its lock, or may hold it."""
        try:
            with (self.directory / _LOCK_FILE_NAME).open("rb") as file:
                query = FLOCK_RECORD.pack(fcntl.F_WRLCK, os.SEEK_SET, lock_offset, 1, 0)
                lock_type, *_ = FLOCK_RECORD.unpack(fcntl.fcntl(file, fcntl.F_OFD_GETLK, query))
        except OSError:
            return True
        return bool(lock_type != fcntl.F_UNLCK)

    def restore_lock(self) -> None:
        """Lock again after `release_lock`, or after a daemon has closed its descriptors."""
        if self._has_requests:
            with contextlib.suppress(OSError):
                self._acquire_lock()

    def release_lock(self) -> None:
        """The lock lasts while a forked process has not released it too."""
        self._lock_file = None

    def _read_requesters(self, file_number: int, key: bytes) -> set[bytes]:
        requesters = set()
        # An empty file cannot be mapped, which raises ValueError.
        with (
            contextlib.suppress(OSError, ValueError),
            (self.directory / str(file_number)).open("rb") as file,
            mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
        ):
            offset = content.find(key, _REQUESTER.size)
            while offset >= 0:
                requesters.add(content[offset - _REQUESTER.size : offset])
                offset = content.find(key, offset + _KEY.size)
        return requesters

    def _acquire_lock(self) -> None:
        if self._requester != _NO_REQUESTER and not (self._lock_file and self._lock_file.is_open):
            file = OwnershipFile(self._open_file(_LOCK_FILE_NAME, os.O_RDONLY))
            lock = FLOCK_RECORD.pack(fcntl.F_RDLCK, os.SEEK_SET, self._lock_offset, 1, 0)
            fcntl.fcntl(file.descriptor, fcntl.F_OFD_SETLK, lock)
            self._lock_file = file

    def _open_file(self, name: str, flags: int) -> int:
        path = f"{self.directory}/{name}"
        try:
            return os.open(path, flags | os.O_CREAT, 0o600)
        except FileNotFoundError:
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            return os.open(path, flags | os.O_CREAT, 0o600)

    def _append_entries(self, file_number: int, entries: bytearray) -> None:
        if time.monotonic() >= self._cleanup_seconds:
            self._cleanup_seconds = time.monotonic() + _CLEANUP_INTERVAL_SECONDS
            self._delete_old_entries()
        # Without the lock, an entry would read as that of a client that has ended.
        self._acquire_lock()
        descriptor = self._open_file(str(file_number), os.O_WRONLY | os.O_APPEND)
        try:
            if os.write(descriptor, entries) < len(entries):
                raise OSError("the disk is full")
        finally:
            os.close(descriptor)

    def _delete_old_entries(self) -> None:
        first_number = (time.time() - self._retention_seconds) // _FILE_SECONDS
        for file_number in [each for each in self._unwritten if each < first_number]:
            del self._unwritten[file_number]
        with contextlib.suppress(FileNotFoundError):
            for path in self.directory.iterdir():
                if path.name.isdecimal() and int(path.name) < first_number:
                    path.unlink()
