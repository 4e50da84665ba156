"""Keeps a site connected to two gateways of a region, on different machines. It does no I/O."""

import functools
import math
from collections.abc import Callable, Collection, Sequence
from random import Random

from cerise.client.link import Driver, Link, LinkState
from cerise.config.alliance import Node
from cerise.config.failover import RECEIPT_TIMEOUT_FACTOR
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.protocol.wire import SiteFrame, Welcome, encode_frame

# Long enough for the handshake queue after a power loss. Other gateways are tried meanwhile.
CONNECT_TIMEOUT_SECONDS = 8.0
# The second connection follows the first after this long, whether or not that is open by then.
_SECOND_LINK_DELAY_SECONDS = 0.05
_MIN_RETRY_SECONDS = 0.005
_MAX_RETRY_SECONDS = 0.5
# While one connection works, the next is opened after 10% to 100% of this. That spreads the
# handshakes of a failed gateway's sites. While two work, a better one is even less urgent.
# A connection that was silent has a hold-down of the same length once it responds, so that its
# gateway works off its backlog and gets its sites back gradually.
_REPLACE_SECONDS = 10.0
_RETURN_SECONDS = 40.0
# An idle connection gets a PING after one to two times this.
_IDLE_SECONDS = 5.0
_PING_TIMEOUT_SECONDS = 1.0
_MAX_SILENCE_SECONDS = 10.0
# Two silent connections usually mean an overloaded or electing region, which the handshakes of all
# its sites would slow down further. The third is opened after one to two times this.
_STALL_SECONDS = 1.0
_ROUND_TRIP_SAMPLE_COUNT = 3
_DRAIN_POLL_SECONDS = 0.05
# Linux delays an acknowledgement by 40 ms and a timer tick.
_MAX_DELAYED_ACK_SECONDS = 0.05
_MAX_LINK_COUNT = 3
_PING_FRAME = encode_frame(SiteFrame.PING)


def compute_backoff_seconds(failure_count: int, random: Random) -> float:
    """Return a randomized delay that doubles with each failure."""
    seconds = min(_MIN_RETRY_SECONDS * 2.0 ** min(failure_count - 1, 16), _MAX_RETRY_SECONDS)
    return seconds * random.uniform(0.5, 1.0)


def _select_pair(gateways: Sequence[Node]) -> list[Node]:
    """Return the first gateway and the next on another host, or else the next on the same."""
    others = [each for each in gateways[1:] if each.host != gateways[0].host] or gateways[1:]
    return [*gateways[:1], *others[:1]]


class GatewayPool:
    """Prefers the gateways in its own random order, and returns to the first two that work.

    Without the return, successive failures collect every site on one gateway
    (journal/gateway-balance.md). The standby's gateway is in another region, so it is used only
    while no other works. `handle_change(link, now)` follows a link's opening, recovery or closing.
    """

    def __init__(
        self,
        driver: Driver,
        gateways: Sequence[Node],
        random: Random,
        handle_change: Callable[[Link, float], None],
    ) -> None:
        self.links: list[Link] = []
        # The open link that new requests use.
        self.primary: Link | None = None
        # False before `start`, after `close`, and once the gateways have refused the token.
        self.is_running = False
        self.error: CeriseError = UnavailableError("no gateway responded")
        self._driver = driver
        self._random = random
        self._handle_change = handle_change
        self._ranks: dict[str, float] = {}
        self._failed_names: set[str] = set()
        self._attempt_count = self._failure_count = self._refusal_count = 0
        self._attempt_time = self._retry_time = -math.inf
        self._rebalance_time = self._timer_time = math.inf
        self.set_gateways(gateways, 0.0)

    def start(self, now: float) -> None:
        """Start connecting, unless the pool is running."""
        if not self.is_running:
            self.is_running = True
            self._maintain_links(now)

    def close(self) -> None:
        self.is_running, self.primary = False, None
        while self.links:
            self._remove_link(self.links[0])

    def set_gateways(self, gateways: Sequence[Node], now: float) -> None:
        """Follow a new manifest. Known gateways keep their order."""
        for gateway in gateways:
            self._ranks.setdefault(gateway.name, gateway.is_standby + self._random.random())
        self._gateways = sorted(gateways, key=lambda gateway: self._ranks[gateway.name])
        has_standby = len(gateways) > 1 and self._gateways[-1].is_standby
        self._standby = self._gateways.pop() if has_standby else None
        addresses = {(each.name, each.host, each.port) for each in gateways}
        for link in self.links:
            if (link.gateway.name, link.gateway.host, link.gateway.port) not in addresses:
                link.is_leaving = True
        self._maintain_links(now)

    def select_link(self, excluded: Link | None = None) -> Link | None:
        """Return the best open link other than `excluded`."""
        links = (link for link in self.links if link.is_open and link is not excluded)
        return min(links, key=self._rank_link, default=None)

    def handle_welcome(self, link: Link, welcome: Welcome, now: float) -> None:
        link.state, self._refusal_count = LinkState.UNVERIFIED, 0
        link.supports_capacity = welcome.supports_capacity
        if interval_seconds := welcome.receipt_interval_ms / 1000:
            link.receipt_timeout_seconds = RECEIPT_TIMEOUT_FACTOR * interval_seconds
            link.acknowledgement_timeout_seconds = max(interval_seconds, _MAX_DELAYED_ACK_SECONDS)
            # HELLO may have waited behind other handshakes, so this sample is capped.
            link.round_trip_seconds = min(now - link.ping_time, interval_seconds)
            link.transport.write(encode_frame(SiteFrame.RECEIPT))
        self._send_ping(link, now)
        self._report_change(link, now)

    def handle_ping(self, link: Link, now: float) -> None:
        link.round_trip_seconds = min(link.round_trip_seconds, now - link.ping_time)
        link.ping_reply_count += 1
        self.mark_responsive(link, now)

    def probe_link(self, link: Link, now: float) -> None:
        """Send a PING, unless nothing has arrived since the last one."""
        if link.is_open and link.receive_time > link.ping_time:
            self._send_ping(link, now)

    def handle_goaway(self, link: Link, now: float) -> None:
        link.is_leaving = True
        # In a rolling restart, the gateways that failed earlier are running again.
        self._failed_names = {link.gateway.name}
        self._maintain_links(now)

    def mark_responsive(self, link: Link, now: float) -> None:
        """Record a frame that a gateway sends only while it has a leader."""
        if link.state in (LinkState.UNVERIFIED, LinkState.SILENT):
            if link.state is LinkState.SILENT:
                self._start_hold_down(link, now)
            link.state = LinkState.RESPONSIVE
            self._failure_count = 0
            self._report_change(link, now)

    def mark_silent(self, link: Link, now: float) -> None:
        """Prefer other links until this one is responsive again. It stays open for its answers."""
        if link.state < LinkState.SILENT:
            link.state = LinkState.SILENT
            link.check_time = min(link.check_time, now + _PING_TIMEOUT_SECONDS)
            link.replace_time = now + _STALL_SECONDS * self._random.uniform(1.0, 2.0)
            self._maintain_links(now)

    def avoid_overloaded_link(self, link: Link, now: float) -> Link | None:
        """Prefer and return another link, if one is healthy and was not overloaded recently."""
        link.overload_time = now
        if link is not self.primary or (other := self.select_link(excluded=link)) is None:
            return None
        if not other.is_healthy or now < other.overload_time + _REPLACE_SECONDS:
            return None
        other.hold_down_end_time = 0.0
        self._start_hold_down(link, now)
        self._maintain_links(now)
        return other

    def fail_link(self, link: Link, error: CeriseError, now: float) -> None:
        """Close `link`, and try the other gateways before its own."""
        if link.state is LinkState.CLOSED:
            return
        self._remove_link(link)
        self.error = error
        self._failed_names.add(link.gateway.name)
        self._failure_count += 1
        delay_seconds = compute_backoff_seconds(self._failure_count, self._random)
        self._retry_time = self._attempt_time + delay_seconds
        self._refusal_count += isinstance(error, AuthorizationError)
        # One gateway can be wrong about a token, because of its clock or an old manifest.
        if (
            isinstance(error, AuthorizationError)
            and self._refusal_count > 1
            and not self.select_link()
        ):
            self.close()
        self._report_change(link, now)

    def handle_refusal(self, error: AuthorizationError, now: float) -> None:
        """Stop unless a link is open, because the gateways of other regions refuse the token."""
        if self.is_running and not self.select_link():
            self.error = error
            self.close()
            # Only an open link has requests, so any other one reports the change.
            self._report_change(Link(self._gateways[0], now), now)

    def _start_hold_down(self, link: Link, now: float) -> None:
        link.hold_down_end_time = now + _REPLACE_SECONDS * self._random.uniform(0.1, 1.0)

    def _rank_link(self, link: Link) -> tuple[int, bool, float, float]:
        if link.state is LinkState.SILENT:
            return link.state, False, -link.receive_time, 0.0
        return link.state, link.is_leaving, link.hold_down_end_time, self._ranks[link.gateway.name]

    def _report_change(self, link: Link, now: float) -> None:
        self._maintain_links(now)
        self._handle_change(link, now)

    def _remove_link(self, link: Link) -> None:
        link.state = LinkState.CLOSED
        self.links.remove(link)
        link.transport.abort()

    def _send_ping(self, link: Link, now: float) -> None:
        link.ping_time, link.check_time = now, now + _PING_TIMEOUT_SECONDS
        link.transport.write(_PING_FRAME)

    def _handle_timer(self, timer_time: float, now: float) -> None:
        if timer_time == self._timer_time:
            for link in list(self.links):
                if now >= link.check_time and link.state is not LinkState.CLOSED:
                    self._check_link(link, now)
            self._timer_time = math.inf
            self._maintain_links(now)

    def _check_link(self, link: Link, now: float) -> None:
        idle_seconds = now - link.receive_time
        is_ping_overdue = link.receive_time <= link.ping_time
        if not link.is_open or (
            link.state is LinkState.SILENT and idle_seconds > _MAX_SILENCE_SECONDS
        ):
            self.fail_link(link, link.create_timeout_error(), now)
        elif is_ping_overdue or link.state is not LinkState.RESPONSIVE:
            link.state = LinkState.SILENT
            self._send_ping(link, now)
        elif idle_seconds >= _IDLE_SECONDS or link.ping_reply_count < _ROUND_TRIP_SAMPLE_COUNT:
            self._send_ping(link, now)
        else:
            link.check_time = link.receive_time + _IDLE_SECONDS * self._random.uniform(1.0, 2.0)

    def _maintain_links(self, now: float) -> None:
        """Close and open the connections that are due, choose the primary and set the timer."""
        if not self.is_running:
            return
        next_time = self._close_surplus_links(now)
        while (
            gateway := self._choose_gateway(self._failed_names) or self._choose_gateway(())
        ) and (len(self.links) < _MAX_LINK_COUNT):
            connect_time = self._get_connect_time(now)
            if connect_time > now:
                next_time = min(next_time, connect_time)
                break
            self._open_link(gateway, now)
        else:
            self._rebalance_time = math.inf
        for link in self.links:
            if link.hold_down_end_time > now:
                next_time = min(next_time, link.hold_down_end_time)
            else:
                link.hold_down_end_time = 0.0
        self.primary = self.select_link()
        next_time = min([next_time, *(link.check_time for link in self.links)])
        if next_time < self._timer_time:
            self._timer_time = next_time
            self._driver.call_at(next_time, functools.partial(self._handle_timer, next_time))

    def _close_surplus_links(self, now: float) -> float:
        """Close those that await nothing, and return when to check the others again."""
        healthy = sorted((link for link in self.links if link.is_healthy), key=self._rank_link)
        gateways = [link.gateway for link in healthy if not link.gateway.is_standby]
        kept_names = [each.name for each in _select_pair(gateways or [x.gateway for x in healthy])]
        surplus = [link for link in healthy if link.gateway.name not in kept_names]
        leaving = [link for link in self.links if link.is_leaving]
        # A stopping gateway serves until it has a successor, or until there is none to try.
        if healthy or (
            len(leaving) == len(self.links) and self._choose_gateway(self._failed_names) is None
        ):
            surplus += leaving
        next_time = math.inf
        for link in surplus:
            if link.pending or link.call_count:
                next_time = now + _DRAIN_POLL_SECONDS
            else:
                self._remove_link(link)
        return next_time

    def _choose_gateway(self, excluded_names: Collection[str]) -> Node | None:
        """Return a gateway without a link that belongs to the best pair, if there is one."""
        is_usable = {
            link.gateway.name: link.state is not LinkState.SILENT and not link.is_leaving
            for link in self.links
        }
        if (
            self._standby is not None
            and self._standby.name not in (*is_usable, *excluded_names)
            and not any(link.is_healthy for link in self.links)
            and len(self._failed_names | is_usable.keys()) >= min(2, len(self._gateways))
        ):
            return self._standby
        candidates = [
            gateway
            for gateway in self._gateways
            if is_usable.get(gateway.name, gateway.name not in excluded_names)
        ]
        return next((each for each in _select_pair(candidates) if each.name not in is_usable), None)

    def _get_connect_time(self, now: float) -> float:
        staying = [link for link in self.links if not link.is_leaving]
        if not staying:
            return self._retry_time
        if self._attempt_count == 1:
            return self._attempt_time + _SECOND_LINK_DELAY_SECONDS
        healthy_count = sum(link.is_healthy for link in staying)
        if not healthy_count:
            times = [link.replace_time for link in staying if link.state is LinkState.SILENT]
            stall_end_time = min(times) if len(times) > 1 else -math.inf
            return max(self._attempt_time + _PING_TIMEOUT_SECONDS, stall_end_time)
        max_delay_seconds = _REPLACE_SECONDS if healthy_count == 1 else _RETURN_SECONDS
        if self._rebalance_time > now + max_delay_seconds:
            self._rebalance_time = now + max_delay_seconds * self._random.uniform(0.1, 1.0)
        return self._rebalance_time

    def _open_link(self, gateway: Node, now: float) -> None:
        if gateway.name in self._failed_names:
            self._failed_names.clear()
        self._attempt_count += 1
        self._attempt_time, self._rebalance_time = now, math.inf
        link = Link(gateway, now + CONNECT_TIMEOUT_SECONDS)
        link.transport = self._driver.open_connection(link)
        self.links.append(link)
