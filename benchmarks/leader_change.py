"""Count the late decisions and the traffic between regions around a silent leader, in simulation.

Usage: python -m benchmarks.leader_change --round-trip-ms 80 --copy-delay-ms 35

Three regions in a chain request shifts to each other. Each trial pauses one region's leader, or has
another `--fault`. The simulator has no CPU time, so the delays are those of the protocol alone.
"""

import argparse
import itertools
import json
from collections import Counter

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid

_DEADLINE_SECONDS = 0.2
_REQUEST_SECONDS = 0.001
_PAIRS = list(itertools.permutations(range(3), 2))
_STALL_SHARE = 0.4
_FAULT_SECONDS = 1.5
_FAULTS = ("pause", "stalls", "follower-stalls", "stalls-of-two", "stalled-survivor")


def stall_repeatedly(grid, node, options, end_seconds):
    """Stop `node` for random times, of which `options.queued_share` are waits for a core."""
    simulation, generator = grid.simulation, grid.generator
    mean_seconds = options.stall_ms / 1000

    def end_stall(queued_seconds):
        node.queued_seconds += queued_seconds
        node.resume()
        run_seconds = generator.expovariate(_STALL_SHARE / (1 - _STALL_SHARE) / mean_seconds)
        simulation.call_later(run_seconds, begin_stall)

    def begin_stall():
        if simulation.now < end_seconds:
            seconds = generator.expovariate(1 / mean_seconds)
            is_queued = generator.random() < options.queued_share
            node.pause()
            simulation.call_later(seconds, end_stall, seconds * is_queued)

    begin_stall()


def inject_fault(grid, group, options):
    """Return the time for which requests are counted."""
    leader = group.get_leader()
    follower = grid.generator.choice([node for node in group.nodes if node is not leader])
    if options.fault == "pause":
        leader.pause()
        return _DEADLINE_SECONDS
    stalled_node = leader if options.fault in ("stalls", "stalls-of-two") else follower
    stall_repeatedly(grid, stalled_node, options, grid.simulation.now + _FAULT_SECONDS)
    if options.fault == "stalls-of-two":
        follower.crash()
    elif options.fault == "stalled-survivor":
        grid.simulation.call_later(_FAULT_SECONDS / 3, leader.pause)
    return _FAULT_SECONDS


def send_requests(grid, duration_seconds):
    shifts = []
    for _ in range(round(duration_seconds / _REQUEST_SECONDS)):
        shifts.append(grid.request_shift(*grid.generator.choice(_PAIRS), 1))
        grid.simulation.run_for(_REQUEST_SECONDS)
    return shifts


def run_trial(seed, options):
    """Return the shifts around the fault, and the steady traffic's frame and byte counts."""
    grid, traffic = SimulatedGrid(seed), Counter()
    network = grid.simulation.network
    network.remote_latency_seconds = options.round_trip_ms / 2000
    for node in grid.simulation.nodes:
        node.sync_seconds += options.flush_delay_ms / 1250
        if options.copy_delay_ms is not None:
            node.application.peers.control.copy_delay_seconds = options.copy_delay_ms / 1000

    def count_packet(packet):
        if isinstance(packet.message, tuple) and packet.message[0] == "stream":
            traffic.update(frames=1, bytes=len(packet.message[3]))
        return False

    grid.simulation.run_for(1)
    send_requests(grid, 0.2)
    network.should_hold = count_packet
    shifts = send_requests(grid, 0.2 + grid.generator.uniform(0, 0.02))
    network.should_hold = None
    traffic["requests"] = len(shifts)
    group = grid.groups[seed % 3]
    first_term = group.get_leader().raft.term
    shifts += send_requests(grid, inject_fault(grid, group, options))
    grid.simulation.run_for(1)
    traffic["terms"] = group.get_leader().raft.term - first_term
    return shifts, traffic


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--copy-delay-ms", type=float, help="replaces the derived timer")
    parser.add_argument("--trials", type=int, default=12)
    parser.add_argument("--fault", choices=_FAULTS, default="pause")
    parser.add_argument("--stall-ms", type=float, default=20, help="the mean of one stall")
    parser.add_argument("--queued-share", type=float, default=0.5)
    parser.add_argument("--flush-delay-ms", type=float, default=0, help="the mean of random times")
    options = parser.parse_args()
    seconds, refused_count, traffic = [], 0, Counter()
    for seed in range(options.trials):
        shifts, trial_traffic = run_trial(seed, options)
        seconds += [shift.answer_seconds for shift in shifts]
        refused_count += sum(shift.last_status != Status.ACCEPTED for shift in shifts)
        traffic += trial_traffic
    result = {
        "late_count": sum(each > _DEADLINE_SECONDS for each in seconds),
        "refused_count": refused_count,
        "max_ms": round(1000 * max(seconds)),
        "term_count": traffic["terms"],
        "frames_per_request": round(traffic["frames"] / traffic["requests"], 2),
        "bytes_per_request": round(traffic["bytes"] / traffic["requests"]),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
