"""The progress of the leader's curtailments, from which its successor continues.

A checkpoint is a command of the log that changes no replicated state. Snapshots omit it, because
selecting the victims again costs only time.
"""

import zlib
from collections.abc import Container, Sequence

import msgspec

from cerise.protocol.codes import Kind
from cerise.protocol.control import LimitSetting, LineChange
from cerise.reservations.state.batch import LeaderCommand

# The `kind` of a LeaderCommand from cluster version 7, which no kernel applies. Its `region` is 0.
CHECKPOINT_KIND = 255
# The commands whose `keys` are MessagePack data.
ENCODED_KINDS = (Kind.CORRECT_USAGE, CHECKPOINT_KIND)
_COUNTER_SIZE = 4
_MAX_CHECKPOINT_SIZE = 1 << 18


class SpanRecord(msgspec.Struct, frozen=True, array_like=True):
    """A `_Span` of `leader/curtailment.py`. The intervals are uint16 offsets from the first."""

    min_id_time_ms: int
    max_id_time_ms: int
    after_timestamp: int
    intervals: bytes
    excluded_intervals: bytes
    min_rank: int


class ProofRecord(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """At most `retained_kw` remain of the shifts in `pivot` from `end_time_ms` on."""

    pivot: int
    end_time_ms: int
    retained_kw: int


class ScanRecord(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """What the last pass of a VictimScan needs, and its position. Arrays are little-endian."""

    timestamp: int
    intervals: bytes
    cutoff_ranks: bytes
    spared_keys: bytes
    undecided_victims: bytes
    spans: list[SpanRecord]
    # The band and the span before which all victims are in earlier commands.
    position: tuple[int, int]


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    """`is_exceeded` and `thresholds_kw` start at `first_interval`, as of the scan's creation."""

    epoch: int
    first_interval: int
    is_exceeded: bytes
    thresholds_kw: bytes
    scan: ProofRecord | ScanRecord


def create_checkpoint_commands(counter: int, checkpoint: Checkpoint) -> list[LeaderCommand]:
    """Return one command, or none if it would delay its entry."""
    data = zlib.compress(msgspec.msgpack.encode(checkpoint), 1)
    payload = memoryview(counter.to_bytes(_COUNTER_SIZE, "little") + data)
    return [LeaderCommand(CHECKPOINT_KIND, 0, payload)] * (len(data) <= _MAX_CHECKPOINT_SIZE)


class Checkpoints:
    """The latest one of each counter whose limits have not changed since."""

    def __init__(self) -> None:
        self._data_by_counter: dict[int, bytes] = {}

    def apply_command(self, command: LeaderCommand) -> None:
        counter = int.from_bytes(command.keys[:_COUNTER_SIZE], "little")
        self._data_by_counter[counter] = bytes(command.keys[_COUNTER_SIZE:])

    def apply_changes(self, changes: Sequence[LineChange], recorded_ids: Container[str]) -> None:
        for change in changes:
            if isinstance(change, LimitSetting) and change.change_id not in recorded_ids:
                self._data_by_counter.pop(change.direction, None)

    def take_checkpoint(self, counter: int) -> Checkpoint | None:
        if (data := self._data_by_counter.pop(counter, None)) is None:
            return None
        return msgspec.msgpack.decode(zlib.decompress(data), type=Checkpoint)
