"""Hands reads to threads and collects their results. Neither side takes a lock or the GIL."""

from typing import Any

from numba import types

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_subroutine
from cerise.native.buffers import load_acquire, store_release
from cerise.native.clocks import read_monotonic_ns
from cerise.native.libc import ADDRESS, INT, declare_function
from cerise.reservations.leader.cold.layout import (
    ASSIGNED,
    FAILED,
    FINISHED,
    IDLE,
    LANE_COUNT,
    MAX_JOB_ROW_COUNT,
    READ_SLOT_COUNT,
    READY,
    RowReads,
)
from cerise.reservations.store.kernels.lookup import NO_FILE, Searcher, search_files
from cerise.reservations.store.kernels.page_cache import adopt_index_pages
from cerise.reservations.table.memory import call_address, get_address

# A job overlaps its disk reads, and its first row waits for its last.
_USUAL_JOB_ROW_COUNT = 64

wait_for_semaphore = declare_function("sem_wait", INT(ADDRESS))
_signal_event = declare_function("eventfd_write", INT(INT, types.uint64))


@compile_subroutine
def count_queued_reads(reads: RowReads) -> Any:
    return reads.header[0].queue_end - reads.header[0].queue_start


@compile_subroutine
def queue_read(reads: RowReads, slot: int) -> None:
    header = reads.header[0]
    reads.queued_slots[header.queue_end & (READ_SLOT_COUNT - 1)] = slot
    header.queue_end += 1


@compile_cold_subroutine
def start_jobs(reads: RowReads) -> None:
    """Give the queued reads to the idle lanes."""
    header, lanes = reads.header[0], reads.lanes
    share_count = (count_queued_reads(reads) + LANE_COUNT - 1) // LANE_COUNT
    row_count = min(max(share_count, _USUAL_JOB_ROW_COUNT), MAX_JOB_ROW_COUNT)
    for lane in range(LANE_COUNT):
        if count_queued_reads(reads) == 0 or load_acquire(lanes.states, lane) != IDLE:
            continue
        job = lanes.jobs[lane]
        job.index_address = header.index_address
        job.row_count = min(count_queued_reads(reads), row_count)
        for position in range(job.row_count):
            slot = reads.queued_slots[header.queue_start & (READ_SLOT_COUNT - 1)]
            lanes.slots[lane, position], lanes.rows[lane, position] = slot, reads.rows[slot]
            header.queue_start += 1
        store_release(lanes.states, lane, ASSIGNED)
        call_address(header.start_address, get_address(job), lane)


@compile_subroutine
def has_finished_jobs(reads: RowReads) -> Any:
    is_finished = False
    for lane in range(LANE_COUNT):
        is_finished |= load_acquire(reads.lanes.states, lane) == FINISHED
    return is_finished


@compile_subroutine
def _record_failed_file(reads: RowReads, file_id: int) -> None:
    """A file that does not fit is recorded when its read is repeated."""
    header = reads.header[0]
    is_new = header.failed_file_count < len(reads.failed_file_ids)
    for known_id in reads.failed_file_ids[: header.failed_file_count]:
        is_new &= known_id != file_id
    if is_new:
        reads.failed_file_ids[header.failed_file_count] = file_id
        header.failed_file_count += 1


@compile_cold_subroutine
def collect_jobs(reads: RowReads, now: float) -> None:
    """Take the rows and the index pages of the finished lanes, which become idle."""
    header, lanes = reads.header[0], reads.lanes
    for lane in range(LANE_COUNT):
        if load_acquire(lanes.states, lane) != FINISHED:
            continue
        job = lanes.jobs[lane]
        for position in range(job.row_count):
            slot, failed_id = lanes.slots[lane, position], lanes.failed_ids[lane, position]
            reads.rows[slot] = lanes.rows[lane, position]
            reads.reads[slot].state = READY if failed_id == NO_FILE else FAILED
            if failed_id != NO_FILE:
                reads.reads[slot].used_seconds = now
                _record_failed_file(reads, failed_id)
        adopt_index_pages(reads.searcher.cache, lanes.pages[lane], lanes.tags[lane])
        header.thread_row_count += job.row_count
        header.thread_ns += job.elapsed_ns
        lanes.states[lane] = IDLE


@compile_kernel
def run_job(reads: RowReads, searcher: Searcher, lane: int) -> None:
    """Read the rows of an ASSIGNED lane, with that lane's `searcher`."""
    lanes, start_ns = reads.lanes, read_monotonic_ns()
    job = lanes.jobs[lane]
    rows = lanes.rows[lane][: job.row_count]
    search_files(searcher, job.index_address, rows, lanes.failed_ids[lane])
    job.elapsed_ns = read_monotonic_ns() - start_ns
    store_release(lanes.states, lane, FINISHED)


@compile_kernel
def serve_lane(reads: RowReads, searcher: Searcher, lane: int) -> None:
    """Run a job for each post of the lane's semaphore. A post without a job ends this."""
    while True:
        # A signal interrupts the wait.
        if wait_for_semaphore(get_address(reads.lanes.jobs[lane])) == 0:
            if load_acquire(reads.lanes.states, lane) != ASSIGNED:
                return
            run_job(reads, searcher, lane)
            _signal_event(reads.header[0].descriptor, 1)
