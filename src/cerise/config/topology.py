"""The validated topology. Regions, lines and operators are append-only and addressed by index.

A line direction is `2 * line_index` from the line's first region to its second, and
`2 * line_index + 1` in reverse.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.config.raft import RaftSettings
from cerise.config.reservations import ReservationSettings
from cerise.config.sharing import SharingSettings
from cerise.config.training import TrainingSettings
from cerise.errors import UnknownNameError

MAX_REGION_COUNT = 32
MAX_LINE_COUNT = 127
MAX_OPERATOR_COUNT = 32


class Region(msgspec.Struct, frozen=True):
    """A region with its own Raft group. A host is `host` or `host:first_port`; none is loopback."""

    name: str
    replica_count: int = 3
    gateway_count: int = 1
    replica_hosts: tuple[str, ...] = ()
    gateway_hosts: tuple[str, ...] = ()
    # The Energy Identification Codes by which ENTSO-E's documents name the region.
    area_codes: tuple[str, ...] = ()


class Line(msgspec.Struct, frozen=True):
    """A tie-line. Each pair of values is (forward, reverse)."""

    name: str
    region_indexes: tuple[int, int]
    limits_kw: tuple[int, int]
    owner_indexes: tuple[int, int] = (0, 0)


class Operator(msgspec.Struct, frozen=True):
    """A company that issues tokens to its sites and, with training enabled, holds a key share."""

    name: str
    region_index: int = 0
    host: str | None = None
    # False once the operator has left. It keeps its index, and has no node and no valid token.
    active: bool = True


class Aggregator(msgspec.Struct, frozen=True):
    """The location of one member of the round log."""

    region_index: int
    host: str | None = None


class Direction(NamedTuple):
    """One direction of a line. Region `source` books it and operator `owner_index` controls it."""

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

    def get_direction(self, direction: int) -> Direction:
        """Describe the line direction numbered `direction`."""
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
