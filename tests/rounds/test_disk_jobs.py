"""Stall detection with real worker threads."""

import asyncio
import errno
import threading

import pytest

from cerise.errors import UnavailableError
from cerise.rounds.aggregator import disk_jobs
from cerise.rounds.aggregator.disk_jobs import DiskJobs


def test_stalled_disk_takes_no_job_until_it_finishes_one(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_jobs() -> list[str]:
        jobs, release_event, results = DiskJobs("aggregator-0"), threading.Event(), []
        with monkeypatch.context() as patch:
            patch.setattr(disk_jobs, "STALL_SECONDS", 0.02)
            with pytest.raises(UnavailableError, match="stalled"):
                await jobs.run_job(release_event.wait, 60)
        with pytest.raises(UnavailableError, match="stalled"):
            await jobs.run_job(results.append, "during the stall")
        release_event.set()
        async with asyncio.timeout(60):
            while not results:
                await asyncio.gather(jobs.run_job(results.append, "after"), return_exceptions=True)
        return results

    assert asyncio.run(run_jobs()) == ["after"]


def test_disk_error_sends_the_caller_to_another_aggregator() -> None:
    def read_chunk() -> None:
        raise OSError(errno.EIO, "input/output error")

    with pytest.raises(UnavailableError, match="aggregator-0 failed"):
        asyncio.run(DiskJobs("aggregator-0").run_job(read_chunk))
