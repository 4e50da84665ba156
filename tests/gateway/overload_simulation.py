"""The client's sessions and the real dispatchers before a saturated region, in simulated time."""

from functools import partial

import numpy as np

from cerise.gateway.senders import Sender
from cerise.protocol.codes import SITE_INDEX_BITS, Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.wire import SiteFrame
from tests.client.simulation import Connection, Network, Site
from tests.gateway.scripted_dispatcher import ScriptedDispatcher

OPERATOR_COUNT = 14
STEP_SECONDS = 0.002
# The benchmark's default traffic.
KIND_WEIGHTS = {Kind.RESERVE: 0.7, Kind.CANCEL: 0.25, Kind.LOOKUP: 0.05}
SITE_ZIPF_EXPONENT = 0.7


class DispatcherConnection(Connection):
    """Passes requests and CAPACITY to the gateway's dispatcher."""

    def __init__(self, site, link):
        super().__init__(site, link)
        self._dispatcher = site.network.dispatchers[link.gateway.index]
        self._sender = Sender(site.site_key, partial(self.send_frame, SiteFrame.ANSWERS))
        self._sender.has_receipts = True
        self._sender.send_empty_frame = lambda _frame: self.send_frame(SiteFrame.RECEIPT)

    def _decide_requests(self, records, now):
        self._dispatcher.submit_requests(self._sender, records, now)

    def _has_spare_capacity(self, now):
        return self._dispatcher.should_return_probe(True, now)


class DispatcherSite(Site):
    def __init__(self, network, index):
        super().__init__(network)
        self.site_key = index % OPERATOR_COUNT << SITE_INDEX_BITS | index

    def open_connection(self, link):
        return DispatcherConnection(self, link)


class SaturatedRegion(Network):
    """Decides requests in order, and queues any number, as a saturated participant does.

    `capacity` is in requests a second of the default traffic. A cancellation needs a row search,
    and so takes `cancellation_cost` times as long as another request.
    """

    def __init__(self, capacity, frame_size, site_count=280, cancellation_cost=2.0, seed=0):
        super().__init__("ab", seed)
        self.capacity, self._frame_size = capacity, frame_size
        self._cancellation_cost = cancellation_cost
        self._mean_cost = 1 + (cancellation_cost - 1) * KIND_WEIGHTS[Kind.CANCEL]
        # The round trip to another region and three commits.
        self.decision_seconds = 0.04
        self._idle_time = 0.0
        self.dispatchers = [ScriptedDispatcher() for _ in self.gateways]
        for dispatcher in self.dispatchers:
            dispatcher.set_gateway_count(len(self.dispatchers))
            dispatcher.connect_leader(partial(self._queue_requests, dispatcher))
        self.sites = [DispatcherSite(self, index) for index in range(site_count)]
        self._site_weights = np.cumsum(np.arange(1, site_count + 1) ** -SITE_ZIPF_EXPONENT).tolist()
        for site in self.sites:
            site.session.start(self.now)
        self.advance_time(3)

    def offer_load(self, rate, duration_seconds, kind_weights=KIND_WEIGHTS):
        """Send `rate` requests a second, and return the start and the end."""
        start_time = send_time = self.now
        for step in range(1, round(duration_seconds / STEP_SECONDS) + 1):
            while rate and send_time < start_time + step * STEP_SECONDS:
                (site,) = self.random.choices(self.sites, cum_weights=self._site_weights)
                kinds = self.random.choices(list(kind_weights), kind_weights.values())
                site.submit_requests(self._frame_size, kinds=kinds)
                send_time += self.random.expovariate(rate / self._frame_size)
            self.advance_time(STEP_SECONDS)
            for dispatcher in self.dispatchers:
                dispatcher.advance_time(self.now)
        return start_time, self.now

    def start_stall(self, duration_seconds):
        self._idle_time = max(self._idle_time, self.now) + duration_seconds

    def list_results(self, start_time, end_time):
        """Return the statuses and latencies of the requests of this period. Open ones have 0."""
        results = [
            (site.statuses.get(tag, 0), site.latencies.get(tag, np.inf))
            for site in self.sites
            for tag, send_time in site.send_times.items()
            if start_time <= send_time < end_time
        ]
        return np.array(results).T

    def _queue_requests(self, dispatcher, payload):
        requests = np.frombuffer(payload, REQUEST_DTYPE)
        costs = np.where(requests["kind"] == Kind.CANCEL, self._cancellation_cost, 1.0)
        seconds = costs.sum() / self._mean_cost / self.capacity
        self._idle_time = max(self._idle_time, self.now) + seconds
        responses = create_responses(requests, 0, Status.ACCEPTED, Reason.NONE).tobytes()
        response_time = self._idle_time + self.decision_seconds
        self.call_at(response_time, partial(dispatcher.receive_responses, responses))
