"""Decides which job runs under which shift."""

from collections.abc import Mapping

from cerise.site.settings import Job
from cerise.site.state import Booking, Commitment, RemoteLoad

# A lower power is the solver's rounding, and keeps no shift booked.
ROUNDING_KW = 1e-3


def compute_movable_kw(job: Job, power_kw: float, room_kw: float) -> float:
    """Return how much of the job's `power_kw` can move. Each part keeps the minimum power."""
    if power_kw <= room_kw + ROUNDING_KW:
        return power_kw
    part_kw = min(room_kw, power_kw - job.min_power_kw)
    return part_kw if part_kw >= job.min_power_kw else 0.0


def place_jobs(
    commitment: Commitment, jobs: Mapping[int, Job], shifts: Mapping[str, Booking], max_kw: float
) -> list[RemoteLoad]:
    """Fill `shifts` in order with at most `max_kw`. Jobs with fewer choices come first."""
    home_kw = {key: kw for key, kw in commitment.power_kw_by_job_id.items() if key in jobs}
    # A battery or a migrated commitment has load without a job.
    other_kw = commitment.power_kw - sum(commitment.power_kw_by_job_id.values())

    def rank_job(job_id: int) -> tuple[int, float]:
        job = jobs[job_id]
        return sum(job.may_run_in(each.region) for each in shifts.values()), -job.min_power_kw

    loads, job_ids = [], sorted(home_kw, key=rank_job)
    for shift_id, booking in shifts.items():
        room_kw = total_kw = min(max_kw, booking.power_kw)
        job_power_kw: dict[str, float] = {}
        for job_id in job_ids:
            job = jobs[job_id]
            power_kw = compute_movable_kw(job, home_kw[job_id], room_kw)
            if job.may_run_in(booking.region) and power_kw > ROUNDING_KW:
                job_power_kw[job.name] = job_power_kw.get(job.name, 0) + power_kw
                home_kw[job_id] -= power_kw
                room_kw = max(room_kw - power_kw, 0)
        anonymous_kw = min(room_kw, other_kw) if other_kw > ROUNDING_KW else 0
        other_kw -= anonymous_kw
        power_kw = min(sum(job_power_kw.values()) + anonymous_kw, total_kw, commitment.power_kw)
        if power_kw > ROUNDING_KW:
            loads.append(RemoteLoad(shift_id, booking.region, power_kw, job_power_kw))
            max_kw -= power_kw
    return loads
