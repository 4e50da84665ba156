"""A log entry as Python sees it (`entry_codec.py`), and the frame that regions exchange."""

import msgspec
from msgspec.structs import replace

from cerise.config.alliance import Alliance
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.reservations import MIN_VOTE_DELAY_BOUND_MS
from cerise.config.routes import Route, compute_routes
from cerise.config.sharing import SharingSettings
from cerise.config.topology import LAST_INTERFACE_COUNTER, Interface
from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.control import Excess, LineChange
from cerise.protocol.records import (
    REQUEST_DTYPE,
)
from cerise.reservations.entry.layout import count_operations
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
)

# An entry or snapshot has the cluster version of its log. This is the newest.
FORMAT_VERSION = MAX_CLUSTER_VERSION
READ_TIMESTAMP_SIZE = 8


class Configuration(msgspec.Struct, frozen=True, array_like=True):
    """What decisions need from the manifest. It enters the log, so that replicas agree on it."""

    revision: int = -1
    # (source region, destination region, initial limit in kW) of every line direction.
    directions: tuple[tuple[int, int, int], ...] = ()
    # The routes from this region, by destination.
    routes: tuple[tuple[Route, ...], ...] = ()
    admission_window_seconds: int = 0
    refusal_retention_seconds: int = 0
    retention_seconds: int = 0
    sharing: SharingSettings = SharingSettings()
    # These keep their defaults before version 6, since not every replica would store them.
    # By region, the epoch below which its groups are replaced.
    epochs: tuple[int, ...] = ()
    max_vote_delay_ms: int = MIN_VOTE_DELAY_BOUND_MS
    interfaces: tuple[Interface, ...] = ()
    # From version 7. Their sinks take no shift.
    inactive_operator_indexes: tuple[int, ...] = ()

    def list_interfaces(self, region: int) -> dict[int, Interface]:
        """Return the interfaces that `region` books, by counter."""
        return {
            LAST_INTERFACE_COUNTER - index: interface
            for index, interface in enumerate(self.interfaces)
            if interface.region_index == region
        }

    def is_import(self, interface: Interface) -> bool:
        return self.directions[interface.directions[0]][0] != interface.region_index


def create_configuration(alliance: Alliance, region: int) -> Configuration:
    topology = alliance.topology
    configuration = Configuration(
        alliance.revision,
        tuple(
            (item.source, item.destination, item.limit_kw) for item in topology.list_directions()
        ),
        tuple(compute_routes(topology, region)),
        topology.reservations.admission_window_seconds,
        topology.reservations.refusal_retention_seconds,
        topology.reservations.retention_seconds,
        topology.sharing,
    )
    if applies_version_7_rules(alliance.active_version):
        indexes = tuple(index for index, each in enumerate(topology.operators) if not each.active)
        configuration = replace(configuration, inactive_operator_indexes=indexes)
    return replace(
        configuration,
        epochs=tuple(map(alliance.get_region_epoch, range(len(topology.regions)))),
        max_vote_delay_ms=topology.reservations.max_vote_delay_ms,
        interfaces=topology.interfaces,
    )


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive committed messages of `sender`, possibly none, and its stream positions."""

    sender: int
    # The group epochs of the sender and, as the sender knows it, the receiver. A stream restarts
    # when either rises.
    epochs: tuple[int, int]
    # How many of the receiver's messages the sender has committed.
    received_sequence: int
    # How many of its own messages the sender has dropped as acknowledged.
    trimmed_sequence: int
    first_sequence: int
    # The running hash after the last of `messages`.
    running_hash: int
    messages: memoryview
    # Like `received_sequence`, but it stops at the first deferred message, which a reset would
    # drop. Only cluster version 6 reads it.
    applied_sequence: int = 0

    @property
    def end_sequence(self) -> int:
        return self.first_sequence + len(self.messages) // MESSAGE_DTYPE.itemsize

    def exceeds_positions(self, next_sequence: int, received_sequence: int) -> bool:
        """Return whether the sender has seen more than a receiver with these positions holds."""
        return self.received_sequence > next_sequence or self.trimmed_sequence > received_sequence

    def get_messages_from(self, sequence: int) -> memoryview:
        return self.messages[(sequence - self.first_sequence) * MESSAGE_DTYPE.itemsize :]


class LeaderCommand(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The leader's own operations of one Kind, as keys, messages or a usage correction."""

    kind: int
    # The shifts' source or, for a resend, the peer.
    region: int
    keys: memoryview
    # For a resend, the (peer, own) epochs of the stream that it belongs to.
    epochs: tuple[int, int] | None = None
    # For a resend of shifts, the key before which earlier commands have resent all of them.
    # It changes no decision, so a release that ignores it applies the entry alike.
    page_key: tuple[int, int, int, int] | None = None


class Resumption(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Deferred messages of `peer`, in the order in which they are to be applied."""

    peer: int
    epochs: tuple[int, int]
    sequences: list[int]


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One log entry. Its fields are applied in order."""

    format_version: int
    epoch: int
    configuration: Configuration | None
    # A hint: one bit for each region that new shifts should not be sent to.
    unreachable_mask: int
    chunks: list[Chunk]
    commands: list[LeaderCommand]
    changes: list[LineChange]
    requests: memoryview
    # The hints of other regions, for this and later batches' flexible requests. In
    # version 3, each is the free kW in every ring position, as little-endian int32.
    hints: dict[int, bytes] = {}
    # Empty, or a timestamp in 8 bytes and the sealed rows that the leader has read as of that
    # timestamp.
    stored_rows: memoryview = memoryview(b"")
    # By peer, the sequences of the messages in its chunk that wait for their rows (`deferral.py`).
    deferred_sequences: dict[int, list[int]] = {}
    # Messages that earlier entries deferred. They are applied before `chunks`.
    resumptions: list[Resumption] = []
    # True in a leader's first batch, which may inherit undecided holds (`legacy/inheritance.py`).
    starts_term: bool = False
    # Changes that the leader answers as invalid.
    invalid_changes: list[LineChange] = []
    # The leader's commit index when it proposed this entry, or 0 before cluster version 5. A forced
    # recovery drops the entries after the last one recorded.
    commit_index: int = 0
    # From cluster version 5, whether a peer's frame contradicts this log. It halts all
    # streams before `chunks`.
    is_rolled_back: bool = False
    # From cluster version 6, the regions that may be witnesses, nearest first.
    responsive_peers: bytes = b""
    # From cluster version 7, refusals and invalid changes from before it, to become tombstones.
    old_refusals: list[tuple[LineChange, Excess]] = []

    def count_operations(self) -> int:
        """Return a bound on the batch's new live rows, revocations and messages to one peer."""
        record_count = len(self.requests) // REQUEST_DTYPE.itemsize + bool(self.changes)
        for chunk in self.chunks:
            record_count += len(chunk.messages) // MESSAGE_DTYPE.itemsize
        for resumption in self.resumptions:
            record_count += len(resumption.sequences)
        for command in self.commands:
            record_count += len(command.keys) // KEY_DTYPE.itemsize
        return count_operations(record_count, len(self.stored_rows) // ROW_DTYPE.itemsize)


encode_message = msgspec.msgpack.Encoder().encode
