"""The payload of a log entry, and the frame that regions exchange. Both are MessagePack arrays."""

import msgspec

from cerise.config.alliance import Alliance
from cerise.config.routes import Route, compute_routes
from cerise.errors import CeriseError
from cerise.protocol.control import LineChange
from cerise.protocol.records import OPERATION_DTYPE

FORMAT_VERSION = 2
# Kind 32 carried the messages of version 1.
STREAM_FRAME_KIND = 33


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


def create_configuration(alliance: Alliance, region: int) -> Configuration:
    topology = alliance.topology
    return Configuration(
        alliance.revision,
        tuple(
            (item.source, item.destination, item.limit_kw) for item in topology.list_directions()
        ),
        tuple(compute_routes(topology, region)),
        topology.reservations.admission_window_seconds,
        topology.reservations.refusal_retention_seconds,
        topology.reservations.retention_seconds,
    )


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive committed messages of `sender`, possibly none, and its stream positions."""

    sender: int
    # The group epochs of the sender and, as the sender knows it, the receiver. A stream restarts
    # when either rises.
    epochs: tuple[int, int]
    # How many of the receiver's messages the sender has applied.
    received_sequence: int
    # How many of its own messages the sender has dropped as acknowledged.
    trimmed_sequence: int
    first_sequence: int
    # The running hash after the last of `messages`.
    running_hash: int
    messages: memoryview

    @property
    def end_sequence(self) -> int:
        return self.first_sequence + len(self.messages) // OPERATION_DTYPE.itemsize

    def get_messages_from(self, sequence: int) -> memoryview:
        return self.messages[(sequence - self.first_sequence) * OPERATION_DTYPE.itemsize :]


class StreamFrame(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """From a region's leader to the replicas of another region."""

    term: int
    chunk: Chunk
    # A routing hint: by direction, the free kW in each ring position as little-endian int32.
    free_kw: dict[int, bytes] | None = None


class Directive(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The leader's own operations of one Kind, as keys in OPERATION_DTYPE records."""

    kind: int
    # The shifts' source or, for a resend, the peer.
    region: int
    keys: memoryview
    # For a resend, the (peer, own) epochs of the stream that it belongs to.
    epochs: tuple[int, int] | None = None


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One log entry. Its fields are applied in order."""

    format_version: int
    epoch: int
    configuration: Configuration | None
    # A hint: one bit for each region that new shifts should not be sent to.
    unreachable_mask: int
    chunks: list[Chunk]
    directives: list[Directive]
    changes: list[LineChange]
    requests: memoryview

    def count_operations(self) -> int:
        byte_count = len(self.requests)
        for chunk in self.chunks:
            byte_count += len(chunk.messages)
        for directive in self.directives:
            byte_count += len(directive.keys)
        return byte_count // OPERATION_DTYPE.itemsize


class _VersionPrefix(msgspec.Struct, array_like=True):
    format_version: int


encode_message = msgspec.msgpack.Encoder().encode
decode_stream_frame = msgspec.msgpack.Decoder(StreamFrame).decode
_decode_batch = msgspec.msgpack.Decoder(Batch).decode


def check_format_version(data: bytes, description: str) -> None:
    """Refuse an encoded array whose first element is not a version that this release reads."""
    version = msgspec.msgpack.decode(data, type=_VersionPrefix).format_version
    if not 1 <= version <= FORMAT_VERSION:
        # Not a StorageError, which would have the data replaced as damaged.
        raise CeriseError(
            f"{description} has format_version={version}, and this release reads "
            f"1 to {FORMAT_VERSION}; upgrade cerise"
        )


def decode_batch(payload: bytes) -> Batch:
    check_format_version(payload, "a log entry")
    return _decode_batch(payload)
