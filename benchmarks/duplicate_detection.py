"""Counts the altered copies of real loads that an import detects, and the false matches.

python benchmarks/duplicate_detection.py FILE --interval-minutes 15 --skip-columns 1

FILE is a CSV table with one column for each load. Each trial is one 28-day chunk of one load.
"""

import argparse
from collections import Counter
from dataclasses import replace

import numpy as np

from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.shapes import compute_windows, find_copies
from cerise.learning.history.store import CHUNK_SECONDS
from cerise.learning.synthetic import generate_meter

GENERATED_METER_COUNT = 10_000


def round_values(load: Series, level_count: int) -> Series:
    step = load.values.max() / level_count
    return replace(load, values=np.round(load.values / step) * step)


def create_copies(load: Series) -> dict[str, Series]:
    return {
        "scaled and offset": replace(load, values=3.7 * load.values + 11),
        "shifted by one interval": replace(load, first_start=load.interval_seconds),
        "hourly, shifted by 10 hours": replace(load.resample(3600), first_start=36_000),
        "shifted by 7 days": replace(load, first_start=7 * 86_400),
        "rounded to 0.1% of the peak": round_values(load, 1000),
        "rounded to 1% of the peak": round_values(load, 100),
    }


def encode_windows(load: Series, start: int) -> bytes:
    return compute_windows(load.select_range(start, start + CHUNK_SECONDS)).tobytes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("--interval-minutes", type=int, required=True)
    parser.add_argument("--skip-columns", type=int, default=1)
    options = parser.parse_args()
    columns = np.genfromtxt(options.file, delimiter=",", skip_header=1).T[options.skip_columns :]
    loads = [
        Series(str(index), SeriesKind.LOAD, "kW", 0, 60 * options.interval_minutes, values)
        for index, values in enumerate(columns)
    ]
    starts = range(0, loads[0].end - CHUNK_SECONDS + 1, CHUNK_SECONDS)
    chunk_counts, load_counts = Counter(), Counter()
    for load in loads:
        for label, copy in create_copies(load).items():
            count = sum(
                len(find_copies({"a": encode_windows(load, each), "b": encode_windows(copy, each)}))
                for each in starts
            )
            chunk_counts[label] += count
            load_counts[label] += count > 0
    for label, count in chunk_counts.items():
        share = count / len(loads) / len(starts)
        print(f"{label}: {share:.0%} of the chunks, {load_counts[label]} of {len(loads)} loads")
    real_pairs, generated_pairs = set(), set()
    for start in starts:
        real_pairs |= find_copies({load.name: encode_windows(load, start) for load in loads})
        meters = (
            generate_meter(str(index), "", start, start + CHUNK_SECONDS, 900)
            for index in range(GENERATED_METER_COUNT)
        )
        generated_pairs |= find_copies({each.name: encode_windows(each, start) for each in meters})
    print(f"matches between the file's loads, by column index: {sorted(real_pairs)}")
    print(f"matches between {GENERATED_METER_COUNT} generated meters: {len(generated_pairs)}")


if __name__ == "__main__":
    main()
