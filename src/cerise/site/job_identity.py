"""Decides whether a listed job continues an earlier one of its name, or is new."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from cerise.site.settings import Job
from cerise.site.state import Progress

# Whether a job has received its energy by a Unix time.
IsFinished = Callable[[Progress, float], bool]


def match_jobs(
    jobs: Sequence[Job], records: Iterable[Progress], now: float, is_finished: IsFinished
) -> dict[Job, Progress]:
    """Return the record of each of `jobs` that is not new. No record is matched twice."""
    unmatched = {(progress.job.name, progress.job.deadline): progress for progress in records}
    matches = {
        job: progress for job in jobs if (progress := unmatched.pop((job.name, job.deadline), None))
    }
    records_by_name = defaultdict(list)
    for progress in unmatched.values():
        records_by_name[progress.job.name].append(progress)

    def has_same_release(progress: Progress, job: Job) -> bool:
        is_open = progress.is_active and progress.job.deadline.timestamp() > now
        return progress.job.release == job.release and (is_open or not is_finished(progress, now))

    def is_running_at_release(progress: Progress, job: Job) -> bool:
        return (
            progress.is_active
            and job.release < progress.job.deadline
            and not is_finished(progress, max(job.release.timestamp(), now))
        )

    for is_continuation in (has_same_release, is_running_at_release):
        for job in sorted(jobs, key=lambda each: each.deadline):
            candidates = [] if job in matches else records_by_name[job.name]
            progress = next((each for each in candidates if is_continuation(each, job)), None)
            if progress is not None:
                candidates.remove(progress)
                matches[job] = progress
    return matches
