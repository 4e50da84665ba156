"""The arrays that the kernels work on. The classes one level up own and resize them."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import MAX_REGION_COUNT
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT
from cerise.protocol.records import BOOKING_FIELDS, Records
from cerise.reservations.records import MESSAGE_DTYPE

# Each line direction has a ring of cells: PAST_INTERVAL_COUNT past intervals, then future ones.
# The margins on both sides of the booking horizon absorb clock differences between regions.
RING_LENGTH = 1024
RING_MASK = RING_LENGTH - 1
PAST_INTERVAL_COUNT = 256
# A hint covers the booking horizon of a region whose current interval differs by one.
HINTED_INTERVAL_COUNT = HORIZON_INTERVAL_COUNT + 3
NO_QUOTA_KW = 2**62
# Bits of a cell's `closed`. They share the field so that a request tests both at once.
CLOSED_BIT = 1
UNCONFIRMED_BIT = 2

# Older losses are merged into the last.
MAX_LOSS_COUNT = 8

_SCALAR_REGISTERS = (
    "region",
    "log_time_ms",
    "current_interval",
    "timestamp",
    # An unseen ID is executed only if its time is within these two.
    "admission_floor_ms",
    "admission_ceiling_ms",
    # A shift is forgotten once its ID is below the first floor and, if it was accepted, its end is
    # below the second. Floors never decrease, whatever happens to the settings.
    "refusal_floor_ms",
    "retention_floor_interval",
    "accepted_count",
    "refused_count",
    "open_count",
    # One bit for each peer region.
    "unreachable_mask",
    "rebuilding_mask",
    "resending_mask",
)
REGISTERS_DTYPE = np.dtype(
    [
        *((name, "<i8") for name in _SCALAR_REGISTERS),
        # Rows of (start_interval, ceiling_ms, last_timestamp). The entries that a forced recovery
        # lost name only shifts that end after the first, whose IDs are not above the second and
        # whose `decided_timestamp` is not above the third. That is 0, for no limit, until the
        # rebuild ends.
        ("losses", "<i8", (MAX_LOSS_COUNT, 3)),
        # The format version of the entry that is being applied.
        ("entry_version", "<i8"),
        # From this interval on, an operator and a site may hold only these shares of a direction.
        ("first_shared_interval", "<i8"),
        ("operator_share_percent", "<i8"),
        ("site_share_percent", "<i8"),
        # Deletion ignores this much of log time, which passed in steps, until the second register.
        ("deletion_lag_ms", "<i8"),
        ("deletion_lag_end_ms", "<i8"),
        # The region's own shifts that have a `missing_vote_mask`.
        ("inherited_count", "<i8"),
        # The masks of version 5 have one bit for each peer (`recovery/markers.py`).
        # Its REPORTS_FINISHED has not arrived.
        ("unreported_mask", "<i8"),
        # It was sent REPORTS_FINISHED, but not yet RESEND_FINISHED.
        ("unfinished_mask", "<i8"),
        # It was added after a rebuild, perhaps for the second time, and has not finished resending.
        ("added_mask", "<i8"),
        # While a disk from before version 5 is rebuilt, its last timestamp. Otherwise 0.
        ("unverified_timestamp", "<i8"),
        # The highest floors of the peers in a rebuild. Their reports omit the shifts below these.
        ("reported_refusal_floor_ms", "<i8"),
        ("reported_retention_floor_interval", "<i8"),
        # The registers from here on are 0 before version 6.
        # A later last vote is a timeout.
        ("max_vote_delay_ms", "<i8"),
        # 1 if the latest rebuild is exact (`recovery/phases.py`).
        ("is_rebuild_exact", "<i8"),
        # 1 if it started from a halted log, which may have decided a shift a second time.
        ("was_halted", "<i8"),
        # One bit for each peer whose stream restarted while this region's records were incomplete.
        ("incomplete_mask", "<i8"),
        # The following are those of `recovery/watermarks.py`.
        ("watermark_interval_ms", "<i8"),
        ("next_watermark_ms", "<i8"),
        # The end of the copy from which the latest rebuild started, or 0 if that is not exact.
        ("origin_epoch", "<i8"),
        ("origin_timestamp", "<i8"),
        # By peer: the (epoch, timestamp) of its newest watermark that follows no deferred message.
        ("watermarks", "<i8", (MAX_REGION_COUNT, 2)),
        # A later one, with the end sequence of its chunk. That is 0 if there is none.
        ("received_watermarks", "<i8", (MAX_REGION_COUNT, 3)),
        # The end of its stream after the latest watermarks were sent.
        ("watermarked_sequences", "<i8", (MAX_REGION_COUNT,)),
        # It is resent the rows with a later timestamp, and the open ones.
        ("resend_timestamps", "<i8", (MAX_REGION_COUNT,)),
        # The registers from here on are 0 before version 7.
        # The last import of a total that may count an event which this region has missed.
        ("forgotten_total_timestamp", "<i8"),
        # 1 once the store is too large for an entry to count it (`state/recounting.py`).
        ("defers_recounts", "<i8"),
        # While `site_kw` lacks the earlier shifts, a number that no other such period has. Else 0.
        ("site_recount_number", "<i8"),
        # The latest epoch after whose rebuild the leader has paired all replacements.
        ("paired_epoch", "<i8"),
        # By peer: this region's lead over it, and its lead over this (`recovery/time_leads.py`).
        ("sent_leads_ms", "<i8", (MAX_REGION_COUNT,)),
        ("received_leads_ms", "<i8", (MAX_REGION_COUNT,)),
        # No row that the present rebuild has restored has an earlier timestamp. Otherwise 0.
        ("first_report_ms", "<i8"),
    ]
)
VERSION_6_REGISTER_COUNT = REGISTERS_DTYPE.fields["forgotten_total_timestamp"][1] // 8  # type: ignore[index]

CELL_DTYPE = np.dtype(
    [
        ("limit_kw", "<i8"),
        ("booked_kw", "<i8"),
        ("held_kw", "<i8"),
        # The part of `booked_kw + held_kw` that is being revoked, or awaits protection.
        ("curtailing_kw", "<i8"),
        ("closed", "<i8"),
        # The part of `booked_kw` that is revoked and not acknowledged.
        ("revoked_kw", "<i8"),
    ]
)

# An interface that the region books. A shift with `attested_flag` no longer holds it.
OWNED_INTERFACE_DTYPE = np.dtype([("counter", "<i8"), ("attested_flag", "<i8")])

STREAM_DTYPE = np.dtype(
    [
        # The outbox holds the messages from `acknowledged_sequence` up to `next_sequence`.
        ("acknowledged_sequence", "<i8"),
        ("next_sequence", "<i8"),
        ("received_sequence", "<i8"),
        ("sent_hash", "<u8"),
        ("received_hash", "<u8"),
    ]
)

# A received message that is not applied yet, with the OPTIONS message before it, or zeros.
DEFERRED_DTYPE = np.dtype(
    [
        ("sequence", "<i8"),
        ("is_waiting", "<i8"),
        ("options", MESSAGE_DTYPE),
        ("message", MESSAGE_DTYPE),
    ]
)
DEFERRED_RANGE_DTYPE = np.dtype(
    [("first_index", "<i8"), ("end_index", "<i8"), ("waiting_count", "<i8")]
)

# The fields of `Configuration` that every entry needs.
SETTINGS_DTYPE = np.dtype(
    [
        ("admission_window_seconds", "<i8"),
        ("refusal_retention_seconds", "<i8"),
        ("retention_seconds", "<i8"),
        # Shares apply to the intervals that start this long after log time.
        ("share_delay_ms", "<i8"),
    ]
)

TABLE_HEADER_DTYPE = np.dtype(
    [
        ("row_count", "<i8"),
        ("hash_seed", "<i8"),
        ("min_id_time_ms", "<i8"),
        ("max_id_time_ms", "<i8"),
        # The latest ID and `sealed_timestamp` of the files that have no key filter, or -1.
        ("max_unfiltered_id_time_ms", "<i8"),
        ("max_unfiltered_timestamp", "<i8"),
        # The latest ID of all frozen tables and files, and `sealed_timestamp` of all files, or -1.
        ("max_stored_id_time_ms", "<i8"),
        ("max_sealed_timestamp", "<i8"),
        # The filter that had the last key, or the number of filters if none had it. The keys of a
        # batch are usually in one file, or all new.
        ("last_filter_index", "<i8"),
        # A C function that takes a `table.StoreCall` and its argument.
        ("callback_address", "<i8"),
    ]
)

FROZEN_TABLE_DTYPE = np.dtype(
    [
        ("min_id_time_ms", "<i8"),
        ("max_id_time_ms", "<i8"),
        ("hash_seed", "<i8"),
        ("rows_address", "<i8"),
        ("slots_address", "<i8"),
        ("slot_count", "<i8"),
        ("id_times_address", "<i8"),
        # 1 once its rows are also in files.
        ("is_sealed", "<i8"),
    ]
)
# The key filter of a recent file.
FILTER_DTYPE = np.dtype(
    [
        ("min_id_time_ms", "<i8"),
        ("max_id_time_ms", "<i8"),
        ("hash_seed", "<i8"),
        ("slots_address", "<i8"),
        ("slot_count", "<i8"),
        ("sealed_timestamp", "<i8"),
    ]
)
ID_TIME_WORD_COUNT = 2048

# A hash slot. `row_number` is the row's index plus 1, or 0 in an empty slot.
SLOT_DTYPE = np.dtype([("row_number", "<u4"), ("fingerprint", "<u4")])

# An outcome that no peer is known to have applied (`transitions/protection.py`).
OUTCOME_DTYPE = np.dtype(
    [
        *BOOKING_FIELDS,
        ("route", "u1", (MAX_ROUTE_LENGTH,)),
        # REFUSED, CANCELLING or REVOKED, and 0 once the outcome is protected.
        ("status", "u1"),
        # 0 for a revocation, which frees nothing and delays only exports.
        ("is_release", "u1"),
        ("is_replacement", "u1"),
        # 1 if a participant's reply has shown that it has the outcome.
        ("is_confirmed", "u1"),
        # A region, or NO_REGION.
        ("witness", "u1"),
        ("paired_direction", "u1"),
        # The power that the record holds. In the window of its paired shift, which has the first
        # line `paired_direction`, it holds only the excess on the counters that both use.
        ("held_kw", "<u4"),
        ("paired_kw", "<u4"),
        ("overlap_start_interval", "<u4"),
        ("overlap_end_interval", "<u4"),
        # The region's last timestamp before the outcome.
        ("previous_timestamp", "<i8"),
        # The end of the outcome's messages in the stream to each participant, then to the witness.
        ("sequences", "<i8", (MAX_ROUTE_LENGTH + 1,)),
    ]
)
# In `sequences`, from a reset of the stream until its resend has finished.
VOID_SEQUENCE = 2**63 - 1
# In `sequences`, for a participant that was not sent the outcome.
UNSENT_SEQUENCE = VOID_SEQUENCE - 1
QUEUE_HEADER_DTYPE = np.dtype(
    [
        ("first_index", "<i8"),
        ("end_index", "<i8"),
        ("release_count", "<i8"),
        ("is_sweep_due", "<i8"),
        ("sweep_count", "<i8"),
        ("hash_seed", "<i8"),
        # The latest `previous_timestamp` that a sweep has removed. It is not replicated.
        ("swept_timestamp", "<i8"),
    ]
)

# The half-open range of starts that a `quota` vote has excluded (`capacity/quota_refusals.py`).
QUOTA_REFUSAL_DTYPE = np.dtype(
    [("key", "<u8"), ("timestamp", "<i8"), ("start_interval", "<u4"), ("end_interval", "<u4")]
)
QUOTA_REFUSALS_SHAPE = (4096, 8)

BACKOFF_DTYPE = np.dtype([("level", "<i8"), ("collision_time_ms", "<i8")])
STATUS_CHANGE_DTYPE = np.dtype([("id_low", "<u8"), ("site_key", "<u4"), ("status", "<u4")])
OUTPUT_COUNTS_DTYPE = np.dtype([("revocation_count", "<i8"), ("hold_count", "<i8")])


class Key(NamedTuple):
    """The fields of KEY_DTYPE, for a shift that no record starts with."""

    id_high: Any
    id_low: Any
    site_key: Any


class Table(NamedTuple):
    """The live rows with their hash index, and what finds the other rows without the disk."""

    header: Records
    rows: Records
    slots: Records
    # A bit for each millisecond, modulo their number, that the ID of a live row has.
    id_times: NDArray[np.uint32]
    # By row, its digest when it was copied from a frozen table or a file, or 0.
    stored_digests: NDArray[np.int64]
    frozen_tables: Records
    # By descending `max_id_time_ms`.
    filters: Records


class CapacityLedger(NamedTuple):
    """Capacity and use of the counters that the region owns. Its sinks have the last rows."""

    # counter -> index into the four arrays below, or -1. It has no elements for sinks until the
    # region has one.
    owned_indexes: NDArray[np.int64]
    cells: Records  # [owned index, ring position]
    # The `Step.tolerated_kw` of each cell's limit. Snapshots omit it, because it is derived.
    tolerated_kw: NDArray[np.int64]  # [owned index, ring position]
    # Sinks have no shares, so all of them use the last row.
    operator_kw: NDArray[np.int64]  # [owned index, operator, ring position]
    quota_kw: NDArray[np.int64]  # [owned index, operator]
    # These two are unused unless sites have a share. `capacity/site_usage.py` describes them.
    site_entries: NDArray[np.int64]
    site_kw: NDArray[np.int32]  # [site row, ring position]
    interfaces: Records


class Hints(NamedTuple):
    """What the other regions have reported of their line directions. See `capacity/hints.py`."""

    free_kw: NDArray[np.int32]  # [direction, ring position]
    # Where this is False, the row of `allowed_kw` is undefined.
    has_allowance: NDArray[np.bool_]  # [direction, operator]
    allowed_kw: NDArray[np.int32]  # [direction, operator, ring position]
    # See `capacity/site_hints.py`. A row has `site_range_counts[direction]` defined ranges.
    site_ranges: Records  # [direction, range index]
    site_range_counts: NDArray[np.int64]


class SearchCache(NamedTuple):
    """Scratch space of `capacity/windows.py`: the power at each start of one flexible shift."""

    line_kw: NDArray[np.int32]  # [measure, direction, start index]
    max_kw: NDArray[np.int32]  # [measure, direction]
    route_kw: NDArray[np.int32]  # [start index]


class Routing(NamedTuple):
    """The region's view of the topology."""

    importers: NDArray[np.uint8]  # direction -> the region at its end
    owners: NDArray[np.uint8]  # direction or interface -> the region that books it, or NO_REGION
    weights: NDArray[np.int32]  # [interface index, direction], for every region's interfaces
    # [region, sink number] -> `sink_names.compute_check`, or 0 unless the log has such a sink.
    sink_checks: NDArray[np.uint16]
    routes: NDArray[np.uint8]  # [destination, route index, hop], padded with NO_DIRECTION
    # The hints that the log has carried, less what flexible shifts have taken since.
    hints: Hints
    backoffs: Records  # [direction]
    quota_refusals: Records  # [bucket, index]
    search: SearchCache
    settings: Records


class Outboxes(NamedTuple):
    """For each peer region, a ring of unacknowledged messages with the hash after each."""

    streams: Records
    messages: Records  # [peer, sequence modulo capacity]
    hashes: NDArray[np.uint64]
    # By peer, the last received message if that is of Kind.OPTIONS, and otherwise zeros.
    received_options: Records
    # By peer, the sequence up to which this replica has moved messages out of the ring.
    spilled_sequences: NDArray[np.int64]
    # By region, this one included, the highest group epoch that the log has seen.
    epochs: NDArray[np.int64]
    # One element, with a bit for each of `Streams.halted_regions`.
    halted_mask: NDArray[np.int64]
    # See `deferral.py`. By peer, the range of its row of `deferred` that is in use.
    deferred: Records  # [peer, index]
    deferred_ranges: Records


class OutcomeQueue(NamedTuple):
    """The unprotected outcomes in log order, with a chained hash index by key."""

    header: Records
    outcomes: Records
    # The index of each bucket's last outcome, and of the one before each outcome, or -1.
    buckets: NDArray[np.int32]
    links: NDArray[np.int32]
    # By the hash of a site, the last sweep that has left a paired release of that site.
    blocking_sweeps: NDArray[np.int64]
    # By peer, the latest `Chunk.applied_sequence` in the log.
    applied_sequences: NDArray[np.int64]
    # `Batch.responsive_peers`, padded with NO_REGION.
    responsive_peers: NDArray[np.uint8]


class Outputs(NamedTuple):
    """Results for the leader. With no gateway rows, as on a follower, nothing is recorded."""

    responses: Records  # [gateway index, position]
    revocations: Records
    new_holds: Records
    response_counts: NDArray[np.int64]  # [gateway index]
    counts: Records
    # The new statuses of the region's own shifts, which outlast an entry until they are reported.
    status_changes: Records
    # One element, which is -1 while none are recorded. It also counts those that found no room.
    status_change_counts: NDArray[np.int64]


class State(NamedTuple):
    """Everything that a transition reads or writes."""

    registers: Records
    table: Table
    ledger: CapacityLedger
    routing: Routing
    outboxes: Outboxes
    queue: OutcomeQueue
    outputs: Outputs
