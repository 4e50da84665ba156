"""Time routine operations on a large store, beside the rated load and the site daemons' listings.

Usage: python -m benchmarks.stored_shifts --shifts 20000000 --template DIRECTORY read limit

An argument names a group of operations, or the start of their names. Without one, the store is
only generated. It takes 55 bytes for each shift, on the file system of TMPDIR.
A wipe, a backup and a standby each take half as much again, and a promotion three halves.
"""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from benchmarks.stored_shifts import administration, limits, reads
from benchmarks.stored_shifts.daemons import Listing, collect_listings, start_daemons
from benchmarks.stored_shifts.generation import (
    DAEMON_COUNT,
    OPERATOR_COUNT,
    copy_cluster,
    generate_history,
)
from benchmarks.stored_shifts.load import DEADLINE_SECONDS, RATED_RATE, RatedLoad
from benchmarks.stored_shifts.run import Run, WrongAnswerError, use_cores
from cerise.bench.affinity import (
    MIN_CORE_COUNT,
    allocate_cores,
    pin_main_threads,
    restrict_processes,
)
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.timing import Timeline
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from cerise.errors import CeriseError
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.runtime.process import raise_file_limit
from cerise.runtime.steal import read_steal_seconds

OPERATORS = ", ".join(f'{{ name = "op{index}" }}' for index in range(OPERATOR_COUNT + 1))
TOPOLOGY = f"""
region = [
    {{ name = "north", gateway_count = 2 }},
    {{ name = "south", gateway_count = 1 }},
    {{ name = "east", gateway_count = 1 }},
]
line = [
    {{ name = "north-south", regions = ["north", "south"], limit_mw = 2000000 }},
    {{ name = "north-east", regions = ["north", "east"], limit_mw = 2000000 }},
]
operator = [{OPERATORS}]
training = {{ enabled = false }}
"""
ROUND_TRIP_MS = 30
HISTORY_RATE = 15_000
# For the commands and the daemons, on a machine with MIN_CORE_COUNT cores.
_CLIENT_CORE_COUNT = 5
_WARM_UP_SECONDS = 5
# Late decisions count toward an operation until this long after it.
_AFTERMATH_SECONDS = 1
_INTERRUPTION = "interrupted"

Operation = Callable[[Run], object]
GROUPS: dict[str, dict[str, Operation]] = {
    "read": reads.OPERATIONS,
    "limit": limits.OPERATIONS,
    "administration": administration.OPERATIONS,
    # It lasts for the rest of the run.
    "outage": {
        "outage-start": limits.start_outage,
        "outage-other-line": limits.curtail_other_line,
        "outage-revoke": limits.measure_revocations,
        "outage-line-list": reads.OPERATIONS["line-list"],
        "outage-acknowledge": limits.acknowledge_revocations,
        "outage-attest-all": partial(limits.attest_operator, "op4"),
        "outage-kill-leader": administration.kill_leader,
        "outage-resume": limits.measure_revocations,
    },
}


class Result(NamedTuple):
    """`start` and `end` are monotonic times."""

    name: str
    start: float
    end: float
    figures: dict[str, Any]
    error: str | None


def _get_topology_text(arguments: argparse.Namespace) -> str:
    return administration.insert_standby(TOPOLOGY) if arguments.standby else TOPOLOGY


def select_operations(arguments: list[str]) -> list[tuple[str, Operation]]:
    operations = {name: each for group in GROUPS.values() for name, each in group.items()}
    selected = []
    for argument in arguments:
        names = GROUPS.get(argument) or [x for x in operations if x.startswith(argument)]
        if not names:
            sys.exit(f"no operation starts with {argument!r}; choose from {', '.join(operations)}")
        selected += [(name, operations[name]) for name in names]
    return selected


def run_operation(run: Run, name: str, operation: Operation) -> Result:
    run.figures, error, term_sum = {}, None, run.sum_terms()
    start_time = time.monotonic()
    with run.monitor_memory():
        try:
            operation(run)
        except (AssertionError, CeriseError, WrongAnswerError) as exception:
            error = " ".join(str(exception).split())[-200:]
        except KeyboardInterrupt:
            error = _INTERRUPTION
        run.figures.setdefault("seconds", round(time.monotonic() - start_time, 2))
        time.sleep(_AFTERMATH_SECONDS)
    run.figures["elections"] = run.sum_terms() - term_sum
    print(name, run.figures, error or "", file=sys.stderr, flush=True)
    return Result(name, start_time, time.monotonic(), run.figures, error)


def format_result(result: Result, timeline: Timeline, listings: list[Listing]) -> str:
    """Late decisions include the refusals for a timeout."""
    impact, figures = timeline.measure_period(result.start, result.end), dict(result.figures)
    listings = [each for each in listings if result.start <= each.end < result.end]
    has_load = result.end <= timeline.history.observations.end
    columns = [
        result.name,
        "FAILS" if result.error else figures["seconds"],
        impact.miss_count + impact.unreachable_count if has_load else "unloaded",
        round(impact.accepted_p99_ms or 0),
        figures.pop("elections"),
        figures.pop("node_mb"),
        round(max((each.end - each.start for each in listings), default=0), 1),
        sum(each.row_count is None for each in listings),
    ]
    del figures["seconds"]
    if impact.miss_count + impact.unreachable_count:
        figures.update(timeouts=impact.unreachable_count, rejected=impact.rejected_count)
    notes = [f"{name.replace('_seconds', '_s')}={value}" for name, value in figures.items()]
    return " ".join(map(str, [*columns, *notes]))


def measure_operations(
    stack: ExitStack, directory: Path, arguments: argparse.Namespace
) -> tuple[list[str], bool]:
    """Return the lines of the report, and whether every operation and answer was right."""
    operations, cluster = select_operations(arguments.operations), LocalCluster(directory / "grid")
    network = stack.enter_context(WideAreaNetwork(cluster.path, ROUND_TRIP_MS))
    load = RatedLoad(stack, cluster, directory, arguments.rate, arguments.max_seconds)
    cores = sorted(os.sched_getaffinity(0))
    allocation = allocate_cores(cores, len(load.pool.list_pids()), has_rounds=False)
    server_cores = allocation.servers
    if len(cores) >= MIN_CORE_COUNT:
        server_cores = allocation.servers[_CLIENT_CORE_COUNT:]
        restrict_processes([os.getpid()], allocation.servers[:_CLIENT_CORE_COUNT])
        pin_main_threads(load.pool.list_pids(), allocation.generators)
        pin_main_threads(network.list_pids(Role.REPLICA), allocation.proxies)
    with use_cores(server_cores):
        stack.enter_context(cluster).start()
    daemons = start_daemons(stack, cluster, arguments.daemons, arguments.busy_daemons)
    sample = np.load(cluster.path / "sample.npy")
    # No retention deletes these.
    sample = sample.compress(sample["start_interval"] > time.time() / INTERVAL_SECONDS)
    os.sync()
    topology_text = _get_topology_text(arguments)
    run = Run(cluster, load.start_load(), sample, arguments.seconds, server_cores, topology_text)
    store_mb, steal_seconds = run.measure_store_mb(run.find_leader()), read_steal_seconds() or 0
    time.sleep(_WARM_UP_SECONDS)
    results = []
    for name, operation in operations:
        if arguments.cold:
            run.evict_stores()
        results.append(run_operation(run, name, operation))
        if results[-1].error == _INTERRUPTION or results[-1].end > run.observations.end:
            break
    steal_seconds = (read_steal_seconds() or 0) - steal_seconds
    seconds = time.monotonic() - run.observations.start
    listings = collect_listings(daemons)
    history = load.finish_load(run.observations)
    stack.close()
    os.sched_setaffinity(0, cores)
    timeline, violations = Timeline(history, DEADLINE_SECONDS), find_violations(history)
    log_paths = [cluster.get_node_directory(node.name).log_path for node in cluster.alliance.nodes]
    failures = [f"{path}: node_failed" for path in log_paths if "node_failed" in path.read_text()]
    row_counts = [each.row_count for each in listings if each.row_count is not None]
    return [
        *failures,
        *(f"{each.name}: {each.error}" for each in results if each.error),
        *(f"{each.check}: {each.detail}" for each in violations),
        "operation seconds late p99_ms elections node_mb slowest_listing_s failed_listings",
        *(format_result(each, timeline, listings) for each in results),
        f"store_mb={store_mb} requests={len(timeline.time)} violations={len(violations)} "
        f"listings={len(listings)} listing_rows={sum(row_counts) // max(len(row_counts), 1)} "
        f"steal_cores={steal_seconds / seconds:.2f}",
    ], len(results) == len(operations) and not (
        failures or violations or any(x.error for x in results)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operations", nargs="*", help=f"the groups are {', '.join(GROUPS)}")
    parser.add_argument("--shifts", type=int, default=3_075_000)
    parser.add_argument("--days", type=float, help=f"default: {HISTORY_RATE} shifts a second")
    parser.add_argument("--template", type=Path, help="generate the store here, or reuse it")
    parser.add_argument("--directory", type=Path, help="run in this new directory, and keep it")
    parser.add_argument("--rate", type=int, default=RATED_RATE, help="requests a second")
    parser.add_argument("--max-seconds", type=int, default=300, help="the load's and run's limit")
    parser.add_argument("--daemons", type=int, default=DAEMON_COUNT, help="sites that list shifts")
    parser.add_argument("--busy-daemons", type=int, default=15, help="those that have thousands")
    parser.add_argument("--seconds", type=float, default=5, help="duration of open-ended steps")
    parser.add_argument("--cold", action="store_true", help="evict the store before each operation")
    parser.add_argument("--standby", action="store_true", help="generate north with a standby")
    arguments = parser.parse_args()
    select_operations(arguments.operations)
    retain_freed_memory()
    raise_file_limit()
    with tempfile.TemporaryDirectory() as directory_name, ExitStack() as stack:
        template = arguments.template or Path(directory_name, "template")
        if not (template / "sample.npy").exists():
            initialize_cluster(template, parse_topology(_get_topology_text(arguments)))
            span_seconds = 86_400 * (arguments.days or 0) or arguments.shifts / HISTORY_RATE
            sample = generate_history(LocalCluster(template), arguments.shifts, span_seconds)
            np.save(template / "sample.npy", sample)
        if arguments.operations:
            directory = arguments.directory or Path(directory_name)
            copy_cluster(template, directory / "grid")
            lines, is_right = measure_operations(stack, directory, arguments)
            print(*lines, sep="\n")
            sys.exit(not is_right)


if __name__ == "__main__":
    main()
