"""Falsifies a clean record, to show that each check can fail."""

from pathlib import Path

from benchmarks.fleet_check.checks import find_violations, list_shortfalls
from benchmarks.fleet_check.record import Record, load_record


def _plant_violation(record: Record, name: str) -> None:
    segment = next(each for each in record.segments if each["remote_loads"])
    load = segment["remote_loads"][0]
    shift, decision = record.shifts[load["shift_id"]], {"site": 0, "start": 0, "age": 0}
    match name:
        case "load_without_shift":
            shift["decided_at"] = segment["start"] + 0.01
        case "load_after_release":
            shift |= {"status": "revoked", "released_at": segment["end"] - 0.01}
        case "load_outside_shift":
            load["power_kw"] = int(shift["power_kw"]) + 1
        case "site_power":
            segment["home_kw"] += 1
        case "limit_exceeded":
            window = {"start": segment["start"], "time": segment["end"], "limit_kw": 0}
            line = {"line": shift["route"].split()[0], "source": shift["source"]}
            record.notes.append({"type": "limit", "sink_region": None, **line, **window})
        case "site_limit_exceeded":
            window = {"start": 0, "end": float("inf"), "power_kw": 0}
            record.notes.append({"type": "site_limit", "site": 0, **window})
        case "late_acknowledgement":
            first_time = min(note.get("start", note["time"]) for note in record.notes)
            shift |= {"reason": "curtailed", "ended_at": first_time - 16}
            shift |= {"released_at": first_time}
        case "setpoint_missing":
            # Every decision is 2 s late.
            for each in record.segments:
                each["start"] = min(each["start"] + 2 * (each["start"] % 300 == 0), each["end"])
        case "shortfall_unreported":
            for note in record.list_notes("job"):
                note["job"]["energy_kwh"] += 5
        case "idle_capacity":
            shift |= {"status": "accepted", "end": 1e10, "released_at": float("inf")}
        case "job_constraint":
            for note in record.list_notes("job"):
                note["job"]["regions"] = []
        case "job_late":
            next(list_shortfalls(record))[1]["job"]["energy_kwh"] *= 2
        case "model_age":
            record.decisions.append({**decision, "version": 10**6, "age": 4})
        case "model_order":
            record.decisions += [{**decision, "version": number} for number in (10**6, 5)]


def plant_violations(directory: Path) -> bool:
    """Return whether each planted violation fails its check more often than the record does."""
    has_passed, clean = True, find_violations(load_record(directory))
    for name in (
        *("load_without_shift", "load_after_release", "load_outside_shift", "site_power"),
        *("limit_exceeded", "late_acknowledgement", "idle_capacity", "job_constraint"),
        *("job_late", "model_age", "model_order", "site_limit_exceeded"),
        *("setpoint_missing", "shortfall_unreported"),
    ):
        record = load_record(directory)
        _plant_violation(record, name)
        is_found = len(find_violations(record)[name]) > len(clean[name])
        print(f"{name}: {'found' if is_found else 'MISSED'}")
        has_passed &= is_found
    return has_passed
