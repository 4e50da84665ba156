"""Profiles the busiest thread of a command, down to the inlined subroutines of its kernels.

Usage: python experiments/loop_profile/run.py DIRECTORY compile
       python experiments/loop_profile/run.py DIRECTORY record COMMAND...
       python experiments/loop_profile/run.py DIRECTORY report [--depth 3] [--lines FUNCTION]

It needs perf, nm and llvm-symbolizer. A thread is ranked by its samples in `apply_messages`.
"""

import argparse
import bisect
import functools
import json
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

_SAMPLES_PER_SECOND = 2000
_PACKAGES = ("reservations", "reservations.store", "raft", "transport.engine", "gateway")
_SAMPLE_PATTERN = re.compile(r"\s*(\d+)/(\d+)\s+([\d.]+):\s+([0-9a-f]+) (.*) \((.*)\)$")


def _get_environment(directory):
    variables = {"PYTHONPATH": str(Path(__file__).parent), "LOOP_PROFILE_DIRECTORY": directory}
    return os.environ | variables


def _compile_kernels(directory):
    processes = [
        subprocess.Popen(
            [sys.executable, "-m", f"cerise.{package}.precompile"], env=_get_environment(directory)
        )
        for package in _PACKAGES
    ]
    sys.exit(max(process.wait() for process in processes))


@functools.cache
def _list_symbols(path):
    output = subprocess.run(["nm", "-S", path], capture_output=True, text=True, check=True).stdout
    rows = (line.split() for line in output.splitlines())
    return {
        row[3]: (int(row[0], 16), int(row[1], 16))
        for row in rows
        if len(row) == 4 and row[2] in "TtW"
    }


@functools.cache
def _list_objects(directory, pid):
    """Return the start address, end address and path of each of the process's kernels."""
    objects, map_path = [], directory / "maps" / str(pid)
    for line in map_path.read_text().splitlines() if map_path.exists() else ():
        address, name, symbol = line.split()
        symbols = _list_symbols(directory / "objects" / name)
        if symbol in symbols:
            start = int(address) - symbols[symbol][0]
            objects.append((start, start + max(map(sum, symbols.values())), name))
    return sorted(objects)


def _locate_address(directory, pid, address):
    objects = _list_objects(directory, pid)
    index = bisect.bisect(objects, (address + 1,)) - 1
    if index >= 0 and address < objects[index][1]:
        return objects[index][2], address - objects[index][0]
    return None


def _shorten_name(name):
    return re.split(r"[\[(<]", name)[0].rpartition("::")[2][:32]


def _symbolize_locations(directory, locations):
    """Return the (function, line) pairs at each location, outermost first."""
    text = "".join(f"{directory / 'objects' / name} {offset:#x}\n" for name, offset in locations)
    command = ["llvm-symbolizer", "--output-style=JSON", "--inlining", "--functions=short"]
    output = subprocess.run(command, input=text, capture_output=True, text=True, check=True).stdout
    return {
        location: [
            (_shorten_name(frame["FunctionName"]), frame["Line"])
            for frame in reversed(json.loads(line)["Symbol"])
        ]
        for location, line in zip(locations, output.splitlines(), strict=True)
    }


def _read_samples(directory):
    """Return each thread's (time, location or None, symbol, library)."""
    command = ["perf", "script", "-i", directory / "perf.data", "-F", "pid,tid,time,ip,sym,dso"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    samples = defaultdict(list)
    for match in filter(None, map(_SAMPLE_PATTERN.match, output.splitlines())):
        pid, tid, time, address, symbol, library = match.groups()
        location = None
        if "perf-" in library or library == "[unknown]":
            location = _locate_address(directory, int(pid), int(address, 16))
        library = "kernels" if location else Path(library).name[:12]
        samples[int(pid), int(tid)].append((float(time), location, symbol, library))
    return samples


def _print_tree(counts, prefix, seconds, min_count):
    children = [key for key in counts if len(key) == len(prefix) + 1 and key[:-1] == prefix]
    for key in sorted(children, key=counts.get, reverse=True):
        if counts[key] >= min_count:
            print(
                f"{' ' * len(prefix)}{1000 * counts[key] / seconds / _SAMPLES_PER_SECOND:.0f}",
                key[-1],
            )
            _print_tree(counts, key, seconds, min_count)


def _print_report(directory, options):
    samples = _read_samples(directory)

    def list_applying_times(thread):
        return [s[0] for s in samples[thread] if s[1] and ".apply_messages." in s[1][0]]

    threads = sorted(samples, key=lambda thread: -len(list_applying_times(thread)))
    times = list_applying_times(threads[0])
    start, end = times[int(options.skip * len(times))], times[int(0.97 * len(times))]
    samples = {key: [s for s in values if start <= s[0] < end] for key, values in samples.items()}
    loops = sorted(filter(list_applying_times, threads), key=lambda thread: -len(samples[thread]))
    unit = (end - start) * _SAMPLES_PER_SECOND / 1000
    print(
        f"ms of each second, over {end - start:.1f} s. Loops:",
        *(round(len(samples[x]) / unit) for x in loops),
    )
    thread = loops[options.rank]
    others = (round(len(samples[x]) / unit) for x in samples if x[0] == thread[0] and x != thread)
    print("Its other threads:", *sorted(filter(None, others), reverse=True))
    selected = samples[thread]
    if options.others:
        selected = [s for x in samples if x[0] == thread[0] and x != thread for s in samples[x]]
    frames = _symbolize_locations(directory, list({s[1] for s in selected if s[1]}))
    counts = Counter()
    for _, location, symbol, library in selected:
        path = [name for name, _ in frames[location]] if location else [symbol[:32]]
        if options.lines:
            path = [
                (name, line) for name, line in frames.get(location, ()) if name == options.lines
            ]
        for length in range(min(len(path), options.depth) + 1):
            counts[library, *path[:length]] += 1
    _print_tree(counts, (), end - start, options.min_ms * unit)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    actions = parser.add_subparsers(dest="action", required=True)
    actions.add_parser("compile")
    actions.add_parser("record").add_argument("command", nargs=argparse.REMAINDER)
    report = actions.add_parser("report")
    report.add_argument("--depth", type=int, default=1)
    report.add_argument("--min-ms", type=float, default=3)
    report.add_argument("--rank", type=int, default=0, help="0 is the busiest loop")
    report.add_argument("--skip", type=float, default=0.3, help="the share of the load to omit")
    report.add_argument("--others", action="store_true", help="that process's other threads")
    report.add_argument("--lines", help="list the lines of this function")
    options = parser.parse_args()
    if options.action == "compile":
        _compile_kernels(options.directory)
    elif options.action == "record":
        output_path = Path(options.directory, "perf.data")
        command = ["perf", "record", "-q", "-F", str(_SAMPLES_PER_SECOND), "-o", output_path]
        subprocess.run(
            command + options.command, env=_get_environment(options.directory), check=False
        )
    else:
        _print_report(Path(options.directory), options)


if __name__ == "__main__":
    main()
