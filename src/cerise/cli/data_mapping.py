"""The options, the TOML text and the question with which `cerise data` maps a table's columns."""

import json
import sys
from collections.abc import Callable, Mapping
from pathlib import Path

import click
import msgspec

from cerise.cli.common import is_json_selected
from cerise.learning.history.mappings import (
    Column,
    ColumnMapping,
    MappingRequiredError,
    load_mapping,
)
from cerise.learning.history.privacy_ids import find_metering_point_id


def add_mapping_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add the options `accept_mapping` and `mapping`, which `add_read_options` collects."""
    add_file_option = click.option(
        "--mapping",
        type=click.Path(exists=True, dir_okay=False, path_type=Path),
        callback=lambda _context, _parameter, path: path and load_mapping(path),
        help="A TOML file with the role, series, unit and privacy ID of columns. Import saves it.",
    )
    add_flag = click.option(
        "--accept-mapping",
        is_flag=True,
        help="Accept the proposed meaning of the columns. Import saves it with the time options.",
    )
    return add_flag(add_file_option(function))


def _format_value(value: object) -> str:
    """A JSON string, integer or array is also one in TOML."""
    return json.dumps(value, ensure_ascii=False)


def _format_column(column: Column, default_unit: str, privacy_id: str | None) -> str:
    fields = {"role": column.role, "series": column.series}
    if column.role in ("load", "price") or column.unit:
        fields["unit"] = column.unit or default_unit
    if column.role == "load":
        fields["privacy_id"] = privacy_id
    pairs = (f"{key} = {_format_value(text)}" for key, text in fields.items() if text is not None)
    return f"{{ {', '.join(pairs)} }}"


def format_mapping(mapping: ColumnMapping, id_by_name: Mapping[str, str | None]) -> str:
    """Return `mapping` as a file for --mapping. `id_by_name` has the registered privacy IDs."""
    fields = msgspec.structs.asdict(mapping)
    columns = fields.pop("columns")
    lines = [f"{name} = {_format_value(value)}" for name, value in fields.items() if value]
    roles = {column.role for column in columns.values()}
    default_unit = "" if "unit" in roles else mapping.unit or ""
    lines += ["[columns]"] if columns else []
    for header, column in columns.items():
        name = column.series or ""
        privacy_id = id_by_name.get(name) or column.privacy_id or find_metering_point_id(name) or ""
        text = _format_column(column, default_unit, None if "name" in roles else privacy_id)
        lines.append(f"{_format_value(header)} = {text}")
    # A header can hold control characters beyond those that JSON escapes.
    return "\n".join(
        "".join(each if each.isprintable() else f"\\U{ord(each):08x}" for each in line)
        for line in lines
    )


def ask_for_mapping(error: MappingRequiredError, id_by_name: Mapping[str, str | None]) -> bool:
    """Print the proposed mapping. Return whether a user at a terminal accepts it."""
    click.echo(format_mapping(error.mapping, id_by_name), err=is_json_selected())
    if is_json_selected() or not (sys.stdin.isatty() and sys.stdout.isatty()):
        return False
    return click.confirm("Import with this mapping, and save it for later files?", err=True)
