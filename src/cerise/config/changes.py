"""The changes to a topology that a running alliance can adopt."""

from collections.abc import Collection, Sequence

import msgspec

from cerise.config.topology import Interface, Line, Operator, Region, Topology
from cerise.config.training import ADJUSTABLE_FIELDS
from cerise.errors import InputError

_Entry = Region | Line | Interface | Operator
# (table, field) -> why the field is fixed, and what to do instead.
_CORRECTION_BY_FIXED_FIELD = {
    ("line", "region_indexes"): "restore its regions, and add a new line instead",
    ("line", "limits_kw"): "restore the initial limits, and use `cerise line set-limit`",
    **dict.fromkeys(
        [("interface", field) for field in ("region_index", "directions", "weights")],
        "restore its directions and weights, add a new interface, and raise this one's limit",
    ),
    ("interface", "limit_kw"): "restore the initial limit, and use `cerise line set-limit`",
    ("operator", "region_index"): "its certificate names the region; set its previous region",
}
# Retention enters each region's log, so its replicas adopt it at the same entry.
_ADJUSTABLE_FIELDS_BY_TABLE: dict[str, Collection[str]] = {
    "reservations": ("retention_seconds", "refusal_retention_seconds"),
    "training": ADJUSTABLE_FIELDS,
}


def check_topology_change(old: Topology, new: Topology) -> list[str]:
    """Describe how `new` differs from `old`, or raise InputError if a difference is not allowed."""
    for old_region, region in zip(old.regions, new.regions, strict=False):
        if region.name == old_region.name and region.replica_count < old_region.replica_count:
            raise InputError(
                f"region {region.name!r}: replica_count cannot fall; restore "
                f"replica_count={old_region.replica_count}"
            )
    if new.training.round_offset_days < old.training.round_offset_days:
        raise InputError(
            "[training] round_offset_days cannot fall; restore "
            f"round_offset_days={old.training.round_offset_days}"
        )
    changes = [
        *_check_tables("region", old.regions, new.regions, new),
        *_check_tables("line", old.lines, new.lines, new),
        *_check_tables("interface", old.interfaces, new.interfaces, new),
        *_check_tables("operator", old.operators, new.operators, new),
    ]
    changes += [
        f"change [sharing] {field} to {getattr(new.sharing, field)}"
        for field in _list_changed_fields(old.sharing, new.sharing)
    ]
    if old.raft != new.raft:
        changes.append("change [raft], from each replica's next start")
    # Replicas adopt a revision at different log positions, so apply must not depend on it.
    fixed_tables = ["reservations", *(["training", "privacy"] if old.training.enabled else [])]
    for table in fixed_tables:
        old_settings, new_settings = getattr(old, table), getattr(new, table)
        for field in _list_changed_fields(old_settings, new_settings):
            if field in _ADJUSTABLE_FIELDS_BY_TABLE.get(table, ()):
                changes.append(f"change [{table}] {field} to {getattr(new_settings, field)}")
                continue
            raise InputError(
                f"[{table}] {field}={getattr(new_settings, field)} cannot change in an existing "
                f"alliance; restore {field}={getattr(old_settings, field)}"
            )
    if not old.training.enabled:
        changes += [
            f"change [{table}]"
            for table in ("training", "privacy")
            if getattr(old, table) != getattr(new, table)
        ]
    elif [each.region_index for each in old.aggregators] != [
        each.region_index for each in new.aggregators
    ]:
        region_names = ", ".join(old.regions[each.region_index].name for each in old.aggregators)
        raise InputError(
            "the aggregators' regions cannot change; write [[aggregator]] tables with the regions "
            f"{region_names}, in this order"
        )
    elif old.aggregators != new.aggregators:
        changes.append("change the hosts of the aggregators")
    return changes


def _check_tables(
    table: str,
    old_entries: Sequence[_Entry],
    new_entries: Sequence[_Entry],
    topology: Topology,
) -> list[str]:
    def format_value(entry: _Entry, field: str) -> str:
        value = getattr(entry, field)
        if field == "owner_indexes":
            return " and ".join(topology.operators[index].name for index in value)
        return topology.operators[value].name if field == "owner_index" else str(value)

    changes = []
    for index, old_entry in enumerate(old_entries):
        if index >= len(new_entries) or new_entries[index].name != old_entry.name:
            raise InputError(
                f"{table}[{index}] must stay {old_entry.name!r}, because stored shifts refer to "
                f"it by index; keep the existing [[{table}]] tables in order and append new ones"
            )
        for field in _list_changed_fields(old_entry, new_entries[index]):
            if (correction := _CORRECTION_BY_FIXED_FIELD.get((table, field))) is not None:
                raise InputError(f"{table} {old_entry.name!r}: {field} cannot change; {correction}")
            label = {"owner_indexes": "owners", "owner_index": "owner"}.get(field, field)
            changes.append(
                f"change {table} {old_entry.name}: {label} from "
                f"{format_value(old_entry, field)} to {format_value(new_entries[index], field)}"
            )
    return changes + [f"add {table} {entry.name}" for entry in new_entries[len(old_entries) :]]


def _list_changed_fields(old: msgspec.Struct, new: msgspec.Struct) -> list[str]:
    return [name for name in old.__struct_fields__ if getattr(old, name) != getattr(new, name)]
