"""Removes the changes that a rolled-back log has committed although its lost entries decided them.

Such a *repetition* has a higher version than every lost change, so a plain merge would let it
override them. A copy of the settings that has the first decision has every earlier step too, and so
fills the intervals that the removal leaves without one.
"""

from msgspec.structs import replace

from cerise.protocol.control import LineChange, SetClosed, SetLimit, SetQuota
from cerise.reservations.state.audit_trail import VersionedRecord
from cerise.reservations.state.limit_rows import identify_change
from cerise.reservations.state.line_settings import LineSettings, LineUpdate, convert_to_update
from cerise.reservations.state.refused_limits import find_refusal_tombstone
from cerise.reservations.state.step_function import Version


def merge_report(settings: LineSettings, report: LineUpdate) -> LineSettings:
    """Return the union of two complete copies, without the repetitions that either one shows."""
    reported = LineSettings()
    reported.merge_update(report)
    merged = _remove_repetitions(settings, reported)
    merged.merge_update(_remove_repetitions(reported, settings).create_update())
    return merged


def _remove_repetitions(settings: LineSettings, other: LineSettings) -> LineSettings:
    """Return `settings`, or a copy without the changes in force that `other` has decided before."""
    update = settings.create_update()
    overriding_versions = _find_overriding_versions(update, other)
    repeated_records = [
        record
        for record in update.records
        if _has_earlier_record(record, other)
        or (record.version in overriding_versions and _has_tombstone(record.change, other))
    ]
    if not repeated_records:
        return settings
    removed_versions = {record.version for record in repeated_records}
    restored_updates = []
    for record in update.records:
        change = record.change
        is_overwritten = any(_may_overwrite(each, record) for each in repeated_records)
        if is_overwritten and not (
            change.change_id in other.trail.records or _has_tombstone(change, other)
        ):
            if isinstance(change, SetLimit) and (change.cap or change.schedule):
                # Its record lacks its steps. It was never `applied`, so its owner repeats it.
                removed_versions.add(record.version)
            else:
                restored_updates.append(convert_to_update(record))
    result = LineSettings()
    functions = [
        (direction, subject, [step for step in steps if step.version not in removed_versions])
        for direction, subject, steps in update.functions
    ]
    records = [record for record in update.records if record.version not in removed_versions]
    for each in (replace(update, functions=functions, records=records), *restored_updates):
        result.merge_update(each)
    return result


def _find_overriding_versions(update: LineUpdate, other: LineSettings) -> set[Version]:
    """Return the versions of `update` that a merge would add to the steps of `other`."""
    known_versions = {x.version for _, _, steps in other.create_update().functions for x in steps}
    versions = set()
    for direction, subject, steps in update.functions:
        for step in steps:
            if step.version not in known_versions and step.version not in versions:
                covered_count = sum(
                    min(each.end, step.end) - max(each.start, step.start)
                    for each in other.list_steps(direction, subject, step.start, step.end)
                    if each.version > step.version
                )
                if covered_count < step.end - step.start:
                    versions.add(step.version)
    return versions


def _has_earlier_record(record: VersionedRecord, other: LineSettings) -> bool:
    known = other.trail.records.get(record.change.change_id)
    return (
        known is not None
        and known.version < record.version
        # A recovery gives some declarations a new version.
        and isinstance(record.change, SetLimit | SetClosed | SetQuota)
        and identify_change(known.change) == identify_change(record.change)
    )


def _has_tombstone(change: LineChange, settings: LineSettings) -> bool:
    trail = settings.trail
    return trail.is_dropped(change) or find_refusal_tombstone(trail.tombstones, change) is not None


def _may_overwrite(later: VersionedRecord, earlier: VersionedRecord) -> bool:
    return (
        earlier.version < later.version
        and type(earlier.change) is type(later.change)
        and earlier.change.direction == later.change.direction
    )
