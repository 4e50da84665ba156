"""Packet loss as TCP turns it into delay, and the host of a simulated `PathComparison`."""

import random
from functools import partial

from cerise.reservations.node.path_comparison import PathComparison
from cerise.transport.redundant_link import CHECK_SECONDS
from tests.reservations.simulation.nodes import get_gateway_name

_RETRANSMISSION_SECONDS = 0.05


class LossyPaths:
    """Wraps the grid's network. A lost packet delays itself and the rest of its connection."""

    def __init__(self, grid):
        self._simulation = simulation = grid.simulation
        self._random = random.Random(simulation.seed)
        self._send, simulation.network.send = simulation.network.send, self._send_message
        self._release_times = {}
        self.probability_by_pair = {}

    def lose_packets(self, senders, receivers, probability):
        for sender in senders:
            for receiver in receivers:
                self.probability_by_pair[sender.name, receiver.name] = probability

    def transmit(self, connection, pair, callback):
        """Call back once the packet gets through. The latency comes on top of that."""
        probability, now = self.probability_by_pair.get(pair, 0), self._simulation.now
        if probability == 1:
            return
        if probability == 0:
            callback()
            return
        release_time = now
        while self._random.random() < probability:
            release_time += _RETRANSMISSION_SECONDS
        release_time = max(release_time, self._release_times.get((connection, pair), 0) + 1e-9)
        self._release_times[connection, pair] = release_time
        self._simulation.call_later(release_time - now, callback)

    def _send_message(self, source, destination, message):
        is_spare = type(message) is tuple and message[0] == "stream" and message[-1]
        send = partial(self._send, source, destination, message)
        self.transmit(("stream", is_spare), (source, destination), send)


class SimulatedProbes:
    """Implements `ProbeHost` for one node, which must not restart."""

    def __init__(self, grid, paths, node, probes_by_name):
        self._grid, self._paths, self._node = grid, paths, node
        self._probes_by_name = probes_by_name
        self.comparison = PathComparison(node.application, self)
        self.get_monotonic_seconds, self.call_later = node.get_monotonic_seconds, node.call_later
        self.ping_count = 0
        self._check_streams()

    def send_ping(self, target, handle_reply):
        if self._grid.groups[target[0]] is self._node.group:
            self._ping_gateway(get_gateway_name(*target), handle_reply)
            return
        self.ping_count += 1
        other = self._grid.groups[target[0]].nodes[target[1]]
        self._send(self._node, other, partial(self._send, other, self._node, handle_reply))

    def request_probe(self, slot, request, handle_result):
        other = self._node.group.nodes[slot]
        comparison = self._probes_by_name[other.name].comparison

        def reply(result):
            self._send(other, self._node, partial(handle_result, result))

        self._send(self._node, other, partial(comparison.serve_probe, request, reply))

    def _ping_gateway(self, gateway_name, handle_reply):
        network, names = self._grid.simulation.network, (self._node.name, gateway_name)
        if network.is_reachable(*names) and network.is_reachable(*reversed(names)):
            self.call_later(2 * network.local_latency_seconds, handle_reply)

    def _send(self, sender, receiver, callback):
        network = self._grid.simulation.network
        is_local = sender.group is receiver.group
        seconds = network.local_latency_seconds if is_local else network.remote_latency_seconds
        if network.is_reachable(sender.name, receiver.name):
            deliver = partial(receiver.call_later, seconds, callback)
            self._paths.transmit("ping", (sender.name, receiver.name), deliver)

    def _check_streams(self):
        self.comparison.check_streams()
        self.call_later(CHECK_SECONDS, self._check_streams)


def start_path_comparisons(grid):
    """Return the grid's `LossyPaths`, and each node's `SimulatedProbes` by its name."""
    paths, probes_by_name = LossyPaths(grid), {}
    for node in grid.simulation.nodes:
        probes_by_name[node.name] = SimulatedProbes(grid, paths, node, probes_by_name)
    return paths, probes_by_name
