"""Records on this machine which program requested each shift, since only that one stops its load.

A request appends an entry to a file that its ID selects, in a directory that is deleted after its
window. For each of its sites, a client with a revocation callback locks its own byte in the range
that each lock file has for its program and that site. The kernel releases it at the exit.
A lost entry only leaves a revocation unacknowledged, so no file is synchronized.
"""

import contextlib
import enum
import fcntl
import hashlib
import logging
import os
import secrets
import shutil
import struct
import sys
import time
import weakref
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from cerise.client.ownership import OwnershipFile
from cerise.config.alliance import Alliance
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import DAEMON_ID_MARK, RequestFields, parse_shift_id
from cerise.runtime.lock import FLOCK_RECORD

# The numbers of a program and of a client. An entry is this and then the key's digest, so a
# truncated entry matches no key.
_REQUESTER = struct.Struct("<II")
_PROGRAM_BIT = 1 << 31
_CLIENT_NUMBER_COUNT = 1 << 31
# In place of a requester: its program has stopped the load.
_STOPPED = _REQUESTER.pack(0, 0)
# In place of a program's number: the client's filter has rejected the revocation.
_DISCLAIMED = 1
# The halves of the ID, and the site key.
_KEY = struct.Struct("<QQI")
# A directory has the IDs of one period of 2**16 ms that have the same lifetime.
_PERIOD_SHIFT = 32
_PERIOD_SECONDS = 2**16 / 1000
# In periods: from 70 minutes to 12 days, which exceeds the admission window plus the horizon.
_LIFETIMES = tuple(64 << exponent for exponent in range(9))
_CLOCK_MARGIN_SECONDS = 600
# At 1,800 requests a second, a lookup reads 29 kB.
_SHARD_COUNT = 64
_MAX_DELETION_COUNT = 16
# Network file systems share only a file's locks, and only the directory's last as long as entries.
_LOCK_NAMES = ("lock", ".")
_DAEMON_MARK = int(DAEMON_ID_MARK, 16)
_logger = logging.getLogger("cerise.client")
_locking_logs: weakref.WeakSet["RequestLog"] = weakref.WeakSet()


class Claim(enum.Enum):
    """Who must stop a shift's load."""

    # This client, or nobody, since the requester has stopped it.
    OWN = enum.auto()
    # Another open client with a callback.
    OPEN_CLIENT = enum.auto()
    # A program that is unknown, has ended, has no callback or has disclaimed the shift.
    FOREIGN = enum.auto()
    # Undetermined until a later attempt can read the log.
    UNREADABLE = enum.auto()


def _get_state_directory() -> Path:
    """For a user without a home directory, return a path that cannot be created."""
    try:
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state").absolute()
    except RuntimeError:
        return Path(os.devnull)


def _get_script_name() -> str:
    """`multiprocessing` spawns the child of `python -m package` without the main module's name.

    Symbolic links stay unresolved, so that a link to the current release keeps a program's name.
    """
    script = getattr(sys.modules.get("__main__"), "__file__", None) or "".join(sys.argv[:1])
    try:
        path = Path(os.path.normpath(Path(script).absolute()))
    except FileNotFoundError:
        # The working directory was deleted.
        return script
    # Python resolves the links in the working directory, and a shell's PWD does not.
    with contextlib.suppress(OSError, KeyError):
        typed_path = Path(os.path.normpath(Path(os.environ["PWD"], *sys.argv[:1])))
        if typed_path.is_absolute() and typed_path.samefile(path):
            path = typed_path
    if path.name == "__main__.py":
        paths = [path.relative_to(root) for root in sys.path if root and path.is_relative_to(root)]
        if package_parts := min((each.parent.parts for each in paths), key=len, default=()):
            return ".".join((*package_parts, "__main__"))
        path = path.parent
    return str(path)


def _get_program_name() -> str:
    """Return the main module's path or, in a package, its name, and the client's creator.

    That is a top-level module, which distinguishes the programs of one launcher.
    """
    module_spec = getattr(sys.modules.get("__main__"), "__spec__", None)
    main_name = module_spec.name if module_spec and module_spec.parent else _get_script_name()
    frame = sys._getframe()
    while (creator := frame.f_globals.get("__name__", "").partition(".")[0]) == "cerise":
        if frame.f_back is None:
            break
        frame = frame.f_back
    # That is the main module's name in a process that `multiprocessing` has spawned.
    return f"{main_name} {creator.replace('__mp_main__', '__main__')}"


def _compute_digest(site_key: int, id_high: int, id_low: int) -> bytes:
    return hashlib.blake2s(_KEY.pack(id_high, id_low, site_key), digest_size=8).digest()


def _compute_lock_offset(site_key: int, program_number: int) -> int:
    """Return the start of the range that has one byte for each client number."""
    digest = hashlib.blake2s(_REQUESTER.pack(program_number, site_key), digest_size=4).digest()
    return (int.from_bytes(digest) >> 1) * _CLIENT_NUMBER_COUNT


def _select_lifetime(request: RequestFields) -> int:
    """Return the shortest lifetime that outlasts the latest window of `request`."""
    id_high, _, _, start_interval, interval_count, _, _, options = request
    end_interval = start_interval + interval_count + (options[0] if options else 0)
    period_count = (end_interval * INTERVAL_SECONDS + _CLOCK_MARGIN_SECONDS) / _PERIOD_SECONDS
    period_count -= id_high >> _PERIOD_SHIFT
    return next((each for each in _LIFETIMES if each >= period_count), _LIFETIMES[-1])


def _format_file_name(id_high: int, lifetime: int, digest: bytes) -> str:
    """The name starts with the period in which the file expires."""
    return f"{(id_high >> _PERIOD_SHIFT) + lifetime}-{lifetime}/{digest[0] % _SHARD_COUNT}"


def _has_expired(name: str) -> bool:
    period = name.partition("-")[0]
    return period.isdecimal() and int(period) * _PERIOD_SECONDS < time.time()


class RequestLog:
    """The requests of one client, which its forked processes or a fleet's sites share."""

    def __init__(
        self, alliance: Alliance, has_callback: bool, acknowledges_foreign_shifts: bool = False
    ) -> None:
        self.directory = _get_state_directory() / "cerise" / "requests" / alliance.cluster_id
        digest = hashlib.blake2s(os.fsencode(_get_program_name()), digest_size=4).digest()
        self._program_number = int.from_bytes(digest) | _PROGRAM_BIT
        self._client_number = secrets.randbelow(_CLIENT_NUMBER_COUNT)
        self._requester = _REQUESTER.pack(self._program_number, self._client_number)
        self._has_callback = has_callback
        self._lock_files: list[OwnershipFile] = []
        self._site_keys: set[int] = set()
        self._locked_site_keys: set[int] = set()
        self._has_opened_file = False
        self._cleanup_seconds = 0.0
        self._has_warned = False
        self._keeps_unwritten = has_callback and not acknowledges_foreign_shifts
        # The digests that could not be written, by file name.
        self._unwritten: dict[str, set[bytes]] = {}

    def record_requests(
        self, site_key: int, requests: Iterable[RequestFields]
    ) -> dict[int, tuple[str, bytes]]:
        """Call this before sending. Return the entries that it adds to memory, by request index."""
        entries_by_file: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
        for index, request in enumerate(requests):
            id_high, id_low = request[:2]
            # Only a version 7 UUID has a time, and a site daemon's mark already names its program.
            if id_high >> 12 & 0xF == 7 and id_low >> 16 & 0xFFFF_FFFF != _DAEMON_MARK:
                digest = _compute_digest(site_key, id_high, id_low)
                name = _format_file_name(id_high, _select_lifetime(request), digest)
                entries_by_file[name][index] = digest
        if not entries_by_file:
            return {}
        if time.monotonic() >= self._cleanup_seconds:
            self._delete_expired_entries()
        unwritten_entries: dict[int, tuple[str, bytes]] = {}
        # Without the lock, an entry would read as that of a client that has ended.
        is_locked = self.acquire_lock(site_key)
        for name, digests in entries_by_file.items():
            is_written = is_locked and self._append_entries(name, self._requester, digests.values())
            if not is_written and self._keeps_unwritten:
                known = self._unwritten.setdefault(name, set())
                unwritten_entries |= {
                    index: (name, digest)
                    for index, digest in digests.items()
                    if digest not in known
                }
                known.update(digests.values())
        return unwritten_entries

    def forget_entry(self, name: str, digest: bytes) -> None:
        """Free the memory of an entry from `record_requests` whose request has booked nothing."""
        self._unwritten.get(name, set()).discard(digest)

    def resolve_claim(self, site_key: int, shift_id: str, has_stopped: bool) -> Claim:
        """Return whose shift it is, and record whether this client stops or disclaims it."""
        id_high, id_low = parse_shift_id(shift_id)
        digest = _compute_digest(site_key, id_high, id_low)
        names = [_format_file_name(id_high, lifetime, digest) for lifetime in _LIFETIMES]
        if any(digest in self._unwritten.get(name, ()) for name in names):
            return Claim.OWN
        for name in names:
            try:
                requesters = self._read_requesters(name, digest)
                claim = self._find_claim(site_key, requesters)
            except OSError as error:
                if isinstance(error, PermissionError) and self._belongs_to_other_user(name):
                    continue
                return Claim.UNREADABLE
            if requesters:
                if has_stopped:
                    mark, needs_mark = _STOPPED, claim is Claim.OWN
                else:
                    mark = _REQUESTER.pack(_DISCLAIMED, self._client_number)
                    needs_mark = claim is not Claim.FOREIGN
                if needs_mark and requesters.isdisjoint((mark, _STOPPED)):
                    self._append_entries(name, mark, [digest])
                return claim
        return Claim.FOREIGN

    def _belongs_to_other_user(self, name: str) -> bool:
        # So does a directory to which this client never had access.
        if not self._has_opened_file:
            return True
        try:
            return (self.directory / name).stat().st_uid != os.geteuid()
        except OSError:
            return False

    def acquire_lock(self, site_key: int) -> bool:
        """Lock unless already locked or without a callback. Return False if that fails."""
        if not self._has_callback:
            return True
        self._site_keys.add(site_key)
        try:
            files = self._lock_files
            if not (files and files[0].is_open and os.fstat(files[0].descriptor).st_nlink):
                files = [
                    OwnershipFile(self._open_file(_LOCK_NAMES[0], os.O_RDONLY)),
                    OwnershipFile(os.open(self.directory, os.O_RDONLY)),
                ]
                self._lock_files, self._locked_site_keys = files, set()
                _locking_logs.add(self)
            if site_key not in self._locked_site_keys:
                for key in self._site_keys - self._locked_site_keys:
                    offset = _compute_lock_offset(key, self._program_number) + self._client_number
                    lock = FLOCK_RECORD.pack(fcntl.F_RDLCK, os.SEEK_SET, offset, 1, 0)
                    for file in files:
                        fcntl.fcntl(file.descriptor, fcntl.F_OFD_SETLK, lock)
                    self._locked_site_keys.add(key)
        except OSError as error:
            self._warn_unwritable(error)
            return False
        return True

    def release_lock(self) -> None:
        """The bytes stay locked while a forked process that has made a call is open."""
        self._lock_files, self._site_keys = [], set()

    def _find_claim(self, site_key: int, requesters: set[bytes]) -> Claim:
        if self._requester in requesters or _STOPPED in requesters:
            return Claim.OWN
        pairs = [_REQUESTER.unpack(each) for each in requesters]
        disclaimers = sorted(client for program, client in pairs if program == _DISCLAIMED)
        is_own = any(program == self._program_number for program, _ in pairs)
        for program, client in pairs:
            if program == _DISCLAIMED:
                continue
            if is_own:
                ranges = [] if client in disclaimers else [(client, client + 1)]
            else:
                # Another program may have been restarted, so any of its clients may stop the load.
                starts = [0, *(each + 1 for each in disclaimers)]
                ranges = list(zip(starts, [*disclaimers, _CLIENT_NUMBER_COUNT], strict=True))
            offset = _compute_lock_offset(site_key, program)
            for start, end in ranges:
                if start < end and any(
                    self._is_locked(name, offset + start, end - start) for name in _LOCK_NAMES
                ):
                    return Claim.OPEN_CLIENT
        return Claim.OWN if is_own else Claim.FOREIGN

    def _is_locked(self, name: str, offset: int, length: int) -> bool:
        """Return whether a client holds a lock in the `length` bytes at `offset`, or may."""
        try:
            descriptor = os.open(self.directory / name, os.O_RDONLY)
            try:
                query = FLOCK_RECORD.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, length, 0)
                record = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query)
            finally:
                os.close(descriptor)
        except OSError as error:
            return not isinstance(error, FileNotFoundError)
        return bool(FLOCK_RECORD.unpack(record)[0] != fcntl.F_UNLCK)

    def _read_requesters(self, name: str, digest: bytes) -> set[bytes]:
        requesters: set[bytes] = set()
        try:
            with open(f"{self.directory}/{name}", "rb", buffering=0) as file:  # noqa: PTH123
                content = file.read()
        except (FileNotFoundError, NotADirectoryError):
            return requesters
        offset = content.find(digest, _REQUESTER.size)
        while offset >= 0:
            requesters.add(content[offset - _REQUESTER.size : offset])
            offset = content.find(digest, offset + len(digest))
        return requesters

    def _open_file(self, name: str, flags: int) -> int:
        path = f"{self.directory}/{name}"
        try:
            descriptor = os.open(path, flags | os.O_CREAT, 0o600)
        except FileNotFoundError:
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            Path(path).parent.mkdir(exist_ok=True)
            descriptor = os.open(path, flags | os.O_CREAT, 0o600)
        self._has_opened_file = True
        return descriptor

    def _append_entries(self, name: str, requester: bytes, digests: Iterable[bytes]) -> bool:
        entries = requester + requester.join(digests)
        try:
            descriptor = self._open_file(name, os.O_WRONLY | os.O_APPEND)
            try:
                if os.write(descriptor, entries) < len(entries):
                    raise OSError("the disk is full")
            finally:
                os.close(descriptor)
        except OSError as error:
            self._warn_unwritable(error)
            return False
        return True

    def _warn_unwritable(self, error: OSError) -> None:
        if not self._has_warned:
            self._has_warned = True
            _logger.warning(
                "cannot record requests in %s (%s), so no later process will acknowledge "
                "their revocations; set XDG_STATE_HOME to a writable directory",
                self.directory,
                error,
            )

    def _delete_expired_entries(self) -> None:
        """Delete a bounded number of directories, since the event loop waits meanwhile."""
        for name in list(filter(_has_expired, self._unwritten)):
            del self._unwritten[name]
        names = []
        with contextlib.suppress(OSError):
            names = list(filter(_has_expired, os.listdir(self.directory)))  # noqa: PTH208
        for name in names[:_MAX_DELETION_COUNT]:
            shutil.rmtree(self.directory / name, ignore_errors=True)
        delay_seconds = 1 if len(names) > _MAX_DELETION_COUNT else _PERIOD_SECONDS
        self._cleanup_seconds = time.monotonic() + delay_seconds


def _release_inherited_locks() -> None:
    """A forked process receives no revocation until its first call, which locks again."""
    for log in _locking_logs:
        log.release_lock()


os.register_at_fork(after_in_child=_release_inherited_locks)
