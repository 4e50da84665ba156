"""Count the late decisions and the traffic between regions around a silent leader, in simulation.

Usage: python -m benchmarks.leader_change --round-trip-ms 80 --copy-delay-ms 35

Three regions in a chain request shifts to each other. Each trial pauses one region's leader. The
simulator has no CPU time, so the delays are those of the protocol alone.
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


def send_requests(grid, duration_seconds):
    shifts = []
    for _ in range(round(duration_seconds / _REQUEST_SECONDS)):
        shifts.append(grid.request_shift(*grid.generator.choice(_PAIRS), 1))
        grid.simulation.run_for(_REQUEST_SECONDS)
    return shifts


def run_trial(seed, round_trip_ms, copy_delay_ms):
    """Return the shifts around the fault, and the steady traffic's frame and byte counts."""
    grid, traffic = SimulatedGrid(seed), Counter()
    network = grid.simulation.network
    network.remote_latency_seconds = round_trip_ms / 2000
    if copy_delay_ms is not None:
        for node in grid.simulation.nodes:
            node.application.peers.control.copy_delay_seconds = copy_delay_ms / 1000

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
    grid.groups[seed % 3].get_leader().pause()
    shifts += send_requests(grid, 0.2)
    grid.simulation.run_for(1)
    return shifts, traffic


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--copy-delay-ms", type=float, help="replaces the derived timer")
    parser.add_argument("--trials", type=int, default=12)
    options = parser.parse_args()
    seconds, refused_count, traffic = [], 0, Counter()
    for seed in range(options.trials):
        shifts, trial_traffic = run_trial(seed, options.round_trip_ms, options.copy_delay_ms)
        seconds += [shift.answer_seconds for shift in shifts]
        refused_count += sum(shift.last_status != Status.ACCEPTED for shift in shifts)
        traffic += trial_traffic
    result = {
        "late_count": sum(each > _DEADLINE_SECONDS for each in seconds),
        "refused_count": refused_count,
        "max_ms": round(1000 * max(seconds)),
        "frames_per_request": round(traffic["frames"] / traffic["requests"], 2),
        "bytes_per_request": round(traffic["bytes"] / traffic["requests"]),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
