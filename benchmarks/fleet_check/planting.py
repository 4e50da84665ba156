"""Falsifies a clean record, to show that each check can fail."""

from pathlib import Path

from benchmarks.fleet_check.checks import find_violations, list_outages, list_shortfalls
from benchmarks.fleet_check.record import Record, load_record

_COMMON_NAMES = (
    *("site_power", "site_limit_exceeded", "job_constraint", "job_late", "shortfall_unreported"),
    *("setpoint_missing: late decision", "setpoint_missing: omitted decision"),
    *("model_age", "model_order"),
)
_SHIFT_NAMES = (
    *("load_without_shift", "load_after_release", "load_outside_shift"),
    *("limit_exceeded", "late_acknowledgement", "idle_capacity"),
)


def _find_undisturbed_interval(record: Record) -> tuple[int, float]:
    """Return a site, and the start of an interval that it ran outside any fault of its fleet."""
    first_starts: dict[int, float] = {}
    return next(
        (each["site"], each["start"])
        for each in record.segments
        if each["start"] > first_starts.setdefault(each["site"], each["start"])
        and each["start"] % 300 == 0
        and not any(
            x < each["start"] + 2 and each["start"] < y
            for x, y in list_outages(record, each["site"])
        )
    )


def _plant_violation(record: Record, name: str) -> None:
    segment = next((each for each in record.segments if each["remote_loads"]), record.segments[0])
    load = next(iter(segment["remote_loads"]), {})
    shift, decision = record.shifts.get(load.get("shift_id")), {"site": 0, "start": 0, "age": 0}
    match name:
        case "load_without_shift":
            shift["decided_at"] = segment["start"] + 0.01
        case "load_after_release":
            shift |= {"status": "revoked", "released_at": segment["end"] - 0.01}
        case "load_outside_shift":
            load["power_kw"] = int(shift["power_kw"]) + 1
        case "site_power":
            next(each for each in record.segments if each["job_power_kw"])["home_kw"] += 1
        case "limit_exceeded":
            window = {"start": segment["start"], "time": segment["end"], "limit_kw": 0}
            line = {"line": shift["route"].split()[0], "source": shift["source"]}
            record.notes.append({"type": "limit", "sink_region": None, **line, **window})
        case "site_limit_exceeded":
            window = {"start": 0, "end": float("inf"), "power_kw": 0}
            site = next(each["site"] for each in record.segments if each["home_kw"] > 1)
            record.notes.append({"type": "site_limit", "site": site, **window})
        case "late_acknowledgement":
            first_time = min(note.get("start", note["time"]) for note in record.notes)
            shift |= {"reason": "curtailed", "ended_at": first_time - 16}
            shift |= {"released_at": first_time}
        case "setpoint_missing: late decision" | "setpoint_missing: omitted decision":
            site, start = _find_undisturbed_interval(record)
            end = start + (2 if "late" in name else 300)
            for each in record.segments:
                if each["site"] == site and start <= each["start"] < end:
                    each["start"] = min(end, each["end"])
        case "bank_outside_bounds":
            settings = next(each for each in record.list_notes("site") if "max_kwh" in each)
            next(x for x in record.segments if x["site"] == settings["site"])["home_kw"] = 10**7
        case "shortfall_unreported":
            for note in record.list_notes("job"):
                note["job"]["energy_kwh"] += 5
        case "idle_capacity":
            shift |= {"status": "accepted", "end": 1e10, "released_at": float("inf")}
        case "job_constraint":
            for note in record.list_notes("job"):
                note["job"] |= {"regions": []} if record.shifts else {"min_power_kw": 10}
        case "job_late":
            next(list_shortfalls(record))[1]["job"]["energy_kwh"] *= 2
        case "model_age":
            record.decisions.append({**decision, "version": 10**6, "age": 4})
        case "model_order":
            record.decisions += [{**decision, "version": number} for number in (10**6, 5)]


def plant_violations(directory: Path) -> bool:
    """Return whether each planted violation fails its check more often than the record does."""
    has_passed, clean = True, find_violations(record := load_record(directory))
    for name in _COMMON_NAMES + (_SHIFT_NAMES if record.shifts else ("bank_outside_bounds",)):
        record, check_name = load_record(directory), name.partition(":")[0]
        _plant_violation(record, name)
        is_found = len(find_violations(record)[check_name]) > len(clean[check_name])
        print(f"{name}: {'found' if is_found else 'MISSED'}")
        has_passed &= is_found
    return has_passed
