"""Run `cerise bench shifts` with another policy for the copies that a peer's followers get.

Usage, from the root of a scratch checkout, since it edits the source:
    python experiments/follower_copies.py POLICY [BENCH_OPTION...]

See journal/follower-copies.md. It runs on aa648041.
"""

import json
import re
import subprocess
import sys
from pathlib import Path

DELAY_SECONDS_BY_POLICY = {
    # Every message, at the next tick.
    "always": 0.0,
    # The product's.
    "overdue": 0.035,
    # Only after the peer's silence. Senders also resend at once when its new leader appears.
    "resend": 1000.0,
}
SOURCE = Path("src/cerise/reservations/peers/peer_streams.py")
KEYS = (
    "decided_per_second",
    "late_count",
    "timeout_count",
    "accepted_p50_ms",
    "accepted_p99_ms",
    "accepted_max_ms",
    "election_count",
    "steal_cores",
    "violation_count",
)


def read_loopback_bytes() -> int:
    return int(re.findall(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[0])


def main() -> None:
    policy, *options = sys.argv[1:]
    original, start_bytes = SOURCE.read_text(), read_loopback_bytes()
    delay = str(DELAY_SECONDS_BY_POLICY[policy])
    SOURCE.write_text(original.replace("failover.copy_delay_seconds", delay))
    command = [sys.executable, "-m", "cerise", "bench", "shifts", "--format", "json", *options]
    try:
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    finally:
        SOURCE.write_text(original)
    figures = {key: report[key] for key in KEYS}
    figures["replica_cores"] = report["usage_by_role"]["replica"]["cpu_cores"]
    figures["loopback_mib"] = (read_loopback_bytes() - start_bytes) >> 20
    print(policy, *(f"{key}={value}" for key, value in figures.items()))


if __name__ == "__main__":
    main()
