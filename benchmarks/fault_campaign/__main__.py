"""Age a store, inject every kind of fault, and check what the load and the probes recorded.

Run `python -m benchmarks.fault_campaign DIRECTORY`. If DIRECTORY exists, its record is checked
again. journal/promise-check-0.5.md has the promises and the results.
"""

import argparse
import asyncio
import itertools
import os
import random
import shutil
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.fault_campaign import upgrade
from benchmarks.fault_campaign.load_checks import check_load
from benchmarks.fault_campaign.planting import check_planted_violations
from benchmarks.fault_campaign.probe_checks import check_probes
from benchmarks.fault_campaign.probe_record import ProbeRun
from benchmarks.fault_campaign.probes import run_probes
from cerise.bench.faults.catalog import FAULT_KINDS, OPTIONAL_KINDS, iterate_kinds
from cerise.bench.faults.hooks import Switch
from cerise.bench.faults.membership import MOVE_KILLS
from cerise.bench.faults.promotion import PROMOTION_KILLS
from cerise.bench.faults.report import check_record
from cerise.bench.faults.run import INTERFACES_PATH, LocalRun
from cerise.bench.faults.session import RunOptions
from cerise.bench.load.record import load_record
from cerise.bench.shifts.checkout import create_cluster, precompile_checkout
from cerise.cluster.local import LocalCluster
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import load_topology

_DIRECTORY = Path(__file__).resolve().parent
# The topologies have no training. The short kinds run three times as often as the others.
_KINDS = [kind for kind in (*FAULT_KINDS * 3, *OPTIONAL_KINDS) if "operator" not in kind]
_GAP_SECONDS = 1.5
# The cluster recovers after each step, and the releases change after each batch.
_STEP_SIZE, _BATCH_SIZE = 8, 24
_PROBE_TIMEOUT_SECONDS = 240


def create_alliance(options: argparse.Namespace) -> Path:
    """The previous release has no standbys or interfaces."""
    text = (_DIRECTORY / f"{options.regions}_regions.toml").read_text()
    if options.previous:
        text = text.replace(', standby_region = "south"', "")
        text = text.replace(', standby_region = "central"', "")
        precompile_checkout(options.previous)
    else:
        text += INTERFACES_PATH.read_text()
    topology_path, path = options.directory / "topology.toml", options.directory / "cluster"
    topology_path.write_text(text)
    create_cluster(path, load_topology(topology_path), options.previous)
    shutil.copyfile(topology_path, ClusterDirectory(path).topology_path)
    if options.previous:
        cluster = LocalCluster(path)
        upgrade.select_releases(cluster, options.previous, [x.name for x in cluster.alliance.nodes])
    return path


def inject_batches(
    run: LocalRun,
    kinds: tuple[str, ...],
    generator: random.Random,
    end_time: float,
    prepare_batch: Callable[[], object] = lambda: None,
) -> None:
    sequence, observations = iterate_kinds(kinds, generator), run.session.observations
    while time.monotonic() < end_time:
        prepare_batch()
        for _ in range(_BATCH_SIZE // _STEP_SIZE):
            batch = tuple(itertools.islice(sequence, _STEP_SIZE))
            run.injector.inject_faults(batch, len(batch), _GAP_SECONDS, generator.getrandbits(32))
            failures = observations.recovery_failures
            print(f"{time.strftime('%X')} {len(observations.faults)} faults, {failures=}")
            if time.monotonic() > end_time:
                return


def inject_faults(run: LocalRun, options: argparse.Namespace) -> None:
    kinds, generator = tuple(options.kind or _KINDS), random.Random(options.seed)
    time.sleep(options.age)
    sealed_count = len(list(run.cluster.path.glob("nodes/*/data/raft/files/accepted-*")))
    print(f"{time.strftime('%X')} {sealed_count} sealed files before the faults")
    end_time = time.monotonic() + options.duration
    if options.previous:
        inject_batches(
            run,
            tuple(kind for kind in kinds if kind in (*FAULT_KINDS, "long-outage")),
            generator,
            end_time - options.duration / 2,
            partial(upgrade.mix_releases, run.cluster, options.previous, generator),
        )
        print(f"starts before the last upgrade: {dict(upgrade.count_starts(run.cluster))}")
        upgrade.activate_release(run, options.previous, options.seed)
        print(f"{time.strftime('%X')} activated")
    inject_batches(run, kinds, generator, end_time)


def record_campaign(options: argparse.Namespace) -> None:
    path, probe_run, is_stopping = create_alliance(options), ProbeRun(), threading.Event()
    os.environ["PYTHONPATH"] = str(_DIRECTORY / "startup")
    os.environ["CERISE_FAULT_SWITCHES"] = " ".join(each.name for each in Switch)
    # A run takes these in turn, and has time for only a few.
    for kills in MOVE_KILLS, PROMOTION_KILLS:
        random.Random(options.seed).shuffle(kills)
    run_options = RunOptions(
        rate=options.rate,
        site_count=120,
        seed=options.seed,
        limit_gap_seconds=options.limit_gap,
        has_sinks=not options.previous,
        has_fleets=not options.previous,
        record_directory=options.directory,
    )

    async def run_probes_until_timeout() -> None:
        task = asyncio.create_task(run_probes(path, probe_run, options.seed, is_stopping.is_set))
        while not is_stopping.is_set():
            await asyncio.sleep(0.5)
        await asyncio.wait_for(task, _PROBE_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        run = LocalRun(stack, path, run_options, tuple(options.kind or _KINDS))
        probes = executor.submit(asyncio.run, run_probes_until_timeout())
        try:
            inject_faults(run, options)
        finally:
            is_stopping.set()
        if (error := probes.exception()) is not None:
            run.session.observations.recovery_failures.append(f"the probes failed: {error!r}")
        (options.directory / "probes.msgpack").write_bytes(msgspec.msgpack.encode(probe_run))
        run.finish_run()


def print_report(directory: Path, should_plant: bool) -> bool:
    """Return whether every promise held, and every planted violation was found."""
    record = load_record(directory)
    probe_run = msgspec.msgpack.decode((directory / "probes.msgpack").read_bytes(), type=ProbeRun)
    upgrade.drop_unprotected_exports(record)
    report = check_record(record, should_check_times=False)
    faults = Counter(each.kind for each in record.observations.faults)
    print(f"{faults.total()} faults: {dict(sorted(faults.items()))}")
    print(f"coverage of the load: { ({x: y for x, y in report.coverage.items() if y}) }")
    findings = defaultdict(list)
    for violation in report.violations:
        findings[f"bench.{violation.check}"].append(violation)
    for name, detail in *check_load(record), *check_probes(probe_run, record.observations):
        findings[name].append(detail)
    print(f"cases: { ({x[1:]: len(y) for x, y in sorted(findings.items()) if x.startswith('_')}) }")
    violations = {name: details for name, details in findings.items() if not name.startswith("_")}
    for name, details in violations.items():
        print(f"VIOLATED {name}: {len(details)}")
        for detail in details[:3]:
            print(f"    {str(detail)[:1200]}")
    is_each_found = not should_plant or check_planted_violations(record, probe_run)
    return is_each_found and not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--regions", choices=("three", "four"), default="three")
    parser.add_argument("--duration", type=float, default=600, help="seconds of faults")
    parser.add_argument(
        "--kind", action="append", choices=dict.fromkeys(_KINDS), help="by default, all"
    )
    parser.add_argument("--limit-gap", type=float, default=4, help="seconds between line changes")
    parser.add_argument("--rate", type=float, default=300, help="requests a second")
    parser.add_argument("--age", type=float, default=300, help="seconds of load before the faults")
    parser.add_argument(
        "--previous",
        type=lambda text: Path(text).resolve(),
        help="begin on this checkout, and activate after half of --duration",
    )
    parser.add_argument("--plant", action="store_true", help="also check planted violations")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    if not options.directory.exists():
        options.directory.mkdir(parents=True)
        record_campaign(options)
    sys.exit(0 if print_report(options.directory, options.plant) else 1)


if __name__ == "__main__":
    main()
