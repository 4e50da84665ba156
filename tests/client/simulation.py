"""Sessions against model gateways, in simulated time."""

import heapq
import itertools
import random
from collections import Counter

import msgspec

from cerise.client.session import SiteSession
from cerise.config.alliance import Node, Role
from cerise.errors import UnavailableError
from cerise.protocol import wire
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET
from cerise.protocol.wire import SiteFrame, encode_frame
from tests.support.responses import encode_responses

RECEIPT_SECONDS = 0.05


class Network:
    def __init__(self, hosts="abc", seed=0, delay_seconds=0.001):
        self.now = 0.0
        self.random = random.Random(seed)
        self.delay_seconds = delay_seconds
        self.gateways = [Gateway(index, host) for index, host in enumerate(hosts)]
        # The low ID halves of the requests that reached the log.
        self.logged_ids = set()
        self._events = []
        self._numbers = itertools.count()

    def call_at(self, time, callback):
        heapq.heappush(self._events, (time, next(self._numbers), callback))

    def transmit(self, callback):
        self.call_at(self.now + self.delay_seconds, callback)

    def advance_time(self, seconds):
        end_time = self.now + seconds
        while self._events and self._events[0][0] <= end_time:
            time, _, callback = heapq.heappop(self._events)
            self.now = max(self.now, time)
            callback(self.now)
        self.now = end_time

    def connect_sites(self, site_count, **options):
        sites = [Site(self, **options) for _ in range(site_count)]
        for site in sites:
            site.session.start(self.now)
        self.advance_time(3)
        return sites

    def create_tag(self):
        return next(self._numbers)


class Gateway:
    def __init__(self, index, host):
        self.node = Node(f"gateway-{index}", Role.GATEWAY, 0, index, host, index, 0, 0, 0)
        self.connections = {}
        self.is_listening = self.has_leader = self.knows_receipts = True
        self.knows_capacity = True
        self.is_silent = self.refuses_tokens = False
        # Unlike a stalled process, a machine that is down sends no TCP acknowledgements either.
        self.is_machine_down = False
        self.decision_seconds = 0.04
        self.outcome = (Status.ACCEPTED, Reason.NONE)
        self.pause_ms = 0
        self.frame_counts = Counter()

    def kill(self):
        self.is_listening = False
        for connection in list(self.connections):
            connection.reset()

    def send_goaway(self):
        self.is_listening = False
        for connection in self.connections:
            connection.send_frame(SiteFrame.GOAWAY)


class Connection:
    def __init__(self, site, link):
        self._site, self._link, self._network = site, link, site.network
        self._gateway = site.network.gateways[link.gateway.index]
        self._parser = SiteFrameParser()
        self._is_closed = self._has_receipts = False
        self._acknowledgement_time, self._unacknowledged_count = 0.0, 0
        self._network.transmit(self._accept)

    def write(self, data):
        network = self._network
        self._unacknowledged_count += 1
        if not self._gateway.is_machine_down:
            network.transmit(lambda now: self._receive(data, now))
            delay_seconds = 2 * network.delay_seconds + network.random.choice([0.0, 0.045])
            network.call_at(network.now + delay_seconds, self._acknowledge_data)

    def read_unacknowledged_seconds(self):
        return self._network.now - self._acknowledgement_time if self._unacknowledged_count else 0.0

    def _acknowledge_data(self, now):
        self._acknowledgement_time = now
        self._unacknowledged_count -= 1

    def abort(self):
        self._is_closed = True
        self._gateway.connections.pop(self, None)

    def reset(self):
        self.abort()
        error = UnavailableError("reset")
        self._network.transmit(lambda now: self._site.session.handle_close(self._link, error, now))

    def send_frame(self, kind, payload=b""):
        frame = encode_frame(kind, payload)
        self._reply(lambda now: self._site.session.handle_data(self._link, frame, now))

    def _reply(self, callback):
        if not self._gateway.is_silent:
            self._network.transmit(lambda now: self._is_closed or callback(now))

    def _accept(self, _now):
        if not self._gateway.is_listening:
            self.reset()
        elif not self._is_closed:
            self._gateway.connections[self] = None
            self._reply(lambda now: self._site.session.handle_connected(self._link, now))

    def _receive(self, data, now):
        gateway = self._gateway
        for kind, payload in self._parser.parse_frames(data):
            gateway.frame_counts[kind] += 1
            if gateway.refuses_tokens:
                failure = wire.Failure(wire.FailureCode.UNAUTHORIZED, "expired")
                self.send_frame(SiteFrame.ERROR, msgspec.json.encode(failure))
            elif kind == SiteFrame.HELLO:
                interval_ms = round(1000 * RECEIPT_SECONDS) if gateway.knows_receipts else 0
                welcome = wire.Welcome("north", 0, 0, interval_ms, False, gateway.knows_capacity)
                self.send_frame(SiteFrame.WELCOME, msgspec.json.encode(welcome))
            elif kind == SiteFrame.RECEIPT:
                assert gateway.knows_receipts
                self._has_receipts = True
            elif kind == SiteFrame.REQUESTS:
                self._decide_requests(payload, now)
            elif kind == SiteFrame.CAPACITY:
                assert gateway.knows_capacity
                if self._has_spare_capacity(now):
                    self.send_frame(SiteFrame.CAPACITY)
            elif gateway.has_leader:
                self.send_frame(SiteFrame.PING)

    def _has_spare_capacity(self, _now):
        return self._gateway.has_leader and self._gateway.outcome[1] != Reason.OVERLOADED

    def _decide_requests(self, records, now):
        gateway = self._gateway
        (status, reason), seconds = gateway.outcome, gateway.decision_seconds
        if not gateway.has_leader:
            status, reason, seconds = Status.REJECTED, Reason.NO_LEADER, 0.15
        elif self._has_receipts:
            for index in range(1, 1 + int(seconds / RECEIPT_SECONDS)):
                self._network.call_at(
                    now + index * RECEIPT_SECONDS, lambda _: self.send_frame(SiteFrame.RECEIPT)
                )
        if status != Status.REJECTED:
            requests = wire.REQUEST_RECORD.iter_unpack(records)
            self._network.logged_ids.update(fields[1] for fields in requests)
        responses = bytearray(encode_responses(records, status, reason))
        for offset in range(PAUSE_OFFSET, len(responses), wire.RESPONSE_RECORD.size):
            PAUSE_FIELD.pack_into(responses, offset, gateway.pause_ms)
        self._network.call_at(
            now + seconds, lambda _: self.send_frame(SiteFrame.ANSWERS, responses)
        )


class Site:
    """A Driver that records the status and latency of each request by tag."""

    def __init__(self, network, **options):
        self.network = network
        self.call_at = network.call_at
        nodes = [gateway.node for gateway in network.gateways]
        self.session = SiteSession(self, nodes, "token", 0.2, network.random, **options)
        self.send_times, self.statuses, self.latencies = {}, {}, {}

    def get_gateways(self):
        """Return the gateways of the primary link and of the standby."""
        pool = self.session.pool
        links = (pool.primary, pool.select_link(excluded=pool.primary))
        return [self.network.gateways[link.gateway.index] for link in links]

    def submit_requests(self, count=1, timeout_seconds=5.0, kinds=(Kind.RESERVE,), **options):
        """Send one frame with `count` requests of each of `kinds`."""
        kinds_by_tag = {self.network.create_tag(): kind for kind in list(kinds) * count}
        self.send_times.update(dict.fromkeys(kinds_by_tag, self.network.now))
        records = b"".join(
            wire.REQUEST_RECORD.pack(7, tag, tag, 1, 1, 1, kind, 1)
            for tag, kind in kinds_by_tag.items()
        )
        self.session.submit_requests(records, self.network.now, timeout_seconds, **options)

    def open_connection(self, link):
        return Connection(self, link)

    def deliver_responses(self, records):
        for tag, _, status, _, _ in wire.RESPONSE_STATUS_FIELDS.iter_unpack(records):
            self._record_result(tag, status)

    def abandon_request(self, tag, is_uncertain):
        self._record_result(tag, Status.UNKNOWN if is_uncertain else Status.REJECTED)

    def handle_frame(self, link, kind, payload):
        pass

    def _record_result(self, tag, status):
        assert tag not in self.statuses
        self.statuses[tag] = status
        self.latencies[tag] = self.network.now - self.send_times[tag]
