"""A value for each 5-minute interval, stored as the ranges in which it is constant."""

from bisect import bisect_left, bisect_right
from collections import Counter
from itertools import chain
from operator import attrgetter, eq, le, lt
from typing import Annotated

import msgspec
from msgspec.structs import replace

UNBOUNDED_INTERVAL = 2**62

Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
# The owner's (epoch, timestamp) of a change. It is unique, and higher for each later change.
Version = tuple[Count, Count]
NO_VERSION: Version = (0, 0)

_get_start, _get_end, _get_version = map(attrgetter, ("start", "end", "version"))
_get_change_id = attrgetter("change_id")
# A long write is split into blocks of this many steps, of which most need no merge.
_BLOCK_LENGTH = 256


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
        self._counts_by_id: Counter[str | None] = Counter()

    def _replace_steps(self, indexes: slice, steps: list[Step]) -> None:
        counts = self._counts_by_id
        counts.update(map(_get_change_id, steps))
        for change_id, count in Counter(map(_get_change_id, self.steps[indexes])).items():
            counts[change_id] -= count
            if counts[change_id] == 0:
                del counts[change_id]
        self.steps[indexes] = steps

    def find_change_ids(self, start: int) -> set[str | None]:
        """Return the `change_id` of each step that has an interval from `start` on."""
        index = bisect_right(self.steps, start, key=_get_end)
        if 2 * index >= len(self.steps):
            return set(map(_get_change_id, self.steps[index:]))
        return set(self._counts_by_id - Counter(map(_get_change_id, self.steps[:index])))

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
        self._replace_steps(indexes, steps)

    def write_steps(self, steps: list[Step]) -> None:
        """Write `steps`, with the same result as one by one."""
        for index in range(0, len(steps), _BLOCK_LENGTH):
            block = steps[index : index + _BLOCK_LENGTH]
            if len(block) == 1 or not self._write_block(block):
                for step in block:
                    self.write_step(step)

    def _write_block(self, steps: list[Step]) -> bool:
        """Write `steps` in one operation, or return False.

        That is possible if they are known, overlap none, or are consecutive and supersede all.
        """
        start, end = steps[0].start, steps[-1].end
        overlapped = self.list_steps(start, end)
        if overlapped == steps:
            return True
        starts, ends = list(map(_get_start, steps)), list(map(_get_end, steps))
        if not all(chain(map(lt, starts, ends), map(eq if overlapped else le, ends, starts[1:]))):
            return False
        if overlapped:
            if max(map(_get_version, overlapped)) >= min(map(_get_version, steps)):
                return False
            self.write_step(replace(steps[0], end=end))
        self._replace_steps(self._find_range(start, end), steps)
        return True

    def drop_steps(self, floor_interval: int) -> None:
        """Forget the steps that have no interval from `floor_interval` on."""
        if self.steps and self.steps[0].end <= floor_interval:
            self._replace_steps(slice(bisect_right(self.steps, floor_interval, key=_get_end)), [])
