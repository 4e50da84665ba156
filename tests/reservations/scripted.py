"""State machines without Raft or timers, for tests that choose the order of every log entry."""

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.protocol.records import (
    REQUEST_DTYPE,
    join_records,
    view_bytes,
)
from cerise.reservations.leader.background_scans import BackgroundScans, create_commands
from cerise.reservations.leader.stages.responses import shows_unprotected_release
from cerise.reservations.state.batch import FORMAT_VERSION, Batch, Chunk, create_configuration
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.hints import encode_hints
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.transitions.protection import void_sequences
from tests.reservations.old_formats import encode_batch
from tests.reservations.support import MemoryStorage, change_fields, create_alliance, create_request

START_INTERVAL = 6_000_000
ALL_ROUTES = 0xFF


class ScriptedRegion:
    """One region's state machine. It also stands in for the Raft member and the host."""

    def __init__(self, grid, index):
        self.grid = grid
        self.index = index
        self.epoch = 0
        self.files = MemoryStorage()
        self.responses = []
        self.revocations = []
        self.snapshot, self.snapshot_index = None, 0
        self._adopt_machine(StateMachine(index))
        self.commit(configuration=create_configuration(grid.alliance, index))

    def _adopt_machine(self, machine):
        self.machine = machine
        machine.set_gateway_count(2)
        self._snapshotter = Snapshotter(machine, self, self)
        self._bulk_work = BackgroundScans(machine, self)
        self._bulk_seconds = 0

    def get_monotonic_seconds(self):
        return 0.0

    def call_member(self, _attempt, _request, handle_result):
        handle_result(None)

    def run_job(self, _queue, job, handle_result):
        handle_result(job())

    def save_snapshot(self, snapshot):
        self.snapshot = snapshot

    def take_snapshot(self):
        self._snapshotter.start_snapshot(0, 0)
        self._snapshotter.start_maintenance_if_due()
        return self.snapshot

    def restore_snapshot(self, snapshot):
        self._adopt_machine(restore_machine(self.index, snapshot, self.files))

    def discard_disk(self):
        self.files = MemoryStorage()
        self._adopt_machine(StateMachine(self.index))

    def commit(
        self,
        requests=(),
        *,
        configuration=None,
        unreachable_mask=0,
        chunks=(),
        commands=(),
        changes=(),
        hints=(),
        responsive_peers=(),
    ):
        """Apply one batch, and return the results of its changes."""
        payload = view_bytes(join_records(requests, REQUEST_DTYPE))
        batch = Batch(
            FORMAT_VERSION,
            self.epoch,
            configuration,
            unreachable_mask,
            chunks,
            commands,
            changes,
            payload,
            dict(hints),
            responsive_peers=bytes(responsive_peers),
        )
        if not self.grid.has_time_steps:
            self.machine.registers["log_time_ms"] = self.grid.time_ms
        results = self.apply_entry(encode_batch(batch))
        outputs = self.machine.outputs
        for gateway_index in range(len(outputs.responses)):
            self.responses += list(
                outputs.responses[gateway_index, : outputs.response_counts[gateway_index]].copy()
            )
        self.revocations += list(
            outputs.revocations[: outputs.counts[0]["revocation_count"]].copy()
        )
        outputs.response_counts.fill(0)
        outputs.counts.fill(0)
        return results

    def apply_entry(self, payload):
        self.machine.schedule_check(self.grid.time_ms + 1)
        if self.machine.try_entry(payload, 0, self.grid.time_ms):
            return []
        batch = decode_batch(payload)
        self._snapshotter.reserve_room(0, batch)
        return self.machine.apply_batch(batch, self.grid.time_ms)

    def submit(self, request, kind=Kind.RESERVE, hint_mask=ALL_ROUTES, **options):
        """Commit one request, and return its answer if it has one yet."""
        first_index = len(self.responses)
        self.commit([change_fields(request, kind=kind, route_mask=hint_mask)], **options)
        return self.responses[-1] if len(self.responses) > first_index else None

    def is_withheld(self, response):
        """Return whether a leader would withhold `response` now."""
        return shows_unprotected_release(self.machine.arrays, response)

    def get_status(self, request):
        return Status(self.submit(request, Kind.LOOKUP)["status"])

    def get_last_response(self, request):
        return next(
            response
            for response in reversed(self.responses)
            if response["id_low"] == request["id_low"][0]
        )

    def time_out(self, request, **options):
        self.commit(commands=create_commands(Kind.TIME_OUT, self.index, request), **options)

    def change_leader(self):
        """Lose the leader's scans and the commands that it has not committed."""
        self._bulk_work = BackgroundScans(self.machine, self)

    def run_bulk_work(self, tick_count=20):
        """Commit the curtailments and resends that a leader would."""
        for _ in range(tick_count):
            self._bulk_seconds += 1
            if command := self._bulk_work.take_command(self._bulk_seconds):
                self.commit(commands=[command])

    def get_reserved_kw(self, direction, interval=START_INTERVAL + 2):
        cell = self.machine.lines.read_cells(direction, interval, interval + 1)[0]
        return int(cell["booked_kw"] + cell["held_kw"])

    def create_chunk(self, receiver, max_message_count=2**32):
        """Return the next messages that `receiver` lacks."""
        streams = self.machine.streams
        start, end, received_sequence = streams.get_positions(receiver.index)
        first_sequence = max(start, receiver.machine.streams.get_positions(self.index)[2])
        messages, running_hash = b"", 0
        if first_sequence < end and streams.load_messages(receiver.index, first_sequence, self):
            end = min(end, first_sequence + max_message_count)
            records, hashes = streams.read_messages(receiver.index, first_sequence, end)
            messages, running_hash = records.tobytes(), hashes.item(-1)
        epochs = streams.get_epochs(receiver.index)[::-1]
        return Chunk(
            self.index,
            epochs,
            received_sequence,
            start,
            first_sequence,
            running_hash,
            memoryview(bytes(messages)),
            streams.get_applied_sequence(receiver.index),
        )

    def send_to(self, receiver):
        receiver.commit(chunks=[self.create_chunk(receiver)])


class ScriptedGrid:
    def __init__(self, **options):
        self.alliance = create_alliance(**{"active_version": FORMAT_VERSION} | options)
        self.time_ms = START_INTERVAL * INTERVAL_MS
        # Otherwise a change of `time_ms` stands for a time in which the regions kept committing.
        self.has_time_steps = False
        self.regions = [
            ScriptedRegion(self, index) for index in range(len(self.alliance.topology.regions))
        ]
        # The regions store each other's initial limits. Tests then start with empty streams.
        self.exchange_messages()
        for region in self.regions:
            for peer in self.regions:
                region.machine.streams.reset_stream(peer.index)
                void_sequences(region.machine.arrays, peer.index)

    def create_request(
        self, destination, power_kw, start_interval=START_INTERVAL + 2, interval_count=1, **options
    ):
        self.time_ms += 1
        return create_request(
            self.time_ms, destination, power_kw, start_interval, interval_count, **options
        )

    def exchange_messages(self, excluded=()):
        """Deliver messages between all regions but `excluded`, until none is left."""
        regions = [region for region in self.regions if region not in excluded]
        previous = None
        while previous != (
            positions := [region.machine.streams.create_images() for region in regions]
        ):
            previous = positions
            for sender in regions:
                for receiver in regions:
                    if receiver is not sender:
                        sender.send_to(receiver)

    def log_hints(self, receiver):
        """Commit the current hints of all lines in the log of `receiver`."""
        hints = {}
        for region in self.regions:
            machine = region.machine
            hints |= encode_hints(
                machine.arrays, machine.lines.initial_limits_kw, MAX_OPERATOR_COUNT
            )
        receiver.commit(hints=hints)

    def decide(self, source, request, kind=Kind.RESERVE):
        """Return the answer to `request` once every message is delivered."""
        source.submit(request, kind)
        self.exchange_messages()
        return source.get_last_response(request)

    def book_shift(self, source, destination, power_kw, **options):
        """Return the request of a new accepted shift."""
        request = self.create_request(destination.index, power_kw, **options)
        assert self.decide(source, request)["status"] == Status.ACCEPTED
        return request

    def count_open_shifts(self):
        return int(np.sum([region.machine.get_register("open_count") for region in self.regions]))
