"""Times `cerise data import` of a year of readings in each file layout, and checks the result.

python benchmarks/history_import.py [--sites 1000] [--layout long.csv ...]
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from cerise.learning.history.store import HistoryStore

LAYOUTS = ("wide.csv", "wide.csv.gz", "long.csv", "long.parquet", "nem12.csv")
FIRST_START = np.datetime64("2024-12-31T14:00:00", "s")
DAY_COUNT, INTERVALS_PER_DAY = 365, 96


def generate_day(day_index: int, site_count: int) -> np.ndarray:
    """Return one day's energy in kWh as (interval, site)."""
    generator = np.random.default_rng(day_index)
    return generator.gamma(2, 20, (INTERVALS_PER_DAY, site_count)).round(3)


def get_site_name(site_index: int) -> str:
    return f"S{site_index:09}"


def generate_tables(site_count: int, is_wide: bool) -> Iterator[pa.Table]:
    names = [get_site_name(index) for index in range(site_count)]
    for day_index in range(DAY_COUNT):
        values = generate_day(day_index, site_count)
        starts = FIRST_START + 86_400 * day_index + 900 * np.arange(INTERVALS_PER_DAY)
        if is_wide:
            yield pa.table({"start_utc": starts} | dict(zip(names, values.T, strict=True)))
        else:
            sites = pa.array(names).take(np.tile(np.arange(site_count), INTERVALS_PER_DAY))
            starts = starts.repeat(site_count)
            yield pa.table({"start_utc": starts, "site": sites, "energy_kwh": values.ravel()})


def write_file(path: Path, site_count: int) -> None:
    if path.name == "nem12.csv":
        write_nem12(path, site_count)
        return
    schema = next(generate_tables(site_count, path.name.startswith("wide"))).schema
    writer_type = pa.parquet.ParquetWriter if path.suffix == ".parquet" else pa.csv.CSVWriter
    with pa.output_stream(path) as stream, writer_type(stream, schema) as writer:
        for table in generate_tables(site_count, path.name.startswith("wide")):
            writer.write_table(table)


def write_nem12(path: Path, site_count: int) -> None:
    with path.open("w") as file:
        file.write("100,NEM12,202601010000,MDP,RETAILER\n")
        for day_index in range(DAY_COUNT):
            date = str(np.datetime64("2025-01-01") + day_index).replace("-", "")
            for site_index, values in enumerate(generate_day(day_index, site_count).T.tolist()):
                file.write(f"200,{get_site_name(site_index)},E1,1,E1,N1,M1,kWh,15,\n")
                file.write(f"300,{date},{','.join(map(str, values))},A,,,20260101000000,\n")
        file.write("900\n")


def measure_import(directory: Path, layout: str, site_count: int) -> None:
    path, cluster_directory = directory / layout, directory / "cluster"
    # A separate process keeps this one small: a child's peak memory starts at its parent's.
    with ProcessPoolExecutor(1) as executor:
        executor.submit(write_file, path, site_count).result()
    command = [sys.executable, "-m", "cerise"]
    subprocess.run([*command, "init", cluster_directory], check=True, capture_output=True)
    node_directory = min(cluster_directory.glob("nodes/operator-*"))
    store_option = ("--directory", node_directory)
    subprocess.check_output([*command, "data", "capacity", str(site_count), *store_option])
    start_seconds = time.monotonic()
    options = ("--accept-mapping", "--register", "--unit", "kWh")
    process = subprocess.Popen(
        [*command, "data", "import", *store_option, *options, path], stdout=subprocess.DEVNULL
    )
    _, exit_status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_seconds
    store = HistoryStore(node_directory / "data" / "history")
    expected_sums = sum(generate_day(day, site_count).sum(axis=0) for day in range(DAY_COUNT))
    actual_sums = [store.read_series(each.name).values.sum() / 4 for each in store.list_series()]
    if exit_status or not np.allclose(actual_sums, expected_sums, rtol=1e-9):
        sys.exit(f"{layout}: the stored sums differ from the file's")
    print(
        f"{layout:13} {path.stat().st_size / 1e6:6.0f} MB  {seconds:6.1f} s  "
        f"cpu {usage.ru_utime + usage.ru_stime:6.1f} s  peak {usage.ru_maxrss / 1024:4.0f} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=1000)
    parser.add_argument("--layout", choices=LAYOUTS, nargs="*", default=LAYOUTS)
    arguments = parser.parse_args()
    for layout in arguments.layout:
        with tempfile.TemporaryDirectory() as directory:
            measure_import(Path(directory), layout, arguments.sites)


if __name__ == "__main__":
    main()
