"""Generated schedules: Poisson arrivals, skewed by line, site and interval.

A schedule has REQUEST_DTYPE rows in order of time. Its times, intervals and ID timestamps count
from the start of the run.
"""

import math
from enum import StrEnum

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.bench.load.record import REQUEST_DTYPE, Action, Rows, get_row_bytes, select_rows
from cerise.bench.load.targets import Purpose, choose_targets
from cerise.config.routes import compute_routes
from cerise.config.topology import Topology
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS, SITE_INDEX_BITS
from cerise.protocol.sink_names import encode_name

# The share of requests whose shortest route uses the busiest line direction.
BUSIEST_LINE_SHARE = 0.6
_SITE_ZIPF_EXPONENT = 0.7
_MEAN_CANCEL_DELAY_SECONDS = 0.6
_MEAN_INTERVAL_COUNT = 3
_MAX_INTERVAL_COUNT = 12
# In the accepted mix, powers are scaled so that the fullest interval ends near this utilization.
_ACCEPTED_MIX_UTILIZATION = 0.5
_MAX_SMALL_POWER_KW = 500
_MAX_DELAY_INTERVALS = 288
# The share of the sites that are an AsyncClient, and what their one process may send in a second.
_LIBRARY_SHARE = 0.01
_FLEET_SHARE = 0.4
_MAX_LIBRARY_MESSAGE_RATE = 500
_MAX_LIBRARY_REQUEST_RATE = 2000
# The store is filled at this rate, in messages of this size.
_STORE_RATE = 100_000
STORE_BATCH_SIZE = 100
_FLOOD_STORE_RATE = 20_000
_MAX_FLOOD_STORED_COUNT = 100_000
_MAX_SEALING_WAIT_SECONDS = 10.0
_CLOCK_MARGIN_SECONDS = 1.0


class Mix(StrEnum):
    ACCEPTED = "accepted"
    REFUSED = "refused"
    # The endless mix of `cerise bench faults`.
    CONTENDED = "contended"


class Traffic(StrEnum):
    # Cancellations, replacements and lookups reach shifts of every age.
    REAL = "real"
    # Cancellations reach shifts under a second old, which are still in memory.
    YOUNG = "young"


class Flood(StrEnum):
    # Flexible requests for which no choice fits.
    UNFIT = "unfit"
    LOOKUPS = "lookups"
    CANCELLATIONS = "cancellations"
    PLAIN = "plain"


# In young traffic, one message in this many cancels an earlier one, and another rebooks it.
_CANCEL_PERIOD = {Mix.ACCEPTED: 3, Mix.REFUSED: 20}
# Shares of the messages in real traffic.
_CANCEL_SHARE = {Mix.ACCEPTED: 0.25, Mix.REFUSED: 0.05}
_LOOKUP_SHARE = 0.05
# Of the flexible requests, this share are replacements.
_REPLACEMENT_SHARE = 0.3


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """What all load generators of a run send together."""

    mix: Mix
    rate: float
    site_count: int
    duration_seconds: float
    batch_size: int
    seed: int
    first_site: int = 0
    # Half of the requests have a minimum power, a latest start, alternatives or a replaced shift.
    is_flexible: bool = False
    # The rate is multiplied by `burst_factor` for `burst_seconds` in the middle of the run.
    burst_factor: float = 1.0
    burst_seconds: float = 0.0
    traffic: Traffic = Traffic.YOUNG
    # Shifts that the sites book before the run, and that real traffic refers to.
    stored_count: int = 0
    flood: Flood | None = None
    flood_rate: float = 0.0
    # The sink that requests without alternatives name, in every destination.
    sink_name: str | None = None
    # More sites use the client library, and those of one operator and region share a token.
    has_fleets: bool = False

    @property
    def flood_request_count(self) -> int:
        return math.ceil(self.flood_rate * self.duration_seconds) if self.flood else 0

    @property
    def flood_stored_count(self) -> int:
        has_targets = self.flood in (Flood.LOOKUPS, Flood.CANCELLATIONS)
        return has_targets * min(self.flood_request_count, _MAX_FLOOD_STORED_COUNT)

    @property
    def store_seconds(self) -> float:
        return self.stored_count / _STORE_RATE + self.flood_stored_count / _FLOOD_STORE_RATE

    @property
    def request_count(self) -> float:
        return self.rate * (self.duration_seconds + (self.burst_factor - 1) * self.burst_seconds)


class Partition(msgspec.Struct, frozen=True):
    """The part of one load generator. Site `i` shifts load from region `i % region_count`."""

    index: int
    count: int
    sites: list[int] = []
    message_count: int = 0
    uses_library: bool = False
    stored_message_count: int = 0
    is_flood: bool = False


def split_workload(workload: Workload, region_count: int, generator_count: int) -> list[Partition]:
    """Return `generator_count` partitions, and one for the client library if sites remain."""
    groups = np.arange(workload.site_count) // region_count
    sites = workload.first_site + np.arange(workload.site_count)
    total_count = round(workload.request_count / workload.batch_size)
    has_spare_sites = workload.site_count // region_count > 3 * generator_count
    share = _FLEET_SHARE if workload.has_fleets else _LIBRARY_SHARE
    library_group_count = max(1, int(groups[-1] * share)) * has_spare_sites
    is_library = groups < library_group_count
    max_rate = min(_MAX_LIBRARY_MESSAGE_RATE * workload.batch_size, _MAX_LIBRARY_REQUEST_RATE)
    library_count = int(total_count * min(is_library.mean(), max_rate / workload.rate))
    count = generator_count + has_spare_sites
    # A flood has the last partition index.
    total_partition_count = count + (workload.flood is not None)
    partitions = [
        Partition(
            index,
            total_partition_count,
            sites[~is_library & (groups % generator_count == index)].tolist(),
            len(range(index, total_count - library_count, generator_count)),
            stored_message_count=len(
                range(index, workload.stored_count // workload.batch_size, generator_count)
            ),
        )
        for index in range(generator_count)
    ]
    library = Partition(
        generator_count, total_partition_count, sites[is_library].tolist(), library_count, True
    )
    return [*partitions, library][:count]


def compute_lead_seconds(workload: Workload, topology: Topology) -> float:
    """Return how long before the run the store is filled. A snapshot then has time to seal it."""
    interval_seconds = topology.reservations.snapshot_interval_seconds
    wait_seconds = min(interval_seconds + 1, _MAX_SEALING_WAIT_SECONDS)
    return workload.store_seconds + wait_seconds if workload.store_seconds else 0.0


def compute_store_times(
    workload: Workload, topology: Topology, count: int, group_size: int
) -> Rows:
    """Return `count` negative send times, of which each `group_size` are equal."""
    shares = np.arange(count) // group_size * group_size / max(count, 1)
    return shares * workload.store_seconds - compute_lead_seconds(workload, topology)


def compute_site_keys(sites: Rows, operator_count: int) -> Rows:
    """Return the keys of generated sites, which are spread evenly over the operators."""
    # A prime block size decorrelates the operator from the site's region and load generator.
    return np.asarray((sites // 7 % operator_count) << SITE_INDEX_BITS | sites)


def assign_shift_ids(rows: Rows, partition: Partition, first_index: int = 0) -> None:
    """Give each row a UUIDv7 of its own, dated at its time."""
    rows["number"] = (first_index + np.arange(len(rows))) * partition.count + partition.index
    suffixes = np.random.default_rng().integers(7 << 12, 8 << 12, len(rows))
    rows["id_high"] = (rows["time"] * 1000).astype(np.int64) << 16 | suffixes


def set_replaced_shifts(rows: Rows, replaced: Rows) -> None:
    """Make `rows` replace those shifts. The generator fills in the run's marker."""
    rows["replaced_id_high"], rows["replaced_number"] = replaced["id_high"], replaced["number"]
    rows["replaced_marker"] = 1


def add_options(
    rows: Rows, share: float, max_delays: Rows, region_count: int, generator: np.random.Generator
) -> None:
    """Give `share` of `rows` any of a minimum power, a latest start and further destinations."""
    size = len(rows)
    bits = generator.integers(1, 8, size) * (generator.random(size) < share)
    rows["min_power_kw"] = (bits & 1) * np.ceil(rows["power_kw"] * generator.uniform(0.1, 1, size))
    rows["max_delay"] = (bits >> 1 & 1) * np.ceil(max_delays * generator.random(size))
    counts = (bits >> 2) * np.minimum(generator.integers(1, 4, size), region_count - 2)
    sources = rows["source"].astype(np.int64)
    offsets = (rows["destination"] - sources - 1) % region_count
    for index in range(3):
        regions = (sources + 1 + (offsets + 1 + index) % (region_count - 1)) % region_count
        rows["alternatives"][:, index] = regions * (index < counts)
    rows["alternative_count"] = counts


def add_sink(rows: Rows, name: str, is_selected: Rows | bool = True) -> None:
    """Make those of the selected `rows` that have no alternatives book the sink `name`."""
    is_selected = is_selected & (rows["alternative_count"] == 0)
    code = encode_name(name)
    rows["alternative_count"][is_selected] = code[0]
    rows["alternatives"][is_selected] = list(code[1:])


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
    standing_count *= 1.5 if workload.is_flexible or workload.traffic is Traffic.REAL else 1
    standing_count += workload.stored_count
    peak_share = _compute_start_shares(workload.mix).max() * _MEAN_INTERVAL_COUNT
    peak_counts = compute_pair_shares(topology)[1] * standing_count * peak_share
    mean_kw = _ACCEPTED_MIX_UTILIZATION * (limits_kw / np.maximum(peak_counts, 10)).min()
    max_kw = int(np.clip(2 * mean_kw - 1, 1, _MAX_SMALL_POWER_KW))
    return generator.integers(1, max_kw, count, endpoint=True)


def _draw_send_times(workload: Workload, generator: np.random.Generator, count: int) -> Rows:
    quiet_seconds = (workload.duration_seconds - workload.burst_seconds) / 2
    lengths = np.array([0, quiet_seconds, workload.burst_seconds, quiet_seconds])
    weights = np.cumsum(lengths * [0, 1, workload.burst_factor, 1])
    quantiles = np.sort(generator.uniform(0, weights[-1], count))
    return np.asarray(np.interp(quantiles, weights, np.cumsum(lengths)))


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


def _draw_reservations(
    workload: Workload, topology: Topology, partition: Partition, generator: np.random.Generator
) -> Rows:
    """Return a table with one row of plain reservations for each message, stored ones first."""
    batch_size, stored_count = workload.batch_size, partition.stored_message_count
    pair_shares = compute_pair_shares(topology)[0]
    region_count = len(pair_shares)

    sites = np.array(partition.sites)
    homes = sites % region_count
    site_weights = (np.arange(len(sites)) // region_count + 1.0) ** -_SITE_ZIPF_EXPONENT
    site_weights *= pair_shares.sum(axis=1)[homes] / np.bincount(homes, site_weights)[homes]
    message_count = stored_count + partition.message_count
    message_sites = generator.choice(sites, message_count, p=site_weights / site_weights.sum())
    group_size = max(1, STORE_BATCH_SIZE // batch_size)
    message_sites[:stored_count] = message_sites[np.arange(stored_count) // group_size]
    times = np.append(
        compute_store_times(workload, topology, stored_count, group_size),
        _draw_send_times(workload, generator, partition.message_count),
    )

    rows = np.zeros(message_count * batch_size, REQUEST_DTYPE)
    messages = rows.reshape(message_count, batch_size)
    sources = message_sites % region_count
    messages["time"], messages["source"] = times[:, None], sources[:, None]
    messages["site_key"] = compute_site_keys(message_sites, len(topology.operators))[:, None]
    messages["action"][:stored_count] = Action.STORE
    assign_shift_ids(rows, partition)
    rows["request_index"] = rows["number"]
    for source, shares in enumerate(pair_shares):
        indexes = np.flatnonzero(sources == source)
        messages["destination"][indexes] = generator.choice(
            region_count, (len(indexes), batch_size), p=shares / shares.sum()
        )
    rows["power_kw"] = _draw_powers_kw(workload, topology, generator, len(rows))
    start_shares = _compute_start_shares(workload.mix)
    starts = generator.choice(len(start_shares), len(rows), p=start_shares)
    rows["start"] = starts + get_send_intervals(rows, topology)
    interval_counts = generator.geometric(1 / _MEAN_INTERVAL_COUNT, len(rows))
    rows["interval_count"] = np.minimum(interval_counts, _MAX_INTERVAL_COUNT)
    return messages


def generate_schedule(workload: Workload, topology: Topology, partition: Partition) -> Rows:
    """Return the requests of one load generator. The arguments fix all but the IDs."""
    generator = np.random.default_rng([workload.seed, partition.index])
    messages = _draw_reservations(workload, topology, partition, generator)
    if workload.traffic is Traffic.REAL:
        _add_real_traffic(workload, topology, messages, generator)
    else:
        _add_young_traffic(
            workload, topology, messages[partition.stored_message_count :], generator
        )
    if workload.sink_name:
        is_reservation = np.isin(messages["action"], (Action.RESERVE, Action.STORE))
        add_sink(messages, workload.sink_name, is_reservation)
    return messages.reshape(-1)


def _add_real_traffic(
    workload: Workload, topology: Topology, messages: Rows, generator: np.random.Generator
) -> None:
    flexible_share = 0.5 if workload.is_flexible else 0.1
    shares = [_CANCEL_SHARE[workload.mix], flexible_share * _REPLACEMENT_SHARE, _LOOKUP_SHARE]
    reserve_share = 1 - sum(shares)
    purposes = generator.choice(len(Purpose), len(messages), p=[reserve_share, *shares])
    purposes[messages["action"][:, 0] == Action.STORE] = Purpose.RESERVE
    targets = choose_targets(
        messages["time"][:, 0].copy(), purposes, generator.random(len(purposes))
    )
    option_share = flexible_share * (1 - _REPLACEMENT_SHARE) / reserve_share
    _add_random_options(messages.reshape(-1), option_share, topology, generator)
    for purpose, action in ((Purpose.CANCEL, Action.CANCEL), (Purpose.LOOKUP, Action.TIMED_LOOKUP)):
        indexes = np.flatnonzero(purposes == purpose)
        _refer_to_messages(messages, indexes, targets[indexes], action)
    indexes = np.flatnonzero(purposes == Purpose.REPLACE)
    _replace_messages(messages, indexes, targets[indexes], topology, generator)


def _add_young_traffic(
    workload: Workload, topology: Topology, messages: Rows, generator: np.random.Generator
) -> None:
    cancelled, cancelling, rebooking = _pair_messages(workload, generator, len(messages))
    for field in ("site_key", "source", "destination", "power_kw"):
        messages[field][rebooking] = messages[field][cancelled]
    if workload.is_flexible:
        _add_random_options(messages.reshape(-1), 0.5, topology, generator)
        _replace_messages(messages, cancelling[::2], cancelled[::2], topology, generator)
        cancelling, cancelled = cancelling[1::2], cancelled[1::2]
    _refer_to_messages(messages, cancelling, cancelled, Action.CANCEL)


def get_send_intervals(rows: Rows, topology: Topology) -> Rows:
    """Return the first interval that lasts until the ID of each of `rows` has expired.

    Interval 0 may begin with the run. A request that is sent late must not find its start past.
    """
    window_seconds = min(topology.reservations.admission_window_seconds, INTERVAL_SECONDS)
    expiry_times = rows["time"].clip(min=0) + window_seconds + _CLOCK_MARGIN_SECONDS
    return np.asarray((expiry_times / INTERVAL_SECONDS).astype(np.int32))


def _add_random_options(
    rows: Rows, share: float, topology: Topology, generator: np.random.Generator
) -> None:
    # A stored shift has a negative time, at which the horizon may end in an earlier interval.
    ends = rows["start"] - rows["time"] // INTERVAL_SECONDS + rows["interval_count"]
    max_delays = (HORIZON_INTERVAL_COUNT - ends).clip(0, _MAX_DELAY_INTERVALS)
    add_options(rows, share, max_delays, len(topology.regions), generator)


def _refer_to_messages(messages: Rows, indexes: Rows, targets: Rows, action: Action) -> None:
    """Turn `messages[indexes]` into cancellations or lookups of `messages[targets]`."""
    rows = select_rows(messages, targets)
    for field in ("time", "request_index"):
        rows[field] = messages[field][indexes]
    rows["action"] = action
    get_row_bytes(messages)[indexes] = get_row_bytes(rows)


def _replace_messages(
    messages: Rows,
    indexes: Rows,
    replaced_indexes: Rows,
    topology: Topology,
    generator: np.random.Generator,
) -> None:
    """Turn `messages[indexes]` into changes of the power and duration of earlier shifts."""
    rows, replaced = select_rows(messages, indexes), select_rows(messages, replaced_indexes)
    set_replaced_shifts(rows, replaced)
    for field in ("site_key", "source", "destination"):
        rows[field] = replaced[field]
    rows["start"] = np.maximum(replaced["start"], get_send_intervals(rows, topology))
    rows["power_kw"] = np.ceil(replaced["power_kw"] * generator.uniform(0.5, 1.5, rows.shape))
    rows["min_power_kw"] = rows["max_delay"] = rows["alternative_count"] = rows["alternatives"] = 0
    get_row_bytes(messages)[indexes] = get_row_bytes(rows)
