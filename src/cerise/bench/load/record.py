"""What clients sent and got back. The layouts and codes follow docs/site-protocol.md.

Times are seconds of the checking machine's monotonic clock, which all its processes share.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntEnum, IntFlag
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.bench.resources import RoleUsage
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.protocol.codes import SINK_REQUEST_MARK
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 2
ROUTE_PADDING = 255
# The reason of a rejection by the site itself, which reached no gateway before its timeout.
NO_GATEWAY = 255
# The kinds of fault that end with the recovery of `Fault.regions[0]`.
PROMOTION_KINDS = ("promote-standby", "promote-and-kill")
REGION_LOSS_KINDS = ("destroy-region", "forced-recovery", *PROMOTION_KINDS)

Rows = NDArray[Any]


class Action(IntEnum):
    """Why a request was sent. RETRY repeats a reservation."""

    RESERVE = 0
    CANCEL = 1
    RETRY = 2
    LOOKUP = 3
    ACKNOWLEDGE = 4
    DUPLICATE = 5
    TIMED_LOOKUP = 6
    # A reservation that fills the store before the run starts.
    STORE = 7


TIMED_ACTIONS = (Action.RESERVE, Action.CANCEL, Action.RETRY, Action.TIMED_LOOKUP)


class Origin(IntFlag):
    """Where an answer was observed."""

    GATEWAY = 1
    # The failover logic gave it to the site as the result of the request.
    RESULT = 2
    # The site is an AsyncClient, whose traffic is not recorded.
    LIBRARY = 4


def _create_dtype(size: int, fields: dict[str, tuple[Any, int]]) -> np.dtype[Any]:
    formats, offsets = zip(*fields.values(), strict=True)
    return np.dtype(
        {"names": list(fields), "formats": formats, "offsets": offsets, "itemsize": size}
    )


# The low half of each ID is the run's marker and a shift number, so the number indexes arrays.
_SHIFT_FIELDS: dict[str, tuple[Any, int]] = {
    "id_high": ("<u8", 0),
    "number": ("<u4", 8),
    "marker": ("<u4", 12),
    "power_kw": ("<u4", 20),
    "start": ("<i4", 24),
    "interval_count": ("<u2", 28),
    "destination": ("u1", 31),
}
_STATE_FIELDS = _SHIFT_FIELDS | {
    "site_key": ("<u4", 16),
    "tag": ("<u4", 32),
    "reason": ("u1", 37),
    "route": (("u1", 10), 38),
    "status": ("u1", 48),
    "source": ("u1", 49),
    "limiting_direction": ("u1", 51),
    "limiting_interval": ("<u4", 52),
    "free_kw": ("<u4", 56),
    "sink_number": ("<u2", 60),
    "validation_error": ("u1", 62),
    "revision": ("u1", 63),
}
# A flexible request, whose first 32 bytes are a plain one, and its circumstances. `time` is the
# scheduled send time, and `copy_count` how often the site wrote it to a connection. `lag_seconds`
# is how late the generator sent it, and is zero until the log is saved.
REQUEST_DTYPE = _create_dtype(
    88,
    _SHIFT_FIELDS
    | {
        "tag": ("<u4", 16),
        "kind": ("u1", 30),
        "lag_seconds": ("<f4", 32),
        "max_delay": ("<i2", 38),
        "min_power_kw": ("<u4", 40),
        "alternative_count": ("u1", 44),
        "alternatives": (("u1", 3), 45),
        "replaced_id_high": ("<u8", 48),
        "replaced_number": ("<u4", 56),
        "replaced_marker": ("<u4", 60),
        "time": ("<f8", 64),
        "request_index": ("<i8", 72),
        "site_key": ("<u4", 80),
        "source": ("u1", 84),
        "action": ("u1", 85),
        "copy_count": ("<u2", 86),
    },
)
# An answer as received. `request` indexes the requests, and is -1 for a pushed revocation.
RESPONSE_DTYPE = _create_dtype(
    80, _STATE_FIELDS | {"time": ("<f8", 64), "request": ("<i4", 72), "origin": ("u1", 76)}
)
STORED_DTYPE = _create_dtype(
    80, _STATE_FIELDS | {"decided_timestamp": ("<u8", 64), "ended_timestamp": ("<u8", 72)}
)


class Fault(msgspec.Struct, frozen=True):
    """A fault from its injection to its repair. `regions` are those whose nodes it touches."""

    kind: str
    start: float
    end: float
    target: str = ""
    regions: tuple[int, ...] = ()


class LineUpdate(msgspec.Struct):
    """One change of a counter. `value` is kW, 1 for closed, or -1 for no quota."""

    kind: Literal["limit", "closure", "quota"]
    direction: int
    start: int
    interval_count: int
    value: int
    operator_index: int = 0
    sent_time: float = 0.0
    status: str = "unknown"
    # The value that a read after the answer returned.
    observed_value: int | None = None
    # When the control room first saw that the change was in force.
    in_force_time: float | None = None
    # The values that reads after recoveries of its region returned, while it was the latest change.
    recovered_values: list[int] = []
    # A cap is sent as a schedule, and revokes nothing.
    is_cap: bool = False
    # When the control room learned that other regions store the cap.
    stored_time: float | None = None
    # Whether a read showed only some of the schedule's steps.
    was_incomplete: bool = False


class Attestation(msgspec.Struct):
    """An owner's call that frees its direction of all revoked shifts of one operator."""

    direction: int
    operator_index: int
    sent_time: float
    # None until the response arrives.
    response_time: float | None = None
    status: str = "unknown"
    # How many later revocations a `pending` result lists, once it has freed all earlier ones.
    uncovered_count: int = 0


class LineReading(msgspec.Struct, frozen=True):
    """The booked and held power of a direction, in the intervals from `start`."""

    direction: int
    start: int
    sent_time: float
    response_time: float
    reserved_kw: list[int]


class LineState(msgspec.Struct, frozen=True):
    """Tables indexed by `[direction][interval - first_interval]`."""

    first_interval: int
    limit_kw: list[list[int]]
    booked_kw: list[list[int]]
    held_kw: list[list[int]]


class SinkReading(msgspec.Struct, frozen=True):
    """What operator `reader_index` exported about one site's use of the sink in `region`."""

    region: int
    reader_index: int
    site_key: int
    energy_mwh: float
    amount: float


class GeneratorStatus(msgspec.Struct):
    """The counters of one load generator."""

    is_flood: bool = False
    connection_count: int = 0
    disconnected_count: int = 0
    connect_error: str = ""
    # Requests without a final answer, and 1 more while the schedule has further requests.
    unresolved_count: int = 0
    # Connections that closed with unanswered requests.
    disconnect_count: int = 0
    # Requests that were also sent to a second gateway, because the first was silent.
    repeat_count: int = 0
    # How long after its scheduled time a message was sent.
    lag_p99_ms: float = 0.0
    lag_max_ms: float = 0.0
    reconnect_seconds: float = 0.0
    # The frames that bypassed their sessions, and the writes that carried them.
    direct_frame_count: int = 0
    direct_write_count: int = 0


class MachineSteal(msgspec.Struct):
    """The mean number of cores that a machine's host withheld. None if it is unknown."""

    name: str
    cores: float | None = None
    # The regions with a server on it. A machine that sends load has none.
    regions: set[int] = set()


class RoundObservation(msgspec.Struct):
    """Every distinct value that any source reported for one round."""

    outcomes: set[str] = set()
    contributor_lists: set[tuple[int, ...]] = set()
    training_digests: set[str] = set()
    inference_digests: set[str] = set()
    parent_digests: set[str] = set()
    valid_signature_counts: set[int] = set()
    # The contributor count whenever a partial decryption had been released.
    decrypted_sum_sizes: set[int] = set()
    # The digest of the model that the contributors' plaintext updates give.
    recomputed_digest: str | None = None


class ModelUse(msgspec.Struct, frozen=True, array_like=True):
    """A site's choice of model. `version` is None for the local policy."""

    site: int
    current_round: int
    version: int | None


class BudgetReading(msgspec.Struct, frozen=True):
    """Both are None if privacy is off."""

    epsilon: float | None
    epsilon_spent: float | None


class ModelRecord(msgspec.Struct):
    rounds: dict[int, RoundObservation] = {}
    uses: list[ModelUse] = []
    # By operator: before each loss of its disk, and after the run.
    budgets: dict[str, list[BudgetReading]] = {}


class Observations(msgspec.Struct, kw_only=True):
    """The part of a record that is not an array."""

    format_version: int = FORMAT_VERSION
    topology: Topology
    # The cluster version whose promises are checked. A record of release 0.4.0 has none.
    active_version: int = 5
    marker: int
    # The name of the run's sink in each region.
    sink_name: str | None = None
    # Interval 0 of the workload.
    first_interval: int
    # Unix time less monotonic time.
    unix_offset_seconds: float
    initial_lines: LineState
    # None unless the record has every shift of these intervals.
    final_lines: LineState | None = None
    start: float = 0.0
    end: float = 0.0
    shard_indexes: list[int] = []
    shard_count: int = 1
    # The requests come from a user's trace, so some may be invalid.
    is_trace: bool = False
    # The requests of this site are checked like all others, but timed apart.
    flood_site_key: int | None = None
    generators: list[GeneratorStatus] = []
    usage_by_role: dict[str, RoleUsage] = {}
    steal_times: list[MachineSteal] = []
    # When the leader of the busiest region began to write a snapshot.
    snapshot_times: list[float] = []
    # In seconds from `start`.
    burst_period: tuple[float, float] | None = None
    # Further entries of the report.
    details: dict[str, Any] = {}
    faults: list[Fault] = []
    # Whether replicas may have been restarted although `faults` is empty.
    has_unrecorded_faults: bool = False
    line_updates: list[LineUpdate] = []
    attestations: list[Attestation] = []
    line_readings: list[LineReading] = []
    # The shift number of each attestation event in the feeds of `events_by_operator`.
    attested_numbers: list[int] = []
    # The shift number of each other event, and whether it is an acceptance.
    events_by_operator: dict[int, list[tuple[int, bool]]] = {}
    # The shifts that another region listed as accepted while their source's log was lost.
    peer_accepted_numbers: set[int] = set()
    # The shifts that `cerise region recover` listed as accepted by the recovery.
    recovery_accepted_numbers: list[int] = []
    # The shifts that regions exported just before they were destroyed, as STORED_DTYPE rows.
    exports: list[bytes] = []
    # By operator and by line direction, the settlement total from `first_settled_interval` on.
    settled_mwh: list[float] = []
    settled_mwh_by_direction: list[float] = []
    first_settled_interval: int = 0
    sink_settlements: list[SinkReading] = []
    models: ModelRecord = msgspec.field(default_factory=ModelRecord)
    # By replica, the `compute_booking_digest` of its disk after the run.
    disk_digests: dict[str, str] = {}
    # What did not recover after the faults were healed, or stopped without a cause.
    recovery_failures: list[str] = []


@dataclass
class Record:
    """A run. `stored` has the shifts that the source regions list after it, if they were read."""

    observations: Observations
    requests: Rows
    responses: Rows
    stored: Rows | None = None
    # For each crash of all replicas: the time, and by region the numbers on a majority of disks.
    disk_audits: list[tuple[float, list[Rows]]] = field(default_factory=list)


def create_marker(seed: float | None = None) -> int:
    """Return 32 bits that identify a run's shift IDs. The two highest are the UUID's variant."""
    return 0b10 << 30 | random.Random(seed).getrandbits(30)


def mark_sink_requests(requests: Rows) -> Rows:
    """Return which of `requests` have a sink's name in the bytes of the alternatives."""
    return np.asarray(requests["alternative_count"] >= SINK_REQUEST_MARK)


def compute_connection_keys(rows: Rows) -> Rows:
    """Return `site_key << 8 | source`: a site has one session for each source region."""
    return np.asarray(rows["site_key"].astype(np.int64) << 8 | rows["source"])


def get_row_bytes(rows: Rows) -> NDArray[np.void]:
    """Return a view that NumPy copies whole instead of field by field."""
    return rows.view(f"V{rows.itemsize}")


def select_rows(rows: Rows, selection: Rows) -> Rows:
    return get_row_bytes(rows)[selection].view(rows.dtype)


def concatenate_rows(parts: Sequence[Rows], dtype: np.dtype[Any]) -> Rows:
    return np.concatenate([get_row_bytes(part) for part in [np.empty(0, dtype), *parts]]).view(
        dtype
    )


def join_exchanges(parts: Sequence[tuple[Rows, Rows]]) -> tuple[Rows, Rows]:
    """Concatenate pairs of requests and answers, and renumber the answers' `request`."""
    offset = 0
    for requests, responses in parts:
        responses["request"] += np.int32(offset) * (responses["request"] >= 0)
        offset += len(requests)
    return (
        concatenate_rows([requests for requests, _ in parts], REQUEST_DTYPE),
        concatenate_rows([responses for _, responses in parts], RESPONSE_DTYPE),
    )


def read_exchanges(directory: Path) -> tuple[Rows, Rows]:
    return (
        np.fromfile(directory / "requests", REQUEST_DTYPE),
        np.fromfile(directory / "answers", RESPONSE_DTYPE),
    )


def save_record(record: Record, directory: Path) -> None:
    (directory / "observations.json").write_bytes(msgspec.json.encode(record.observations))
    rows_by_name = {
        "requests": record.requests,
        "answers": record.responses,
        "stored": record.stored,
    }
    for name, rows in rows_by_name.items():
        if rows is not None:
            get_row_bytes(rows).tofile(directory / name)
    arrays: dict[str, Any] = {
        f"{index}-{region}": numbers
        for index, (_, regions) in enumerate(record.disk_audits)
        for region, numbers in enumerate(regions)
    }
    np.savez(directory / "audits.npz", times=[time for time, _ in record.disk_audits], **arrays)


def load_record(directory: Path) -> Record:
    path = directory / "observations.json"
    if not path.exists():
        raise InputError(f"{directory} holds no record; pass a directory of --record or --keep")
    observations = decode_versioned_json(path.read_bytes(), path, Observations, FORMAT_VERSION)
    record = Record(observations, *read_exchanges(directory))
    if (directory / "stored").exists():
        record.stored = np.fromfile(directory / "stored", STORED_DTYPE)
    regions = range(len(observations.topology.regions))
    with np.load(directory / "audits.npz") as arrays:
        record.disk_audits = [
            (float(time), [arrays[f"{index}-{region}"] for region in regions])
            for index, time in enumerate(arrays["times"])
        ]
    return record


def load_timeline(path: Path, observations: Observations) -> None:
    """Replace `observations.faults` by those of a JSON file, whose times are Unix seconds."""
    try:
        faults = msgspec.json.decode(path.read_bytes(), type=list[Fault])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}; see docs/faults.md") from None
    offset = observations.unix_offset_seconds
    observations.faults = [
        msgspec.structs.replace(fault, start=fault.start - offset, end=fault.end - offset)
        for fault in faults
    ]
