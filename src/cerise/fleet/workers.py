"""Runs a fleet's sites in forked processes, because one interpreter uses only one core."""

import asyncio
import gc
import multiprocessing
import os
import signal
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any

import uvloop
from threadpoolctl import threadpool_limits

from cerise.concurrency import limit_worker_threads, run_all, run_until_first
from cerise.errors import CeriseError
from cerise.fleet.api import serve_api
from cerise.fleet.directory import FleetDirectory
from cerise.fleet.host import FleetHost, Shard
from cerise.fleet.proxy import serve_proxy
from cerise.learning.planning.flow import load_kernel
from cerise.runtime.logs import drain_logs, resume_logs
from cerise.runtime.process import STOP_SIGNALS, create_stop_event, kill_with_parent
from cerise.site.setpoints import Decision

# Four keep the total memory of 650 sites below 1 GiB, even if no page stays shared.
_MAX_WORKER_COUNT = 4
_THREAD_COUNT = 2
# At the default of 700, the timers of 1,000 polling sites survive into the oldest generation.
_COLLECTION_THRESHOLD = 20_000

# By site index, the last decisions and the errors of the sites that do not run.
_Report = tuple[dict[int, Decision], dict[int, str]]


def _resume_after_fork() -> asyncio.Event:
    """Restore logging and the stop signals, and return the event that those set."""
    resume_logs()
    stop_event = create_stop_event()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
    return stop_event


class _Worker:
    """A child process. It sends the URL of its API, unless `is_single`, and at last its report."""

    def __init__(
        self,
        directory: FleetDirectory,
        shard: Shard,
        on_decision: Callable[[int, Decision], None],
        is_single: bool,
    ) -> None:
        self._directory, self._shard = directory, shard
        self._on_decision, self._is_single = on_decision, is_single
        self._connection, sender = multiprocessing.Pipe(duplex=False)
        context = multiprocessing.get_context("fork")
        self.process = context.Process(target=self._run_process, args=(sender, os.getpid()))
        with sender:
            self.process.start()

    def _run_process(self, sender: Connection, parent_id: int) -> None:
        # Only the parent holds the directory's lock, so no site may outlive it.
        kill_with_parent()
        if os.getppid() == parent_id:
            uvloop.run(self._run_host(sender))

    async def _run_host(self, sender: Connection) -> None:
        limit_worker_threads(_THREAD_COUNT)
        decisions: dict[int, Decision] = {}

        def record_decision(site_index: int, decision: Decision) -> None:
            decisions[site_index] = decision
            self._on_decision(site_index, decision)

        stop_event = _resume_after_fork()
        host = FleetHost(self._directory, record_decision, self._shard)
        if self._is_single:
            await run_until_first(stop_event.wait(), host.decide_once())
        else:
            async with serve_api(host) as url:
                sender.send(url)
                await run_until_first(stop_event.wait(), host.run())
        drain_logs()
        sender.send((decisions, host.errors))

    async def receive_message(self) -> Any:
        """Return the next message, or raise if the process has ended without one."""
        try:
            return await asyncio.to_thread(self._connection.recv)
        except (EOFError, OSError):
            await asyncio.to_thread(self.process.join)
            raise CeriseError(
                f"worker process {self.process.pid} ended with code {self.process.exitcode}; "
                "start the fleet again"
            ) from None


def run_workers(
    directory: FleetDirectory, on_decision: Callable[[int, Decision], None], *, is_single: bool
) -> _Report:
    """Run the sites until SIGTERM or SIGINT, or with `is_single` for one decision.

    The workers call `on_decision`. Without `is_single`, the end of one worker ends the others.
    """
    # This raises for invalid files once, instead of in each worker.
    FleetHost(directory, on_decision, Shard(0, 1))
    if not is_single:
        directory.load_api_token()
    load_kernel()
    threadpool_limits(1)
    # A collection would otherwise write to the pages that the workers share.
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    count = min(len(os.sched_getaffinity(0)), _MAX_WORKER_COUNT)
    workers: list[_Worker] = []
    # A fork copies no thread, and a signal must wait until its process has handlers.
    drain_logs()
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        for index in range(count):
            workers.append(_Worker(directory, Shard(index, count), on_decision, is_single))
        reports = uvloop.run(_supervise_workers(directory, workers, is_single))
    finally:
        for worker in workers:
            worker.process.terminate()
        for worker in workers:
            worker.process.join()
    return (
        {index: decision for decisions, _ in reports for index, decision in decisions.items()},
        {index: error for _, errors in reports for index, error in errors.items()},
    )


async def _supervise_workers(
    directory: FleetDirectory, workers: list[_Worker], is_single: bool
) -> list[_Report]:
    stop_event, tasks = _resume_after_fork(), []
    try:
        urls = [] if is_single else await run_all(*(each.receive_message() for each in workers))
        tasks = [asyncio.create_task(each.receive_message()) for each in workers]
        if is_single:
            await run_until_first(stop_event.wait(), asyncio.wait(tasks))
        else:
            async with serve_proxy(directory, urls):
                first_end = asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                await run_until_first(stop_event.wait(), first_end)
    finally:
        for worker in workers:
            worker.process.terminate()
        await asyncio.gather(*tasks, return_exceptions=True)
    reports = [task.result() for task in tasks]
    if not (is_single or stop_event.is_set()):
        raise CeriseError("a signal has stopped a worker process; start the fleet again")
    return reports
