"""Logs why a request was late or timed out, at a bounded rate, and without its site or power."""

import uuid
from collections.abc import Sequence

import structlog

from cerise.protocol.records import Records
from cerise.reservations.leader.stages.queues import truncate_items, view_items
from cerise.reservations.leader.stages.state import LeaderRegisters, LeaderState, SlowCause

# One line is written in this time, so that a burst of slow requests does not slow others down.
LINE_SECONDS = 0.05
_MAX_FINAL_LINE_COUNT = 8

_logger = structlog.get_logger(__name__)


class SlowRequestLog:
    """Belongs to one term."""

    def __init__(self, state: LeaderState, registers: LeaderRegisters) -> None:
        self._queue = state.queues.slow_requests
        self._registers = registers
        self._next_line_seconds = 0.0
        self.region_names: Sequence[str] = ()

    def handle_tick(self, now: float) -> None:
        if now >= self._next_line_seconds and len(records := view_items(self._queue)) > 0:
            self._next_line_seconds = now + LINE_SECONDS
            self._write_line(records[0])
            records[:-1] = records[1:]
            truncate_items(self._queue, len(records) - 1)

    def close(self) -> None:
        records = view_items(self._queue)
        self._registers.omitted_slow_count += len(records[_MAX_FINAL_LINE_COUNT:])
        for record in records[:_MAX_FINAL_LINE_COUNT]:
            self._write_line(record)

    def _write_line(self, record: Records) -> None:
        mask, names = int(record["awaited_mask"]), self.region_names
        times_ms = {
            f"{stage}_ms": round(1000 * float(record[f"{stage}_seconds"]), 1)
            for stage in ("queue", "commit", "wait", "tick_gap")
        }
        _logger.warning(
            "slow_request",
            id=str(uuid.UUID(int=int(record["id_high"]) << 64 | int(record["id_low"]))),
            cause=SlowCause(int(record["cause"])).name.lower(),
            **times_ms,
            awaited_regions=[name for index, name in enumerate(names) if mask >> index & 1],
            omitted_count=self._registers.omitted_slow_count,
        )
        self._registers.omitted_slow_count = 0
