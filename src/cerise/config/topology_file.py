"""Parsing and validation of the topology file."""

import re
import tomllib
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path
from typing import Annotated

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.config.raft import RaftSettings, derive_raft_settings
from cerise.config.reservations import ReservationSettings
from cerise.config.sharing import SharingSettings
from cerise.config.topology import (
    FULL_WEIGHT,
    MAX_LINE_COUNT,
    MAX_OPERATOR_COUNT,
    MAX_REGION_COUNT,
    Aggregator,
    Interface,
    Line,
    Operator,
    Region,
    Topology,
    find_name_index,
)
from cerise.config.training import TrainingSettings
from cerise.config.units import convert_to_kw
from cerise.errors import InputError

FORMAT_VERSION = 1
DEFAULT_TOPOLOGY_PATH = Path(__file__).with_name("default_topology.toml")
MAX_FILE_BYTES = 1 << 20
MAX_GATEWAY_COUNT = 64
# The one token issuer of a topology without operators.
IMPLICIT_OPERATOR_NAME = "default"
_DEFAULT_AGGREGATOR_COUNT = 5
_MAX_WEIGHT = 10


class _Table(msgspec.Struct, forbid_unknown_fields=True):
    pass


class _RegionTable(_Table):
    name: str
    replica_count: int | None = None
    gateway_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_GATEWAY_COUNT)] | None = None
    replica_hosts: Annotated[tuple[str, ...], msgspec.Meta(max_length=5)] = ()
    gateway_hosts: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_GATEWAY_COUNT)] = ()
    standby_region: str | None = None
    standby_host: str | None = None
    area_codes: Annotated[tuple[str, ...], msgspec.Meta(max_length=16)] = ()


class _LineTable(_Table):
    name: str
    regions: tuple[str, str]
    limit_mw: float | None = None
    forward_limit_mw: float | None = None
    reverse_limit_mw: float | None = None
    owner: str | None = None
    forward_owner: str | None = None
    reverse_owner: str | None = None


class _InterfaceTable(_Table):
    name: str
    directions: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    limit_mw: float
    weights: tuple[float, ...] | None = None
    owner: str | None = None


class _OperatorTable(_Table):
    name: str
    region: str | None = None
    host: str | None = None
    active: bool = True
    trains: bool = True


class _AggregatorTable(_Table):
    region: str
    host: str | None = None


class _File(_Table):
    format_version: int = FORMAT_VERSION
    region: tuple[_RegionTable, ...] = ()
    line: tuple[_LineTable, ...] = ()
    interface: tuple[_InterfaceTable, ...] = ()
    operator: tuple[_OperatorTable, ...] = ()
    aggregator: tuple[_AggregatorTable, ...] = ()
    reservations: ReservationSettings = msgspec.field(default_factory=ReservationSettings)
    raft: RaftSettings | None = None
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    privacy: PrivacySettings = msgspec.field(default_factory=PrivacySettings)
    sharing: SharingSettings = msgspec.field(default_factory=SharingSettings)


def read_topology_file(path: Path) -> bytes:
    """Return the contents of `path`, which may be a pipe."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read {path} ({error.strerror}); pass a topology file") from None
    if len(content) > MAX_FILE_BYTES:
        raise InputError(f"{path} exceeds {MAX_FILE_BYTES} bytes; pass a topology file")
    return content


def parse_topology_file(content: bytes, path: Path, current: Topology | None = None) -> Topology:
    """Like `parse_topology`, with `path` in each error."""
    try:
        return parse_topology(content.decode("utf-8-sig"), current)
    except UnicodeDecodeError:
        raise InputError(f"{path}: the file is not UTF-8; save it as UTF-8") from None
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def load_topology(path: Path | None = None) -> Topology:
    """Read the topology file at `path`, by default the built-in six-region alliance."""
    path = path or DEFAULT_TOPOLOGY_PATH
    return parse_topology_file(read_topology_file(path), path)


def parse_topology(text: str, current: Topology | None = None) -> Topology:
    """Validate the TOML document `text`. An InputError names the field and the correction.

    An existing alliance with the topology `current` keeps the regions and owners that it got by
    default, and the privacy defaults of its release.
    """
    try:
        document = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"invalid TOML: {error}") from None
    if document.get("format_version", FORMAT_VERSION) != FORMAT_VERSION:
        raise InputError(
            f"format_version={document['format_version']!r} is not supported; "
            f"use {FORMAT_VERSION} or upgrade cerise"
        )
    try:
        file = msgspec.convert(document, _File)
    except msgspec.ValidationError as error:
        raise InputError(_describe_validation_error(error)) from None

    privacy = file.privacy
    if current is not None:
        # An alliance keeps the defaults of the release that created it.
        defaults: dict[str, str] = {"budget_period": current.privacy.budget_period}
        if current.privacy.budget_start == "backlog":
            defaults |= {"unit": current.privacy.unit, "budget_start": "backlog"}
        privacy = msgspec.convert(defaults | document.get("privacy", {}), PrivacySettings)
    if (privacy.unit == "block" or privacy.budget_start == "backlog") and (
        current is None or current.privacy != privacy
    ):
        raise InputError(
            '[privacy] unit="block" and budget_start="backlog" are retired; remove both keys, or '
            'set unit="site" and budget_start="first-use"'
        )
    region_names = _normalize_names("region", file.region, 2, MAX_REGION_COUNT)
    line_names = _normalize_names("line", file.line, 1, MAX_LINE_COUNT)
    operators = _build_operators(file, region_names, current)
    training = file.training
    if not file.operator:
        training = msgspec.structs.replace(training, enabled=False)
    if training.enabled:
        training.check_operator_count(sum(operator.is_trainer for operator in operators))
    topology = Topology(
        regions=tuple(
            _build_region(name, table, region_names)
            for name, table in zip(region_names, file.region, strict=True)
        ),
        lines=tuple(
            _build_line(name, table, region_names, operators, current)
            for name, table in zip(line_names, file.line, strict=True)
        ),
        operators=operators,
        aggregators=_build_aggregators(file, region_names, current) if training.enabled else (),
        reservations=file.reservations,
        raft=file.raft or derive_raft_settings(file.reservations.deadline_ms),
        training=training,
        privacy=privacy,
        sharing=file.sharing,
    )
    _check_every_region_has_line(topology)
    _check_area_codes(topology)
    names = _normalize_names("interface", file.interface, 0, 2 * (MAX_LINE_COUNT - len(line_names)))
    interfaces = tuple(
        _build_interface(name, table, topology, current)
        for name, table in zip(names, file.interface, strict=True)
    )
    return msgspec.structs.replace(topology, interfaces=interfaces)


def split_host(address: str) -> tuple[str, int | None]:
    """Split `host`, `host:port`, `[ipv6]` or `[ipv6]:port`, or raise InputError."""
    match = re.fullmatch(
        r"(?:([a-z0-9][a-z0-9._-]{0,252})|\[([0-9a-f:.]{2,45})\])(?::(\d{1,5}))?", address.lower()
    )
    if match is None or not 1 <= int(match[3] or 1) <= 65_500:
        raise InputError(
            f"host={address!r} is invalid; write HOST or HOST:PORT with a port from 1 to 65500, "
            "and an IPv6 address in brackets"
        )
    return match[1] or match[2], int(match[3]) if match[3] else None


def _describe_validation_error(error: msgspec.ValidationError) -> str:
    message, _, location = str(error).partition(" - at `$.")
    table_name = re.split(r"\W", location)[0]
    correction = "correct that value"
    if "unknown field" in message or "missing required field" in message:
        table_type = _File
        for field in msgspec.structs.fields(_File):
            if field.name == table_name:
                table_type = getattr(field.type, "__args__", [field.type])[0]
        correction = f"the fields are {', '.join(table_type.__struct_fields__)}"
    elif message.startswith("Expected `array`") and location == f"{table_name}`":
        correction = f"write [[{table_name}]] with double brackets"
    prefix = f"{location.rstrip('`')}: " if location else ""
    return prefix + (message if ";" in message else f"{message}; {correction}")


def _normalize_names(
    kind: str,
    tables: Sequence[_RegionTable | _LineTable | _InterfaceTable | _OperatorTable],
    min_count: int,
    max_count: int,
) -> list[str]:
    if not min_count <= len(tables) <= max_count:
        raise InputError(
            f"found {len(tables)} [[{kind}]] tables; write between {min_count} and {max_count}"
        )
    names = [table.name.strip().lower() for table in tables]
    for index, name in enumerate(names):
        field = f"{kind}[{index}].name={tables[index].name[:80]!r}"
        if re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,63}", name) is None:
            raise InputError(
                f"{field} is invalid; use up to 64 ASCII letters, digits, hyphens and underscores, "
                "starting with a letter or digit"
            )
        if re.fullmatch(r"\d[\de-]*", name) and not re.fullmatch(r"0|[1-9]\d{0,9}", name):
            raise InputError(
                f"{field} would become another number or a date in a spreadsheet; "
                "start it with a letter"
            )
        if name in names[:index]:
            raise InputError(f"{field} repeats {kind}[{names.index(name)}]; rename one of them")
    return names


def _check_host(field: str, address: str | None) -> str | None:
    try:
        if address is not None:
            split_host(address)
    except InputError as error:
        raise InputError(f"{field}: {error}") from None
    return address


def _build_region(name: str, table: _RegionTable, region_names: list[str]) -> Region:
    replica_count = table.replica_count
    if replica_count is None:
        replica_count = len(table.replica_hosts) or 3
    if replica_count not in (3, 5):
        raise InputError(f"region {name!r}: replica_count={replica_count} is invalid; use 3 or 5")
    gateway_count = table.gateway_count or len(table.gateway_hosts) or 2
    for role, count, hosts in (
        ("replica", replica_count, table.replica_hosts),
        ("gateway", gateway_count, table.gateway_hosts),
    ):
        field = f"region {name!r}: {role}_hosts"
        if hosts and len(hosts) != count:
            raise InputError(
                f"{field} has {len(hosts)} entries but {role}_count={count}; "
                f"list one host for each {role}"
            )
        for address in hosts:
            _check_host(field, address)
    area_codes = tuple(code.strip().upper() for code in table.area_codes)
    for code in area_codes:
        if re.fullmatch(r"[A-Z0-9-]{16}", code) is None:
            raise InputError(
                f"region {name!r}: area_codes has {code[:32]!r}; use Energy Identification Codes "
                "of 16 characters, such as 10YFR-RTE------C"
            )
    region = Region(
        name, replica_count, gateway_count, table.replica_hosts, table.gateway_hosts, area_codes
    )
    return _add_standby(region, table, region_names)


def _add_standby(region: Region, table: _RegionTable, region_names: list[str]) -> Region:
    prefix = f"region {region.name!r}:"
    if table.standby_region is None:
        if table.standby_host is not None:
            raise InputError(f"{prefix} standby_host needs standby_region; name that host's region")
        return region
    index = find_name_index(f"{prefix} standby_region", table.standby_region, region_names)
    if region_names[index] == region.name:
        raise InputError(f"{prefix} standby_region names the region itself; name another")
    if region.gateway_count == MAX_GATEWAY_COUNT:
        raise InputError(
            f"{prefix} gateway_count={region.gateway_count} leaves no room for the standby's "
            "gateway; lower it"
        )
    host = _check_host(f"{prefix} standby_host", table.standby_host)
    return msgspec.structs.replace(region, standby_region_index=index, standby_host=host)


def _check_area_codes(topology: Topology) -> None:
    names_by_code: dict[str, str] = {}
    for region in topology.regions:
        for code in region.area_codes:
            if names_by_code.setdefault(code, region.name) != region.name:
                raise InputError(
                    f"region {region.name!r}: area_codes has {code}, like region "
                    f"{names_by_code[code]!r}; remove one of them"
                )


def _build_operators(
    file: _File, region_names: list[str], current: Topology | None
) -> tuple[Operator, ...]:
    home_indexes = {each.name: each.region_index for each in current.operators} if current else {}
    names = _normalize_names("operator", file.operator, 0, MAX_OPERATOR_COUNT)
    operators = []
    for index, (name, table) in enumerate(zip(names, file.operator, strict=True)):
        region = table.region or region_names[home_indexes.get(name, index) % len(region_names)]
        region_index = find_name_index(f"operator {name!r}: region", region, region_names)
        host = _check_host(f"operator {name!r}", table.host)
        operators.append(Operator(name, region_index, host, table.active, table.trains))
    return tuple(operators) or (Operator(IMPLICIT_OPERATOR_NAME),)


def _build_aggregators(
    file: _File, region_names: list[str], current: Topology | None
) -> tuple[Aggregator, ...]:
    if not file.aggregator:
        indexes = [each.region_index for each in current.aggregators] if current else []
        return tuple(
            Aggregator(index % len(region_names))
            for index in indexes or range(_DEFAULT_AGGREGATOR_COUNT)
        )
    if len(file.aggregator) not in (3, 5):
        raise InputError(f"found {len(file.aggregator)} [[aggregator]] tables; write 3, 5 or none")
    return tuple(
        Aggregator(
            find_name_index(f"aggregator[{index}].region", table.region, region_names),
            _check_host(f"aggregator[{index}]", table.host),
        )
        for index, table in enumerate(file.aggregator)
    )


def _build_line(
    name: str,
    table: _LineTable,
    region_names: list[str],
    operators: Sequence[Operator],
    current: Topology | None,
) -> Line:
    prefix = f"line {name!r}:"
    first, second = (
        find_name_index(f"{prefix} regions", region, region_names) for region in table.regions
    )
    if first == second:
        raise InputError(f"{prefix} regions names {table.regions[0]!r} twice; name two regions")
    if None not in (table.limit_mw, table.forward_limit_mw, table.reverse_limit_mw):
        raise InputError(
            f"{prefix} limit_mw has no effect beside forward_limit_mw and reverse_limit_mw; "
            "remove it"
        )

    def get_limit_kw(field: str) -> int:
        if getattr(table, field) is None:
            field = "limit_mw"
        limit_mw = getattr(table, field)
        if limit_mw is None:
            raise InputError(
                f"{prefix} a limit is missing; set limit_mw, or both forward_limit_mw and "
                "reverse_limit_mw"
            )
        return _convert_limit(f"{prefix} {field}", limit_mw)

    def get_owner_index(owner: str | None, source: int) -> int:
        if owner is not None:
            return find_name_index(f"{prefix} owner", owner, [each.name for each in operators])
        for line in current.lines if current else ():
            if line.name == name:
                return line.owner_indexes[source != first]
        return _find_default_owner(operators, source)

    return Line(
        name,
        (first, second),
        (get_limit_kw("forward_limit_mw"), get_limit_kw("reverse_limit_mw")),
        (
            get_owner_index(table.forward_owner or table.owner, first),
            get_owner_index(table.reverse_owner or table.owner, second),
        ),
    )


def _convert_limit(field: str, limit_mw: float) -> int:
    return convert_to_kw(Decimal(str(limit_mw)) * 1000, f"{field}={limit_mw:.12g}", allow_zero=True)


def _find_default_owner(operators: Sequence[Operator], region_index: int) -> int:
    home_regions = [operator.region_index for operator in operators]
    return home_regions.index(region_index) if region_index in home_regions else 0


def _parse_direction(text: str, topology: Topology) -> int:
    words = text.split()
    if len(words) != 3 or words[1].lower() != "from":
        raise InputError(f'directions has {text[:160]!r}; write "LINE from REGION"')
    return topology.find_direction(words[0], words[2])


def _convert_weight(weight: float) -> int:
    scaled = Decimal(str(weight)) * FULL_WEIGHT
    if not 0 < weight <= _MAX_WEIGHT or scaled % 1:
        raise InputError(
            f"weights has {weight:.12g}; use 0.001 to {_MAX_WEIGHT}, with at most 3 decimals"
        )
    return int(scaled)


def _find_interface_region(directions: tuple[int, ...], topology: Topology) -> int:
    if len(set(directions)) < len(directions):
        raise InputError("directions names a direction twice; name each only once")
    lines = [topology.get_direction(direction) for direction in directions]
    for regions in ({each.source for each in lines}, {each.destination for each in lines}):
        if len(regions) == 1:
            return regions.pop()
    raise InputError(
        "directions must all leave one region, or all enter one; split them into several interfaces"
    )


def _build_interface(
    name: str, table: _InterfaceTable, topology: Topology, current: Topology | None
) -> Interface:
    try:
        if any(line.name == name for line in topology.lines):
            raise InputError("a line has the same name; rename the interface")
        directions = tuple(_parse_direction(text, topology) for text in table.directions)
        region_index = _find_interface_region(directions, topology)
        weights = (1.0,) * len(directions) if table.weights is None else table.weights
        if len(weights) != len(directions):
            raise InputError(
                f"weights has {len(weights)} entries but directions has {len(directions)}; list "
                "one weight for each direction"
            )
        owners = {each.name: each.owner_index for each in current.interfaces} if current else {}
        owner_index = owners.get(name, _find_default_owner(topology.operators, region_index))
        if table.owner is not None:
            operator_names = [each.name for each in topology.operators]
            owner_index = find_name_index("owner", table.owner, operator_names)
        limit_kw = _convert_limit("limit_mw", table.limit_mw)
        scaled_weights = tuple(map(_convert_weight, weights))
    except InputError as error:
        raise InputError(f"interface {name!r}: {error}") from None
    return Interface(name, region_index, directions, scaled_weights, limit_kw, owner_index)


def _check_every_region_has_line(topology: Topology) -> None:
    connected = {index for line in topology.lines for index in line.region_indexes}
    for index, region in enumerate(topology.regions):
        if index not in connected:
            raise InputError(
                f"region {region.name!r} has no tie-line; add a [[line]] that names it, or "
                "remove the region"
            )
