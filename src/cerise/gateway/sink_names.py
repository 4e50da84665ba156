"""Learns the names of the sinks in the responses that a gateway turns into JSON."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from cerise.errors import CeriseError
from cerise.gateway.replicas import ReplicaGroup
from cerise.protocol.control import ListSinkNames, SinkNames
from cerise.protocol.sink_names import SinkDirectory
from cerise.protocol.wire import RESPONSE_RECORD

# A decision must not miss its deadline for a name. It then has a placeholder.
_MAX_WAIT_SECONDS = 0.05


class SinkNameFetcher:
    """Has at most one call to the leader under way."""

    def __init__(self, directory: SinkDirectory, replicas: ReplicaGroup) -> None:
        self._directory = directory
        self._replicas = replicas
        self._call: asyncio.Task[None] | None = None
        self._waiters: set[asyncio.Task[None]] = set()

    async def learn_names(self, records: bytes, record_size: int = RESPONSE_RECORD.size) -> None:
        """Fetch the names if one of the responses or rows in `records` has an unknown sink."""
        if self._directory.lacks_name(records, record_size):
            if self._call is None or self._call.done():
                self._call = asyncio.create_task(self._fetch_names())
            await asyncio.wait([self._call], timeout=_MAX_WAIT_SECONDS)

    def call_with_names(self, records: bytes, callback: Callable[[], None]) -> None:
        """Like `learn_names`, but without a task if the names are known."""

        async def learn_and_call() -> None:
            await self.learn_names(records)
            callback()

        if self._directory.lacks_name(records, RESPONSE_RECORD.size):
            self._waiters.add(task := asyncio.create_task(learn_and_call()))
            task.add_done_callback(self._waiters.discard)
        else:
            callback()

    async def _fetch_names(self) -> None:
        with contextlib.suppress(CeriseError):
            result = await self._replicas.call_leader(ListSinkNames())
            names = msgspec.msgpack.decode(result, type=SinkNames)
            self._directory.add_names(names.names_by_region)
