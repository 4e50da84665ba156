"""Imports files into an operator's store."""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from cerise.errors import InputError
from cerise.learning.history.channels import sum_sites
from cerise.learning.history.formats.buffer import validate_name
from cerise.learning.history.formats.quantities import split_words
from cerise.learning.history.mappings import ColumnMapping, MappingCatalog
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.privacy_ids import find_metering_point_id, is_bare_nmi
from cerise.learning.history.readers import stream_file
from cerise.learning.history.registers import RegisterDetector, may_be_register
from cerise.learning.history.registration import register_imported_series
from cerise.learning.history.registry import Registry
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.sources import TableSource
from cerise.learning.history.store import AppendResult, HistoryStore
from cerise.learning.history.units import convert_to_rate
from cerise.learning.history.zones import find_auction


@dataclass(frozen=True)
class ImportReport:
    """What was stored, and what was left out as incomplete, or as neither a load nor a price."""

    series: list[AppendResult]
    skipped_names: list[str]
    saved_mappings: list[ColumnMapping]


def import_files(
    store: HistoryStore,
    paths: Sequence[Path],
    options: ReadOptions | None = None,
    *,
    name: str | None = None,
    region: str | None = None,
    replace_values: bool = False,
    allow_duplicates: bool = False,
    allow_rising: bool = False,
    public_prices: bool = False,
    register: bool = False,
    is_new: bool = False,
    accepted_mappings: Iterable[tuple[str, ColumnMapping]] = (),
) -> ImportReport:
    """Append the loads and prices in `paths` to `store`, or raise and import nothing.

    `name` renames the one series in each file. `region` applies to series that name none.
    `public_prices` declares every price a published market price, whatever the file's format.
    A load trains once it is registered: by an identifier in its file, or under its name with
    `register`. `is_new` also registers a load that may be a known meter. `accepted_mappings`,
    which MappingRequiredError has proposed, are saved by their header rows.
    """
    catalog = MappingCatalog(
        changed=dict(accepted_mappings), series_name=name, is_checking_words=name is None
    )
    read_options = replace(options or ReadOptions(), is_correction=replace_values, catalog=catalog)
    declared_ids: dict[str, str] = {}
    stated_columns = read_options.mapping.columns.values() if read_options.mapping else ()
    stated_ids = {column.privacy_id for column in stated_columns}
    skipped_names: list[str] = []
    price_names: dict[str, set[str]] = {}
    public_names: list[str] = []
    identifier_by_name: dict[str, str] = {}
    for text in (name, region):
        validate_name(text or "")

    def read_paths() -> Iterator[Series]:
        # The write lock is held here, so no other import can add a price.
        for summary in store.list_series(SeriesKind.PRICE):
            price_names.setdefault(summary.region, set()).add(summary.name)
            if summary.is_public:
                public_names.append(summary.name)
        for path in paths:
            series_list = stream_file(path, read_options, skipped_names, catalog)
            series_list = _check_sources(series_list, path, read_options, name)
            series_list = _refuse_registers(series_list, path, read_options, name, allow_rising)
            rates = _merge_zone_names(_convert_series(series_list, skipped_names), public_names)
            totals = sum_sites(path, rates, read_options.series_names, skipped_names)
            file_ids: dict[str, str] = {}
            for series in _assign_names(path, _select_identifiers(totals, file_ids), name, region):
                if series.kind is SeriesKind.PRICE and series.region:
                    names = price_names.setdefault(series.region, {series.name})
                    series = replace(series, name=_find_region_price(series, names))
                is_declared_public = public_prices and series.kind is SeriesKind.PRICE
                yield replace(series, is_public=True) if is_declared_public else series
            for own_name, privacy_id in file_ids.items():
                stored_name = name or own_name
                declared_id = catalog.privacy_ids.get(own_name)
                # A saved ID belongs to the series that it was saved with.
                if declared_id and (stored_name == own_name or declared_id in stated_ids):
                    declared_ids[stored_name] = declared_id
                identifier_by_name[stored_name] = identifier_by_name.get(stored_name) or privacy_id

    with store.edit_history() as transaction:
        catalog.saved = transaction.load_mappings() | catalog.changed
        catalog.role_by_name = {
            summary.name: "load" if summary.kind is SeriesKind.LOAD else "price"
            for summary in transaction.list_series()
        }
        catalog.evidence, stored_sources = transaction.load_evidence(), transaction.load_sources()
        catalog.sources = dict(stored_sources)
        for mapping in catalog.saved.values():
            # The answer of `allow_rising` ends when its series is removed.
            mapping.rising_series = [*filter(catalog.role_by_name.get, mapping.rising_series)]
        results = transaction.append_series(read_paths(), replace_values)
        if read_options.mapping:
            ids = {key: each for key, each in declared_ids.items() if each in stated_ids}
            _check_mapping(read_options.mapping, catalog, ids, transaction.registry)
            if name in ids:
                _remove_renamed_id(catalog.changed.values(), name, ids[name])
        transaction.save_mappings(catalog.changed)
        transaction.save_evidence(
            {key: each for key, each in catalog.evidence.items() if key in catalog.saved}
        )
        transaction.save_sources(
            {key: each for key, each in catalog.sources.items() if each != stored_sources.get(key)}
        )
        new_names = {result.name for result in results} - catalog.role_by_name.keys()
        register_imported_series(
            store,
            transaction,
            identifier_by_name,
            register=register,
            is_new=is_new,
            allow_duplicates=allow_duplicates,
            declared_ids=declared_ids,
            new_names=new_names,
        )
        if not allow_duplicates:
            transaction.check_duplicates(new_names)
    return ImportReport(results, list(dict.fromkeys(skipped_names)), [*catalog.changed.values()])


def _check_mapping(
    mapping: ColumnMapping, catalog: MappingCatalog, ids: dict[str, str], registry: Registry
) -> None:
    """Raise InputError if a decision in `mapping` would have no effect."""
    used_headers = {header for each in catalog.changed.values() for header in each.columns}
    if headers := mapping.columns.keys() - used_headers:
        raise InputError(
            f"the mapping has the column {min(headers)!r}, but no table has that header; "
            "a publisher's format takes no mapping"
        )
    for name in ids:
        if registry.get_privacy_id(name) not in (None, ids[name]):
            raise InputError(f"{name!r} has another privacy ID; see `cerise data confirm --id`")


def _remove_renamed_id(mappings: Iterable[ColumnMapping], name: str, privacy_id: str) -> None:
    """`privacy_id` was stated for the series `name`, so no column's own series may keep it."""
    for mapping in mappings:
        for column in mapping.columns.values():
            if column.privacy_id == privacy_id and column.series != name:
                column.privacy_id = ""


def _select_identifiers(totals: Iterable[Series], id_by_name: dict[str, str]) -> Iterator[Series]:
    """Yield `totals`. Then add the privacy ID that the file gives each load, or "", by its name."""
    unstated_names = set()
    for series in totals:
        if series.kind is SeriesKind.LOAD and series.count_values():
            if series.privacy_id:
                id_by_name[series.name] = series.privacy_id
            else:
                unstated_names.add(series.name)
        yield series
    ids = {
        name: "" if is_bare_nmi(name) else find_metering_point_id(name) or ""
        for name in sorted(unstated_names)
    }
    # One in ten other numbers has a valid check digit too.
    has_identifiers = 2 * sum(map(bool, ids.values())) > len(ids)
    for name, privacy_id in ids.items():
        id_by_name.setdefault(name, privacy_id if has_identifiers else "")


def _find_region_price(series: Series, region_price_names: set[str]) -> str:
    """Return the name of the region's price that `series` has in some spelling."""
    if series.name in region_price_names:
        return series.name
    other = min(region_price_names)
    if "".join(split_words(other)) == "".join(split_words(series.name)):
        return other
    raise InputError(
        f"region {series.region!r} can have one price, and has {other!r}; pass --name "
        f"{other!r} to add {series.name!r} to it, or first run `cerise data remove`"
    )


def _check_sources(
    series_list: Iterable[Series], path: Path, options: ReadOptions, name: str | None
) -> Iterator[Series]:
    """Yield `series_list`, unless its titles or ignored columns contradict the earlier files'."""
    catalog = options.catalog
    for series in series_list:
        if series.kind is not SeriesKind.OTHER and catalog.source != TableSource():
            known = catalog.sources.get(name or series.name, TableSource())
            is_accepted = not catalog.has_one_series and (options.accept_mapping or options.mapping)
            if not (name or is_accepted) and (conflict := known.describe_conflict(catalog.source)):
                correction = (
                    f"--name {series.name!r} if it continues that series, or else another --name"
                    if catalog.has_one_series
                    else "--accept-mapping if it continues that series, or else --mapping FILE"
                )
                raise InputError(
                    f"{path} may have another meter or quantity than the earlier files of "
                    f"{series.name!r}: {conflict}; pass {correction}"
                )
            catalog.sources[name or series.name] = known.merge_table(catalog.source)
        yield series


def _refuse_registers(
    series_list: Iterable[Series],
    path: Path,
    options: ReadOptions,
    name: str | None,
    is_allowed: bool,
) -> Iterator[Series]:
    detector, catalog = RegisterDetector(), options.catalog
    for series in series_list:
        stored_name = name or series.name
        if is_allowed:
            if series.kind is SeriesKind.LOAD and may_be_register(series):
                catalog.add_rising_series(stored_name)
        elif stored_name not in catalog.mapping.rising_series:
            detector.check_series(series)
        yield series
    if detector.has_idle_load and options.series_names:
        # The register that rises may be among the series that `series_names` excludes.
        with contextlib.suppress(InputError):
            catalog = MappingCatalog(dict(catalog.saved), is_accepting=True)
            for series in stream_file(path, replace(options, series_names=()), None, catalog):
                detector.add_other_series(series)
    detector.check_idle_loads()


def _convert_series(series_list: Iterable[Series], skipped_names: list[str]) -> Iterator[Series]:
    for series in series_list:
        if series.kind is SeriesKind.OTHER:
            skipped_names.append(series.name)
        else:
            yield convert_to_rate(series)


def _merge_zone_names(series_list: Iterable[Series], public_names: list[str]) -> Iterator[Series]:
    """Give a publisher's price the name in `public_names` of the same auction, or add its own."""
    for series in series_list:
        auction = find_auction(series.name) if series.is_public else None
        if auction is not None and series.name not in public_names:
            names = (name for name in public_names if find_auction(name) == auction)
            series = replace(series, name=next(names, series.name))
            public_names.append(series.name)
        yield series


def _assign_names(
    path: Path, series_list: Iterable[Series], name: str | None, region: str | None
) -> Iterator[Series]:
    names: set[str] = set()
    price_names: set[str] = set()
    for series in series_list:
        names.add(series.name)
        if series.kind is SeriesKind.PRICE:
            price_names.add(series.name)
        if name is not None and len(names) > 1:
            raise InputError(f"{path}: --name needs one series; select it with --series")
        if region is not None and len(price_names) > 1:
            raise InputError(
                f"{path}: region {region!r} can have one price, but the file has "
                f"{' and '.join(map(repr, sorted(price_names)))}; select one with --series"
            )
        yield replace(series, name=name or series.name, region=series.region or region or "")
    if not names:
        raise InputError(
            f"{path}: no series is a site load or a price; see `cerise data inspect`, "
            "and correct roles or units with --mapping FILE"
        )
