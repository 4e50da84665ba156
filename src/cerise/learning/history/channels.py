"""Adds up a site's consumption channels, so that training and privacy see one site."""

import math
import tempfile
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind, Values


def sum_sites(
    path: Path, series_list: Iterable[Series], series_names: Collection[str], skipped: list[str]
) -> Iterator[Series]:
    """Yield the series without a channel, and then each site's total in kW.

    A site's channels may come in any order and repeatedly, as from the members of an archive.
    Only those in `series_names` count, unless it is empty. `skipped` gets the incomplete periods.
    """
    parts_by_site: dict[str, list[tuple[Series, int]]] = {}
    with tempfile.TemporaryFile() as file:
        for series in series_list:
            if not series.channel:
                yield series
                continue
            site_name = series.name.removesuffix(f" {series.channel}")
            required_channels = tuple(
                channel
                for channel in series.required_channels
                if not series_names or f"{site_name} {channel}" in series_names
            )
            header = replace(series, values=np.empty(0), required_channels=required_channels)
            parts_by_site.setdefault(site_name, []).append((header, file.tell()))
            np.save(file, series.values)
        for site_name, headers in parts_by_site.items():
            parts = []
            for header, offset in headers:
                file.seek(offset)
                parts.append(replace(header, values=np.load(file)))
            yield _sum_parts(path, site_name, parts, skipped)


def _sum_parts(path: Path, site_name: str, parts: Sequence[Series], skipped: list[str]) -> Series:
    step_seconds = math.gcd(*(part.interval_seconds for part in parts))
    start, end = min(part.first_start for part in parts), max(part.end for part in parts)
    length = (end - start) // step_seconds
    values_by_channel = {part.channel: np.full(length, np.nan) for part in parts}
    is_required = {channel: np.zeros(length, bool) for channel in values_by_channel}
    has_record = {channel: np.zeros(length, bool) for channel in values_by_channel}
    for part in parts:
        values = part.resample(step_seconds).values
        extent = slice(
            (part.first_start - start) // step_seconds, (part.end - start) // step_seconds
        )
        # A part begins with a record, so its leading NaNs are null readings, not absent days.
        has_record[part.channel][extent] |= ~np.isnan(values) | np.logical_and.accumulate(
            np.isnan(values)
        )
        _merge_values(
            path,
            replace(part, interval_seconds=step_seconds, values=values),
            values_by_channel[part.channel][extent],
        )
    trimmed_parts = [part.trim_missing() for part in parts]
    for part in parts:
        has_value = np.zeros(length, bool)
        offset = (part.first_start - start) // step_seconds
        values = part.resample(step_seconds).values
        has_value[offset : offset + len(values)] = ~np.isnan(values)
        first_index_by_channel = dict.fromkeys(part.required_channels, 0)
        if part.channel in part.required_channels:
            # A channel that the configuration omits was added at its first record beside it.
            for channel, values in values_by_channel.items():
                # Channels that never have a value in the same interval replace each other.
                if (has_value & ~np.isnan(values)).any():
                    is_concurrent = has_value & has_record[channel]
                    first_index_by_channel.setdefault(channel, int(is_concurrent.argmax()))
        else:
            # Without a configuration, channels whose periods overlap belong together.
            first_start = part.trim_missing().first_start
            for each in trimmed_parts:
                if each.first_start < part.end and first_start < each.end:
                    first_index_by_channel[each.channel] = 0
        for channel, first_index in sorted(first_index_by_channel.items()):
            if channel not in is_required:
                raise InputError(
                    f"{path}: the meter has the channel {f'{site_name} {channel}'!r}, but the "
                    "file has no data for it; request all E channels, or select the channels to "
                    "add up with --series"
                )
            is_required[channel][first_index:] |= has_value[first_index:]
    total = np.where(np.any(list(is_required.values()), axis=0), 0.0, np.nan)
    for channel, values in values_by_channel.items():
        total += np.where(is_required[channel], values, 0)
        gaps = np.flatnonzero(is_required[channel] & np.isnan(values))
        if len(gaps):
            first_start = start + step_seconds * int(gaps[0])
            skipped.append(
                f"{site_name} ({len(gaps)} intervals from {format_time(first_start)} that lack "
                f"channel {channel})"
            )
    if np.isnan(total).all():
        raise InputError(
            f"{path}: no interval of {site_name!r} has data for all of its channels; select the "
            "channels to add up with --series"
        )
    load = Series(site_name, SeriesKind.LOAD, "kW", start, step_seconds, total)
    return replace(load, privacy_id=parts[0].privacy_id)


def _merge_values(path: Path, part: Series, target: Values) -> None:
    """Copy the values of `part` into the gaps of `target`, whose other values must be equal."""
    is_equal = np.isclose(target, part.values, rtol=1e-9, atol=1e-12)
    is_different = ~(np.isnan(target) | np.isnan(part.values) | is_equal)
    if is_different.any():
        start = part.first_start + part.interval_seconds * int(is_different.argmax())
        raise InputError(
            f"{path}: series {part.name!r} has two different values at {format_time(start)}; "
            "import the files separately, and the correction last with --replace"
        )
    np.copyto(target, part.values, where=np.isnan(target))
