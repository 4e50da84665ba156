"""Checks a record against the promises, and reports its counts."""

from collections import Counter, defaultdict

from benchmarks.region_loss import line_checks, settlement_checks, shift_checks
from benchmarks.region_loss.index import RecordIndex
from benchmarks.region_loss.record import Record


def find_violations(record: Record) -> dict[str, list[str]]:
    """Return the violations by the name of their check. Names of exempt ones start with `_`."""
    violations = defaultdict(list, {"campaign": record.failures} if record.failures else {})
    index = RecordIndex(record)
    for module in shift_checks, line_checks, settlement_checks:
        for name, detail in module.check_record(index):
            violations[name].append(str(detail))
    return violations


def print_report(record: Record) -> bool:
    """Return whether every promise held."""
    exchanges = [each for history in record.shifts.values() for each in history.exchanges]
    print(f"{len(record.shifts)} shifts, {len(exchanges)} exchanges, {len(record.changes)} changes")
    print(f"{len(record.readings)} line readings, {len(record.exports)} exports")
    print(f"{len(record.events)} events, {record.fault_count} faults, {len(record.losses)} losses")
    listed = {each for loss in record.losses for each in loss.listed_ids}
    # No command returns within 6 s of the first fault.
    running = {
        x for y in record.losses for x in y.listed_ids if record.shifts[x].started < y.start + 6
    }
    print(f"recoveries accepted {len(listed)} shifts; sites already ran {len(running)} of them")
    print(dict(Counter(f"{x.shift.status}/{x.shift.reason}" for x in exchanges).most_common()))
    print(dict(Counter(f"{each.kind}/{each.status}" for each in record.changes).most_common()))
    violations = find_violations(record)
    for name, details in sorted(violations.items()):
        is_exempt = name.startswith("_")
        print(f"{'exempt' if is_exempt else 'VIOLATED'} {name.lstrip('_')}: {len(details)}")
        for detail in details[: 0 if is_exempt else 3]:
            print(f"    {detail[:600]}")
    return all(name.startswith("_") for name in violations)
