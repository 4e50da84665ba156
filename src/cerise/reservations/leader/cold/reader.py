"""Owns a replica's reads of sealed rows, and the threads that wait for the disk."""

import contextlib
import ctypes
import os
import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from cerise.native.buffers import create_sparse_array
from cerise.native.libc import LIBC
from cerise.native.reference import create_reference
from cerise.native.stages import Stage, StageTable
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold import lanes, lookahead
from cerise.reservations.leader.cold.layout import (
    ASSIGNED,
    FINISHED_END,
    FIRST_VALID,
    IS_STOPPING,
    LANE_COUNT,
    LANE_DTYPE,
    LOOKAHEAD_HEADER_DTYPE,
    LOOKAHEAD_SLOT_COUNT,
    MAX_JOB_ROW_COUNT,
    READ_DTYPE,
    READ_SLOT_COUNT,
    READS_HEADER_DTYPE,
    SITE_BUCKET_COUNT,
    SUBMITTED_END,
    Lanes,
    Lookahead,
    RowReads,
)
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.kernels import lookup
from cerise.reservations.store.kernels.page_cache import (
    FAIL_ON_MISS,
    NO_SHARED_PAGES,
    WAIT_ON_MISS,
    IndexPages,
)
from cerise.reservations.store.sealed_file import UnreadableFileError
from cerise.reservations.store.search_index import SearchIndex

# 64 MiB, which hold the index of about 15 million rows. Only used slots take memory.
_LOOP_SLOT_COUNT = 2**14
# 16 MiB. A new leader would fault in a larger cache while requests wait, and it gains little.
_LOOKAHEAD_PAGE_COUNT = 2**12
_LOOKAHEAD_BUCKET_COUNT = 4 * LOOKAHEAD_SLOT_COUNT
_LANE_SLOT_COUNT = 256
_MAX_FAILED_FILE_COUNT = 16
_JOIN_TIMEOUT_SECONDS = 0.1

_StartFunction = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64, ctypes.c_int64)


def create_sparse_grid(shape: tuple[int, ...], dtype: Any) -> Any:
    return create_sparse_array(int(np.prod(shape)), dtype).reshape(shape)


def _create_searcher(slot_count: int, miss_policy: Any, shared: IndexPages) -> lookup.Searcher:
    """Avoid huge pages, whose faults stalled a new leader for 20 to 35 ms (journal/stalls.md)."""
    searcher = lookup.create_searcher(slot_count, miss_policy, shared)
    pages = create_sparse_grid(searcher.cache.pages.shape, np.int64)
    return create_reference(searcher._replace(cache=searcher.cache._replace(pages=pages)))


def _bind_search_stage(searcher: lookup.Searcher) -> StageTable:
    stages = StageTable(1)
    stages.bind(0, Stage(lookup.search_cached_pages, searcher))
    return stages


def _create_lookahead() -> Lookahead:
    searcher = _create_searcher(_LOOKAHEAD_PAGE_COUNT, FAIL_ON_MISS, NO_SHARED_PAGES)
    arrays = Lookahead(
        np.zeros(1, LOOKAHEAD_HEADER_DTYPE),
        np.zeros(2 * FINISHED_END, np.int64),
        create_sparse_array(LOOKAHEAD_SLOT_COUNT, ROW_DTYPE),
        np.zeros(LOOKAHEAD_SLOT_COUNT, np.uint8),
        create_sparse_array(_LOOKAHEAD_BUCKET_COUNT, np.int64),
        searcher,
        _bind_search_stage(searcher),
        np.full(SITE_BUCKET_COUNT, -np.inf),
    )
    return create_reference(arrays)


def _get_function_address(function: Any) -> int | None:
    return ctypes.cast(function, ctypes.c_void_p).value


def _create_lanes(shared: IndexPages) -> tuple[Lanes, list[lookup.Searcher]]:
    """Return the lanes, and for each a searcher whose pages and tags are those of its lane."""
    searchers = [
        lookup.create_searcher(_LANE_SLOT_COUNT, WAIT_ON_MISS, shared) for _ in range(LANE_COUNT)
    ]
    cache, shape = searchers[0].cache, (LANE_COUNT, MAX_JOB_ROW_COUNT)
    arrays = Lanes(
        np.zeros(LANE_COUNT, np.int64),
        np.zeros(LANE_COUNT, LANE_DTYPE),
        np.empty(shape, ROW_DTYPE),
        np.empty(shape, np.int64),
        np.empty(shape, np.int64),
        create_sparse_grid((LANE_COUNT, *cache.pages.shape), np.int64),
        np.zeros((LANE_COUNT, *cache.tags.shape), np.int64),
    )
    return arrays, [
        create_reference(searcher._replace(cache=searcher.cache._replace(pages=pages, tags=tags)))
        for searcher, pages, tags in zip(searchers, arrays.pages, arrays.tags, strict=True)
    ]


class RowReader:
    """Until `start_threads`, as in a simulation, each job goes through `ReplicaHost.run_job`."""

    def __init__(self, host: ReplicaHost) -> None:
        self._host = host
        self._handle_completion: Callable[[], None] | None = None
        # The current one is last. Jobs still use the others.
        self._indexes: list[SearchIndex] = []
        self._threads: list[threading.Thread] = []
        self._searcher = searcher = _create_searcher(
            _LOOP_SLOT_COUNT, FAIL_ON_MISS, NO_SHARED_PAGES
        )
        shared_pages = searcher.cache.pages[:_LOOP_SLOT_COUNT], searcher.cache.tags
        self._lanes, self._lane_searchers = _create_lanes(shared_pages)
        self._searcher, self._lookahead = searcher, _create_lookahead()
        for each in (searcher, self._lookahead.searcher):
            weakref.finalize(self, lookup.close_files, each).atexit = False
        reader = weakref.proxy(self)
        self._lookahead_function = _StartFunction(lambda *_arguments: reader._submit_lookahead())
        self.lookahead_header = self._lookahead.header[0]
        self.lookahead_header["start_address"] = _get_function_address(self._lookahead_function)
        self._start_function = _StartFunction(lambda _semaphore, lane: reader._submit_job(lane))
        header = np.zeros(1, READS_HEADER_DTYPE)
        self.header = header[0]
        self.header["start_address"] = _get_function_address(self._start_function)
        # An empty bucket then names a read that was overwritten.
        self.header["descriptor"], self.header["next_number"] = -1, READ_SLOT_COUNT + 1
        self.reads = create_reference(
            RowReads(
                header,
                create_sparse_array(READ_SLOT_COUNT, READ_DTYPE),
                create_sparse_array(READ_SLOT_COUNT, ROW_DTYPE),
                create_sparse_array(READ_SLOT_COUNT, np.int64),
                create_sparse_array(READ_SLOT_COUNT, np.int64),
                self._lanes,
                np.empty(_MAX_FAILED_FILE_COUNT, np.int64),
                self._searcher,
                _bind_search_stage(searcher),
                np.full(SITE_BUCKET_COUNT, -np.inf),
                self._lookahead,
            )
        )

    @property
    def descriptor(self) -> int:
        return int(self.header["descriptor"])

    def start_threads(self) -> int:
        """Return an eventfd. It is signalled when a job has finished."""
        # A secret seed keeps a client from choosing keys that collide.
        self.header["hash_seed"] = int.from_bytes(os.urandom(8)) >> 1
        self.header["descriptor"] = descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        for header in (self.header, self.lookahead_header):
            header["start_address"] = _get_function_address(LIBC.sem_post)
        for semaphore in self._list_semaphores():
            LIBC.sem_init(semaphore, 0, 0)
        for lane, searcher in enumerate(self._lane_searchers):
            self._start_thread(f"rows_{lane}", lanes.serve_lane, self.reads, searcher, lane)
        self._start_thread("lookahead", lookahead.serve_lookahead, self._lookahead)
        return descriptor

    def stop_threads(self) -> None:
        """Call once no entry will follow. A thread that waits for a hung disk is left behind."""
        self._lookahead.cursors[IS_STOPPING] = 1
        for semaphore in self._list_semaphores() if self._threads else ():
            LIBC.sem_post(semaphore)
        for thread in self._threads:
            thread.join(_JOIN_TIMEOUT_SECONDS)
        if self._threads and not any(thread.is_alive() for thread in self._threads):
            os.close(self.descriptor)
            self._threads = []

    def set_completion_handler(self, handler: Callable[[], None] | None) -> None:
        """Have `handler` called after each job that went through the host."""
        self._handle_completion = handler

    def set_files(self, file_set: FileSet) -> None:
        """Search `file_set` from now on."""
        busy_addresses = self._lanes.jobs["index_address"][self._lanes.states == ASSIGNED].tolist()
        cursors = self._lookahead.cursors
        if cursors[FINISHED_END] < cursors[SUBMITTED_END]:
            busy_addresses.append(self.lookahead_header["index_address"])
        self._indexes = [index for index in self._indexes if index.address in busy_addresses]
        self._indexes.append(file_set.search_index)
        self.header["index_address"] = file_set.search_index.address
        # The event loop's descriptors would keep the space of deleted files.
        lookup.close_files(self._searcher)
        if cursors[FIRST_VALID] < cursors[SUBMITTED_END]:
            cursors[FIRST_VALID] = cursors[SUBMITTED_END]
            # A job without keys closes the thread's descriptors.
            start_job = _StartFunction(int(self.lookahead_header["start_address"]))
            start_job(self._lookahead.header.ctypes.data, 0)

    def report_failed_files(self) -> None:
        """Have the files repaired that a job could not read, unless they were merged since."""
        if failed_count := self.header["failed_file_count"]:
            self.header["failed_file_count"] = 0
            for file in self._indexes[-1].find_files(self.reads.failed_file_ids[:failed_count]):
                with contextlib.suppress(UnreadableFileError):
                    file.report_corruption()

    def _list_semaphores(self) -> list[ctypes.c_void_p]:
        owners = [*(self._lanes.jobs[lane:] for lane in range(LANE_COUNT)), self._lookahead.header]
        return [ctypes.c_void_p(owner.ctypes.data) for owner in owners]

    def _start_thread(self, name: str, kernel: Callable[..., None], *arguments: Any) -> None:
        self._threads.append(threading.Thread(None, kernel, name, arguments, daemon=True))
        self._threads[-1].start()

    def _submit_lookahead(self) -> int:
        job = partial(lookahead.run_lookahead_job, self._lookahead)
        self._host.run_job("rows", job, self._finish_job)
        return 0

    def _submit_job(self, lane: int) -> int:
        self._host.run_job("rows", partial(self._run_job, lane), self._finish_job)
        return 0

    def _finish_job(self, _result: None) -> None:
        if self._handle_completion is not None:
            self._handle_completion()

    def _run_job(self, lane: int) -> None:
        lanes.run_job(self.reads, self._lane_searchers[lane], lane)
