"""Records on this machine which program requested each shift, since only that one stops its load.

A request appends an entry to a file that its ID selects, in a directory that is deleted after its
window. As a directory fills, its new entries go to tiers with more files.

For each of its sites, a client with a revocation callback holds a lock in its program's range, and
one in the range of each source region to which it listens. A process of an unnamed program also
locks its run's byte from its first request until it exits.
A lost entry only leaves a revocation unacknowledged, so no file is synchronized.
"""

import contextlib
import enum
import hashlib
import logging
import os
import secrets
import shutil
import struct
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path

from cerise.client.byte_locks import HOLDER_NUMBER_COUNT, ByteLocks, RangeName
from cerise.client.program_identity import get_default_program_name, get_run_id
from cerise.config.alliance import Alliance
from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import DAEMON_ID_MARK, RequestFields, parse_shift_id

# The numbers of a program, a run and a client. An entry is this and then the key's digest, so a
# truncated entry matches no key.
_REQUESTER = struct.Struct("<III")
_PROGRAM_BIT = 1 << 31
# In place of a requester: its program has stopped the load.
_STOPPED = _REQUESTER.pack(0, 0, 0)
# In place of a program's number: the client has filtered the revocation out, or has run its
# callback for a shift that it may not acknowledge.
_DISCLAIMED = 1
# The halves of the ID, and the site key.
_KEY = struct.Struct("<QQI")
_ENTRY_SIZE = 20
# An ID's time in periods of 2**16 ms.
_PERIOD_SHIFT = 32
_PERIOD_SECONDS = 2**16 / 1000
# In periods: from 70 minutes to 12 days, which exceeds the admission window plus the horizon.
_LIFETIMES = tuple(64 << exponent for exponent in range(9))
_CLOCK_MARGIN_SECONDS = 600
# For each lifetime. A directory has the IDs of consecutive periods.
_DIRECTORY_COUNT = 64
# By the number of files in a tier, the size at which each is full. The last tier has no limit.
_MAX_SIZE_BY_SHARD_COUNT = {1: 4096, 8: 4096, 64: 65_536, 512: 65_536}
_SHARD_COUNTS = (*_MAX_SIZE_BY_SHARD_COUNT, 4096)
_MAX_DELETION_COUNT = 16
# A run without a process can start another worker, which cannot book and be revoked this soon.
_RUN_CACHE_SECONDS = 0.005
_DAEMON_MARK = int(DAEMON_ID_MARK, 16)
_logger = logging.getLogger("cerise.client")
# By directory and run number. They outlive the clients.
_run_locks: dict[tuple[Path, int], ByteLocks] = {}


class Claim(enum.Enum):
    """Who must stop a shift's load."""

    # This client, or nobody, since the requester has stopped it.
    OWN = enum.auto()
    # Another open client with a callback, or another live run that has requested the shift.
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


def _compute_digest(site_key: int, id_high: int, id_low: int) -> bytes:
    return hashlib.blake2s(_KEY.pack(id_high, id_low, site_key), digest_size=8).digest()


def _compute_expiry_period(id_high: int, lifetime: int) -> int:
    period = id_high >> _PERIOD_SHIFT
    return period - period % (lifetime // _DIRECTORY_COUNT) + lifetime


def _select_lifetime(request: RequestFields) -> int:
    """Return the shortest lifetime that outlasts the latest window of `request`."""
    id_high, _, _, start_interval, interval_count, _, _, options = request
    end_interval = start_interval + interval_count + (options[0] if options else 0)
    end_period = (end_interval * INTERVAL_SECONDS + _CLOCK_MARGIN_SECONDS) / _PERIOD_SECONDS
    lifetimes = (x for x in _LIFETIMES if _compute_expiry_period(id_high, x) >= end_period)
    return next(lifetimes, _LIFETIMES[-1])


def _format_directory_name(id_high: int, lifetime: int) -> str:
    """The name starts with the period in which the directory expires."""
    return f"{_compute_expiry_period(id_high, lifetime)}-{lifetime}"


def _format_file_name(directory_name: str, shard_count: int, digest: bytes) -> str:
    return f"{directory_name}/{shard_count}-{int.from_bytes(digest) % shard_count}"


def _has_expired(name: str) -> bool:
    period = name.partition("-")[0]
    return period.isdecimal() and int(period) * _PERIOD_SECONDS < time.time()


class RequestLog:
    """The requests of one client, which its forked processes or a fleet's sites share."""

    def __init__(
        self,
        alliance: Alliance,
        has_callback: bool,
        acknowledges_foreign_shifts: bool = False,
        program_name: str | None = None,
    ) -> None:
        if program_name == "":
            raise InputError("program_name is empty; pass a name that no other program has")
        self.directory = _get_state_directory() / "cerise" / "requests" / alliance.cluster_id
        name = program_name or get_default_program_name()
        digest = hashlib.blake2s(os.fsencode(name), digest_size=4).digest()
        self._program_number = int.from_bytes(digest) | _PROGRAM_BIT
        # The runs of a named program count as one, with the number 0.
        self._run_number = 0 if program_name else 1 + get_run_id() % (HOLDER_NUMBER_COUNT - 1)
        self._client_number = secrets.randbelow(HOLDER_NUMBER_COUNT)
        self._requester = _REQUESTER.pack(
            self._program_number, self._run_number, self._client_number
        )
        self._has_callback = has_callback
        self._acknowledges_foreign_shifts = acknowledges_foreign_shifts
        self._client_locks = ByteLocks(self.directory, self._client_number)
        self._run_lock: ByteLocks | None = None
        self._ended_run_number, self._ended_run_seconds = 0, 0.0
        self._has_opened_file = False
        self._cleanup_seconds = 0.0
        self._has_warned = False
        self._keeps_unwritten = has_callback and not acknowledges_foreign_shifts
        # The digests that could not be written, by directory name.
        self._unwritten: dict[str, set[bytes]] = {}

    def record_requests(
        self, site_key: int, requests: Iterable[RequestFields]
    ) -> dict[int, tuple[str, bytes]]:
        """Call this before sending. Return the entries that it adds to memory, by request index."""
        entries_by_directory: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
        for index, request in enumerate(requests):
            id_high, id_low = request[:2]
            # Only a version 7 UUID has a time, and a site daemon's mark already names its program.
            if id_high >> 12 & 0xF == 7 and id_low >> 16 & 0xFFFF_FFFF != _DAEMON_MARK:
                digest = _compute_digest(site_key, id_high, id_low)
                name = _format_directory_name(id_high, _select_lifetime(request))
                entries_by_directory[name][index] = digest
        if not entries_by_directory:
            return {}
        if time.monotonic() >= self._cleanup_seconds:
            self._delete_expired_entries()
        unwritten_entries: dict[int, tuple[str, bytes]] = {}
        if self._run_number and self._run_lock is None:
            key = self.directory, self._run_number
            self._run_lock = _run_locks.setdefault(key, ByteLocks(*key))
        # Without the lock, an entry would read as that of a client that has ended.
        is_locked = self.acquire_lock(site_key)
        for name, digests in entries_by_directory.items():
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

    def resolve_claim(
        self,
        site_key: int,
        shift_id: str,
        has_stopped: bool,
        source: str | None = None,
        has_replaced: bool = False,
    ) -> Claim:
        """Return whose shift it is, and record whether this client stops or disclaims it."""
        id_high, id_low = parse_shift_id(shift_id)
        digest = _compute_digest(site_key, id_high, id_low)
        names = [_format_directory_name(id_high, lifetime) for lifetime in _LIFETIMES]
        if any(digest in self._unwritten.get(name, ()) for name in names):
            return Claim.OWN
        for name in names:
            try:
                requesters = self._read_requesters(name, digest)
            except OSError:
                return Claim.UNREADABLE
            if requesters:
                try:
                    claim = self._find_claim(site_key, source, requesters, has_replaced)
                except OSError:
                    # A lock that cannot be queried may be held.
                    claim = Claim.OPEN_CLIENT
                if has_stopped and claim is Claim.OWN:
                    mark = _STOPPED
                else:
                    mark = _REQUESTER.pack(_DISCLAIMED, 0, self._client_number)
                if requesters.isdisjoint((mark, _STOPPED)):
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
        """Take this client's and this run's missing locks. Return False if that fails."""
        if self._run_lock and not self._lock_range(self._run_lock, ("run", self._run_number)):
            return False
        range_name = site_key, self._program_number
        return not self._has_callback or self._lock_range(self._client_locks, range_name)

    def record_subscription(self, site_key: int, source: str) -> None:
        """Show other clients that this one receives the site's revocations from `source`.

        A fleet's sites share one lock for each source, since a lock costs time for every other.
        """
        for range_name in ((site_key,), (source,)):
            if self._has_callback and range_name not in self._client_locks.range_names:
                self.acquire_lock(site_key)
                self._lock_range(self._client_locks, range_name)

    def release_lock(self) -> None:
        """The bytes stay locked while a forked process that has made a call is open."""
        self._client_locks.release_ranges()

    def _lock_range(self, locks: ByteLocks, range_name: RangeName) -> bool:
        try:
            locks.lock_range(range_name, self._open_file)
        except OSError as error:
            self._warn_unwritable(error)
            return False
        return True

    def _find_claim(
        self, site_key: int, source: str | None, requesters: set[bytes], has_replaced: bool
    ) -> Claim:
        if self._requester in requesters or _STOPPED in requesters:
            return Claim.OWN
        entries = [_REQUESTER.unpack(each) for each in requesters]
        disclaimers = {client for program, _, client in entries if program == _DISCLAIMED}
        disclaimers.add(self._client_number)
        list_holders = self._client_locks.list_holders
        is_own = any(program == self._program_number for program, _, _ in entries)
        for program, run, client in entries:
            if program == _DISCLAIMED:
                continue
            # Another program may have been restarted, so any of its clients may stop the load.
            clients = list_holders((site_key, program)) - disclaimers
            if not is_own:
                if self._acknowledges_foreign_shifts:
                    # After a restart with another command, it has another program number.
                    clients |= self._list_listeners(site_key, source) - disclaimers
            elif has_replaced or not self._run_number or run == self._run_number:
                clients &= {client}
            elif (
                not self._acknowledges_foreign_shifts
                and client not in disclaimers
                and self._is_run_alive(run)
            ):
                # The requester's run is alive, so this one may be another program of its command.
                return Claim.OPEN_CLIENT
            elif clients:
                # Any client of the command that receives the revocation may be the restart.
                clients &= self._list_listeners(site_key, source) | {client}
            if clients:
                return Claim.OPEN_CLIENT
        return Claim.OWN if is_own else Claim.FOREIGN

    def _list_listeners(self, site_key: int, source: str | None) -> set[int]:
        clients = self._client_locks.list_holders((site_key,))
        return clients and clients & self._client_locks.list_holders((source,))

    def _is_run_alive(self, number: int) -> bool:
        """After a restart, the same run is queried for each shift, so its end is remembered."""
        now = time.monotonic()
        if number != self._ended_run_number or now - self._ended_run_seconds > _RUN_CACHE_SECONDS:
            if self._client_locks.list_holders(("run", number)):
                return True
            self._ended_run_number, self._ended_run_seconds = number, now
        return False

    def _read_requesters(self, directory_name: str, digest: bytes) -> set[bytes]:
        requesters: set[bytes] = set()
        try:
            os.stat(f"{self.directory}/{directory_name}")  # noqa: PTH116
        except (FileNotFoundError, NotADirectoryError):
            return requesters
        except PermissionError:
            # `_read_file` decides whether that is an error.
            pass
        for shard_count in _SHARD_COUNTS:
            content = self._read_file(_format_file_name(directory_name, shard_count, digest))
            offset = content.find(digest, _REQUESTER.size)
            while offset >= 0:
                requesters.add(content[offset - _REQUESTER.size : offset])
                offset = content.find(digest, offset + len(digest))
        return requesters

    def _read_file(self, name: str) -> bytes:
        """A missing file, or one of another user, has no entries."""
        try:
            with open(f"{self.directory}/{name}", "rb", buffering=0) as file:  # noqa: PTH123
                return file.read()
        except (FileNotFoundError, NotADirectoryError):
            return b""
        except PermissionError:
            if self._belongs_to_other_user(name):
                return b""
            raise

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

    def _select_shard_count(self, directory_name: str, digests: Collection[bytes]) -> int:
        """Return the first tier with room for `digests`. Its files fill evenly, so one is read."""
        for shard_count, max_size in _MAX_SIZE_BY_SHARD_COUNT.items():
            name = _format_file_name(directory_name, shard_count, next(iter(digests)))
            try:
                size = os.stat(f"{self.directory}/{name}").st_size  # noqa: PTH116
            except FileNotFoundError:
                size = 0
            if size + _ENTRY_SIZE * len(digests) / shard_count <= max_size:
                return shard_count
        return _SHARD_COUNTS[-1]

    def _append_entries(
        self, directory_name: str, requester: bytes, digests: Collection[bytes]
    ) -> bool:
        try:
            shard_count = self._select_shard_count(directory_name, digests)
            entries_by_file: defaultdict[str, bytearray] = defaultdict(bytearray)
            for digest in digests:
                name = _format_file_name(directory_name, shard_count, digest)
                entries_by_file[name] += requester + digest
            for name, entries in entries_by_file.items():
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
