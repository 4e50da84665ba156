"""Reads the sealed rows of old shifts in the background, so that the event loop never waits.

A key is old if its ID is below the admission floor, and cold if looking it up may need the disk.
Files with newer IDs have just been written, and count as resident.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
    Records,
    view_prefixes,
    view_records,
)
from cerise.reservations.batch import Batch
from cerise.reservations.host import Host, JobQueue
from cerise.reservations.kernels import residency
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    ROW_DTYPE,
)
from cerise.reservations.state_machine import StateMachine

# Further old keys count as cold, because checking them would delay the loop.
_MAX_CHECKED_KEY_COUNT = 512
_PAGE_STATUS_COUNT = 2**15
# For fewer keys, calling NumPy costs more than it saves.
_MIN_VECTORIZED_KEY_COUNT = 64
_OPERATION_WORD_COUNT = REQUEST_DTYPE.itemsize // 8
_NO_ROWS = np.empty(0, ROW_DTYPE)

# REQUEST_DTYPE records, and their source region.
KeyGroup = tuple[Records, int]


class Prefetcher:
    """Serves one StateMachine, which it never changes."""

    def __init__(self, machine: StateMachine, host: Host) -> None:
        self.region = machine.region
        self._machine = machine
        self._host = host
        self._page_statuses = np.zeros(_PAGE_STATUS_COUNT, residency.PAGE_STATUS_DTYPE)

    def has_old_keys(self, operations: bytes) -> bool:
        if not operations:
            return False
        id_highs = memoryview(operations).cast("Q")[::_OPERATION_WORD_COUNT]
        is_short = len(id_highs) < _MIN_VECTORIZED_KEY_COUNT
        min_id_high = min(id_highs) if is_short else int(np.asarray(id_highs).min())
        return min_id_high >> 16 < self._get_floor_ms()

    def mark_old_keys(self, keys: Records) -> NDArray[np.bool_]:
        id_times_ms: NDArray[np.uint64] = keys["id_high"] >> 16
        return id_times_ms < self._get_floor_ms()

    def mark_cold_keys(self, keys: Records, source: int) -> NDArray[np.bool_]:
        is_cold = self.mark_old_keys(keys)
        checked_indexes = is_cold.nonzero()[0][:_MAX_CHECKED_KEY_COUNT]
        if len(checked_indexes) > 0:
            residency.mark_cold_keys(
                self._machine.store.table.segments,
                _NO_ROWS,
                keys[: checked_indexes[-1] + 1],
                (source, self.region),
                self._page_statuses,
                self._machine.get_register("log_time_ms") // 1000,
                is_cold,
            )
        return is_cold

    def find_cold_keys(self, batch: Batch) -> list[KeyGroup]:
        """Return the keys that must be read before `batch` is applied."""
        parts = [(view_records(batch.requests, REQUEST_DTYPE), self.region)]
        for chunk in batch.chunks:
            parts.append((view_records(chunk.messages, MESSAGE_DTYPE), chunk.sender))
        for directive in batch.directives:
            source = self.region if directive.kind == Kind.RESEND_AS_SOURCE else directive.region
            parts.append((view_records(directive.keys, KEY_DTYPE), source))
        groups = []
        for records, source in parts:
            if len(records) > 0 and int(records["id_high"].min()) >> 16 < self._get_floor_ms():
                keys = np.zeros(len(records), REQUEST_DTYPE)
                view_prefixes(keys, records.dtype)[:] = records
                if np.count_nonzero(is_cold := self.mark_cold_keys(keys, source)):
                    groups.append((keys.compress(is_cold), source))
        return groups

    def is_cancellation_finished(self, record: bytes) -> bool:
        """Return whether the request has been applied, and every participant has released."""
        table = self._machine.store.table
        return residency.is_settled_in_table(
            table, view_records(record, REQUEST_DTYPE), self.region
        )

    def read_keys(
        self, queue: JobQueue, groups: Sequence[KeyGroup], callback: Callable[[], None]
    ) -> None:
        """Call back once the pages of the keys have been read."""
        store = self._machine.store
        segments, files = store.table.segments, store.files

        def read_groups() -> object:
            for keys, source in groups:
                residency.read_pages(segments, _NO_ROWS, keys, (source, self.region))
            # `segments` holds bare addresses. This reference keeps replaced files mapped.
            return files

        self._host.run_job(queue, read_groups, lambda _files: callback())

    def _get_floor_ms(self) -> int:
        return self._machine.get_register("admission_floor_ms")
