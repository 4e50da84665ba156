"""Blocking jobs of an aggregator whose callers must not wait for a stalled disk."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, TypeVarTuple

from cerise.concurrency import Result
from cerise.errors import UnavailableError
from cerise.raft.core.timing import WIDE_AREA_OPTIONS

STALL_SECONDS = WIDE_AREA_OPTIONS.disk_stall_seconds
Arguments = TypeVarTuple("Arguments")


class DiskJobs:
    """Runs jobs in worker threads, and fails them while none has finished for STALL_SECONDS.

    An aggregator with a stalled disk keeps its connections alive, so callers turn to another only
    if it refuses their calls. A long queue on a slow disk is no stall.
    """

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._pending_count = 0
        self._deadline_seconds = 0.0

    async def run_job(
        self, function: Callable[[*Arguments], Result], *arguments: *Arguments
    ) -> Result:
        """Return the job's result. Raise UnavailableError on a stall or an OSError."""
        if not self._pending_count:
            self._deadline_seconds = time.monotonic() + STALL_SECONDS
        self._check_deadline()
        job = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
        self._pending_count += 1
        job.add_done_callback(self._finish_job)
        while not job.done():
            self._check_deadline()
            await asyncio.wait([job], timeout=self._deadline_seconds - time.monotonic())
        try:
            return job.result()
        except OSError as error:
            raise UnavailableError(f"the disk of {self._node_name} failed: {error}") from None

    def _check_deadline(self) -> None:
        if time.monotonic() >= self._deadline_seconds:
            raise UnavailableError(
                f"the disk of {self._node_name} has been stalled for over {STALL_SECONDS:g} s"
            )

    def _finish_job(self, job: asyncio.Future[Any]) -> None:
        self._pending_count -= 1
        self._deadline_seconds = time.monotonic() + STALL_SECONDS
        # The caller may have left, and asyncio logs an exception that nobody retrieves.
        if not job.cancelled():
            job.exception()
