"""The contract between key generation and the round log, which relays its messages.

Operators have no connections to each other. They post signed messages to the round log and mirror
everybody's posts. Aggregators are untrusted: they cannot forge a post, but may hide or delay one,
or show different operators different posts by one dishonest author.
"""

from collections.abc import Mapping
from typing import Protocol

import msgspec

from cerise.rounds.certificates import Count, Digest
from cerise.rounds.signing import Certificate, Statement

MAX_POST_SIZE = 512 * 1024
MAX_TOPIC_COUNT = 12


class Post(Statement, frozen=True, kw_only=True):
    """One operator's message on one topic of one key epoch."""

    epoch: Count
    topic: str
    content: bytes


class EpochStatement(Statement, frozen=True, kw_only=True):
    """A completed key generation. The key is in force from `first_round` until the next epoch's."""

    epoch: Count
    first_round: Count
    holder_indexes: tuple[Count, ...]
    # BLAKE3 digest of `Epoch.public_key`.
    public_key_digest: Digest


class Epoch(msgspec.Struct, frozen=True):
    """A certified EpochStatement, and the serialized public key with which proofs are checked."""

    certificate: Certificate
    public_key: bytes


class Board(Protocol):
    """An operator's mirror of the posts and epochs in the round log. Epochs count from 1."""

    @property
    def highest_epoch(self) -> int:
        """The highest epoch that has had a post, or 0. The log accepts posts up to one higher."""

    @property
    def requested_epoch(self) -> int:
        """`cerise round rotate-key` has asked for a key of this epoch or a higher one, or 0."""

    def get_epochs(self) -> Mapping[int, Epoch]:
        """Return the activated epochs that a current or future round may use, signatures checked.

        The log deletes an epoch and its posts once a later epoch is in force, and the posts of an
        attempt that was not activated once it is two below `highest_epoch`.
        """

    def get_posts(self, epoch: int, topic: str) -> Mapping[int, bytes]:
        """Return the content by author. Signatures are checked, and an entry never changes."""

    async def wait_for_change(self, timeout_seconds: float) -> None:
        """Return after the next change of the mirror, or after the timeout."""

    async def publish_post(self, epoch: int, topic: str, content: bytes) -> None:
        """Sign and post, retrying until the log answers. The first post on a topic stands.

        Raises RefusedError if the epoch is obsolete or the post is past a limit.
        """

    async def activate_epoch(self, epoch: Epoch) -> None:
        """Commit a completed key generation, retrying until the log answers. Idempotent.

        Raises RefusedError if a higher epoch is activated, or if `first_round` has already opened
        under another epoch.
        """
