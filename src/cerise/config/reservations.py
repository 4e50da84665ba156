"""The `[reservations]` table of the topology file."""

from typing import Annotated

import msgspec

_Positive = Annotated[int, msgspec.Meta(gt=0, lt=2**31)]
MIN_VOTE_DELAY_BOUND_MS = 1000


class ReservationSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Deadlines and retention of load shifts."""

    # An unseen shift ID is executed only while its timestamp is this close to log time. Regions
    # store a shift's times relative to that timestamp, in 32 bits.
    admission_window_seconds: Annotated[int, msgspec.Meta(gt=0, le=7 * 86_400)] = 60
    # The source refuses a shift whose votes have not arrived this long after the request.
    prepare_timeout_ms: _Positive = 150
    # The gateway answers every request within this time.
    deadline_ms: _Positive = 200
    # An accepted shift is kept this long after its last interval.
    retention_seconds: _Positive = 7 * 86_400
    # A refusal is kept this long after its ID's timestamp.
    refusal_retention_seconds: _Positive = 3600
    snapshot_interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=86_400)] = 5.0
    # Shortest routes considered for each pair of regions.
    max_route_count: Annotated[int, msgspec.Meta(ge=1, le=8)] = 3

    @property
    def max_wait_seconds(self) -> float:
        """How long a request may wait in a leader's queue: half of the deadline."""
        return self.deadline_ms / 2000

    @property
    def max_vote_delay_ms(self) -> int:
        """How long after its hold a shift may be accepted. It is settled from the hold on."""
        return max(5 * self.deadline_ms, MIN_VOTE_DELAY_BOUND_MS)

    def __post_init__(self) -> None:
        if self.prepare_timeout_ms >= self.deadline_ms:
            raise ValueError(
                f"prepare_timeout_ms={self.prepare_timeout_ms} leaves no time to answer within "
                f"deadline_ms={self.deadline_ms}; lower prepare_timeout_ms or raise deadline_ms"
            )
        for name in ("retention_seconds", "refusal_retention_seconds"):
            if getattr(self, name) < self.admission_window_seconds:
                raise ValueError(
                    f"{name}={getattr(self, name)} is below admission_window_seconds="
                    f"{self.admission_window_seconds}, so a retry could be decided twice; "
                    f"raise {name}"
                )
