"""What generated sites do about revocations: they stop the load, and then acknowledge."""

import random
from functools import partial

import numpy as np

from cerise.bench.load.direct_requests import DirectRequests
from cerise.bench.load.exchange_log import PUSHED, RESPONSE_SIZE
from cerise.bench.load.generator import Generator
from cerise.bench.load.sockets import SocketLoop
from cerise.protocol.wire import MAX_RECORDS_PER_FRAME

# The acknowledgements of this period are logged together. Each is still a frame of its own.
_ACKNOWLEDGEMENT_SECONDS = 0.005
_RETRY_SECONDS = 0.2


class RevokedShifts:
    """Acknowledges each shift of this run once, however many gateways report it."""

    def __init__(self, generator: Generator, loop: SocketLoop, direct: DirectRequests) -> None:
        self._generator, self._loop, self._direct = generator, loop, direct
        self._connection_keys = list(generator.tokens)
        self._known_ids: set[bytes] = set()
        # Site indexes, each with shifts whose load has stopped.
        self._stopped: list[tuple[int, list[bytes]]] = []

    def receive_revocations(self, site_index: int, payload: bytes, now: float) -> None:
        """Log the payload of a REVOCATIONS frame, and stop the load of its new shifts."""
        generator, shift_ids, records = self._generator, [], []
        marker = generator.start.marker.to_bytes(4, "little")
        for start in range(0, len(payload), RESPONSE_SIZE):
            if (shift_id := payload[start : start + 16])[12:] == marker:
                records.append(payload[start : start + RESPONSE_SIZE])
                if shift_id not in self._known_ids:
                    self._known_ids.add(shift_id)
                    shift_ids.append(shift_id)
        generator.log.append_responses(b"".join(records), now, PUSHED)
        if shift_ids:
            stop_time = now + generator.max_stop_seconds * random.random()
            self._loop.call_at(stop_time, partial(self._stop_shifts, site_index, shift_ids))

    def _stop_shifts(self, site_index: int, shift_ids: list[bytes], now: float) -> None:
        if self._generator.must_delay_stop(self._connection_keys[site_index]):
            retry = partial(self._stop_shifts, site_index, shift_ids)
            self._loop.call_at(now + _RETRY_SECONDS, retry)
            return
        if not self._stopped:
            self._loop.call_at(now + _ACKNOWLEDGEMENT_SECONDS, self._acknowledge_shifts)
        self._stopped.append((site_index, shift_ids))
        self._generator.status.unresolved_count += len(shift_ids)

    def _acknowledge_shifts(self, now: float) -> None:
        stopped, self._stopped = self._stopped, []
        keys = [self._connection_keys[index] for index, shift_ids in stopped for _ in shift_ids]
        all_ids = [shift_id for _, shift_ids in stopped for shift_id in shift_ids]
        tag = int(self._generator.log_acknowledgements(np.array(keys), all_ids)["tag"][0])
        for site_index, shift_ids in stopped:
            tags = range(tag, tag + len(shift_ids))
            tag = tags.stop
            for offset in range(0, len(tags), MAX_RECORDS_PER_FRAME):
                message_tags = tags[offset : offset + MAX_RECORDS_PER_FRAME]
                self._direct.add_message(site_index, message_tags, now)
