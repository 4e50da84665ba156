"""Enumerations and limits of the shift protocol. Values are part of the wire and disk formats."""

from enum import IntEnum, IntFlag

INTERVAL_SECONDS = 300
INTERVAL_MS = INTERVAL_SECONDS * 1000
# A shift ends at most this many intervals after the end of the current interval.
HORIZON_INTERVAL_COUNT = 576
MAX_POWER_KW = 2**31 - 1
# Pads a route, and marks an answer that names no line.
NO_DIRECTION = 255
# Where a byte names a counter, this is the sink of the shift.
SINK_COUNTER = 254
# A region's sinks have numbers from 1 to MAX_SINK_NUMBER. This plus the number is the counter.
SINK_COUNTER_BASE = 256
MAX_SINK_NUMBER = 2**16 - 1
# From this `alternative_count` on, it and the further destinations are the code of a sink's name.
SINK_REQUEST_MARK = 128
MAX_DESTINATION_COUNT = 4
# Pads a list of destinations.
NO_REGION = 255
# A site key is `operator_index << SITE_INDEX_BITS | site_index`.
SITE_INDEX_BITS = 24
# A timestamp is `log_time_ms << TIMESTAMP_COUNTER_BITS` plus a counter. It increases strictly in a
# region.
TIMESTAMP_COUNTER_BITS = 20


class Kind(IntEnum):
    """What a request, leader command or message asks for."""

    # From a site, through a gateway.
    RESERVE = 1
    CANCEL = 2
    LOOKUP = 3
    ACKNOWLEDGE_REVOCATION = 4
    # From the region's own leader.
    TIME_OUT = 16
    CURTAIL = 17
    RESEND_AS_SOURCE = 18
    RESEND_AS_PARTICIPANT = 19
    FINISH_RESEND = 20
    RESEND_TOTALS = 21
    ATTEST = 22
    # From version 5: ask the peers for the booking of a shift that has none.
    REQUEST_BOOKING = 23
    # From version 6: send an unprotected release to another witness.
    REPLACE_WITNESS = 24
    # From version 7: leave later counts of the stored shifts to the leader; pair replaced shifts
    # with their replacements; add the usage that the leader has counted.
    DEFER_RECOUNTS = 25
    PAIR_SHIFTS = 26
    CORRECT_USAGE = 27
    # From version 7: send a TIME_LEAD.
    SEND_LEAD = 28
    # From version 6, after a cold start: decide an earlier hold; append LINE_CHANGED to every
    # stream; end the cold start.
    DECIDE_HOLD = 29
    PROBE_STREAMS = 30
    CONFIRM_LOG = 31
    # From a shift's source region to a participant.
    PREPARE = 32
    COMMIT = 33
    ABORT = 34
    RELEASE = 35
    # The shift is accepted, or revoked and unacknowledged. An unknown one is booked if it fits.
    RESTORE = 36
    # To every region, after a forced recovery: end this replaced shift, and report it if known.
    # With Reason.NONE, cancel it instead.
    REPLACED = 37
    # An attestation record, for the event feed.
    ATTESTATION = 38
    # From version 6, to a region off the route: a release or, without a termination, a refusal.
    WITNESS = 39
    # From a participant to the source region.
    VOTE = 48
    RELEASED = 49
    REVOKE = 50
    # After a forced recovery: the record of a shift that the sender holds, or has released.
    REPORT = 51
    REPORT_RELEASE = 52
    REPORT_ATTESTATION = 53
    # The owner of the sender's line attests that the load of a revoked shift has stopped.
    REQUEST_ATTESTATION = 54
    # From version 5, after a forced recovery: a refusal that the sender has received.
    REPORT_REFUSAL = 55
    # From version 6: a REPORT of a hold without a decision. It has the time of the hold.
    REPORT_HOLD = 56
    # In either direction, after a forced recovery: the sender has nothing more to restore.
    RESEND_FINISHED = 64
    # In either direction: the request and the release state of the shift of the next message.
    OPTIONS = 65
    # In either direction, after a forced recovery: a settlement total of a shared route.
    TOTAL = 66
    # From version 5, before RESEND_FINISHED: the sender has resent the records that it had.
    REPORTS_FINISHED = 67
    # From version 5, to every region. It has no effect, but losing it halts the stream.
    LINE_CHANGED = 68
    # From version 6, to any region: a fragment of line settings or of their receipt.
    LINE_FRAGMENT = 69
    # From version 6, to any region: see `reservations/recovery/watermarks.py`.
    WATERMARK = 70
    RESEND_REQUEST = 71
    # From version 7, to any region: see `reservations/recovery/time_leads.py`.
    TIME_LEAD = 72


class Status(IntEnum):
    """The state of a shift, or the result of an attempt that did not find or change one."""

    PENDING = 1
    ACCEPTED = 2
    REFUSED = 3
    CANCELLING = 4
    CANCELLED = 5
    REVOKED = 6
    REJECTED = 7
    UNKNOWN = 8
    FORGOTTEN = 9


class Reason(IntEnum):
    """Why a request was refused or rejected, or a shift was revoked."""

    NONE = 0
    # Status.REFUSED
    CAPACITY = 1
    CONTENDED = 2
    QUOTA = 3
    LINE_CLOSED = 4
    REGION_UNREACHABLE = 5
    TIMEOUT = 6
    EXPIRED = 7
    # The line's owner has not confirmed its limits since a forced recovery.
    LINE_UNCONFIRMED = 8
    # The replaced shift is undecided, or part of another replacement that is not complete.
    REPLACEMENT_PENDING = 9
    # The replaced shift was revoked for a reason that its site does not control.
    REPLACED_SHIFT_REVOKED = 10
    # The sink has no room for this operator's shift, or does not exist.
    SINK_CAPACITY = 11
    # Status.REVOKED
    CURTAILED = 16
    REGION_RECOVERED = 17
    REPLACED = 18
    # Status.REJECTED
    INVALID = 32
    UNAUTHORIZED = 33
    OVERLOADED = 34
    NO_LEADER = 35
    CLOCK_AHEAD = 36
    NOT_FOUND = 37
    # The region is rebuilding its bookings after a forced recovery.
    REBUILDING = 38


class InvalidField(IntEnum):
    """The field that made a request `Reason.INVALID`."""

    NONE = 0
    KIND = 1
    ID_VERSION = 2
    ID_CONFLICT = 3
    POWER = 4
    UNKNOWN_REGION = 5
    SAME_REGION = 6
    NO_ROUTE = 7
    EMPTY_WINDOW = 8
    PAST_WINDOW = 9
    DISTANT_WINDOW = 10
    MIN_POWER = 11
    LATEST_START = 12
    DESTINATIONS = 13
    REPLACED_UNKNOWN = 14
    REPLACED_FINISHED = 15
    REPLACED_NOT_ACCEPTED = 16
    SINK = 17


class Flag(IntFlag):
    """Bits of a shift record's `flags`."""

    # Answers only: no further answer will carry this tag, so the gateway must repeat the request.
    REPEAT = 1
    # The shift is revoked and still holds its capacity, because the site has not acknowledged.
    UNACKNOWLEDGED = 2
    # The owner of this region's line has asked the source to revoke the shift.
    CURTAILING = 4
    # Until the decision: the source chose the start among several, because hints showed room.
    HINTED_START = 8
    # The unacknowledged shift no longer holds this region's line, whose owner has attested.
    ATTESTED = 16
    # From version 6, the same for the line by which the shift enters this region.
    IMPORT_ATTESTED = 32
