"""A simulated network with latency, loss, duplication, reordering and partitions."""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from tests.simulation.events import EventQueue

MessageHandler = Callable[[str, Any], None]


class Packet(NamedTuple):
    source: str
    destination: str
    message: Any


class Network:
    """Delivers in order for each pair of names, like TCP, unless a fault setting says otherwise."""

    def __init__(self, events: EventQueue) -> None:
        self._events = events
        self._handlers: dict[str, MessageHandler] = {}
        self._zones: dict[str, str] = {}
        self._arrival_times: dict[tuple[str, str], float] = {}
        self._blocked_pairs: set[tuple[str, str]] = set()
        self.local_latency_seconds = 0.0005
        # One way, between names in different zones.
        self.remote_latency_seconds = 0.015
        self.loss_probability = 0.0
        self.duplicate_probability = 0.0
        # A delayed message is overtaken by later ones.
        self.delay_probability = 0.0
        self.max_delay_seconds = 0.3
        # Packets for which this returns True go to `held_packets` instead of their destination.
        self.should_hold: Callable[[Packet], bool] | None = None
        self.held_packets: list[Packet] = []
        self.sent_count = 0

    @property
    def names(self) -> list[str]:
        return list(self._handlers)

    def register(self, name: str, zone: str, handler: MessageHandler) -> None:
        self._handlers[name] = handler
        self._zones[name] = zone

    def is_reachable(self, source: str, destination: str) -> bool:
        return (source, destination) not in self._blocked_pairs

    def partition(self, first: Iterable[str], second: Iterable[str], one_way: bool = False) -> None:
        """Drop what `first` sends to `second`, and the reverse unless `one_way`. Calls add up."""
        second = list(second)
        for source in first:
            for destination in second:
                self._blocked_pairs.add((source, destination))
                if not one_way:
                    self._blocked_pairs.add((destination, source))

    def isolate(self, names: Iterable[str]) -> None:
        """Partition `names` from every other name."""
        names = list(names)
        self.partition(names, [name for name in self._handlers if name not in names])

    def heal(self) -> None:
        """End every partition and every message fault."""
        self._blocked_pairs.clear()
        self.loss_probability = self.duplicate_probability = self.delay_probability = 0.0
        self.should_hold = None

    def send(self, source: str, destination: str, message: Any) -> None:
        self.sent_count += 1
        pair = source, destination
        if self.should_hold is not None and self.should_hold(Packet(source, destination, message)):
            self.held_packets.append(Packet(source, destination, message))
            return
        events = self._events
        draw = events.random.random
        if pair in self._blocked_pairs or draw() < self.loss_probability:
            return
        is_local = self._zones[source] == self._zones[destination]
        latency_seconds = self.local_latency_seconds if is_local else self.remote_latency_seconds
        arrival_time = events.now + latency_seconds + self.local_latency_seconds * draw()
        handler = self._handlers[destination]
        if self.duplicate_probability and draw() < self.duplicate_probability:
            events.call_at(arrival_time + self.max_delay_seconds * draw(), handler, source, message)
        if self.delay_probability and draw() < self.delay_probability:
            arrival_time += self.max_delay_seconds * draw() ** 2
        else:
            arrival_time = max(arrival_time, self._arrival_times.get(pair, 0.0))
            self._arrival_times[pair] = arrival_time
        events.call_at(arrival_time, handler, source, message)

    def deliver_packets(self, packets: Iterable[Packet]) -> None:
        """Deliver held packets now, whatever the partitions."""
        for packet in packets:
            self._events.call_later(
                0, self._handlers[packet.destination], packet.source, packet.message
            )


class Endpoint:
    """A client that never fails."""

    def __init__(self, network: Network, name: str) -> None:
        self._network = network
        self.name = name

    def send(self, destination_name: str, message: Any) -> None:
        self._network.send(self.name, destination_name, message)
