"""The validated topology. Regions, lines and operators are append-only and addressed by index.

A line direction is `2 * line_index` from the line's first region to its second, and
`2 * line_index + 1` in reverse. A *counter* is anything with a limit that one region books: a line
direction, an interface or a sink. Interfaces are numbered downward from LAST_INTERFACE_COUNTER, so
that lines and interfaces can both be appended, and the number of each fits in a byte.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.config.raft import RaftSettings
from cerise.config.reservations import ReservationSettings
from cerise.config.sharing import SharingSettings
from cerise.config.training import TrainingSettings
from cerise.errors import InputError, UnknownNameError

MAX_REGION_COUNT = 32
MAX_LINE_COUNT = 127
MAX_OPERATOR_COUNT = 32
LAST_INTERFACE_COUNTER = 2 * MAX_LINE_COUNT - 1
# A shift counts with its power times its weight, divided by this and rounded up.
FULL_WEIGHT = 1000


class Region(msgspec.Struct, frozen=True):
    """A region with its own Raft group. A host is `host` or `host:first_port`; none is loopback."""

    name: str
    replica_count: int = 3
    gateway_count: int = 1
    replica_hosts: tuple[str, ...] = ()
    gateway_hosts: tuple[str, ...] = ()
    # The Energy Identification Codes by which ENTSO-E's documents name the region.
    area_codes: tuple[str, ...] = ()
    # The other region that has a replica and a gateway of this one, and their address.
    standby_region_index: int | None = None
    standby_host: str | None = None


class Line(msgspec.Struct, frozen=True):
    """A tie-line. Each pair of values is (forward, reverse)."""

    name: str
    region_indexes: tuple[int, int]
    limits_kw: tuple[int, int]
    owner_indexes: tuple[int, int] = (0, 0)


class Interface(msgspec.Struct, frozen=True):
    """One limit on line directions that all leave, or all enter, the region that books it."""

    name: str
    region_index: int
    directions: tuple[int, ...]
    # For each of `directions`.
    weights: tuple[int, ...]
    limit_kw: int
    owner_index: int = 0

    def get_weight(self, route: Collection[int]) -> int:
        """Return the weight of a shift on `route`, or 0. It has at most one of `directions`."""
        pairs = zip(self.directions, self.weights, strict=True)
        return sum(weight for direction, weight in pairs if direction in route)


class Operator(msgspec.Struct, frozen=True):
    """A company that issues tokens to its sites and, with training enabled, holds a key share."""

    name: str
    region_index: int = 0
    host: str | None = None
    # False once the operator has left. It keeps its index, and has no node and no valid token.
    active: bool = True
    # False for one that owns lines and issues tokens, but has no part in rounds.
    trains: bool = True

    @property
    def is_trainer(self) -> bool:
        """Whether it takes part in rounds once training is enabled."""
        return self.active and self.trains


class Aggregator(msgspec.Struct, frozen=True):
    """The location of one member of the round log."""

    region_index: int
    host: str | None = None


class Direction(NamedTuple):
    """One direction of a line. Region `source` books it and operator `owner_index` controls it.

    It also describes an interface, whose `destination` equals its `source`.
    """

    line_name: str
    source: int
    destination: int
    # The initial limit. Later limits live in the source region's log.
    limit_kw: int
    owner_index: int


class Topology(msgspec.Struct, frozen=True):
    """The alliance's shape and settings. `operators` is never empty."""

    regions: tuple[Region, ...]
    lines: tuple[Line, ...]
    operators: tuple[Operator, ...]
    # Empty unless `training.enabled`.
    aggregators: tuple[Aggregator, ...] = ()
    reservations: ReservationSettings = msgspec.field(default_factory=ReservationSettings)
    raft: RaftSettings = msgspec.field(default_factory=RaftSettings)
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    privacy: PrivacySettings = msgspec.field(default_factory=PrivacySettings)
    sharing: SharingSettings = msgspec.field(default_factory=SharingSettings)
    interfaces: tuple[Interface, ...] = ()

    @property
    def direction_count(self) -> int:
        return 2 * len(self.lines)

    def get_region_index(self, name: str) -> int:
        """Return the index of region `name`, ignoring case, or raise InputError."""
        return find_name_index("region", name, [region.name for region in self.regions])

    def get_line_index(self, name: str) -> int:
        """Return the index of line `name`, ignoring case, or raise InputError."""
        return find_name_index("line", name, [line.name for line in self.lines])

    def get_operator_index(self, name: str) -> int:
        """Return the index of operator `name`, ignoring case, or raise InputError."""
        return find_name_index("operator", name, [operator.name for operator in self.operators])

    def list_trainer_indexes(self) -> list[int]:
        """Return the operators that take part in rounds. Without training there are none."""
        operators = enumerate(self.operators if self.training.enabled else ())
        return [index for index, operator in operators if operator.is_trainer]

    def list_interface_counters(self) -> range:
        """Return the counter of each of `interfaces`."""
        return range(LAST_INTERFACE_COUNTER, LAST_INTERFACE_COUNTER - len(self.interfaces), -1)

    def find_interface(self, counter: int) -> Interface | None:
        is_interface = counter in self.list_interface_counters()
        return self.interfaces[LAST_INTERFACE_COUNTER - counter] if is_interface else None

    def has_counter(self, counter: int) -> bool:
        """Return whether `counter` is one of the line directions or interfaces."""
        return 0 <= counter < self.direction_count or counter in self.list_interface_counters()

    def list_route_counters(self, route: Sequence[int]) -> list[tuple[int, int]]:
        """Return the counter and weight of each line direction and interface that `route` uses."""
        weights = (interface.get_weight(route) for interface in self.interfaces)
        pairs = zip(self.list_interface_counters(), weights, strict=True)
        return [(each, FULL_WEIGHT) for each in route] + [pair for pair in pairs if pair[1]]

    def find_interface_counter(self, name: str) -> int | None:
        """Return the counter of interface `name` or None for a line, or raise InputError."""
        names = [line.name for line in self.lines] + [each.name for each in self.interfaces]
        index = find_name_index("line", name, names) - len(self.lines)
        return LAST_INTERFACE_COUNTER - index if index >= 0 else None

    def find_direction(self, line: str, source: str) -> int:
        """Return the direction of `line` that leaves `source`, or raise InputError."""
        line_index = self.get_line_index(line)
        region_indexes = self.lines[line_index].region_indexes
        source_index = self.get_region_index(source)
        if source_index not in region_indexes:
            names = " or ".join(self.regions[index].name for index in region_indexes)
            raise InputError(f"line {line} does not touch region {source}; use {names}")
        return 2 * line_index + region_indexes.index(source_index)

    def get_direction(self, direction: int) -> Direction:
        """Describe the line direction or interface numbered `direction`."""
        if (interface := self.find_interface(direction)) is not None:
            region = interface.region_index
            return Direction(
                interface.name, region, region, interface.limit_kw, interface.owner_index
            )
        line_index, side = divmod(direction, 2)
        line = self.lines[line_index]
        return Direction(
            line.name,
            line.region_indexes[side],
            line.region_indexes[1 - side],
            line.limits_kw[side],
            line.owner_indexes[side],
        )

    def list_directions(self) -> list[Direction]:
        """Return every line direction, indexed by its number."""
        return [self.get_direction(direction) for direction in range(self.direction_count)]


def find_name_index(field: str, name: str, known_names: Sequence[str]) -> int:
    """Return the index of `name` in the lower-case `known_names`, or raise InputError."""
    normalized = name.strip().lower()
    if normalized not in known_names:
        raise UnknownNameError(
            f"{field}={name[:64]!r} is unknown; use one of {', '.join(known_names)}"
        )
    return known_names.index(normalized)
