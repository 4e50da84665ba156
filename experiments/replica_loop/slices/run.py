"""Compare variants of the replica's loop within one run, in alternating slices of a second.

All variants then meet the same host. Usage: python run.py SECONDS [OPTIONS of `bench shifts`]
"""

import collections
import datetime
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet

SETUP_SECONDS = int(os.environ.get("SETUP_SECONDS", "25"))

with tempfile.TemporaryDirectory() as directory:
    duration, start = int(sys.argv[1]), int(time.time()) + SETUP_SECONDS
    slices_path, history_path = Path(directory, "slices"), Path(directory, "history.parquet")
    start_text = datetime.datetime.fromtimestamp(start, datetime.UTC).isoformat()
    command = [sys.executable, "-m", "cerise", "bench", "shifts", "--duration", str(duration)]
    command += ["--start-at", start_text, "--history", str(history_path), *sys.argv[2:]]
    environment = {"PYTHONPATH": str(Path(__file__).parent), "SLICES_PATH": str(slices_path)}
    subprocess.run(command, env=os.environ | environment, stdout=subprocess.DEVNULL, check=False)
    rows = sorted(line.split() for line in slices_path.read_text().splitlines())
    history = pyarrow.parquet.read_table(history_path)

totals, seconds_by_name = collections.defaultdict(collections.Counter), collections.defaultdict(set)
for (process, second, name, is_leader, cpu, writes), after in itertools.pairwise(rows):
    if after[0] == process and start + 1 <= int(second) < start + duration:
        seconds_by_name[name].add(int(second) - start)
        totals[name]["cpu", is_leader] += float(after[4]) - float(cpu)
        totals[name]["writes", is_leader] += int(after[5]) - int(writes)
send_times = history["send_time_s"].to_numpy()
latencies_ms = 1000 * (history["answer_time_s"].to_numpy() - send_times)
is_accepted = np.array(history["status"].to_pylist()) == "accepted"
is_accepted &= np.array(history["action"].to_pylist()) != "lookup"
print("variant, cores and writes/s of leaders and followers, median slice's p50 and p99 in ms")
for name, seconds in sorted(seconds_by_name.items()):
    total = {key: value / len(seconds) for key, value in totals[name].items()}
    percentiles = [
        np.percentile(latencies_ms[is_accepted & (abs(send_times - each - 0.48) < 0.46)], [50, 99])
        for each in seconds
    ]
    print(
        f"{name} {total['cpu', '1']:.2f} {total['cpu', '0']:.2f}",
        f"{total['writes', '1']:.0f} {total['writes', '0']:.0f}",
        *np.median(percentiles, axis=0).round(1),
    )
