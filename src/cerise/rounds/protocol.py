"""The calls that aggregators answer. Requests and results are MessagePack."""

from typing import Annotated, Literal

import msgspec

from cerise.rounds.certificates import ChunkDigests, Count, Digest
from cerise.rounds.log.commands import ClientCommand
from cerise.rounds.log.state import RETAINED_SUMMARY_COUNT, ActiveRound
from cerise.rounds.signing import Certificate, Signed

# The transport's call method. An incompatible protocol version takes the next number.
METHOD = 64
MAX_CHUNK_SIZE = 4 << 20
CHUNK_PREFIX_SIZE = 128
MAX_COMMAND_SIZE = 512 << 10


class Bucket(msgspec.Struct, frozen=True):
    """Chunks with one lifetime. Ciphertexts are deleted when their round finishes."""

    round_number: Count
    kind: Literal["ciphertext", "model"]

    @property
    def copy_count(self) -> int:
        """How many aggregators must store a chunk before it counts."""
        return 2 if self.kind == "ciphertext" else 3


class ChunkInfo(msgspec.Struct, frozen=True, array_like=True):
    """A stored chunk. Of a ciphertext, `prefix` is the first CHUNK_PREFIX_SIZE bytes."""

    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNK_SIZE)]
    prefix: bytes


class View(msgspec.Struct, frozen=True):
    """What an operator needs of the log at `version`. Operators trust only its signatures."""

    version: int = -1
    active: ActiveRound | None = None
    latest_certificate: Certificate | None = None
    challenges: dict[int, bytes] = {}
    attestations: dict[int, Signed] = {}
    last_learned_round: Count | None = None
    # From cluster version 7: for each retained model, whether the leader has found all its chunks.
    is_stored_by_round: dict[int, bool] = {}


class _Call(msgspec.Struct, frozen=True, tag=True):
    """Base of all calls."""


class Watch(_Call, frozen=True):
    """Leader. Returns the View once its version differs from `version`, or after a while.

    With a negative `version` it is linearizable.
    """

    version: int


class Submit(_Call, frozen=True):
    """Leader. Commits a command. Returns the reason for a refusal, or None."""

    command: ClientCommand


class ExchangeKeyMessage(_Call, frozen=True):
    """Leader. Relays one request of key generation. Returns the reply as bytes."""

    request: bytes


class RotateKey(_Call, frozen=True):
    """Leader. Starts a key generation unless an epoch above `epoch` is activated. Returns None."""

    epoch: Count


class ListRounds(_Call, frozen=True):
    """Leader, linearizable. Returns RoundReport."""

    limit: Annotated[int, msgspec.Meta(ge=0, le=RETAINED_SUMMARY_COUNT + 1)]


class GetCertificate(_Call, frozen=True):
    """Leader, linearizable. Returns the Certificate of a retained model, or None."""

    round_number: Count | None


class GetLedger(_Call, frozen=True):
    """Leader, linearizable. Returns the caller's encrypted site ledger, or empty bytes."""


class ReportModel(_Call, frozen=True):
    """Leader, from cluster version 5. Reports a publication that the log lacks. Returns None."""

    certificate: Certificate


class PutChunk(_Call, frozen=True):
    """Stores a chunk of the active round or of a retained model. Returns None."""

    bucket: Bucket
    digest: Digest
    data: memoryview


class GetChunk(_Call, frozen=True):
    """Returns the bytes of a chunk that this aggregator stores."""

    bucket: Bucket
    digest: Digest


class InspectChunks(_Call, frozen=True):
    """Returns a list with the ChunkInfo of each chunk, or None where this aggregator lacks it."""

    bucket: Bucket
    digests: ChunkDigests


class ClaimChunks(_Call, frozen=True):
    """Returns a list of a few of `digests` that are missing here and that nobody is uploading."""

    bucket: Bucket
    digests: ChunkDigests


class GetBodySum(_Call, frozen=True):
    """Returns the sum of one body chunk over the whole sealed manifest, as bytes."""

    round_number: Count
    manifest_digest: Digest
    chunk_index: Count


Call = (
    Watch
    | Submit
    | ExchangeKeyMessage
    | RotateKey
    | ListRounds
    | GetCertificate
    | GetLedger
    | ReportModel
    | PutChunk
    | GetChunk
    | InspectChunks
    | ClaimChunks
    | GetBodySum
)
