"""Both ways to make a write durable."""

import asyncio
import errno
import os
import resource
from collections.abc import Callable
from pathlib import Path

import pytest
import uvloop

from cerise.raft.storage import ring_syncer
from cerise.raft.storage.syncer import Syncer, ThreadSyncer

syncers = pytest.mark.parametrize("create_syncer", [ring_syncer.create_syncer, ThreadSyncer])


def write_parts(
    create_syncer: Callable[[], Syncer], path: Path, parts: list[bytes]
) -> list[OSError | None]:
    async def write_in_order() -> list[OSError | None]:
        syncer = create_syncer()
        results: list[OSError | None] = []
        offset = 0
        with path.open("wb") as file:
            for part in parts:
                future = asyncio.get_running_loop().create_future()
                syncer.write_durably(file.fileno(), bytearray(part), offset, future.set_result)
                results.append(await future)
                offset += len(part)
            syncer.write_durably(file.fileno(), bytearray(b"last"), 0, lambda _error: None)
            syncer.close()
        return results

    return uvloop.run(write_in_order())


@syncers
def test_writes_reach_their_offsets_and_close_waits(
    create_syncer: Callable[[], Syncer], tmp_path: Path
) -> None:
    parts = [os.urandom(size) for size in (5, 1, 4096, 3 << 20, 17)]
    assert write_parts(create_syncer, tmp_path / "file", parts) == [None] * len(parts)
    assert (tmp_path / "file").read_bytes() == b"last" + b"".join(parts)[4:]


@syncers
def test_partial_write_is_an_error(create_syncer: Callable[[], Syncer], tmp_path: Path) -> None:
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        (error,) = write_parts(create_syncer, tmp_path / "file", [bytes(2 << 20)])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert error is not None and error.errno == errno.EFBIG


def test_thread_is_used_without_io_uring(monkeypatch: pytest.MonkeyPatch) -> None:
    async def get_syncer_type() -> type:
        syncer = ring_syncer.create_syncer()
        syncer.close()
        return type(syncer)

    monkeypatch.setattr(ring_syncer, "_REQUIRED_FEATURES", 1 << 40)
    assert uvloop.run(get_syncer_type()) is ThreadSyncer
