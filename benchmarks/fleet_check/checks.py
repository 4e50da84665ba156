"""The guarantees of docs/sites.md, checked on a record."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from benchmarks.fleet_check.campaign import has_sinks, is_unreliable
from benchmarks.fleet_check.record import Fields, Record, parse_time

Violations = Iterator[tuple[str, str]]
_POWER_TOLERANCE_KW = 0.01
# After a fault, the processes start and reconnect within this time.
_RECOVERY_SECONDS = 20
# A revocation is acknowledged within this time outside faults, despite a few failed calls.
_MAX_RELEASE_SECONDS = 15
# A decision prints `missed_kwh` with one decimal.
_ENERGY_TOLERANCE_KWH = 0.06
# A decision is made up to this long before its interval.
_MAX_LEAD_SECONDS = 76


def _get_release_time(shift: Fields) -> float:
    """Return when the shift stopped holding its lines."""
    is_cancelled = shift["status"] in ("cancelled", "cancelling")
    has_release = shift["released_at"] < float("inf") or not is_cancelled
    return min(shift["end"], shift["released_at" if has_release else "ended_at"])


def list_outages(record: Record, site: int | None = None) -> list[tuple[float, float]]:
    """Return the times of all faults, or of those of the fleet of `site`, with their recovery."""
    return [
        (fault["start"], fault["time"] + _RECOVERY_SECONDS + fault.get("restart_seconds", 0))
        for fault in record.faults
        if site is None
        or (fault["kind"], fault["region"]) == ("fleet", record.settings_by_site[site]["region"])
    ]


def _list_gaps(
    start: float, end: float, spans: list[tuple[float, float]]
) -> list[tuple[float, float]]:
    """Return the parts of [start, end) outside `spans`."""
    gaps = []
    for first, last in [*sorted(spans), (end, end)]:
        if start < min(first, end):
            gaps.append((start, min(first, end)))
        start = max(start, last)
    return gaps


def _sum_gaps(start: float, end: float, spans: list[tuple[float, float]]) -> float:
    return sum(last - first for first, last in _list_gaps(start, end, spans))


def _list_setpoint_spans(record: Record, site: int) -> list[tuple[float, float]]:
    return [(each["start"], each["end"]) for each in record.segments_by_site[site]]


def _check_setpoint_gaps(record: Record) -> Violations:
    """From its first setpoint on, a site has one whenever its fleet runs."""
    end_time = record.list_notes("end")[0]["time"]
    for site in record.settings_by_site:
        spans = _list_setpoint_spans(record, site)
        start_time = min(spans)[0] if spans else 0
        for gap in _list_gaps(start_time, end_time, spans + list_outages(record, site)):
            yield "setpoint_missing", f"site {site} from {gap[0]} to {gap[1]}"


def _check_banks(record: Record) -> Violations:
    """A simulated meter follows each bank's energy, which starts at half of its capacity."""
    for site, settings in record.settings_by_site.items():
        if settings["kind"] != "battery_bank":
            continue
        stored_kwh, efficiency = settings["capacity_kwh"] / 2, settings["efficiency"]
        for segment in record.segments_by_site[site]:
            energy_kwh = segment["home_kw"] * (segment["end"] - segment["start"]) / 3600
            stored_kwh += energy_kwh * (efficiency if energy_kwh > 0 else 1 / efficiency)
            excess_kwh = max(settings["min_kwh"] - stored_kwh, stored_kwh - settings["max_kwh"])
            if excess_kwh > _ENERGY_TOLERANCE_KWH:
                yield "bank_outside_bounds", f"{stored_kwh} kWh after {segment}"
                break


def _get_total_kw(segment: Fields) -> float:
    return segment["home_kw"] + sum(load["power_kw"] for load in segment["remote_loads"])


def _check_remote_loads(record: Record) -> Violations:
    for segment in record.segments:
        site, power_by_shift = segment["site"], Counter()
        for load in segment["remote_loads"]:
            shift = record.shifts.get(load["shift_id"])
            power_by_shift[load["shift_id"]] += load["power_kw"]
            description = f"{load} from {segment['start']} to {segment['end']}: {shift}"
            if shift is None or segment["start"] < max(shift["decided_at"], shift["start"]):
                yield "load_without_shift", description
            elif segment["end"] > _get_release_time(shift):
                yield "load_after_release", description
            elif (
                (int(shift["site_index"]), shift["destination"]) != (site, load["region"])
                or power_by_shift[load["shift_id"]] > int(shift["power_kw"]) + _POWER_TOLERANCE_KW
                or bool(shift["sink"]) != has_sinks(site)
            ):
                yield "load_outside_shift", description
        settings, total_kw = record.settings_by_site[site], _get_total_kw(segment)
        is_bank = settings["kind"] == "battery_bank"
        excesses_kw = (
            power_by_shift.total() - settings.get("movable_kw", 0),
            abs(total_kw) - settings["power_cap_kw"],
            0 if is_bank else abs(total_kw - sum(segment["job_power_kw"].values())),
        )
        if max(excesses_kw) > _POWER_TOLERANCE_KW:
            yield "site_power", repr(segment)


def _check_limits(record: Record) -> Violations:
    """Once a curtailment is applied, the loads that run on its line or sink must fit."""
    for limit in record.list_notes("limit"):
        loads = [
            (max(segment["start"], limit["start"]), segment["end"], load["power_kw"])
            for segment in record.segments
            if segment["start"] < limit["time"] and limit["start"] < segment["end"]
            for load in segment["remote_loads"]
            if _uses_limit(record.shifts.get(load["shift_id"]), limit)
        ]
        for time, _, _ in loads:
            total_kw = sum(power_kw for start, end, power_kw in loads if start <= time < end)
            if total_kw > limit["limit_kw"] + _POWER_TOLERANCE_KW:
                yield "limit_exceeded", f"{total_kw} kW at {time}: {limit}"
                break


def _check_site_limits(record: Record) -> Violations:
    for limit in record.list_notes("site_limit"):
        # A site that loses its state loses its limits.
        loss_times = [
            note["time"]
            for note in record.list_notes("state_loss")
            if note["site"] == limit["site"] and note["time"] > limit["time"]
        ]
        end = min([limit["end"], *loss_times])
        for segment in record.segments_by_site[limit["site"]]:
            if (
                max(segment["start"], limit["start"]) < min(segment["end"], end)
                and _get_total_kw(segment) > limit["power_kw"] + _POWER_TOLERANCE_KW
            ):
                yield "site_limit_exceeded", f"{segment}: {limit}"


def _uses_limit(shift: Fields | None, limit: Fields) -> bool:
    if shift is None:
        return False
    if limit["sink_region"]:
        return bool(shift["sink"]) and shift["destination"] == limit["sink_region"]
    return shift["source"] == limit["source"] and limit["line"] in shift["route"].split()


def _list_release_delays(record: Record) -> list[tuple[float, Fields]]:
    end_time = record.list_notes("end")[0]["time"]
    return [
        (min(_get_release_time(shift), end_time) - shift["ended_at"], shift)
        for shift in record.shifts.values()
        if shift["reason"] == "curtailed"
    ]


def _check_held_capacity(record: Record) -> Violations:
    end_time = record.list_notes("end")[0]["time"]
    for seconds, shift in _list_release_delays(record):
        start = shift["ended_at"]
        if _sum_gaps(start, start + seconds, list_outages(record)) > _MAX_RELEASE_SECONDS:
            yield "late_acknowledgement", repr(shift)
    # Every job has ended, so at most the present interval is still booked.
    for shift in record.shifts.values():
        if _get_release_time(shift) > end_time + 300:
            yield "idle_capacity", repr(shift)


def _find_admissions(record: Record) -> dict[tuple[int, str], list[bool]]:
    admissions = defaultdict(list)
    for note in record.list_notes("admissions"):
        for name, is_admitted in note["jobs"].items():
            admissions[note["site"], name].append(is_admitted)
    return admissions


def _compute_rounding_seconds(record: Record, note: Fields) -> float:
    """A site credits whole seconds, which can misplace each change of a job's power by one."""
    job, segments = note["job"], record.segments_by_site[note["site"]]
    powers_kw = [0, *(each["job_power_kw"].get(job["name"], 0) for each in segments), 0]
    return sum(abs(after - before) for before, after in pairwise(powers_kw)) / job["max_power_kw"]


def _compute_excused_seconds(record: Record, note: Fields) -> float:
    """Return the energy, in seconds at full power, that the job of `note` may lack.

    That is the rounding, and the time without a setpoint during a fault of its fleet.
    """
    release, deadline = (parse_time(note["job"][name]) for name in ("release", "deadline"))
    window = max(note["time"], release), deadline
    spans, outages = _list_setpoint_spans(record, note["site"]), list_outages(record, note["site"])
    downtime_seconds = _sum_gaps(*window, spans) - _sum_gaps(*window, spans + outages)
    return downtime_seconds + _compute_rounding_seconds(record, note)


def _get_efficiency(record: Record, note: Fields) -> float:
    return record.settings_by_site[note["site"]].get("efficiency", 1)


def list_all_shortfalls(record: Record) -> Iterator[tuple[float, Fields]]:
    """Yield each due job that a site has listed, with what it lacks in seconds at full power."""
    end_time = record.list_notes("end")[0]["time"]
    admissions, energy_by_job = _find_admissions(record), Counter()
    for segment in record.segments:
        for name, power_kw in segment["job_power_kw"].items():
            energy_by_job[segment["site"], name] += power_kw * (segment["end"] - segment["start"])
    for note in record.list_notes("job"):
        job, key = note["job"], (note["site"], note["job"]["name"])
        if admissions[key] and parse_time(job["deadline"]) <= end_time:
            drawn_kwh = job["energy_kwh"] / _get_efficiency(record, note)
            yield (3600 * drawn_kwh - energy_by_job[key]) / job["max_power_kw"], note


def list_shortfalls(record: Record) -> Iterator[tuple[float, Fields]]:
    """Yield those of the jobs that stayed admitted at a site whose equipment never fails."""
    admissions = _find_admissions(record)
    for seconds, note in list_all_shortfalls(record):
        if all(admissions[note["site"], note["job"]["name"]]) and not is_unreliable(note["site"]):
            yield seconds, note


def _check_reported_shortfalls(record: Record) -> Violations:
    """Whatever has failed, the decision that ends a job states all that the job lacks."""
    for seconds, note in list_all_shortfalls(record):
        job, deadline = note["job"], parse_time(note["job"]["deadline"])
        later = [
            each for each in record.decisions_by_site[note["site"]] if each["start"] >= deadline
        ]
        # A fleet that is down at that decision makes it up without printing it.
        step = 60 * record.settings_by_site[note["site"]].get("interval_minutes", 5)
        if later and (last := min(later, key=lambda x: x["start"]))["start"] < deadline + step:
            lacking_seconds = seconds - _compute_rounding_seconds(record, note)
            reported_kwh = last["missed_kwh"].get(job["name"], 0) + _ENERGY_TOLERANCE_KWH
            power_kw = job["max_power_kw"] * _get_efficiency(record, note)
            if lacking_seconds * power_kw / 3600 > reported_kwh:
                yield "shortfall_unreported", f"{seconds:.1f} s at full power: {note}, {last}"


def _check_jobs(record: Record) -> Violations:
    jobs = {(note["site"], note["job"]["name"]): note["job"] for note in record.list_notes("job")}
    for segment in record.segments:
        for name, power_kw in segment["job_power_kw"].items():
            job = jobs[segment["site"], name]
            regions = {x["region"] for x in segment["remote_loads"] if x["job_power_kw"].get(name)}
            if power_kw > _POWER_TOLERANCE_KW and (
                segment["start"] < parse_time(job["release"])
                or segment["end"] > parse_time(job["deadline"])
                or power_kw > job["max_power_kw"] + _POWER_TOLERANCE_KW
                or power_kw < job.get("min_power_kw", 0) - _POWER_TOLERANCE_KW
                or not regions <= set(job.get("regions", regions))
            ):
                yield "job_constraint", f"{job} in {segment}"
    for seconds, note in list_shortfalls(record):
        if seconds > _compute_excused_seconds(record, note):
            yield "job_late", f"{seconds:.1f} s at full power: {note}"


def _check_models(record: Record) -> Violations:
    version_by_site = Counter()
    for decision in record.decisions:
        if "version" not in decision:
            continue
        elapsed_seconds = decision["start"] - _MAX_LEAD_SECONDS - record.start_time_seconds
        elapsed_count = elapsed_seconds // record.period_seconds
        if max(decision["age"], elapsed_count - decision["version"]) > 3:
            yield "model_age", repr(decision)
        if decision["version"] < version_by_site[decision["site"]]:
            yield "model_order", repr(decision)
        version_by_site[decision["site"]] = decision["version"]


def find_violations(record: Record) -> dict[str, list[str]]:
    violations = defaultdict(list)
    for check in (
        *(_check_remote_loads, _check_limits, _check_site_limits),
        *(_check_held_capacity, _check_jobs, _check_models),
        *(_check_setpoint_gaps, _check_reported_shortfalls, _check_banks),
    ):
        for name, description in check(record):
            violations[name].append(description)
    for note in record.list_notes("failure"):
        violations["no_recovery"].append(note["reason"])
    return violations


def summarize_record(record: Record) -> dict[str, object]:
    used_ids = {load["shift_id"] for each in record.segments for load in each["remote_loads"]}
    delays = sorted(seconds for seconds, _ in _list_release_delays(record)) or [0]
    shortfalls = [seconds for seconds, _ in list_shortfalls(record)]
    excused = [_compute_excused_seconds(record, note) for _, note in list_shortfalls(record)]
    first_times = [each[0]["start"] for each in record.segments_by_site.values() if each]
    return {
        "start_seconds": round(max(first_times) - min(first_times)),
        "sites": Counter(each["kind"] for each in record.settings_by_site.values()),
        "faults": Counter(note["kind"] for note in record.faults),
        "solver_faults": Counter(note["mode"] for note in record.list_notes("solver_fault")),
        "site_limits": len(record.list_notes("site_limit")),
        "curtailments": len(record.list_notes("limit")),
        "shifts": Counter(f"{each['status']} {each['reason']}" for each in record.shifts.values()),
        "shifts_with_load": len(used_ids),
        "sink_shifts_with_load": sum(bool(record.shifts[key]["sink"]) for key in used_ids),
        "curtailed_shifts_with_load": sum(
            record.shifts[key]["reason"] == "curtailed" for key in used_ids
        ),
        "release_seconds_median_and_max": [round(delays[i], 1) for i in (len(delays) // 2, -1)],
        "jobs": len(record.list_notes("job")),
        "jobs_that_stayed_admitted": len(shortfalls),
        "jobs_that_lost_admission": sum(
            each[0] and not all(each) for each in _find_admissions(record).values()
        ),
        "shortfall_seconds_min_and_max": [round(min(shortfalls), 1), round(max(shortfalls), 1)],
        "median_excused_seconds": round(sorted(excused)[len(excused) // 2], 1),
        "decisions": Counter("model" if "age" in each else "local" for each in record.decisions),
    }
