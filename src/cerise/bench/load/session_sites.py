"""A load generator process whose sites run the client's failover logic on a fast socket loop."""

import gc
import math
import random
import select
import sys
import time
from collections import deque
from itertools import pairwise

from cerise.bench.load.exchange_log import ANSWER_SIZE, PUSHED, create_answer
from cerise.bench.load.generator import Command, Generator, GeneratorPlan, view_options
from cerise.bench.load.record import NO_GATEWAY, Origin, Rows, compute_connection_keys
from cerise.bench.load.sockets import SocketLoop, TlsSocket
from cerise.bench.workers import exit_with_parent, receive_from_parent, send_to_parent
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.link import Link
from cerise.client.session import SiteSession
from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.identity.tls import create_site_context
from cerise.protocol.codes import Status
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.outcomes import DECISIONS, is_final
from cerise.protocol.wire import (
    ANSWER_STATUS_OFFSET,
    ANSWER_VERDICT,
    MAX_RECORDS_PER_FRAME,
    REQUEST_SIZES,
    SiteFrame,
)
from cerise.runtime.process import raise_file_limit

_CONNECT_CONCURRENCY = 32
# A generator that is behind its schedule still reads answers this often.
_POLL_INTERVAL_SECONDS = 0.0005
_RESUBMIT_SECONDS = 0.2
_ANSWERS = SiteFrame.ANSWERS.value
_GATEWAY, _RESULT = Origin.GATEWAY.value, Origin.RESULT.value


def _encode_records(rows: Rows) -> tuple[int, bytes]:
    """Return the frame kind that `rows` need, and their records."""
    kind = SiteFrame.FLEXIBLE_REQUESTS if view_options(rows).any() else SiteFrame.REQUESTS
    return kind.value, rows.view("u1").reshape(len(rows), -1)[:, : REQUEST_SIZES[kind]].tobytes()


class _RecordedSocket(TlsSocket):
    """Logs the requests and answers that pass between a session and one gateway."""

    __slots__ = ("_link", "_log", "_parser", "_site")

    def __init__(self, generator: "SessionGenerator", site: "_Site", link: Link) -> None:
        super().__init__(generator.loop, generator.tls_context, link.gateway)
        self._site, self._link, self._log = site, link, generator.log
        self._parser = SiteFrameParser()

    def write(self, data: bytes) -> None:
        if (written := self._log.written.get(data[4])) is not None:
            written += data[8:]
        TlsSocket.write(self, data)

    def on_open(self) -> None:
        self._site.session.handle_connected(self._link, time.monotonic())

    def on_data(self, data: bytes) -> None:
        now, site = time.monotonic(), self._site
        for kind, payload in self._parser.parse_frames(data):
            if kind == _ANSWERS:
                site.last_answers, site.last_log_index = payload, len(self._log.origins)
                self._log.append_answers(payload, now, _GATEWAY)
        site.session.handle_data(self._link, data, now)
        site.last_answers = b""

    def on_error(self, error: OSError) -> None:
        failure = UnavailableError(f"{self._link.gateway.name}: {error}")
        self._site.session.handle_close(self._link, failure, time.monotonic())


class _Site:
    """The driver of one session. It submits a request again until the outcome is certain."""

    def __init__(self, generator: "SessionGenerator", connection_key: int) -> None:
        self.call_at = generator.loop.call_at
        # The ANSWERS frame that the session is processing, which it usually delivers unchanged.
        self.last_answers, self.last_log_index = b"", 0
        self._generator = generator
        self._connection_key = connection_key
        self.session = SiteSession(
            self,
            generator.gateways[connection_key & 255],
            generator.tokens[connection_key],
            generator.alliance.topology.reservations.deadline_ms / 1000,
            generator.random,
            generator.plan.retries_overload,
        )

    def open_connection(self, link: Link) -> TlsSocket:
        return _RecordedSocket(self._generator, self, link)

    def deliver_answers(self, records: bytes) -> None:
        generator = self._generator
        if records[ANSWER_STATUS_OFFSET::ANSWER_SIZE].translate(None, DECISIONS):
            records = b"".join(
                each for each in _split_answers(records) if self._resubmit_unless_final(each)
            )
        generator.status.unresolved_count -= len(records) // ANSWER_SIZE
        if records and records == self.last_answers:
            generator.log.origins[self.last_log_index] |= _RESULT
        else:
            generator.log.append_answers(records, time.monotonic(), _RESULT)

    def abandon_request(self, tag: int, is_uncertain: bool) -> None:
        request = self._generator.log.copy_requests(tag, 1)
        status = Status.UNKNOWN if is_uncertain else Status.REJECTED
        self.deliver_answers(create_answer(request, status=status, reason=NO_GATEWAY))

    def handle_frame(self, _link: Link, kind: int, payload: bytes) -> None:
        generator, now = self._generator, time.monotonic()
        if kind == SiteFrame.WELCOME:
            self.call_at(now, lambda now: generator.handle_welcome(self, now))
        elif kind == SiteFrame.REVOCATIONS:
            marker = generator.start.marker.to_bytes(4, "little")
            answers = [answer for answer in _split_answers(payload) if answer[12:16] == marker]
            generator.log.append_answers(b"".join(answers), now, PUSHED)
            if shift_ids := {answer[:16] for answer in answers} - generator.revoked_ids:
                generator.revoked_ids |= shift_ids
                stop_time = now + generator.max_stop_seconds * generator.random.random()
                self.call_at(stop_time, lambda now: self._acknowledge_shifts(list(shift_ids), now))

    def _acknowledge_shifts(self, shift_ids: list[bytes], now: float) -> None:
        rows = self._generator.log_acknowledgements(self._connection_key, shift_ids)
        self._generator.status.unresolved_count += len(rows)
        for offset in range(0, len(rows), MAX_RECORDS_PER_FRAME):
            self._submit_without_timeout(rows[offset : offset + MAX_RECORDS_PER_FRAME], now)

    def _submit_without_timeout(self, rows: Rows, now: float) -> None:
        kind, records = _encode_records(rows)
        self.session.submit_requests(records, now, math.inf, kind)

    def _resubmit_unless_final(self, answer: bytes) -> bool:
        """Return whether `answer` is final."""
        tag, reason, status, _, defect = ANSWER_VERDICT.unpack(answer)
        if is_final(status, reason, defect, tag in self._generator.uncertain_tags):
            return True
        self._generator.uncertain_tags.add(tag)
        rows = self._generator.log.copy_requests(tag, 1)
        due_time = time.monotonic() + _RESUBMIT_SECONDS
        self.call_at(due_time, lambda now: self._submit_without_timeout(rows, now))
        return False


def _split_answers(records: bytes) -> list[bytes]:
    return [records[start : start + ANSWER_SIZE] for start in range(0, len(records), ANSWER_SIZE)]


class SessionGenerator(Generator):
    """Sends each message at its time, whether or not earlier ones have been answered."""

    def __init__(self, plan: GeneratorPlan) -> None:
        self.loop = SocketLoop()
        super().__init__(plan)
        self.tls_context = create_site_context(self.alliance)
        self.random = random.Random()
        regions = range(len(self.alliance.topology.regions))
        self.gateways = [self.alliance.list_nodes(Role.GATEWAY, region) for region in regions]
        self.revoked_ids: set[bytes] = set()
        self.uncertain_tags: set[int] = set()
        self._sites = {key: _Site(self, key) for key in self.tokens}
        self._unstarted_sites = list(self._sites.values())
        self._disconnected_sites = set(self._sites.values())
        self._storm_time: float | None = None
        # The due time, session, frame kind and records of each message.
        self._messages: deque[tuple[float, SiteSession, int, bytes]] = deque()

    def run_until_exit(self) -> None:
        self.loop.handlers[sys.stdin.fileno()] = lambda _: self._answer_parent()
        self.loop.poller.epoll.register(sys.stdin, select.EPOLLIN)
        messages, get_time = self._messages, time.monotonic
        now = get_time()
        while self.phase != "exit":
            # Sending gets as much time as reading did, so that retries cannot starve the schedule.
            previous_time, now = now, get_time()
            poll_time = now + max(now - previous_time, _POLL_INTERVAL_SECONDS)
            while (messages or self._queue_messages()) and messages[0][0] <= now < poll_time:
                due_time, session, kind, records = messages.popleft()
                session.submit_requests(records, now, DEFAULT_TIMEOUT_SECONDS, kind)
                self.log.lags_seconds.append(now - due_time)
                now = get_time()
            self.loop.run_iteration(messages[0][0] if messages else now + 1)

    def handle_welcome(self, site: _Site, now: float) -> None:
        if site in self._disconnected_sites:
            self._disconnected_sites.remove(site)
            self._start_sites(1, now)
            if self._storm_time is not None and not self._disconnected_sites:
                self.status.reconnect_seconds = round(now - self._storm_time, 3)

    def _start_sites(self, count: int, now: float) -> None:
        for _ in range(min(count, len(self._unstarted_sites))):
            self._unstarted_sites.pop().session.start(now)

    def _queue_messages(self) -> bool:
        if (chunk := self.take_chunk()) is None:
            return False
        rows, starts = chunk
        kind, data = _encode_records(rows)
        times = rows["time"][starts[:-1]].tolist()
        keys = compute_connection_keys(rows)[starts[:-1]].tolist()
        bounds = pairwise((starts * REQUEST_SIZES[kind]).tolist())
        self._messages.extend(
            (due_time, self._sites[key].session, kind, data[start:end])
            for due_time, key, (start, end) in zip(times, keys, bounds, strict=True)
        )
        return True

    def _answer_parent(self) -> None:
        command, now = receive_from_parent(Command), time.monotonic()
        sessions = [site.session for site in self._sites.values()]
        if self.phase is None:
            self._start_sites(_CONNECT_CONCURRENCY, now)
        elif command.phase == "storm" != self.phase:
            self._storm_time, self._disconnected_sites = now, set(self._sites.values())
            for session in sessions:
                for link in list(session.pool.links):
                    session.handle_close(link, UnavailableError("the site reconnects"), now)
        self.execute_command(command)
        # A site counts as connected once it also has its standby connection.
        unready = [
            site.session.pool
            for key, site in self._sites.items()
            if sum(link.is_healthy for link in site.session.pool.links)
            < min(2, len(self.gateways[key & 255]))
        ]
        self.status.disconnected_count = len(unready)
        self.status.connect_error = str(unready[-1].error) if unready else ""
        self.status.disconnect_count = sum(session.disconnect_count for session in sessions)
        self.status.repeat_count = sum(session.repeat_count for session in sessions)
        send_to_parent(self.status)


if __name__ == "__main__":
    exit_with_parent()
    raise_file_limit()
    # A full collection would stall the load for tens of milliseconds.
    gc.disable()
    SessionGenerator(receive_from_parent(GeneratorPlan)).run_until_exit()
