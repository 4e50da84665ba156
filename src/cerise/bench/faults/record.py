"""What clients sent and got back. The layouts and codes follow docs/site-protocol.md.

Times are seconds of the checking machine's monotonic clock, which all its processes share.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
# A run books this many intervals. Large shifts and limit changes compete for the first few.
WINDOW_INTERVAL_COUNT = 48
CONTENDED_INTERVAL_COUNT = 4
ROUTE_PADDING = 255

Rows = NDArray[Any]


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
    "start": ("<u4", 24),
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
    "revision": ("u1", 63),
}
# A request as sent, and its circumstances. `is_sent` is 0 if the site had no connection.
REQUEST_DTYPE = _create_dtype(
    48,
    _SHIFT_FIELDS
    | {
        "tag": ("<u4", 16),
        "kind": ("u1", 30),
        "time": ("<f8", 32),
        "site_key": ("<u4", 40),
        "source": ("u1", 44),
        "is_sent": ("u1", 45),
        "is_retry": ("u1", 46),
    },
)
# An answer as received. `request` indexes the requests, and is -1 for a pushed revocation.
ANSWER_DTYPE = _create_dtype(80, _STATE_FIELDS | {"time": ("<f8", 64), "request": ("<i8", 72)})
STORED_DTYPE = _create_dtype(80, _STATE_FIELDS)


class Fault(msgspec.Struct, frozen=True):
    """A fault from its injection to its repair. `regions` are those whose nodes it touches."""

    kind: str
    start: float
    end: float
    target: str = ""
    regions: tuple[int, ...] = ()


class LimitUpdate(msgspec.Struct):
    """One change of a direction's limit in the contended intervals."""

    direction: int
    limit_kw: int
    sent_time: float
    status: str = "unknown"
    # The limit that a read after the answer returned.
    observed_limit_kw: int | None = None
    # When the control room first saw that the limit was in force.
    in_force_time: float | None = None


class LineTotals(msgspec.Struct, frozen=True):
    """One direction, with a value for each interval of the run's window."""

    limit_kw: list[int]
    booked_kw: list[int]
    held_kw: list[int]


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


class ModelRecord(msgspec.Struct):
    rounds: dict[int, RoundObservation] = {}
    uses: list[ModelUse] = []


class Observations(msgspec.Struct, kw_only=True):
    """The part of a record that is not an array."""

    format_version: int = FORMAT_VERSION
    topology: Topology
    marker: int
    first_interval: int
    # Unix time less monotonic time.
    unix_offset_seconds: float
    start: float = 0.0
    end: float = 0.0
    # How far the load fell behind its schedule at most.
    generator_lag_ms: float = 0.0
    faults: list[Fault] = []
    limit_updates: list[LimitUpdate] = []
    initial_lines: list[LineTotals] = []
    final_lines: list[LineTotals] = []
    models: ModelRecord = msgspec.field(default_factory=ModelRecord)
    # By replica, the `compute_booking_digest` of its disk after the run.
    disk_digests: dict[str, str] = {}
    # What did not recover after the faults were healed, or stopped without a cause.
    recovery_failures: list[str] = []


@dataclass
class Record:
    """A run. `stored` has the shifts that the source regions list after it."""

    observations: Observations
    requests: Rows
    answers: Rows
    stored: Rows
    # For each crash of all replicas: the time, and by region the numbers on a majority of disks.
    disk_audits: list[tuple[float, list[Rows]]]


def get_row_bytes(rows: Rows) -> NDArray[np.void]:
    """Return a view that NumPy copies whole instead of field by field."""
    return rows.view(f"V{rows.itemsize}")


def select_rows(rows: Rows, selection: Rows) -> Rows:
    return get_row_bytes(rows)[selection].view(rows.dtype)


def concatenate_rows(parts: list[Rows], dtype: np.dtype[Any]) -> Rows:
    return np.concatenate([get_row_bytes(part) for part in [np.empty(0, dtype), *parts]]).view(
        dtype
    )


def save_record(record: Record, directory: Path) -> None:
    (directory / "observations.json").write_bytes(msgspec.json.encode(record.observations))
    for name in ("requests", "answers", "stored"):
        get_row_bytes(getattr(record, name)).tofile(directory / name)
    arrays: dict[str, Any] = {
        f"{index}-{region}": numbers
        for index, (_, regions) in enumerate(record.disk_audits)
        for region, numbers in enumerate(regions)
    }
    np.savez(directory / "audits.npz", times=[time for time, _ in record.disk_audits], **arrays)


def load_record(directory: Path) -> Record:
    path = directory / "observations.json"
    if not path.exists():
        raise InputError(f"{directory} holds no record; pass the --record directory of a run")
    observations = decode_versioned_json(path.read_bytes(), path, Observations, FORMAT_VERSION)
    regions = range(len(observations.topology.regions))
    with np.load(directory / "audits.npz") as arrays:
        audits = [
            (float(time), [arrays[f"{index}-{region}"] for region in regions])
            for index, time in enumerate(arrays["times"])
        ]
    return Record(
        observations,
        np.fromfile(directory / "requests", REQUEST_DTYPE),
        np.fromfile(directory / "answers", ANSWER_DTYPE),
        np.fromfile(directory / "stored", STORED_DTYPE),
        audits,
    )
