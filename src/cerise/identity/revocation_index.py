"""What a node derives from its token revocations: lookup tables, and digests for their exchange.

Each operator's part is cached, so a new entry costs only that part. No single call takes long
enough to keep the GIL from the event loop, and a thread can build the index before it is needed.
"""

import functools
import hashlib
import itertools
import operator
import re
import zlib
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from cerise.config.alliance import Revocation
from cerise.config.topology import MAX_OPERATOR_COUNT

# An entry with such an ID revokes the tokens of one site whose `site_generation` is lower.
_SITE_REVOCATION_ID = re.compile(r"site-(\d+)-(\d+)", re.ASCII)
# Nodes exchange the buckets whose digests differ. A bucket has the entries of only one operator.
_BUCKETS_PER_OPERATOR = 16
_BUCKET_DIGEST_BYTES = 16


class _OperatorIndex(NamedTuple):
    token_ids: frozenset[str]
    # The lowest valid generation of each revoked site, by its index.
    site_generations: dict[int, int]
    buckets: dict[int, list[Revocation]]
    bucket_digests: dict[int, bytes]


def parse_site_revocation(entry: Revocation) -> tuple[int, int] | None:
    """Return the site's index and its lowest valid generation, or None for one token's entry."""
    match = _SITE_REVOCATION_ID.fullmatch(entry.token_id)
    return (int(match[1]), int(match[2])) if match else None


def group_revocations(entries: Iterable[Revocation]) -> dict[int, tuple[Revocation, ...]]:
    """Return `entries` by operator index, in their order."""
    groups: dict[int, list[Revocation]] = defaultdict(list)
    for index, group in itertools.groupby(entries, operator.attrgetter("operator_index")):
        groups[index].extend(group)
    return {index: tuple(group) for index, group in groups.items()}


@functools.lru_cache(2 * MAX_OPERATOR_COUNT)
def _index_group(entries: tuple[Revocation, ...]) -> _OperatorIndex:
    generations: dict[int, int] = {}
    buckets: dict[int, list[Revocation]] = {}
    for entry in entries:
        if site := parse_site_revocation(entry):
            generations[site[0]] = max(site[1], generations.get(site[0], 0))
        offset = zlib.crc32(entry.token_id.encode()) % _BUCKETS_PER_OPERATOR
        buckets.setdefault(entry.operator_index * _BUCKETS_PER_OPERATOR + offset, []).append(entry)
    digests = {
        number: hashlib.sha256(msgspec.msgpack.encode(bucket)).digest()[:_BUCKET_DIGEST_BYTES]
        for number, bucket in buckets.items()
    }
    return _OperatorIndex(frozenset(x.token_id for x in entries), generations, buckets, digests)


_EMPTY_INDEX = _index_group(())


def _encode_array_header(length: int) -> bytes:
    """Return the start of a MessagePack array. Each None after it takes one byte."""
    return msgspec.msgpack.encode((None,) * length)[: -length or None]


class RevocationIndex:
    """Get one from `index_revocations`."""

    def __init__(self, entries: tuple[Revocation, ...]) -> None:
        self.entries = entries
        self.bucket_digests: dict[int, bytes] = {}
        self._buckets: dict[int, list[Revocation]] = {}
        self._operators: dict[int, _OperatorIndex] = {}
        digest = hashlib.sha256(_encode_array_header(len(entries)))
        for operator_index, group in group_revocations(entries).items():
            self._operators[operator_index] = index = _index_group(group)
            self.bucket_digests |= index.bucket_digests
            self._buckets |= index.buckets
            digest.update(msgspec.msgpack.encode(group)[len(_encode_array_header(len(group))) :])
        # That of the MessagePack of `entries`. Release 0.5.0 compares only this.
        self.digest = digest.digest()

    def has_token(self, operator_index: int, token_id: str) -> bool:
        return token_id in self._operators.get(operator_index, _EMPTY_INDEX).token_ids

    def get_site_generations(self, operator_index: int) -> Mapping[int, int]:
        """Return the lowest valid generation of each of the operator's revoked sites, by index."""
        return self._operators.get(operator_index, _EMPTY_INDEX).site_generations

    def list_differing_buckets(self, other_digests: Mapping[int, bytes]) -> list[int]:
        """Return the buckets that either side has with other entries, or that only one has."""
        return sorted({number for number, _ in self.bucket_digests.items() ^ other_digests.items()})

    def list_entries(self, bucket_numbers: Iterable[int]) -> tuple[Revocation, ...]:
        buckets = (self._buckets.get(number, ()) for number in bucket_numbers)
        return tuple(itertools.chain.from_iterable(buckets))


# By their last use: the index in force, and those that threads have prepared.
_recent_indexes: deque[RevocationIndex] = deque([RevocationIndex(())], maxlen=4)


def index_revocations(entries: tuple[Revocation, ...]) -> RevocationIndex:
    """Return the index of `entries`, in constant time if that tuple was passed recently."""
    indexes = [index for index in tuple(_recent_indexes) if index.entries is entries]
    index = indexes[0] if indexes else RevocationIndex(entries)
    if index is not _recent_indexes[-1]:
        _recent_indexes.append(index)
    return index
