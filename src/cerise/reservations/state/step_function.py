"""A value for each 5-minute interval, stored as the ranges in which it is constant."""

from bisect import bisect_left, bisect_right
from itertools import pairwise
from operator import attrgetter
from typing import Annotated

import msgspec
from msgspec.structs import replace

UNBOUNDED_INTERVAL = 2**62

Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
# The owner's (epoch, timestamp) of a change. It is unique, and higher for each later change.
Version = tuple[Count, Count]
NO_VERSION: Version = (0, 0)

_get_start, _get_end, _get_version = map(attrgetter, ("start", "end", "version"))


class Step(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The `value` of a half-open range of intervals. An initial limit has no `change_id`."""

    start: Count
    end: Count
    value: Count
    version: Version
    change_id: str | None = None
    # Only for a limit that was set as a cap: no shift is revoked while the load is at most this.
    tolerated_kw: Count = 0


class StepFunction:
    """Each interval has the step with the highest version, whatever the order of the writes."""

    def __init__(self) -> None:
        # Disjoint, and sorted.
        self.steps: list[Step] = []

    def _find_range(self, start: int, end: int) -> slice:
        first_index = bisect_right(self.steps, start, key=_get_end)
        return slice(first_index, bisect_left(self.steps, end, first_index, key=_get_start))

    def list_steps(self, start: int, end: int) -> list[Step]:
        """Return the whole steps that have an interval from `start` to `end`."""
        return self.steps[self._find_range(start, end)] if start < end else []

    def write_step(self, step: Step) -> None:
        if step.start >= step.end:
            return
        indexes = self._find_range(step.start, step.end)
        overlapped, steps, start = self.steps[indexes], [], step.start
        for newer in (each for each in overlapped if each.version >= step.version):
            if start < newer.start:
                steps.append(replace(step, start=start, end=newer.start))
            steps.append(newer)
            start = newer.end
        if start < step.end:
            steps.append(replace(step, start=start))
        if overlapped and overlapped[0].start < steps[0].start:
            steps.insert(0, replace(overlapped[0], end=step.start))
        if overlapped and overlapped[-1].end > steps[-1].end:
            steps.append(replace(overlapped[-1], start=step.end))
        self.steps[indexes] = steps

    def write_steps(self, steps: list[Step]) -> None:
        """Write `steps`, in one operation if they are consecutive and supersede all others."""
        if len(steps) > 1 and all(a.start < a.end == b.start < b.end for a, b in pairwise(steps)):
            start, end, version = steps[0].start, steps[-1].end, min(map(_get_version, steps))
            if all(each.version < version for each in self.list_steps(start, end)):
                self.write_step(replace(steps[0], end=end))
                self.steps[self._find_range(start, end)] = steps
                return
        for step in steps:
            self.write_step(step)

    def drop_steps(self, floor_interval: int) -> None:
        """Forget the steps that have no interval from `floor_interval` on."""
        del self.steps[: bisect_right(self.steps, floor_interval, key=_get_end)]
