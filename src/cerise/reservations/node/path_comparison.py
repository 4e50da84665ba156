"""Moves the leadership off a replica whose paths to other regions, or to its gateways, are faulty.

While one of the leader's streams is impaired, or no gateway answers it, every member sends the same
pings to them. A fault that the members share changes nothing (journal/degraded-leader.md).
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from functools import partial
from typing import Annotated, NamedTuple, Protocol

import msgspec
import numpy as np
import structlog
from numpy.typing import NDArray

from cerise.config.alliance import Role
from cerise.config.topology import MAX_REGION_COUNT
from cerise.reservations.node.replica import Replica

PING_COUNT = 10
_PING_INTERVAL_SECONDS = 0.01
# A stream must be impaired at this many consecutive checks, which outlasts a peer's failover.
_MIN_IMPAIRED_CHECK_COUNT = 3
# The wait after a comparison in which no follower was better.
_RETRY_SECONDS = 0.5
# A follower takes over once its advantages in consecutive comparisons add up to this. That takes
# one comparison if the leader loses every packet, and about three if it loses a fifth.
_MIN_TOTAL_ADVANTAGE = 1.0
# A follower may have this much more of its pings to a region delayed, and still count as equal.
_MAX_DISADVANTAGE = 0.1
# The leader pings its gateways this long after the last reply, and then at each check.
_GATEWAY_PING_SECONDS = 0.2
# They are impaired for this range of times since that reply. Later, the connection lists decide.
_GATEWAY_SILENCE_SECONDS = (0.3, 5.0)
_MAX_TARGET_COUNT = 1024

_logger = structlog.get_logger(__name__)

# The region and slot of another region's replica, or the region and index of an own gateway.
Target = tuple[int, int]
# In seconds, by [target, ping]. A ping without a reply has infinity.
RoundTrips = NDArray[np.float64]
_Targets = Annotated[list[Target], msgspec.Meta(max_length=_MAX_TARGET_COUNT)]


class ProbeHost(Protocol):
    """Timers and calls. A call that fails never calls back."""

    def get_monotonic_seconds(self) -> float: ...

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None: ...

    def send_ping(self, target: Target, handle_reply: Callable[[], None]) -> None:
        """Use the connection that `target` has opened, on which a follower sends nothing else."""

    def request_probe(
        self, slot: int, request: bytes, handle_result: Callable[[bytes], None]
    ) -> None:
        """Pass `request` to `PathComparison.serve_probe` on the member `slot`."""


class Probe:
    """Sends PING_COUNT pings to each target, unless a timer is `max_lag_seconds` late."""

    def __init__(
        self, host: ProbeHost, targets: Sequence[Target], max_lag_seconds: float = math.inf
    ) -> None:
        self._host, self._targets, self._max_lag_seconds = host, targets, max_lag_seconds
        self.round_trips: RoundTrips = np.full((len(targets), PING_COUNT), math.inf)
        self.is_lagging = False
        self._send_pings(0, host.get_monotonic_seconds())

    def _send_pings(self, ping_index: int, due_seconds: float) -> None:
        now = self._host.get_monotonic_seconds()
        self.is_lagging = now - due_seconds >= self._max_lag_seconds
        if ping_index == PING_COUNT or self.is_lagging:
            return
        for index, target in enumerate(self._targets):
            self._host.send_ping(target, partial(self._record_reply, index, ping_index, now))
        send_next = partial(self._send_pings, ping_index + 1, now + _PING_INTERVAL_SECONDS)
        self._host.call_later(_PING_INTERVAL_SECONDS, send_next)

    def _record_reply(self, target_index: int, ping_index: int, send_seconds: float) -> None:
        now = self._host.get_monotonic_seconds()
        self.round_trips[target_index, ping_index] = now - send_seconds


def compute_advantage(
    leader: RoundTrips,
    follower: RoundTrips,
    groups: NDArray[np.int64],
    impaired_regions: Collection[int],
    tolerance_seconds: float,
) -> float:
    """Return the share of the leader's pings to an impaired region that only it had delayed.

    It is 0 if the follower is worse toward any of the targets' `groups`. A ping is delayed if it
    took `tolerance_seconds` longer than the fastest one to its target.
    """
    limits = np.minimum(leader, follower).min(axis=1, keepdims=True) + tolerance_seconds
    is_reached, advantage = np.isfinite(limits[:, 0]), 0.0
    for group in set(groups[is_reached].tolist()):
        is_selected = is_reached & (groups == group)
        is_loaded, region = divmod(group, MAX_REGION_COUNT)
        # A queue on a loaded connection looks like loss, so only total loss counts there.
        leader_share, follower_share = (
            float(
                np.isinf(each[is_selected]).all()
                if is_loaded
                else (each > limits)[is_selected].mean()
            )
            for each in (leader, follower)
        )
        if follower_share > leader_share + _MAX_DISADVANTAGE:
            return 0.0
        # If both lose packets, chance decides which of them loses more.
        if region in impaired_regions and not (follower > limits)[is_selected].any():
            advantage = max(advantage, leader_share)
    return advantage


class _Comparison(NamedTuple):
    term: int
    # Each target's region, plus MAX_REGION_COUNT if its connection to the leader carries load.
    groups: NDArray[np.int64]
    impaired_regions: list[int]
    own_probe: Probe
    round_trips_by_slot: dict[int, RoundTrips]


class PathComparison:
    """The host calls `check_streams` every 50 ms while the replica leads."""

    def __init__(self, replica: Replica, host: ProbeHost) -> None:
        self._replica, self._host = replica, host
        self._impaired_check_counts: Counter[int] = Counter()
        self._advantage_by_slot: dict[int, float] = {}
        self._next_comparison_seconds = 0.0
        self._gateway_reply_seconds = -math.inf

    def check_streams(self) -> None:
        """Start a comparison if a stream, or every gateway, has been impaired for a while."""
        replica, now = self._replica, self._host.get_monotonic_seconds()
        peers = [] if replica.leader is None else replica.peers.list_impaired_peers(now)
        counts = Counter({peer: self._impaired_check_counts[peer] + 1 for peer in peers})
        self._impaired_check_counts = counts
        regions = [peer for peer in peers if counts[peer] >= _MIN_IMPAIRED_CHECK_COUNT]
        if self._check_gateways(now):
            regions.append(replica.machine.region)
        if regions and now >= self._next_comparison_seconds:
            self._start_comparison(regions)

    def serve_probe(self, request: bytes, reply: Callable[[bytes], None]) -> None:
        """Measure this member's paths for its leader."""
        probe = Probe(self._host, msgspec.msgpack.decode(request, type=_Targets))
        self._host.call_later(
            self._get_probe_seconds(), lambda: reply(probe.round_trips.astype("<f8").tobytes())
        )

    def _check_gateways(self, now: float) -> bool:
        """Ping them if that is due, and return whether they are impaired."""
        if self._replica.leader is None:
            self._gateway_reply_seconds = -math.inf
            return False
        silence_seconds = now - self._gateway_reply_seconds
        if silence_seconds >= _GATEWAY_PING_SECONDS:
            for target in self._list_gateways():
                self._host.send_ping(target, self._record_gateway_reply)
        return _GATEWAY_SILENCE_SECONDS[0] < silence_seconds < _GATEWAY_SILENCE_SECONDS[1]

    def _record_gateway_reply(self) -> None:
        self._gateway_reply_seconds = self._host.get_monotonic_seconds()

    def _list_gateways(self) -> list[Target]:
        region = self._replica.machine.region
        return [(region, x.index) for x in self._replica.alliance.list_nodes(Role.GATEWAY, region)]

    def _get_probe_seconds(self) -> float:
        """Return the time for which replies count: the last ping has as long as a vote."""
        return PING_COUNT * _PING_INTERVAL_SECONDS + self._replica.peers.control.timeout_seconds

    def _get_tolerance_seconds(self) -> float:
        return self._replica.peers.control.peer_silence_seconds

    def _select_targets(self, impaired_regions: list[int]) -> dict[Target, int]:
        """Return each target's group. A node with load is pinged only if it is silent."""
        replica, peers, groups = self._replica, self._replica.peers, {}
        silence_time = self._host.get_monotonic_seconds() - 2 * self._get_tolerance_seconds()
        for peer in peers.channel_peers:
            for slot in replica.alliance.list_leader_slots(peer):
                if slot != peers.get_leader_slot(peer):
                    groups[peer, slot] = peer
                elif peers.get_contact_seconds(peer) < silence_time:
                    groups[peer, slot] = peer + MAX_REGION_COUNT
        if (region := replica.machine.region) in impaired_regions:
            groups |= dict.fromkeys(self._list_gateways(), region + MAX_REGION_COUNT)
        return groups

    def _start_comparison(self, impaired_regions: list[int]) -> None:
        replica, host = self._replica, self._host
        group_by_target = self._select_targets(impaired_regions)
        targets = list(group_by_target)
        comparison = _Comparison(
            replica.raft.term,
            np.array(list(group_by_target.values()), np.int64),
            impaired_regions,
            Probe(host, targets, self._get_tolerance_seconds() / 2),
            {},
        )
        # After a growth, the log may have members that an old manifest lacks.
        replica_count = replica.alliance.topology.regions[replica.machine.region].replica_count
        for slot in replica.raft.state.peer_slots[: replica_count - 1]:
            handle_result = partial(self._record_result, comparison, slot)
            host.request_probe(slot, msgspec.msgpack.encode(targets), handle_result)
        self._next_comparison_seconds = math.inf
        duration_seconds = self._get_probe_seconds() + self._get_tolerance_seconds()
        host.call_later(duration_seconds, partial(self._finish_comparison, comparison))

    @staticmethod
    def _record_result(comparison: _Comparison, slot: int, result: bytes) -> None:
        own_round_trips = comparison.own_probe.round_trips
        if len(result) == own_round_trips.nbytes:
            round_trips = np.frombuffer(result, "<f8").reshape(own_round_trips.shape)
            comparison.round_trips_by_slot[slot] = round_trips

    def _finish_comparison(self, comparison: _Comparison) -> None:
        raft, probe = self._replica.raft, comparison.own_probe
        tolerance_seconds = self._get_tolerance_seconds()
        previous_advantages, self._advantage_by_slot = self._advantage_by_slot, {}
        # A busy loop sends and reads its pings late, and so would a successor's.
        if comparison.term == raft.term and not probe.is_lagging:
            for slot, round_trips in comparison.round_trips_by_slot.items():
                if advantage := compute_advantage(
                    probe.round_trips,
                    round_trips,
                    comparison.groups,
                    comparison.impaired_regions,
                    tolerance_seconds,
                ):
                    self._advantage_by_slot[slot] = previous_advantages.get(slot, 0) + advantage
        totals = self._advantage_by_slot
        slots = [slot for slot, total in totals.items() if total >= _MIN_TOTAL_ADVANTAGE]
        if slots and raft.request_handover(slots):
            regions = self._replica.alliance.topology.regions
            names = [regions[peer].name for peer in comparison.impaired_regions]
            _logger.warning("this leader loses packets and hands over", regions=names, slots=slots)
        if totals and not slots:
            self._start_comparison(comparison.impaired_regions)
        else:
            totals.clear()
            self._next_comparison_seconds = self._host.get_monotonic_seconds() + _RETRY_SECONDS
