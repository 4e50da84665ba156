"""What the nodes and the disk did during the slow periods of a long run (journal/aged-store.md).

Usage: python experiments/stall_trace/run.py record DIRECTORY [OPTIONS OF `cerise bench shifts`]
       python experiments/stall_trace/run.py minutes|periods|calls|iterations DIRECTORY
       python experiments/stall_trace/run.py events DIRECTORY START_SECONDS END_SECONDS [MIN_MS]
"""

import json
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow.compute
import pyarrow.parquet

_MIN_DISK_STALL_SECONDS = 0.005
_SLOW_SECONDS = 0.08
_REPORT_KEYS = (
    *("accepted_p50_ms", "accepted_p99_ms", "late_count", "count_by_reason", "election_count"),
    *("server_cores", "steal_cores", "violation_count"),
)


def _watch_disk(directory: Path) -> None:
    descriptor = os.open(directory / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC | os.O_DIRECT)
    block, device = mmap.mmap(-1, 4096), os.fstat(descriptor).st_dev
    statistics_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    with (directory / "nodes" / "machine").open("w", 1) as file:
        while True:
            time.sleep(0.005)
            before, start = statistics_path.read_text().split(), time.time()
            os.pwrite(descriptor, block, 0)
            if (seconds := time.time() - start) > _MIN_DISK_STALL_SECONDS:
                after = statistics_path.read_text().split()
                written, discarded = (int(after[x]) - int(before[x]) >> 11 for x in (6, 13))
                dirty = int(Path("/proc/meminfo").read_text().split("Dirty:")[1].split()[0]) >> 10
                name = f"MiB: wrote {written} freed {discarded} dirty {dirty}"
                print(json.dumps((start, seconds, "disk", name, 0)), file=file)


def _watch_steal(directory: Path) -> None:
    """Linux adds the time of a stall when it ends, in ticks of 10 ms."""
    previous_ticks = None
    with (directory / "nodes" / "host").open("w", 1) as file:
        while True:
            time.sleep(0.02)
            lines = Path("/proc/stat").read_text().splitlines()[1:]
            ticks = np.array([int(x.split()[8]) for x in lines if x.startswith("cpu")])
            if (
                previous_ticks is not None
                and (seconds := (ticks - previous_ticks).max() / 100) > 0.01
            ):
                print(json.dumps((time.time() - seconds, seconds, "steal", "", 0)), file=file)
            previous_ticks = ticks


def record_run(directory: Path, *options: str) -> None:
    (directory / "nodes").mkdir(parents=True)
    for target in (_watch_disk, _watch_steal):
        multiprocessing.Process(target=target, args=(directory,), daemon=True).start()
    variables = {"PYTHONPATH": Path(__file__).parent, "TRACE_DIRECTORY": directory / "nodes"}
    command = [sys.executable, "-m", "cerise", "bench", "shifts", "--format", "json", *options]
    history_path = directory / "history.parquet"
    with (directory / "report.json").open("w") as file:
        subprocess.run(
            [*command, "--history", history_path],
            env=os.environ | variables,
            stdout=file,
            check=False,
        )
    columns = ["send_time_s", "answer_time_s", "status", "reason", "id"]
    table = pyarrow.parquet.read_table(
        history_path, columns=columns, filters=[("action", "=", "reserve")]
    )
    history_path.unlink()
    send_times = table["send_time_s"].to_numpy()
    id_times = [int(x.replace("-", "")[:12], 16) / 1000 for x in table["id"][:999].to_pylist()]
    np.savez(
        directory / "requests.npz",
        origin=np.median(id_times - send_times[: len(id_times)]),
        times=send_times,
        durations=table["answer_time_s"].to_numpy() - send_times,
        **{
            f"is_{value}": pyarrow.compute.equal(table[name], value).fill_null(False).to_numpy()
            for name, value in (("status", "accepted"), ("reason", "timeout"))
        },
    )
    report = json.loads((directory / "report.json").read_text())
    print(*(f"{key.removesuffix('_count')}={report.get(key)}" for key in _REPORT_KEYS))


def _read_events(directory: Path) -> list[tuple]:
    """Return (start since the load's, seconds, node, kind, name, detail), in order."""
    origin, events = float(np.load(directory / "requests.npz")["origin"]), []
    for path in (directory / "nodes").iterdir():
        for line in path.read_text().splitlines():
            start, seconds, *rest = json.loads(line)
            events.append((start - origin, seconds, path.name.replace("-replica-", ""), *rest))
    return sorted(events, key=lambda event: event[0])


def print_minutes(directory: Path, period_seconds: str = "60") -> None:
    requests, events = dict(np.load(directory / "requests.npz")), _read_events(directory)
    period = float(period_seconds)
    print("start p50 p99 p99.9 | loop process MiB write_ms over_5_ms longest rows/s search")
    for start in np.arange(0, requests["times"].max() - period / 2, period):
        is_selected = requests["is_accepted"] & (requests["times"] // period == start // period)
        percentiles = 1000 * np.percentile(requests["durations"][is_selected], [50, 99, 99.9])
        selected = [event for event in events if start <= event[0] < start + period]
        samples = defaultdict(list)
        for time_seconds, _, node, kind, _, sample in selected:
            if kind == "sample" and "leads" in sample:
                samples[node].append(sample | {"time": time_seconds})
        node = max(samples, key=lambda x: samples[x][-1]["loop"] - samples[x][0]["loop"])
        first, last = samples[node][0], samples[node][-1]
        change = {key: last[key] - first[key] for key in last}
        lengths = [1000 * x[1] for x in selected if x[2:4] == (node, "iteration") and x[1] > 0.005]
        print(
            f"{start:.0f}",
            *percentiles.round(1),
            f"| {node}",
            *(f"{change[key] / change['time']:.2f}" for key in ("loop", "process")),
            f"{last['mib']:.0f} {1000 * change['write'] / max(change['writes'], 1):.2f}"
            f" {len(lengths)} {max(lengths, default=0):.0f}",
            f"{change['loop_row_count'] / period:.0f} {change['loop_ns'] / period / 1e9:.3f}",
        )


def print_periods(directory: Path, count: str = "6", event_count: str = "5") -> None:
    """Print the periods with most slow decisions, each with the longest events that stop a loop."""
    requests, events = dict(np.load(directory / "requests.npz")), _read_events(directory)
    indexes = np.flatnonzero((requests["durations"] > _SLOW_SECONDS) | requests["is_timeout"])
    periods = np.split(indexes, np.flatnonzero(np.diff(requests["times"][indexes]) > 0.25) + 1)
    for period in sorted(filter(len, periods), key=len, reverse=True)[: int(count)]:
        start, end = requests["times"][period[[0, -1]]]
        durations = requests["durations"][period]
        print(
            f"{start:.2f}-{end:.2f} slow={len(period)} late={(durations > 0.2).sum()}"
            f" timeout={requests['is_timeout'][period].sum()} max={1000 * np.nanmax(durations):.0f}"
        )
        stalls = [
            x
            for x in events
            if x[3] not in ("job", "sample") and start < x[0] + x[1] and x[0] < end + 0.08
        ]
        for event in sorted(stalls, key=lambda x: -x[1])[: int(event_count)]:
            _print_event(event)


def print_calls(directory: Path, count: str = "12") -> None:
    """Print the calls of the loops by their CPU time."""
    cpu_ms = defaultdict(list)
    for start, _, _, kind, name, detail in _read_events(directory):
        if start > 0 and kind in ("callback", "phase", "part", "gc") and detail > 0.002:
            cpu_ms[name].append(1000 * detail)
    for name, values in sorted(cpu_ms.items(), key=lambda x: -sum(x[1]))[: int(count)]:
        print(f"{len(values)} x {np.median(values):.1f} max {max(values):.1f} {name}")


def print_iterations(directory: Path, count: str = "12") -> None:
    """Print the iterations over 5 ms by the role, and by what overlaps most of each."""
    events, lengths_ms = _read_events(directory), defaultdict(list)
    events_by_node = defaultdict(list)
    for event in events:
        if event[3] not in ("sample", "iteration") and "segments" not in event[4]:
            events_by_node[event[2]].append(event)
    for start, seconds, node, kind, *_ in events:
        if kind == "iteration" and start > 0 and seconds > 0.005:
            # An iteration is recorded at the next return to Python, up to 50 ms after its end.
            causes = [
                (x[3] != "job", x[1], x[4][-26:] or x[3])
                for x in events_by_node[node] + events_by_node["host"]
                if start - 0.05 < x[0] + x[1] and x[0] < start + seconds
            ]
            role = "gateway" if node.startswith("gateway") else "replica"
            lengths_ms[role, max(causes, default=(0, 0, "unknown"))[2]].append(1000 * seconds)
    for key, values in sorted(lengths_ms.items(), key=lambda x: -len(x[1]))[: int(count)]:
        print(f"{len(values)} x {np.median(values):.1f} max {max(values):.0f}", *key)


def print_events(directory: Path, start: str, end: str, min_ms: str = "10") -> None:
    for event in _read_events(directory):
        is_inside = float(start) < event[0] + event[1] and event[0] < float(end)
        if is_inside and 1000 * event[1] >= float(min_ms):
            _print_event(event)


def _print_event(event: tuple) -> None:
    start, seconds, node, kind, name, detail = event
    cpu = f" cpu {1000 * detail:.0f}" if isinstance(detail, float) else f" {detail or ''}"
    print(f" {start:.3f} +{1000 * seconds:.0f} {node} {kind} {name[-34:]}{cpu}".rstrip())


if __name__ == "__main__":
    commands = {
        "record": record_run,
        "minutes": print_minutes,
        "periods": print_periods,
        "calls": print_calls,
        "iterations": print_iterations,
        "events": print_events,
    }
    commands[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:])
