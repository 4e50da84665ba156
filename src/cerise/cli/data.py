"""`cerise data`: inspect, import and register meter and price history."""

import dataclasses
import functools
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Any

import click
import numpy as np

from cerise.cli.common import format_option, format_table, print_result
from cerise.cli.data_mapping import add_mapping_options, ask_for_mapping, format_mapping
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology import find_name_index
from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.mappings import ColumnMapping, MappingCatalog, MappingRequiredError
from cerise.learning.history.privacy_ids import parse_privacy_id, read_privacy_ids
from cerise.learning.history.readers import ReadOptions, stream_file
from cerise.learning.history.registration import (
    choose_default_id,
    confirm_series,
    list_copies,
    load_first_rounds,
)
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.paths import is_directory, path_exists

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
_allow_duplicates_option = click.option(
    "--allow-duplicates",
    is_flag=True,
    help="Accept readings that repeat another meter's. Each privacy ID has its own budget.",
)
_new_option = click.option(
    "--new",
    "is_new",
    is_flag=True,
    help="Register the meters, and declare that none has trained under another privacy ID.",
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
    if path_exists(own_directory.settings_path):
        name = own_directory.load_settings().name
        if name not in (node.name for key, node in nodes.items() if operator in (None, key)):
            raise InputError(f"{directory} belongs to {name}; pass the operator's node directory")
        return own_directory
    if path_exists(directory / "site.toml"):
        if operator is not None:
            raise InputError(
                f"{directory} belongs to a site; omit --operator, or pass the operator's node "
                "directory"
            )
        return own_directory
    get_directory = ClusterDirectory(directory).get_node_directory
    if not any(is_directory(get_directory(node.name).path) for node in alliance.nodes):
        raise InputError(
            f"{directory} holds no history; pass the operator's node directory on its machine, "
            "or one site's directory"
        )
    if not nodes:
        raise InputError(f"{directory} has no operator node, because training is not enabled")
    if operator is None:
        raise InputError(f"pass --operator with one of {', '.join(nodes)}")
    if operator not in nodes and operator in (each.name for each in alliance.topology.operators):
        raise InputError(f"operator={operator!r} does not train, so it has no history or budget")
    find_name_index("operator", operator, list(nodes))
    owner_directory = get_directory(nodes[operator].name)
    owner_directory.load_settings()
    return owner_directory


def _open_store(directory: NodeDirectory) -> HistoryStore:
    return HistoryStore(directory.data_directory / DIRECTORY_NAME)


def _list_unregistered_names(directory: NodeDirectory) -> set[str]:
    """A site's own store never trains, so only an operator's needs registrations."""
    is_operator = path_exists(directory.settings_path)
    return _open_store(directory).list_unconfirmed_names() if is_operator else set()


def _format_unregistered(names: Collection[str]) -> str:
    return (
        "Stored, but not trained on until `cerise data confirm NAME...` (a new meter) or `cerise "
        f"data rename OLD NEW` (a known one): {', '.join(sorted(names))}"
        if names
        else ""
    )


def _print_series(rows: list[dict[str, Any]], footer: str = "", **fields: object) -> None:
    def render_text() -> str:
        table = format_table(list(rows[0]), (list(row.values()) for row in rows)) if rows else ""
        return "\n".join(filter(None, (table, footer)))

    print_result({"series": rows, **fields}, render_text)


@click.group("data")
def command() -> None:
    """Inspect, import and register meter and price history."""


@command.command("inspect")
@click.argument("file", type=_FILE)
@add_mapping_options
@add_read_options
@format_option
def inspect_file(file: Path, options: ReadOptions) -> None:
    """Show the series in FILE, in the file's units. Times are interval starts in UTC.

    If the file needs a column mapping, the series are those of the proposed one.
    """
    catalog = MappingCatalog(is_accepting=True, is_checking_words=True)
    rows = [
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
        for series in stream_file(file, options, catalog=catalog)
    ]
    proposals = [] if options.accept_mapping else catalog.proposals
    note = (
        "\nThese series follow a proposed mapping. The first `cerise data import` of such a file "
        "needs --accept-mapping, or a corrected --mapping FILE.\n"
    )
    footer = "\n".join([note, *(format_mapping(each, {}) for each in proposals)])
    _print_series(rows, footer if proposals else "", proposed_mappings=proposals)


@command.command("import")
@click.argument("files", type=_FILE, nargs=-1, required=True)
@add_store_options
@add_mapping_options
@add_read_options
@click.option("--name", help="Store each file's one series under this name.")
@click.option("--region", help="The alliance region of the sites, or whose price this is.")
@click.option("--replace", "replace_values", is_flag=True, help="Overwrite differing values.")
@click.option(
    "--register",
    is_flag=True,
    help="Let new meters train, with their names as privacy IDs.",
)
@_new_option
@_allow_duplicates_option
@click.option(
    "--allow-rising",
    is_flag=True,
    help="Accept energy that looks like a cumulative register, also in later files.",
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
    store = _open_store(directory)
    accepted: list[tuple[str, ColumnMapping]] = []
    while True:
        try:
            report = import_files(store, files, options, accepted_mappings=accepted, **arguments)
            break
        except MappingRequiredError as error:
            # The store is not locked while the user reads the proposal.
            if not ask_for_mapping(error, store.list_privacy_ids()):
                raise
            accepted.append((error.header_row, error.mapping))
    imported_names = {result.name for result in report.series}
    prices = [each for each in store.list_series(SeriesKind.PRICE) if each.name in imported_names]
    confidential_names = [summary.name for summary in prices if not summary.is_public]
    unconfirmed_names = sorted(imported_names & _list_unregistered_names(directory))
    notes = [_format_unregistered(unconfirmed_names)]
    if report.skipped_names:
        reason = "incomplete, or neither a site's load nor a price"
        notes.insert(0, f"Not imported ({reason}): {', '.join(report.skipped_names)}")
    unplaced_names = [x.name for x in prices if not x.region]
    if unplaced_names and not path_exists(directory.settings_path):
        notes.append(f"A site uses no price that lacks --region: {', '.join(unplaced_names)}")
    id_by_name = store.list_privacy_ids()
    notes += [
        f"Saved for files with the same header row:\n{format_mapping(mapping, id_by_name)}"
        for mapping in report.saved_mappings
    ]
    if unconfirmed_names and arguments["register"]:
        notes.append("--register left these out, because each may be a known meter; see --new.")
    _print_series(
        [dataclasses.asdict(result) for result in report.series],
        "\n".join(filter(None, notes)),
        unconfirmed_names=unconfirmed_names,
        skipped_names=report.skipped_names,
        confidential_price_names=confidential_names,
        saved_mappings=report.saved_mappings,
    )


@command.command("list")
@add_store_options
@format_option
def list_history(directory: NodeDirectory) -> None:
    """List the stored series."""
    store = _open_store(directory)
    id_by_name, unconfirmed_names = store.list_privacy_ids(), _list_unregistered_names(directory)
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
            "privacy_id": id_by_name.get(summary.name),
        }
        for summary in store.list_series()
    ]
    _print_series(rows, "" if rows else "No history is stored; add some with `cerise data import`.")


@command.command("confirm")
@click.argument("names", nargs=-1)
@click.option("--all", "is_all", is_flag=True, help="Every meter that `list` shows as unconfirmed.")
@click.option("--id", "privacy_id", help="One privacy ID for all NAMES. Default: each one's name.")
@click.option(
    "--privacy-ids",
    "ids_path",
    type=_FILE,
    help="Instead of NAMES: a CSV file of names or site numbers, and their privacy IDs.",
)
@_new_option
@_allow_duplicates_option
@add_store_options
@format_option
def confirm_meters(
    names: tuple[str, ...],
    is_all: bool,
    privacy_id: str | None,
    ids_path: Path | None,
    directory: NodeDirectory,
    **options: bool,
) -> None:
    """Register the meters NAMES, so that they train. Those with one privacy ID share a budget.

    A registered meter that gets another ID keeps what it has spent.
    """
    if sum(map(bool, (names, is_all, ids_path))) != 1 or (privacy_id is not None and not names):
        raise InputError("pass either NAMES, optionally with --id, or --all, or --privacy-ids")
    store = _open_store(directory)
    store.check_names(names, SeriesKind.LOAD)
    id_by_name: Mapping[str, str | None] = (
        read_privacy_ids(ids_path, store.list_privacy_ids())
        if ids_path
        else dict.fromkeys(
            names or sorted(store.list_unconfirmed_names()),
            None if privacy_id is None else parse_privacy_id(privacy_id),
        )
    )
    id_by_name = confirm_series(store, id_by_name, **options)
    other_names = sorted(_list_unregistered_names(directory))
    print_result(
        {
            "confirmed_names": list(id_by_name),
            "privacy_ids": id_by_name,
            "unconfirmed_names": other_names,
        },
        lambda: f"Confirmed {len(id_by_name)} meters. {_format_unregistered(other_names)}".strip(),
    )


@command.command("audit")
@add_store_options
@format_option
def audit_meters(directory: NodeDirectory) -> None:
    """List meters whose readings are copies under different privacy IDs. It changes nothing."""
    store = _open_store(directory)
    names = sorted(store.list_unconfirmed_names())
    with store.read_history() as transaction:
        copies = list_copies(transaction, {name: choose_default_id(name) for name in names})
    rows = [copy._asdict() | {"period_start": format_time(copy.period_start)} for copy in copies]
    lines = ["{name} {relation} {other_name} from {period_start}".format(**row) for row in rows]
    lines.append("Merge one meter's names with `cerise data rename`." if rows else "No copy found.")
    print_result(
        {"copies": rows, "unconfirmed_names": names},
        lambda: "\n".join([*lines, _format_unregistered(names)]).strip(),
    )


@command.command("capacity")
@click.argument("site_capacity", type=int, required=False)
@add_store_options
@format_option
def set_site_capacity(site_capacity: int | None, directory: NodeDirectory) -> None:
    """Show or set how many privacy IDs can be registered. A round's work grows with it."""
    store = _open_store(directory)
    with store.read_history() if site_capacity is None else store.edit_history() as transaction:
        registry = transaction.registry
        if site_capacity is not None:
            registry.set_site_capacity(site_capacity)
    print_result(
        {"site_capacity": registry.site_capacity, "registered_count": len(registry.sites)},
        lambda: f"{len(registry.sites)} of {registry.site_capacity} privacy IDs are registered.",
    )


@command.command("rename")
@click.argument("old_name")
@click.argument("new_name")
@add_store_options
@format_option
def rename_meter(old_name: str, new_name: str, directory: NodeDirectory) -> None:
    """Move a meter's readings to NEW_NAME, which may exist. Their privacy IDs are merged."""
    store = _open_store(directory)
    store.rename_meter(old_name, new_name, load_first_rounds(store))
    names = sorted({new_name} & _list_unregistered_names(directory))
    text = f"Moved the readings of {old_name} to {new_name}. {_format_unregistered(names)}"
    print_result(
        {"old_name": old_name, "new_name": new_name, "unconfirmed_names": names}, text.strip
    )


@command.command("remove")
@click.argument("names", nargs=-1, required=True)
@add_store_options
@format_option
def remove_history(names: tuple[str, ...], directory: NodeDirectory) -> None:
    """Erase the stored series NAMES. Privacy budget that they have spent stays spent."""
    _open_store(directory).remove_series(names)
    print_result({"removed_names": names}, lambda: f"Removed {len(names)} series.")
