"""Goes through the unacknowledged revocations at a bounded pace, however many there are."""

from collections import deque
from itertools import pairwise

import numpy as np

from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Flag, Reason, Status
from cerise.protocol.records import RESPONSE_DTYPE, Records, view_bytes
from cerise.protocol.replica_wire import REBUILDING_PAYLOAD, FrameKind
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import ROW_DTYPE, convert_to_public
from cerise.reservations.recovery.losses import compute_unexpirable_id_time_ms
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY, Key, UnreadableFileError, get_key
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.residency import refresh_rows
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, Selection

ROWS_PER_TICK = 512
# A gateway cannot take a curtailment, a replay and the rated load at once. The gateways of a new
# leader lack only the latest rows, so after this many their replay yields to new revocations.
_URGENT_ROW_COUNT = 2**17
_MIN_ROWS_PER_TICK = 64
_GROWTH_TICK_COUNT = 16
# A gateway has usually missed only the latest revocations, so a replay has bands of these ages.
_BAND_AGES_MS = [1 << exponent for exponent in range(8, 20)]
_ALL_GATEWAYS_MASK = -1
_NO_ROWS = np.empty(0, ROW_DTYPE)


def _read_page(view: StoreView, start_key: Key) -> tuple[Records, Key | None]:
    """Return the rows whose revocation is within the timestamps of the view's selection."""
    try:
        rows, next_key = view.read_page(start_key)
    except UnreadableFileError:
        return _NO_ROWS, start_key
    timestamps = np.maximum(rows["decided_timestamp"], rows["ended_timestamp"]).astype(np.int64)
    selection = view.selection
    is_due = (timestamps > selection.after_timestamp) & (timestamps <= selection.last_timestamp)
    return rows.compress(is_due), next_key


class _Scan:
    """One pass over the region's own unacknowledged revocations, in key order."""

    def __init__(self, machine: StateMachine, host: ReplicaHost, selection: Selection) -> None:
        self._machine = machine
        self._host = host
        self._selection = selection._replace(source=machine.region, status_mask=1 << Status.REVOKED)
        self._rows = _NO_ROWS
        self._read_timestamp = 0
        self._next_key: Key | None = MIN_KEY
        self._is_reading = False

    @property
    def is_finished(self) -> bool:
        return self._next_key is None and len(self._rows) == 0

    def take_rows(self, max_count: int) -> Records:
        """Return up to `max_count` of the next revocations, possibly none, as they are now."""
        if len(self._rows) == 0 and self._next_key is not None and not self._is_reading:
            self._start_read(self._next_key)
        rows, self._rows = self._rows[:max_count], self._rows[max_count:]
        if not refresh_rows(self._machine.table, rows, self._read_timestamp):
            self._rows, self._next_key = _NO_ROWS, get_key(rows[0])
            return _NO_ROWS
        return rows.compress(rows["flags"] & Flag.UNACKNOWLEDGED.value != 0)

    def _start_read(self, start_key: Key) -> None:
        def finish_read(page: tuple[Records, Key | None]) -> None:
            (self._rows, self._next_key), self._is_reading = page, False

        store = self._machine.store
        self._read_timestamp = self._machine.get_register("timestamp")
        view = store.create_open_view(self._selection)
        if store.has_sealed_open_rows or len(view.live_rows) > ROWS_PER_TICK:
            self._is_reading = True
            self._host.run_job("open_shifts", lambda: _read_page(view, start_key), finish_read)
        else:
            finish_read(_read_page(view, start_key))


class _Replay:
    """Sends all of them to some gateways, the latest revocations first."""

    def __init__(
        self, machine: StateMachine, host: ReplicaHost, gateway_indexes: set[int], may_yield: bool
    ) -> None:
        self.gateway_indexes = gateway_indexes
        self._machine = machine
        self._urgent_count = _URGENT_ROW_COUNT if may_yield else MAX_INTEGER
        self._open_counts: deque[int] = deque(maxlen=_GROWTH_TICK_COUNT + 1)
        timestamp = machine.get_register("timestamp")
        ages_ms = _BAND_AGES_MS if machine.get_register("open_count") > ROWS_PER_TICK else []
        bounds = [timestamp - (age_ms << TIMESTAMP_COUNTER_BITS) for age_ms in ages_ms]
        self.scans = deque(
            _Scan(machine, host, Selection(after_timestamp=after, last_timestamp=last))
            for last, after in pairwise([MAX_INTEGER, *bounds, ANY])
        )

    def take_rows(self) -> Records:
        """Call once a tick."""
        counts, max_count = self._open_counts, ROWS_PER_TICK
        counts.append(self._machine.get_register("open_count"))
        if self._urgent_count <= 0:
            growth_count = max(counts[-1] - counts[0], 0) // _GROWTH_TICK_COUNT
            max_count = max(max_count - growth_count, _MIN_ROWS_PER_TICK)
        rows = self.scans[0].take_rows(max_count)
        self._urgent_count -= len(rows)
        return rows


class Revocations:
    """Sends them to gateways that lack them, and finds those whose intervals have passed."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._replays: list[_Replay] = []
        self._waiting_gateway_indexes: set[int] = set()
        self._expiry: _Scan | None = None
        self._checked_interval = -1
        self._is_rebuilding = machine.get_register("rebuilding_mask") != 0
        self._is_complete, self._reset_payload = True, b""
        self._is_first_tick = True

    @property
    def is_scanning(self) -> bool:
        """Whether a pass is running or waiting, and needs each tick."""
        return bool(self._replays or self._expiry or self._waiting_gateway_indexes)

    def track_rebuild(self) -> None:
        """Call after each entry. The end of a rebuild sends and expires what it withheld."""
        is_rebuilding = self._machine.get_register("rebuilding_mask") != 0
        if self._is_rebuilding and not is_rebuilding:
            self.synchronize_gateways(_ALL_GATEWAYS_MASK)
            self._expiry, self._checked_interval = None, -1
        self._is_rebuilding = is_rebuilding

    def synchronize_gateways(self, mask: int) -> None:
        for gateway_index in range(len(self._machine.outputs.responses)):
            if mask >> gateway_index & 1:
                self.synchronize_gateway(gateway_index)

    def synchronize_gateway(self, gateway_index: int) -> None:
        """Replace the gateway's set, from the next tick on."""
        for replay in self._replays:
            replay.gateway_indexes.discard(gateway_index)
        self._waiting_gateway_indexes.add(gateway_index)

    def send_next_rows(self, *, is_rolled_back: bool) -> None:
        """Call once a tick. A set that may lack lost revocations gets no final empty frame."""
        is_complete = not (is_rolled_back or self._is_rebuilding)
        reset_payload = REBUILDING_PAYLOAD if self._is_rebuilding and not is_rolled_back else b""
        if (is_complete, reset_payload) != (self._is_complete, self._reset_payload):
            self._is_complete, self._reset_payload = is_complete, reset_payload
            self.synchronize_gateways(_ALL_GATEWAYS_MASK)
        self._replays = [each for each in self._replays if each.gateway_indexes]
        if indexes := self._waiting_gateway_indexes:
            self._replays.append(_Replay(self._machine, self._host, indexes, self._is_first_tick))
            self._waiting_gateway_indexes = set()
            self._send_frame(self._replays[-1], FrameKind.RESET_REVOCATIONS, reset_payload)
        self._is_first_tick = False
        for replay in list(self._replays):
            self._advance_replay(replay)

    def _advance_replay(self, replay: _Replay) -> None:
        rows = replay.take_rows()
        if self._is_rebuilding:
            # See `is_revocation_withheld`.
            rows = rows.compress(rows["reason"] != Reason.REPLACED)
        if len(rows) > 0:
            payload = view_bytes(convert_to_public(rows, RESPONSE_DTYPE))
            self._send_frame(replay, FrameKind.REVOCATIONS, payload)
        if replay.scans[0].is_finished:
            replay.scans.popleft()
        if not replay.scans:
            if self._is_complete:
                self._send_frame(replay, FrameKind.REVOCATIONS, b"")
            self._replays.remove(replay)

    def take_ended_rows(self) -> Records:
        """Return the next shifts for a Kind.TIME_OUT command. Each interval starts a pass."""
        if self._machine.recovery.phase == Phase.COLD_START:
            # Lost entries may have released the shift earlier, or accepted its replacement.
            return _NO_ROWS
        interval = compute_first_unfinished_interval(self._machine.register_array)
        if self._expiry is None:
            if interval == self._checked_interval:
                return _NO_ROWS
            self._checked_interval = interval
            min_id_time_ms = compute_unexpirable_id_time_ms(self._machine.registers) + 1
            selection = Selection(min_id_time_ms, end_interval=interval)
            self._expiry = _Scan(self._machine, self._host, selection)
        rows = self._expiry.take_rows(ROWS_PER_TICK)
        if self._expiry.is_finished:
            self._expiry = None
        return rows.compress(rows["start_interval"] + rows["interval_count"] <= interval)

    def _send_frame(self, replay: _Replay, kind: FrameKind, payload: bytes | memoryview) -> None:
        for gateway_index in replay.gateway_indexes:
            self._host.send_to_gateway(gateway_index, kind, payload)
