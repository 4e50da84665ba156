"""What a gateway reports about itself and its region's replicas."""

import msgspec

from cerise.protocol.control import ReplicaStatus

# Upper bounds of the latency buckets.
LATENCY_BOUNDS_SECONDS = tuple(
    milliseconds / 1000
    for milliseconds in (1, 2, 3, 5, 7.5, 10, 15, 20, 30, 35, 40, 45, 50, 60, 75, 100, 150, 200)
)


class EarlierCounts(msgspec.Struct, frozen=True):
    """The counts of RegionHealth as they were `age_ms` ago."""

    age_ms: int
    response_counts: dict[str, int] = msgspec.field(name="answer_counts")
    shed_count: int
    reason_counts: dict[str, int]


class RegionHealth(msgspec.Struct, frozen=True):
    """A gateway's result for `control.GetStatus`. Counts are since that gateway started."""

    # By slot. None if the replica did not answer.
    replicas: list[ReplicaStatus | None]
    gateway_name: str
    site_connection_count: int
    response_counts: dict[str, int] = msgspec.field(name="answer_counts")
    shed_count: int
    # One count for each of LATENCY_BOUNDS_SECONDS, and one for slower answers. Not cumulative.
    latency_counts: list[int]
    # Refused reservations and rejected requests by the name of their reason, shed ones included.
    reason_counts: dict[str, int] = {}
    # Without a lease from most of its replicas, the gateway serves nothing but this report.
    has_lease: bool = True
    # From about 15 s ago, so that the first report shows the recent failures too.
    earlier: EarlierCounts | None = None


class DiskReport(msgspec.Struct, frozen=True):
    """The aggregators and operators that recently reported less than `min_free_disk_mib`."""

    low_disk_names: list[str]
    # The `action` of each aggregator that needs an administrator.
    action_by_name: dict[str, str] = {}
