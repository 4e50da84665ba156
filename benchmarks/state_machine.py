"""Measure the reservation state machine alone: `python benchmarks/state_machine.py`.

Three regions in a chain apply batches on one core, with no log, network or sealing. Each figure is
one region's time to unpack and apply its entries, so it bounds what a single leader can decide.
"""

import json
import time
from collections import Counter

import numpy as np

from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.records import (
    REQUEST_DTYPE,
    view_bytes,
)
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.precompile import load_kernels
from cerise.reservations.state.batch import FORMAT_VERSION, Batch, Chunk, Configuration
from cerise.reservations.state.entry_codec import encode_batch
from cerise.reservations.state.state_machine import StateMachine

START_INTERVAL = 6_000_000
ROUTES = [((), ((0,),), ((0, 2),)), (((1,),), (), ((2,),)), (((3, 1),), ((3,),), ())]


def create_machine(region, limit_kw):
    machine = StateMachine(region)
    directions = tuple((*ends, limit_kw) for ends in ((0, 1), (1, 0), (1, 2), (2, 1)))
    machine.apply_configuration(Configuration(1, directions, ROUTES[region], 60, 3600, 86_400))
    machine.set_gateway_count(1)
    return machine


def read_chunks(sender, receiver):
    trimmed, end, received = sender.streams.get_positions(receiver.region)
    start = receiver.streams.get_positions(sender.region)[2]
    while start < end:
        records, hashes = sender.streams.read_messages(receiver.region, start, end)
        messages, running_hash = memoryview(records.tobytes()), hashes.item(-1)
        chunk = Chunk(sender.region, (0, 0), received, trimmed, start, running_hash, messages)
        start = chunk.end_sequence
        yield chunk


def measure_apply(batch_size, batch_count, limit_kw, max_delay_intervals=0):
    """Return the nanoseconds for each request in the source, the transit and the destination."""
    generator = np.random.default_rng()
    machines = [create_machine(region, limit_kw) for region in range(3)]
    elapsed_ns = Counter()

    def apply_batch(machine, time_ms, chunks, requests=b""):
        batch = Batch(FORMAT_VERSION, 0, None, 0, chunks, [], [], requests)
        payload = encode_batch(batch)
        machine.schedule_check(time_ms + 1)
        start_ns = time.perf_counter_ns()
        if not machine.try_entry(payload, 0, time_ms):
            if machine.lacks_rows(operation_count := machine.count_operations(batch)):
                machine.freeze_table(operation_count)
                machine.store.replace_oldest_frozen_table(machine.store.file_set)
                machine.refresh_arrays()
            machine.apply_batch(batch, time_ms)
        elapsed_ns[machine.region] += time.perf_counter_ns() - start_ns
        machine.outputs.response_counts.fill(0)
        machine.outputs.counts.fill(0)

    source, *participants = machines
    for time_ms in range(
        START_INTERVAL * INTERVAL_MS, START_INTERVAL * INTERVAL_MS + batch_count + 1
    ):
        requests = np.zeros(batch_size, REQUEST_DTYPE)
        requests["id_high"] = time_ms << 16 | 0x7000
        requests["id_low"] = generator.integers(2**63, size=batch_size)
        requests["start_interval"] = START_INTERVAL + generator.zipf(1.3, batch_size) % 288
        requests["interval_count"] = generator.integers(1, 13, batch_size)
        requests["power_kw"] = generator.integers(1, 100, batch_size)
        requests["kind"], requests["destination"], requests["route_mask"] = Kind.RESERVE, 2, 1
        requests["max_delay_intervals"] = max_delay_intervals
        votes = [chunk for sender in participants for chunk in read_chunks(sender, source)]
        apply_batch(source, time_ms, votes, view_bytes(requests))
        for participant in participants:
            apply_batch(participant, time_ms, list(read_chunks(source, participant)))
    decided_count = source.get_register("accepted_count" if limit_kw else "refused_count")
    if decided_count < batch_size * batch_count:
        raise RuntimeError(f"only {decided_count} requests got the expected decision")
    return [round(elapsed_ns[region] / decided_count) for region in range(3)]


def main():
    retain_freed_memory()
    load_kernels()
    results = {}
    for name, arguments in {
        "accepted_batch_1": (1, 20_000, 2**31 - 1),
        "accepted_batch_1000": (1000, 2000, 2**31 - 1),
        "refused_batch_1000": (1000, 2000, 0),
        "flexible_accepted_batch_1000": (1000, 500, 2**31 - 1, 270),
        "flexible_refused_batch_1000": (1000, 500, 0, 270),
    }.items():
        results[f"{name}_ns"] = measure_apply(*arguments)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
