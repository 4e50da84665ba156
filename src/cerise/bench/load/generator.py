"""What both kinds of load generator process share: the plan, the schedule and the phases.

A process reads a GeneratorPlan and then commands, and replies to each with a GeneratorStatus.
"""

import functools
import itertools
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.bench.load.contended_mix import ContendedMix
from cerise.bench.load.exchange_log import ExchangeLog
from cerise.bench.load.flood import generate_flood
from cerise.bench.load.record import (
    REQUEST_DTYPE,
    TIMED_ACTIONS,
    Action,
    GeneratorStatus,
    Rows,
    compute_connection_keys,
    select_rows,
)
from cerise.bench.load.workload import (
    STORE_BATCH_SIZE,
    Mix,
    Partition,
    Workload,
    compute_site_keys,
    generate_schedule,
)
from cerise.config.alliance import load_alliance
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import MAX_FLEET_SITE_COUNT, format_site_token
from cerise.identity.tokens import TokenRole, issue_token
from cerise.protocol.codes import SITE_INDEX_BITS, Kind

# In a storm, every site reconnects and then sends each request five times. `verify` looks up a
# sample of the shifts, and `exit` writes the log.
Phase = Literal["connect", "load", "storm", "drain", "verify", "exit"]

_KIND_BY_ACTION = np.full(len(Action), Kind.RESERVE, np.uint8)
_KIND_BY_ACTION[Action.CANCEL] = Kind.CANCEL
_KIND_BY_ACTION[[Action.LOOKUP, Action.TIMED_LOOKUP]] = Kind.LOOKUP
_OPTION_BYTES = slice(38, 64)
# Requests are prepared in chunks that take under 1 ms, so that no send is delayed by more.
_CHUNK_MESSAGE_COUNT = 2048
_MAX_CHUNK_ROW_COUNT = 4096
_STORM_COPY_COUNT = 5
_LOOKUP_SAMPLE_SIZE = 10_000
_LOOKUP_SECONDS = 1.0
_LOOKUP_BATCH_SIZE = 100
_TOKEN_LIFETIME_SECONDS = 8 * 86_400


class GeneratorPlan(msgspec.Struct, frozen=True):
    """Without a workload, `directory` has the file `schedule`."""

    cluster_directory: str
    directory: str
    partition: Partition
    workload: Workload | None
    batch_size: int = 1
    retries_overload: bool = True
    # The sites of the operators with a lower index ignore pauses and have no retry budget.
    careless_operator_count: int = 0

    @property
    def has_fleets(self) -> bool:
        return bool(self.workload and self.workload.has_fleets and self.partition.uses_library)

    @property
    def sink_name(self) -> str | None:
        return self.workload.sink_name if self.workload else None


class RunStart(msgspec.Struct, frozen=True):
    """What turns a schedule's relative values into those on the wire."""

    marker: int = 0
    first_interval: int = 0
    time: float = 0.0
    unix_ms: int = 0


class Command(msgspec.Struct, frozen=True):
    phase: Phase
    start: RunStart | None = None
    has_slow_stops: bool = False


def issue_site_tokens(
    cluster_directory: Path, connection_keys: Iterable[int], has_fleets: bool = False
) -> dict[int, str]:
    """Return a token for each `site_key << 8 | region`, signed with the operators' keys."""
    alliance = load_alliance(cluster_directory)

    @functools.cache
    def load_key(operator_index: int) -> Ed25519PrivateKey:
        return load_signing_key(find_signing_key_path(cluster_directory, alliance, operator_index))

    @functools.cache
    def issue_once(operator_index: int, site_index: int, region_index: int) -> str:
        return issue_token(
            alliance,
            load_key(operator_index),
            operator_index=operator_index,
            role=TokenRole.FLEET if has_fleets else TokenRole.SITE,
            site_index=site_index,
            fleet_size=MAX_FLEET_SITE_COUNT * has_fleets,
            region_index=region_index,
            lifetime_seconds=_TOKEN_LIFETIME_SECONDS,
        )

    tokens = {}
    for key in connection_keys:
        operator_index, site_index = divmod(key >> 8, 1 << SITE_INDEX_BITS)
        first_site = site_index - site_index % MAX_FLEET_SITE_COUNT if has_fleets else site_index
        token = issue_once(operator_index, first_site, key & 255)
        tokens[key] = format_site_token(token, site_index) if has_fleets else token
    return tokens


def view_options(rows: Rows) -> Rows:
    """Return the bytes that are zero in a plain request."""
    return rows.view(np.uint8).reshape(-1, rows.itemsize)[:, _OPTION_BYTES]


def find_message_starts(rows: Rows, batch_size: int) -> Rows:
    """Return the first row of each message, and `len(rows)`.

    A message is up to `batch_size` consecutive rows with the same connection and send time.
    """
    indexes = np.arange(len(rows) + 1)
    if batch_size == 1:
        return indexes
    is_start = np.ones(len(indexes), np.bool_)
    is_start[1:-1] = (np.diff(rows["time"]) != 0) | (np.diff(compute_connection_keys(rows)) != 0)
    is_start |= (indexes - np.maximum.accumulate(indexes * is_start)) % batch_size == 0
    return indexes[is_start]


class Generator:
    """A subclass connects a site for each of `tokens`, and sends the chunks of `take_chunk`."""

    def __init__(self, plan: GeneratorPlan) -> None:
        self.plan = plan
        self.alliance = load_alliance(Path(plan.cluster_directory))
        self.start = RunStart()
        self.phase: Phase | None = None
        self._has_slow_stops = False
        topology, workload = self.alliance.topology, plan.workload
        sites = np.array(plan.partition.sites, np.int64)
        keys = compute_site_keys(sites, len(topology.operators)) << 8 | sites % len(
            topology.regions
        )
        self._schedules: Iterable[Rows]
        if workload is None:
            self._schedules = [np.fromfile(Path(plan.directory, "schedule"), REQUEST_DTYPE)]
            keys = np.union1d(keys, compute_connection_keys(self._schedules[0]))
        elif workload.mix is Mix.CONTENDED:
            schedules = ContendedMix(workload, topology, plan.partition).iterate_schedules()
            self._schedules = itertools.takewhile(lambda _: self.phase != "drain", schedules)
        else:
            generate_rows = generate_flood if plan.partition.is_flood else generate_schedule
            rows = generate_rows(workload, topology, plan.partition)
            self._schedules = np.split(rows, [np.count_nonzero(rows["action"] == Action.STORE)])
        prepared = map(_assign_kinds, self._schedules)
        # A finite schedule is prepared before the run.
        self._schedules = list(prepared) if isinstance(self._schedules, list) else prepared
        self.log = ExchangeLog(plan.batch_size * plan.partition.message_count)
        self.tokens = issue_site_tokens(
            Path(plan.cluster_directory), keys.tolist(), plan.has_fleets
        )
        self.status = GeneratorStatus(
            plan.partition.is_flood, len(keys), disconnected_count=len(keys)
        )
        self._chunks: Iterator[tuple[Rows, Rows]] | None = None

    @property
    def max_stop_seconds(self) -> float:
        """How long a site may keep running a revoked shift before it acknowledges."""
        if self.plan.workload is None or self.plan.workload.mix is not Mix.CONTENDED:
            return 0.0
        return 5.0 if self._has_slow_stops else 0.5

    def must_delay_stop(self, connection_key: int) -> bool:
        """Almost half of the sites run their revoked shifts until `has_slow_stops` is unset.

        A line that is released early then shows in a reading, however late that reading is taken.
        """
        # A prime modulus decorrelates this from the site's region and operator.
        return self._has_slow_stops and connection_key % 11 < 5

    def execute_command(self, command: Command) -> None:
        """Enter the command's phase. Repeating a command has no effect."""
        previous_phase, self.phase = self.phase, command.phase
        self._has_slow_stops = command.has_slow_stops
        if command.start is not None:
            self.start = command.start
            self._start_chunks(self._iterate_load())
        if command.phase == "verify" != previous_phase:
            self._start_chunks(_split_schedule(self._create_lookups(), _LOOKUP_BATCH_SIZE))
        elif command.phase == "exit":
            requests = self.log.get_requests()
            lags_seconds = requests["lag_seconds"][np.isin(requests["action"], TIMED_ACTIONS)]
            if len(lags_seconds):
                lags_ms = 1000 * np.percentile(lags_seconds.astype(float), (99, 100))
                self.status.lag_p99_ms, self.status.lag_max_ms = lags_ms.round(2).tolist()
            self.log.save(Path(self.plan.directory))

    def take_chunk(self) -> tuple[Rows, Rows] | None:
        """Log and return the next requests, with the bounds of their messages."""
        if self._chunks is None:
            return None
        if (chunk := next(self._chunks, None)) is None:
            self._chunks = None
            self.status.unresolved_count -= 1
        else:
            self.log.append_requests(chunk[0])
            self.status.unresolved_count += len(chunk[0])
        return chunk

    def log_acknowledgements(self, connection_keys: int | Rows, shift_ids: list[bytes]) -> Rows:
        """Record that sites have stopped the load of these shifts, and return the requests."""
        padding = bytes(REQUEST_DTYPE.itemsize - 16)
        rows = np.frombuffer(bytearray(padding.join([*shift_ids, b""])), REQUEST_DTYPE)
        rows["site_key"], rows["source"] = divmod(connection_keys, 256)
        rows["kind"], rows["action"] = Kind.ACKNOWLEDGE_REVOCATION, Action.ACKNOWLEDGE
        rows["time"] = time.monotonic()
        self.log.append_requests(rows)
        return rows

    def _start_chunks(self, chunks: Iterator[tuple[Rows, Rows]]) -> None:
        self.status.unresolved_count += self._chunks is None
        self._chunks = chunks

    def _iterate_load(self) -> Iterator[tuple[Rows, Rows]]:
        start, id_offset = self.start, np.uint64(self.start.unix_ms << 16)
        for schedule in self._schedules:
            is_stored = np.any(schedule["action"][:1] == Action.STORE)
            batch_size = max(self.plan.batch_size, STORE_BATCH_SIZE if is_stored else 1)
            for rows, starts in _split_schedule(schedule, batch_size):
                rows["time"] += start.time
                rows["start"] += start.first_interval
                rows["id_high"] += id_offset
                rows["replaced_id_high"] += id_offset * rows["replaced_marker"]
                rows["replaced_marker"] *= np.uint32(start.marker)
                rows["marker"] = start.marker
                yield _repeat_requests(rows) if self.phase == "storm" else (rows, starts)

    def _create_lookups(self) -> Rows:
        rows = self.log.get_requests()
        indexes = np.flatnonzero(np.isin(rows["action"], (Action.RESERVE, Action.STORE)))
        rows = select_rows(rows, np.random.default_rng().permutation(indexes)[:_LOOKUP_SAMPLE_SIZE])
        keys, ranks = np.unique(compute_connection_keys(rows), return_inverse=True)
        rows["time"] = time.monotonic() + _LOOKUP_SECONDS * ranks / max(len(keys), 1)
        rows["kind"], rows["action"], view_options(rows)[:] = Kind.LOOKUP, Action.LOOKUP, 0
        return select_rows(rows, np.argsort(ranks))


def _assign_kinds(rows: Rows) -> Rows:
    rows["kind"] = _KIND_BY_ACTION[rows["action"]]
    view_options(rows)[rows["kind"] != Kind.RESERVE.value] = 0
    return rows


def _split_schedule(rows: Rows, batch_size: int) -> Iterator[tuple[Rows, Rows]]:
    size = batch_size * max(1, min(_CHUNK_MESSAGE_COUNT, _MAX_CHUNK_ROW_COUNT // batch_size))
    for offset in range(0, len(rows), size):
        chunk = rows[offset : offset + size]
        yield chunk, find_message_starts(chunk, batch_size)


def _repeat_requests(rows: Rows) -> tuple[Rows, Rows]:
    copies = select_rows(rows, np.arange(len(rows)).repeat(_STORM_COPY_COUNT))
    copies["action"].reshape(-1, _STORM_COPY_COUNT)[:, 1:] = Action.DUPLICATE
    return copies, find_message_starts(copies, 1)
