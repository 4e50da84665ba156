"""`cerise data`: inspect and import meter and price history."""

import dataclasses
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import numpy as np

from cerise.cli.common import format_option, format_table, print_result
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology import find_name_index
from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.readers import ReadOptions, stream_file
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_READ_OPTIONS = (
    click.option("--unit", help="Unit of columns that state none, such as kW, kWh or EUR/MWh."),
    click.option("--timezone", help="Zone of times without an offset: Europe/Berlin, +10:00."),
    click.option(
        "--timestamps",
        type=click.Choice(["start", "end"]),
        help="Which end of its interval a time marks. Default: what the header says, else start.",
    ),
    click.option("--date-order", type=click.Choice(["dmy", "mdy"]), help="For 01/02/2025."),
    click.option("--decimal", type=click.Choice(["point", "comma"]), help="The decimal mark."),
    click.option(
        "--interval-minutes",
        type=click.IntRange(1, 60),
        help="The interval, if the spacing of the rows does not show it.",
    ),
    click.option(
        "--repeated-hour",
        type=click.Choice(["first", "second"]),
        help="Which of the two autumn hours is meant, if the file lists that hour once.",
    ),
    click.option(
        "--empty-register",
        type=click.Choice(["zero", "gap"]),
        help="Whether a tariff register without a value is inactive, or makes the sum a gap.",
    ),
    click.option(
        "--time-column",
        "time_columns",
        multiple=True,
        help="The column of the readings' times. Repeat it for a date and a time or hour column.",
    ),
    click.option("--name-column", help="The column that names each row's site or zone."),
    click.option("--series", "series_names", multiple=True, help="Read only this series."),
)


def add_read_options(function: Callable[..., None]) -> Callable[..., None]:
    """Give a command the options of ReadOptions, passed as its `options` argument."""

    @functools.wraps(function)
    def call_with_options(**arguments: Any) -> None:
        names = ReadOptions.__dataclass_fields__.keys() & arguments.keys()
        fields = {name: arguments.pop(name) for name in names}
        function(options=ReadOptions(**fields), **arguments)

    return functools.reduce(
        lambda result, option: option(result), _READ_OPTIONS[::-1], call_with_options
    )


def add_store_options(function: Callable[..., None]) -> Callable[..., None]:
    """Give a command the options that locate a store, passed as its `directory` argument."""

    @click.option(
        "--cluster",
        "--directory",
        "directory",
        type=click.Path(exists=True, file_okay=False, path_type=Path),
        required=True,
        envvar="CERISE_CLUSTER",
        help="An operator's node directory, a site directory, or a cluster directory.",
    )
    @click.option("--operator", help="In a cluster directory: whose history to use.")
    @functools.wraps(function)
    def call_with_directory(directory: Path, operator: str | None, **arguments: Any) -> None:
        function(directory=_find_owner_directory(directory, operator), **arguments)

    return call_with_directory


def _find_owner_directory(directory: Path, operator: str | None) -> NodeDirectory:
    """Return the directory of the operator or site that owns the history."""
    alliance = load_alliance(directory)
    nodes = {
        alliance.topology.operators[node.index].name: node
        for node in alliance.list_nodes(Role.OPERATOR)
    }
    own_directory = NodeDirectory(directory)
    if own_directory.settings_path.exists():
        name = own_directory.load_settings().name
        if name not in (node.name for key, node in nodes.items() if operator in (None, key)):
            raise InputError(f"{directory} belongs to {name}; pass the operator's node directory")
    get_directory = ClusterDirectory(directory).get_node_directory
    if not any(get_directory(node.name).path.is_dir() for node in alliance.nodes):
        return own_directory
    if not nodes:
        raise InputError(f"{directory} has no operator node, because training is not enabled")
    if operator is None:
        raise InputError(f"pass --operator with one of {', '.join(nodes)}")
    find_name_index("operator", operator, list(nodes))
    owner_directory = get_directory(nodes[operator].name)
    owner_directory.load_settings()
    return owner_directory


def _print_series(rows: list[dict[str, Any]], footer: str = "", **fields: object) -> None:
    def render_text() -> str:
        table = format_table(list(rows[0]), (list(row.values()) for row in rows)) if rows else ""
        return "\n".join(filter(None, (table, footer)))

    print_result({"series": rows, **fields}, render_text)


@click.group("data")
def command() -> None:
    """Inspect and import meter and price history."""


@command.command("inspect")
@click.argument("file", type=_FILE)
@add_read_options
@format_option
def inspect_file(file: Path, options: ReadOptions) -> None:
    """Show the series in FILE, in the file's units. Times are interval starts in UTC."""
    _print_series(
        [
            {
                "name": series.name,
                "kind": series.kind.value,
                "unit": series.unit or None,
                "interval_minutes": series.interval_seconds // 60,
                "value_count": series.count_values(),
                "missing_count": len(series.values) - series.count_values(),
                "first_start": format_time(series.first_start),
                "last_start": format_time(series.end - series.interval_seconds),
                "sum": round(float(np.nansum(series.values)), 6),
            }
            for series in stream_file(file, options)
        ]
    )


@command.command("import")
@click.argument("files", type=_FILE, nargs=-1, required=True)
@add_store_options
@add_read_options
@click.option("--name", help="Store each file's one series under this name.")
@click.option("--region", help="The alliance region of the sites, or whose price this is.")
@click.option("--replace", "replace_values", is_flag=True, help="Overwrite differing values.")
@click.option(
    "--allow-duplicates",
    is_flag=True,
    help="Accept readings that repeat another meter's. Each meter has its own privacy budget.",
)
@click.option(
    "--allow-rising", is_flag=True, help="Accept energy that looks like a cumulative register."
)
@click.option(
    "--public-prices",
    is_flag=True,
    help="Label the prices as published market prices.",
)
@format_option
def import_history(
    files: tuple[Path, ...], directory: NodeDirectory, options: ReadOptions, **arguments: Any
) -> None:
    """Append the loads and prices in FILES to the private history: all of them, or nothing."""
    if arguments["region"] is not None:
        load_alliance(directory.path).topology.get_region_index(arguments["region"])
    store = HistoryStore(directory.data_directory / DIRECTORY_NAME)
    report = import_files(store, files, options, **arguments)
    imported_names = {result.name for result in report.series}
    confidential_names = [
        summary.name
        for summary in store.list_series(SeriesKind.PRICE)
        if summary.name in imported_names and not summary.is_public
    ]
    unconfirmed_names = sorted(imported_names & store.list_unconfirmed_names())
    notes = {
        "Not imported (incomplete, or neither a site's load nor a price)": report.skipped_names,
        "Stored, but not trained on until `cerise data confirm` (a new meter) or `cerise data "
        "rename` (a known one)": unconfirmed_names,
    }
    _print_series(
        [dataclasses.asdict(result) for result in report.series],
        "\n".join(f"{note}: {', '.join(names)}" for note, names in notes.items() if names),
        unconfirmed_names=unconfirmed_names,
        skipped_names=report.skipped_names,
        confidential_price_names=confidential_names,
    )


@command.command("list")
@add_store_options
@format_option
def list_history(directory: NodeDirectory) -> None:
    """List the stored series."""
    store = HistoryStore(directory.data_directory / DIRECTORY_NAME)
    unconfirmed_names = store.list_unconfirmed_names()
    rows = [
        {
            "name": summary.name,
            "kind": summary.kind.value,
            "unit": summary.unit,
            "region": summary.region or None,
            "interval_minutes": summary.interval_seconds // 60,
            "first_start": format_time(summary.first_start),
            "end": format_time(summary.end),
            "public": summary.is_public,
            "unconfirmed": summary.name in unconfirmed_names,
        }
        for summary in store.list_series()
    ]
    _print_series(rows, "" if rows else "No history is stored; add some with `cerise data import`.")


@command.command("confirm")
@click.argument("names", nargs=-1)
@click.option("--all", "is_all", is_flag=True, help="Every meter that `list` shows as unconfirmed.")
@add_store_options
@format_option
def confirm_meters(names: tuple[str, ...], is_all: bool, directory: NodeDirectory) -> None:
    """Let the meters NAMES train: none of them has ever had another name."""
    if bool(names) == is_all:
        raise InputError("pass either NAMES or --all")
    store = HistoryStore(directory.data_directory / DIRECTORY_NAME)
    names = names or tuple(sorted(store.list_unconfirmed_names()))
    store.confirm_meters(names)
    print_result({"confirmed_names": names}, lambda: f"Confirmed {len(names)} meters.")


@command.command("rename")
@click.argument("old_name")
@click.argument("new_name")
@add_store_options
@format_option
def rename_meter(old_name: str, new_name: str, directory: NodeDirectory) -> None:
    """Move a meter's readings to NEW_NAME, which may exist. It keeps one privacy budget."""
    from cerise.learning.privacy.eligibility import compute_site_id
    from cerise.learning.privacy.ledger import load_ledger

    ledger = load_ledger(directory.data_directory)
    first_rounds = ledger.schedule.first_round_by_site if ledger else {}
    HistoryStore(directory.data_directory / DIRECTORY_NAME).rename_meter(
        old_name, new_name, lambda name: first_rounds.get(compute_site_id(name))
    )
    document = {"old_name": old_name, "new_name": new_name}
    print_result(document, lambda: f"Moved the readings of {old_name} to {new_name}.")


@command.command("remove")
@click.argument("names", nargs=-1, required=True)
@add_store_options
@format_option
def remove_history(names: tuple[str, ...], directory: NodeDirectory) -> None:
    """Erase the stored series NAMES. Privacy budget that they have spent stays spent."""
    HistoryStore(directory.data_directory / DIRECTORY_NAME).remove_series(names)
    print_result({"removed_names": names}, lambda: f"Removed {len(names)} series.")
