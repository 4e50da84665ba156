"""Generated workloads: Poisson arrivals, skewed by line, site and interval."""

from enum import StrEnum

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.history import (
    INTERVAL_US,
    MICROSECONDS_PER_SECOND,
    REQUEST_DTYPE,
    Action,
    assign_shift_ids,
    compute_site_keys,
)
from cerise.config.routes import compute_routes
from cerise.config.topology import Topology
from cerise.protocol.records import Records

# The share of requests whose shortest route uses the busiest line direction.
BUSIEST_LINE_SHARE = 0.6
_SITE_ZIPF_EXPONENT = 0.7
_MEAN_CANCEL_DELAY_SECONDS = 0.6
_MEAN_INTERVAL_COUNT = 3
_MAX_INTERVAL_COUNT = 12
# In the accepted mix, powers are scaled so that the fullest interval ends near this utilization.
_ACCEPTED_MIX_UTILIZATION = 0.5
_MAX_SMALL_POWER_KW = 500


class Mix(StrEnum):
    ACCEPTED = "accepted"
    REFUSED = "refused"


# One message in this many cancels an earlier one, and another rebooks it.
_CANCEL_PERIOD = {Mix.ACCEPTED: 3, Mix.REFUSED: 20}


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """What all load generators of a run send together."""

    mix: Mix
    rate: float
    site_count: int
    duration_seconds: float
    batch_size: int
    seed: int
    # The rate is multiplied by `burst_factor` for `burst_seconds` in the middle of the run.
    burst_factor: float = 1.0
    burst_seconds: float = 0.0

    @property
    def request_count(self) -> float:
        return self.rate * (self.duration_seconds + (self.burst_factor - 1) * self.burst_seconds)


def compute_pair_shares(topology: Topology) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the share of requests by (source, destination), and by line direction."""
    region_count = len(topology.regions)
    uses_direction = np.zeros((region_count, region_count, 2 * len(topology.lines)))
    for source in range(region_count):
        for destination, routes in enumerate(compute_routes(topology, source)):
            if routes:
                uses_direction[source, destination, list(routes[0])] = 1
    route_lengths = uses_direction.sum(axis=2)
    shares = np.where(route_lengths > 0, 1 / np.maximum(route_lengths, 1), 0)
    busiest_direction = np.tensordot(shares, uses_direction).argmax()
    is_busiest = uses_direction[:, :, busiest_direction] > 0
    shares[is_busiest] *= BUSIEST_LINE_SHARE / shares[is_busiest].sum()
    shares[~is_busiest] *= (1 - BUSIEST_LINE_SHARE) / shares[~is_busiest].sum()
    return shares, np.tensordot(shares, uses_direction)


def _compute_start_shares(mix: Mix) -> NDArray[np.float64]:
    """Return the distribution of start intervals: a peak in the second hour over a flat base."""
    intervals = np.arange(288 if mix is Mix.ACCEPTED else 24)
    shares = 1 + 10 * np.exp(-np.abs(intervals - 15) / 6)
    result: NDArray[np.float64] = shares / shares.sum()
    return result


def _draw_powers_kw(
    workload: Workload, topology: Topology, generator: np.random.Generator, count: int
) -> NDArray[np.int64]:
    limits_kw = np.array([direction.limit_kw for direction in topology.list_directions()])
    if workload.mix is Mix.REFUSED:
        # About 40 requests fill an interval of a typical line.
        scale_kw = np.median(limits_kw) / 40
        return generator.integers(int(0.2 * scale_kw) + 1, int(1.8 * scale_kw) + 2, count)
    standing_count = workload.request_count / _CANCEL_PERIOD[Mix.ACCEPTED]
    peak_share = _compute_start_shares(workload.mix).max() * _MEAN_INTERVAL_COUNT
    peak_counts = compute_pair_shares(topology)[1] * standing_count * peak_share
    mean_kw = _ACCEPTED_MIX_UTILIZATION * (limits_kw / np.maximum(peak_counts, 10)).min()
    max_kw = int(np.clip(2 * mean_kw - 1, 1, _MAX_SMALL_POWER_KW))
    return generator.integers(1, max_kw, count, endpoint=True)


def _draw_send_times_us(
    workload: Workload, generator: np.random.Generator, count: int
) -> NDArray[np.int64]:
    quiet_seconds = (workload.duration_seconds - workload.burst_seconds) / 2
    lengths = np.array([0, quiet_seconds, workload.burst_seconds, quiet_seconds])
    weights = np.cumsum(lengths * [0, 1, workload.burst_factor, 1])
    quantiles = np.sort(generator.uniform(0, weights[-1], count))
    seconds = np.interp(quantiles, weights, np.cumsum(lengths))
    return np.asarray(seconds * MICROSECONDS_PER_SECOND, np.int64)


def _pair_messages(
    workload: Workload, generator: np.random.Generator, message_count: int
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
    """Return the indexes of cancelled messages, of their cancellations and of their rebookings."""
    period = _CANCEL_PERIOD[workload.mix]
    groups = np.arange(message_count // period)
    mean_lag = _MEAN_CANCEL_DELAY_SECONDS * len(groups) / workload.duration_seconds
    # A local shuffle varies the delay by up to two thirds and cancels each message at most once.
    targets = np.argsort(groups + generator.uniform(0, 2 / 3 * mean_lag, len(groups)))
    targets -= int(np.ceil(mean_lag))
    rebookings = groups + int(mean_lag / 4)
    is_valid = (targets >= 0) & (rebookings < len(groups))
    return (
        period * targets[is_valid],
        period * groups[is_valid] + 1,
        period * rebookings[is_valid] + 2,
    )


def generate_partition(
    workload: Workload, topology: Topology, partition_index: int, partition_count: int
) -> Records:
    """Return the requests of one load generator. Equal arguments give equal requests, except IDs.

    Site `i` is at home in region `i % region_count`, and always shifts load from there.
    """
    generator = np.random.default_rng([workload.seed, partition_index])
    batch_size = workload.batch_size
    total_count = round(workload.request_count / batch_size)
    message_count = len(range(partition_index, total_count, partition_count))
    pair_shares = compute_pair_shares(topology)[0]
    region_count = len(pair_shares)

    sites = list_partition_sites(workload, topology, partition_index, partition_count)
    homes = sites % region_count
    site_weights = (sites // (region_count * partition_count) + 1.0) ** -_SITE_ZIPF_EXPONENT
    site_weights *= pair_shares.sum(axis=1)[homes] / np.bincount(homes, site_weights)[homes]
    message_sites = generator.choice(sites, message_count, p=site_weights / site_weights.sum())
    cancelled, cancelling, rebooking = _pair_messages(workload, generator, message_count)
    message_sites[cancelling] = message_sites[rebooking] = message_sites[cancelled]

    rows = np.zeros(message_count * batch_size, REQUEST_DTYPE)
    messages = rows.reshape(message_count, batch_size)
    send_times_us = _draw_send_times_us(workload, generator, message_count)
    sources = message_sites % region_count
    messages["send_us"] = send_times_us[:, None]
    messages["source"] = sources[:, None]
    messages["site_key"] = compute_site_keys(message_sites, len(topology.operators))[:, None]
    rows["request_index"] = np.arange(len(rows)) * partition_count + partition_index
    rows["shift_row"] = np.arange(len(rows))
    for source, shares in enumerate(pair_shares):
        indexes = np.flatnonzero(sources == source)
        messages["destination"][indexes] = generator.choice(
            region_count, (len(indexes), batch_size), p=shares / shares.sum()
        )
    rows["power_kw"] = _draw_powers_kw(workload, topology, generator, len(rows))
    start_shares = _compute_start_shares(workload.mix)
    starts = generator.choice(len(start_shares), messages.shape, p=start_shares)
    messages["start_interval"] = starts + (send_times_us // INTERVAL_US)[:, None]
    interval_counts = generator.geometric(1 / _MEAN_INTERVAL_COUNT, len(rows))
    rows["interval_count"] = np.minimum(interval_counts, _MAX_INTERVAL_COUNT)

    for field in ("destination", "power_kw"):
        messages[field][rebooking] = messages[field][cancelled]
    for field in ("destination", "power_kw", "start_interval", "interval_count", "shift_row"):
        messages[field][cancelling] = messages[field][cancelled]
    messages["action"][cancelling] = Action.CANCEL
    assign_shift_ids(rows)
    return rows


def list_partition_sites(
    workload: Workload, topology: Topology, partition_index: int, partition_count: int
) -> NDArray[np.int64]:
    """Return the site indexes of one load generator, which has equally many in each region."""
    sites = np.arange(workload.site_count)
    result: NDArray[np.int64] = sites[
        sites // len(topology.regions) % partition_count == partition_index
    ]
    return result
