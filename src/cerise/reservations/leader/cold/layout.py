"""The arrays of this package. `RowReads` lasts as long as the replica, and `Cold` for one term."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.records import REQUEST_DTYPE, Records
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.store.kernels.lookup import Searcher
from cerise.reservations.store.kernels.pages import Words

# Numba would compile a subroutine again for each plain integer that it is called with.
_to_int64: Any = np.int64
# The state of a row, or the highest of an operation's rows. A row is POSTPONED if the operation
# may not start its read now, and NO_ROOM if it does not fit the entry.
READY, READING, POSTPONED, NO_ROOM, FAILED = map(_to_int64, range(5))
# The bits of a permission to start a read.
ON_LOOP, ON_THREAD, ANYWHERE = map(_to_int64, (1, 2, 3))
# The states of a lane.
IDLE, ASSIGNED, FINISHED = map(_to_int64, range(3))

READ_SLOT_COUNT = 2**15
LANE_COUNT = 8
# Jobs start and are collected once for each entry, so this lets them supply all of its rows.
MAX_JOB_ROW_COUNT = 256
# An operation needs its own row, that of the shift which it replaces, and those paired with them.
MAX_OPERATION_ROW_COUNT = 4
MAX_ENTRY_ROW_COUNT = 2048
SITE_BUCKET_COUNT = 4096
MAX_PREFETCH_KEY_COUNT = 256
LOOKAHEAD_SLOT_COUNT = 2**13
MAX_LOOKAHEAD_KEY_COUNT = MAX_ENTRY_ROW_COUNT
NO_LIMIT = 2**62
# The indexes in `Lookahead.cursors`. The thread writes only FINISHED_END, in its own cache line.
FIRST_VALID, SUBMITTED_END, IS_STOPPING, FINISHED_END = 0, 1, 2, 16

READS_HEADER_DTYPE = np.dtype(
    [
        # Of the current SearchIndex.
        ("index_address", "<i8"),
        # A C function that starts the job of the lane whose semaphore it is given.
        ("start_address", "<i8"),
        # An eventfd that threads signal, or -1.
        ("descriptor", "<i8"),
        ("hash_seed", "<i8"),
        # Reads are numbered, and a read's slot is its number modulo READ_SLOT_COUNT.
        ("next_number", "<i8"),
        # Positions in `queued_slots`, modulo its length.
        ("queue_start", "<i8"),
        ("queue_end", "<i8"),
        ("failed_file_count", "<i8"),
        # Metrics. The time of threads includes their waits for the disk.
        ("loop_row_count", "<i8"),
        ("loop_ns", "<i8"),
        ("thread_row_count", "<i8"),
        ("thread_ns", "<i8"),
    ]
)
READ_DTYPE = np.dtype(
    [
        # READY, READING or FAILED.
        ("state", "<i8"),
        # The region's timestamp at which the row was current.
        ("timestamp", "<i8"),
        # The read before this one in the same hash bucket.
        ("previous_number", "<i8"),
        # When an operation last asked for the row, or when the read failed.
        ("used_seconds", "<f8"),
    ]
)
LANE_DTYPE = np.dtype(
    [
        # A sem_t, which is posted once for each job.
        ("semaphore", "<i8", (8,)),
        ("index_address", "<i8"),
        ("row_count", "<i8"),
        ("elapsed_ns", "<i8"),
    ]
)


class Lanes(NamedTuple):
    """One job for each thread. A thread owns the fields of its lane while that is ASSIGNED."""

    states: Words
    jobs: Records
    rows: Records  # [lane, position]
    slots: Words  # [lane, position]
    failed_ids: Words  # [lane, position]
    # The index slots of each lane's PageCache.
    pages: Words  # [lane, slot, word]
    tags: Words  # [lane, slot, field]


LOOKAHEAD_HEADER_DTYPE = np.dtype(
    [
        # A sem_t, and a C function that starts a job when it is given that.
        ("semaphore", "<i8", (8,)),
        ("start_address", "<i8"),
        # Of the SearchIndex of the last submitted keys.
        ("index_address", "<i8"),
        # The thread owns the rest. FIRST_VALID at the time when it last closed its files.
        ("opened_first_valid", "<i8"),
        ("row_count", "<i8"),
        ("elapsed_ns", "<i8"),
    ]
)


class Lookahead(NamedTuple):
    """A ring of searches. They are numbered, and a slot is a number modulo LOOKAHEAD_SLOT_COUNT.

    The thread owns those from FINISHED_END to SUBMITTED_END. Those before FIRST_VALID are of an
    earlier file set.
    """

    header: Records
    cursors: Words
    rows: Records
    # By slot, 0 if the search needs the disk.
    is_read: NDArray[np.uint8]
    # By a hash of the key, the number of the latest search.
    buckets: Words
    # Like those of RowReads. The thread has its own searcher.
    searcher: Searcher
    stages: Words
    site_refill_seconds: NDArray[np.float64]


class RowReads(NamedTuple):
    """The latest reads, with a chained hash index by key. New ones overwrite the oldest."""

    header: Records
    reads: Records
    rows: Records
    # The number of each bucket's latest read.
    buckets: Words
    # The reads that await an idle lane.
    queued_slots: Words
    lanes: Lanes
    failed_file_ids: Words
    # The event loop's. The only stage is `search_cached_pages`.
    searcher: Searcher
    stages: Words
    # By a hash of the site, the time at which its bucket of reads on the loop is full again.
    site_refill_seconds: NDArray[np.float64]
    lookahead: Lookahead


COLD_HEADER_DTYPE = np.dtype(
    [
        ("now", "<f8"),
        ("max_wait_seconds", "<f8"),
        # Every replica has the rows that changed within this difference of timestamps in memory.
        ("warm_period", "<i8"),
        # The loop's token bucket, in the cost of the PageCache.
        ("read_budget", "<f8"),
        ("spent_cost", "<f8"),
        # Of the open entry. No attached row is older than `read_timestamp`.
        ("row_count", "<i8"),
        ("max_row_count", "<i8"),
        ("read_timestamp", "<i8"),
        # 1 if an operation may be ready and has not entered the entry.
        ("is_entry_due", "<i8"),
        # Whether the waiting requests, and which peers' deferred messages, may have become ready.
        ("are_requests_due", "<i8"),
        ("due_peer_mask", "<i8"),
        # The peers that have prefetch keys.
        ("prefetch_mask", "<i8"),
        # The keys of the latest lookahead job, and the fewest for which it starts.
        ("staged_count", "<i8"),
        ("min_staged_count", "<i8"),
        # Until when operations wait for the current job, if it finishes no key.
        ("lookahead_deadline_seconds", "<f8"),
    ]
)

# Each site has three queues, with separate limits.
LOOKUPS, RESERVATIONS, RELEASES = map(_to_int64, range(3))
QUEUE_KIND_COUNT = 3
MAX_WAITING_COUNT = 4096
SITE_QUEUE_SHAPE = (8192, 8)
# This many requests that change nothing share a ReadIndex.
MAX_READ_ONLY_COUNT = 1024

REQUESTS_HEADER_DTYPE = np.dtype(
    [
        ("waiting_count", "<i8"),
        # By kind of queue, the requests that wait, and those of them whose rows are being read.
        ("waiting_counts", "<i8", (QUEUE_KIND_COUNT,)),
        ("reading_counts", "<i8", (QUEUE_KIND_COUNT,)),
        # The site queues that are not empty.
        ("queue_count", "<i8"),
        ("scan_number", "<i8"),
        ("read_only_count", "<i8"),
        ("read_only_row_count", "<i8"),
        ("read_only_timestamp", "<i8"),
        ("unreleased_count", "<i8"),
    ]
)
SITE_QUEUE_DTYPE = np.dtype(
    [
        ("waiting_count", "<i8"),
        ("reading_count", "<i8"),
        # When its token bucket is full again.
        ("refill_seconds", "<f8"),
        # The gateways whose latest reservation of this site had to wait.
        ("gateway_mask", "<i8"),
        # The latest scan that has left a reservation of this site waiting.
        ("blocked_scan_number", "<i8"),
    ]
)
WAITING_DTYPE = np.dtype(
    [
        ("request", REQUEST_DTYPE),
        # When its site has a token for it.
        ("start_seconds", "<f8"),
        ("expiry_seconds", "<f8"),
        ("queue_index", "<i4"),
        ("queue_kind", "u1"),
        ("is_reading", "u1"),
        ("has_started", "u1"),
        # 1 if it must enter the log, even if it seems to change nothing.
        ("needs_entry", "u1"),
    ]
)


class WaitingRequests(NamedTuple):
    """The requests whose rows the event loop has not read at once."""

    header: Records
    # In the order of arrival.
    waiting: Records
    # A set-associative table. A queue is the site's records in `waiting`, and these count them.
    queue_keys: Words  # [bucket, way]
    queues: Records
    # Those that change nothing and await a ReadIndex, their rows, and each row's request.
    read_only_requests: Records
    read_only_rows: Records
    read_only_indexes: Words
    # The rows of resumed releases that may still await a participant, and until when they count.
    unreleased_rows: Records
    unreleased_timeouts_seconds: NDArray[np.float64]


MAX_UNIT_COUNT = 2**14
# A deferred message, with the OPTIONS message before it or zeros.
UNIT_DTYPE = np.dtype([("sequence", "<i8"), ("options", MESSAGE_DTYPE), ("message", MESSAGE_DTYPE)])
UNIT_RANGE_DTYPE = np.dtype(
    [
        ("first_index", "<i8"),
        ("end_index", "<i8"),
        ("scan_number", "<i8"),
        # The stream's last message if that is of Kind.OPTIONS, and otherwise zeros.
        ("options", MESSAGE_DTYPE),
    ]
)
# A slot is empty if `unit_count` is 0. The last field is like that of SITE_QUEUE_DTYPE.
DEFERRED_KEY_DTYPE = np.dtype(
    [("digest", "<i8"), ("unit_count", "<i8"), ("blocked_scan_number", "<i8")]
)


class DeferredMessages(NamedTuple):
    """By peer, the deferred messages as they will be once every proposed entry is applied."""

    ranges: Records
    units: Records  # [peer, index], by ascending sequence
    # A hash table of the shifts that the units name.
    keys: Records  # [peer, slot]


class Cold(NamedTuple):
    """Everything that the kernels of this package need besides the replicated state."""

    header: Records
    reads: RowReads
    attached_rows: Records
    requests: WaitingRequests
    messages: DeferredMessages
    # The shifts whose rows a peer will soon need.
    prefetch_keys: Records  # [peer, index]
    prefetch_counts: Words
    # By queue, how many operations at its front the lookahead has seen, and an entry may take.
    scanned_counts: Words
    entry_limits: Words
