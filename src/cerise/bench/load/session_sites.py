"""A load generator process whose sites run the client's failover logic on a fast socket loop."""

import gc
import select
import sys
import time

import numpy as np

from cerise.bench.load.generator import Command, GeneratorPlan
from cerise.bench.load.record import compute_connection_keys
from cerise.bench.load.site_driver import SiteDriver, SiteGroup
from cerise.bench.workers import exit_with_parent, receive_from_parent, send_to_parent
from cerise.errors import UnavailableError
from cerise.runtime.process import raise_file_limit

_CONNECT_CONCURRENCY = 32
# A generator that is behind its schedule still reads answers this often.
_POLL_INTERVAL_SECONDS = 0.0005


class SessionGenerator(SiteGroup):
    """Sends each message at its time, whether or not earlier ones have been answered."""

    def __init__(self, plan: GeneratorPlan) -> None:
        super().__init__(plan)
        self._sites = [SiteDriver(self, index, key) for index, key in enumerate(self.tokens)]
        keys = np.array(list(self.tokens), np.int64)
        self._key_order = np.argsort(keys)
        self._sorted_keys = keys[self._key_order]
        self._unstarted_sites = self._sites.copy()
        self._disconnected_sites = set(self._sites)
        self._storm_time: float | None = None

    def run_until_exit(self) -> None:
        self.loop.handlers[sys.stdin.fileno()] = self._respond_to_parent
        self.loop.epoll.register(sys.stdin, select.EPOLLIN)
        direct = self.direct_requests
        while self.phase != "exit":
            # Sending gets as much time as reading did, so that retries cannot starve the schedule.
            now, read_time = time.monotonic(), self.loop.poll_time
            poll_time = now + max(now - read_time, _POLL_INTERVAL_SECONDS)
            while (due_time := self._get_due_time()) <= now < poll_time:
                for index, tags in direct.start_messages(self.loop.write_segments, now):
                    self._sites[index].submit_requests(tags, now)
                if (due_time := self._get_due_time()) > now:
                    break
                now = time.monotonic()
            self.loop.run_iteration(min(due_time, now + 1, direct.get_expiry_time()))
            for index, frames in direct.take_expired_frames(self.loop.poll_time):
                self._sites[index].hand_over_frames(frames, self.loop.poll_time)

    def handle_welcome(self, site: SiteDriver, now: float) -> None:
        if site in self._disconnected_sites:
            self._disconnected_sites.remove(site)
            self._start_sites(1, now)
            if self._storm_time is not None and not self._disconnected_sites:
                self.status.reconnect_seconds = round(now - self._storm_time, 3)

    def _start_sites(self, count: int, now: float) -> None:
        for _ in range(min(count, len(self._unstarted_sites))):
            self._unstarted_sites.pop().session.start(now)

    def _get_due_time(self) -> float:
        """Return when the next message is due, after queuing another chunk if necessary."""
        direct = self.direct_requests
        if direct.is_queue_empty and (chunk := self.take_chunk()) is not None:
            rows, starts = chunk
            positions = self._sorted_keys.searchsorted(compute_connection_keys(rows)[starts[:-1]])
            direct.queue_messages(
                self._key_order[positions], rows["tag"][starts[:-1]], np.diff(starts)
            )
        return direct.get_due_time()

    def _respond_to_parent(self) -> None:
        command, now = receive_from_parent(Command), time.monotonic()
        sessions = [site.session for site in self._sites]
        if self.phase is None:
            self._start_sites(_CONNECT_CONCURRENCY, now)
        elif command.phase == "storm" != self.phase:
            self._storm_time, self._disconnected_sites = now, set(self._sites)
            for site in self._sites:
                for link in list(site.session.pool.links):
                    site.handle_close(link, UnavailableError("the site reconnects"), now)
        self.execute_command(command)
        self.status.unresolved_count -= self.direct_requests.result_count
        self.direct_requests.result_count = 0
        self.status.direct_frame_count = self.direct_requests.frame_count
        self.status.direct_write_count = self.direct_requests.write_count
        # A site counts as connected once it also has its standby connection.
        unready = [
            site.session.pool
            for key, site in zip(self.tokens, self._sites, strict=True)
            if sum(link.is_healthy for link in site.session.pool.links)
            < min(2, self.alliance.topology.regions[key & 255].gateway_count)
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
