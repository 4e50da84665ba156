"""Content-addressed chunks on an aggregator's disk, at `<kind>-<round>/<digest>`."""

import contextlib
import os
import re
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, cast

from cerise.errors import InputError
from cerise.files import sync_directory, write_file_atomically
from cerise.paths import path_exists
from cerise.rounds.certificates import compute_digest
from cerise.rounds.protocol import CHUNK_PREFIX_SIZE, MAX_CHUNK_SIZE, Bucket, ChunkInfo

_BUCKET_NAME = re.compile(r"(ciphertext|model)-(\d+)")
# On a disk mounted with `discard`, deleting a round at once stalls the logs that share the disk
# (journal/shift-benchmark.md).
_DELETED_BYTES_PER_SECOND = 100e6
# Keeps deletion ahead of large rounds that run back to back, and shutdown prompt.
_MAX_DELETE_SECONDS = 2.0


class ChunkStore:
    """All methods block on the disk and are thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)

    def write_chunk(self, bucket: Bucket, digest: bytes, data: bytes | memoryview) -> None:
        """Store `data`. Raise InputError if it is too large or not what `digest` names.

        Only model chunks are synced. A ciphertext lives for seconds, and its loss costs one round.
        """
        if len(data) > MAX_CHUNK_SIZE:
            raise InputError(f"a chunk has at most {MAX_CHUNK_SIZE} bytes; got {len(data)}")
        if compute_digest(data) != digest:
            raise InputError(f"the chunk is corrupt: its content does not match {digest.hex()}")
        self._create_directory(bucket)
        path = self._get_path(bucket, digest)
        write_file_atomically(path, data, is_durable=bucket.kind == "model")

    def link_chunks(self, source: Bucket, bucket: Bucket, digests: Iterable[bytes]) -> set[bytes]:
        """Hard-link those of `digests` that `bucket` lacks and `source` has intact. Return them."""
        linked = set()
        candidates = self.list_digests(source).intersection(digests) - self.list_digests(bucket)
        for digest in sorted(candidates):
            # The chunk is then transferred instead.
            with contextlib.suppress(OSError):
                if self.read_chunk(source, digest) is not None:
                    self._create_directory(bucket)
                    self._get_path(bucket, digest).hardlink_to(self._get_path(source, digest))
                    linked.add(digest)
        if linked:
            sync_directory(self._get_directory(bucket))
        return linked

    def read_chunk(self, bucket: Bucket, digest: bytes) -> bytes | None:
        """Return the chunk, or None if it is absent. A damaged chunk is deleted and absent."""
        path = self._get_path(bucket, digest)
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            return None
        if compute_digest(data) != digest:
            path.unlink(missing_ok=True)
            return None
        return data

    def inspect_chunks(self, bucket: Bucket, digests: Iterable[bytes]) -> list[ChunkInfo | None]:
        """Describe each chunk without checking its content. None stands for an absent one."""
        stored = self.list_digests(bucket)
        return [self._inspect_chunk(bucket, item) if item in stored else None for item in digests]

    def list_digests(self, bucket: Bucket) -> set[bytes]:
        """Return the digests of the chunks in `bucket`."""
        try:
            with os.scandir(self._get_directory(bucket)) as entries:
                return {bytes.fromhex(item.name) for item in entries if item.name[0] != "."}
        except FileNotFoundError:
            return set()

    def list_buckets(self) -> list[Bucket]:
        """Return the buckets that have a directory."""
        matches = (_BUCKET_NAME.fullmatch(path.name) for path in self._directory.iterdir())
        return [
            Bucket(int(match[2]), cast(Literal["ciphertext", "model"], match[1]))
            for match in matches
            if match
        ]

    def delete_bucket(self, bucket: Bucket) -> None:
        """Delete the chunks of `bucket`. A concurrent write may leave some for a later call."""
        directory = self._get_directory(bucket)
        with contextlib.suppress(OSError):
            paths = list(directory.iterdir())
            for path in paths:
                status = path.stat()
                size = status.st_size if status.st_nlink == 1 else 0
                path.unlink()
                time.sleep(min(size / _DELETED_BYTES_PER_SECOND, _MAX_DELETE_SECONDS / len(paths)))
            directory.rmdir()

    def _inspect_chunk(self, bucket: Bucket, digest: bytes) -> ChunkInfo | None:
        path = self._get_path(bucket, digest)
        try:
            if bucket.kind == "model":
                return ChunkInfo(path.stat().st_size, b"")
            with path.open("rb", buffering=0) as file:
                return ChunkInfo(os.fstat(file.fileno()).st_size, file.read(CHUNK_PREFIX_SIZE))
        except FileNotFoundError:
            return None

    def _create_directory(self, bucket: Bucket) -> None:
        if not path_exists(directory := self._get_directory(bucket)):
            directory.mkdir(mode=0o700, exist_ok=True)
            sync_directory(self._directory)

    def _get_directory(self, bucket: Bucket) -> Path:
        return self._directory / f"{bucket.kind}-{bucket.round_number}"

    def _get_path(self, bucket: Bucket, digest: bytes) -> Path:
        return self._get_directory(bucket) / digest.hex()
