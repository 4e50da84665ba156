"""`cerise bench shifts`."""

import math
import os
import re
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import click

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.faults.region_loss import RecoverySource
from cerise.bench.load.record import load_record, load_timeline, save_record
from cerise.bench.load.workload import Flood, Mix, Traffic, Workload
from cerise.bench.shifts.history_file import write_history
from cerise.bench.shifts.options import ROLLING_FAULTS, Fault, RunOptions
from cerise.bench.shifts.report import build_report, merge_shards
from cerise.bench.shifts.run import ShiftRun
from cerise.cli.common import LocalPath, format_option, format_table, print_result
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.config.units import parse_duration_seconds, parse_time_seconds
from cerise.errors import CeriseError, InputError
from cerise.protocol.wire import MAX_RECORDS_PER_FRAME

_DEFAULT_DURATION_SECONDS = 20.0
# The default topology's 30 servers restart within this time.
_ROLLING_RESTART_SECONDS = 135.0
_DEFAULT_ROUND_TRIP_MS = 30.0
_MAX_DURATION_SECONDS = 86_400
# The checker needs about 1 kB of memory for each.
_MAX_REQUEST_COUNT = 100_000_000
_BURST_SECONDS = 10.0
_INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_INPUT_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
_TEXT_KEYS = (
    *("offered_per_second", "decided_per_second", "decided_per_core_second", "server_cores"),
    *(f"{name}_count" for name in ("accepted", "refused", "cancelled", "retried", "rejected")),
    *("lookup_count", "timeout_count", "flood", "late_count_by_stage", "burst_timely_per_second"),
    *("disturbed", "steal_cores", "snapshot_accepted_p99_ms", "no_snapshot_accepted_p99_ms"),
    *(
        "cancelling_count",
        "unknown_count",
        "late_count",
        "late_cancelling_count",
        "count_by_reason",
    ),
    *("accepted_p50_ms", "accepted_p99_ms", "accepted_p999_ms", "refused_p99_ms"),
    *("source_refused_p99_ms", "rejected_p99_ms", "longest_gap_ms", "reconnect_seconds"),
    *("election_count", "published_round_count", "model_download_count", "generator_lag_p99_ms"),
    *("accepted_energy_ratio", "unresolved_count", "violation_count", "violations"),
)


@click.command("shifts", context_settings={"show_default": True})
@click.option(
    "--rate",
    type=click.FloatRange(0, 1e8, min_open=True),
    default=25_000.0,
    help="Requests per second, cancellations and lookups included.",
)
@click.option(
    "--sites",
    type=click.IntRange(1, 1_000_000),
    default=9000,
    help="Sites, each with two TLS connections.",
)
@click.option("--duration", help="Seconds, or for example 5m.  [default: 20, or the whole trace]")
@click.option(
    "--round-trip-ms",
    type=click.FloatRange(0, 10_000),
    help="Delay between regions.  [default: 30, or none with --cluster]",
)
@click.option(
    "--flush-delay-ms",
    type=click.FloatRange(0, 1000),
    default=0.0,
    help="Add this to each durable write of each replica, as a network disk would.",
)
@click.option("--topology", type=_INPUT_FILE, help="Topology file.  [default: six regions]")
@click.option("--mix", type=click.Choice(["accepted", "refused"]), default=Mix.ACCEPTED.value)
@click.option(
    "--traffic",
    type=click.Choice([each.value for each in Traffic]),
    default=Traffic.REAL.value,
    help="Cancel, replace and look up shifts of every age, or only cancel those under 1 s old.",
)
@click.option(
    "--stored",
    type=click.IntRange(0, _MAX_REQUEST_COUNT),
    default=0,
    help="Book this many shifts before the timed load, at 100,000 a second.",
)
@click.option(
    "--cold-cache",
    is_flag=True,
    help="Evict the replicas' shift files from the page cache ten times a second.",
)
@click.option(
    "--flood",
    type=click.Choice([each.value for each in Flood]),
    help="One further site of the busiest region sends only such requests. It is reported apart.",
)
@click.option(
    "--flood-rate",
    type=click.IntRange(1, 10_000_000),
    default=25_000,
    help="Requests per second of --flood.",
)
@click.option(
    "--servers",
    type=_INPUT_DIRECTORY,
    help="Start the servers of this checkout of the repository, to compare two versions.",
)
@click.option(
    "--upgrade-to",
    type=_INPUT_DIRECTORY,
    help="The checkout that --fault rolling-upgrade restarts the servers with, and activates.",
)
@click.option(
    "--flexible",
    is_flag=True,
    help="Make half of the requests partial, flexible or replacing ones.",
)
@click.option("--sinks", is_flag=True, help="Book a sink with each request without alternatives.")
@click.option(
    "--retry-overload/--no-retry-overload",
    default=True,
    help="Repeat a request that is rejected as overloaded, as the client does.",
)
@click.option(
    "--careless-operators",
    type=click.IntRange(0, MAX_OPERATOR_COUNT),
    default=0,
    help="This many operators' sites ignore pauses and retry without a budget, as 0.2.0 does.",
)
@click.option(
    "--batch-size",
    type=click.IntRange(1, MAX_RECORDS_PER_FRAME),
    default=1,
    help="Requests in each message.",
)
@click.option("--rounds", is_flag=True, help="Run a round every 5 s, and serve its model to sites.")
@click.option(
    "--fault",
    type=click.Choice([fault.value for fault in Fault]),
    help="Applied to the busiest region halfway through. A rolling fault covers every region.",
)
@click.option(
    "--recover-from",
    type=click.Choice([source.value for source in RecoverySource]),
    help="What --fault destroy-region leaves of the region's disks.  [default: empty]",
)
@click.option("--seed", type=click.IntRange(0), default=0, help="Seed of the workload.")
@click.option("--trace", type=_INPUT_FILE, help="Replay this CSV file instead of a mix.")
@click.option(
    "--history",
    type=LocalPath(dir_okay=False, writable=True),
    help="Write every request and answer as CSV, or as Parquet to a .parquet file.",
)
@click.option("--cluster", type=_INPUT_DIRECTORY, help="Load this running cluster.")
@click.option(
    "--burst",
    type=click.FloatRange(1, 1000),
    default=1.0,
    help="Multiply the rate by this for 10 s in the middle, at most half of the run.",
)
@click.option(
    "--reconnect-storm",
    type=click.IntRange(0, 1_000_000),
    default=0,
    help="This many further sites reconnect at once, a quarter into the run.",
)
@click.option("--generators", type=click.IntRange(1, 256), help="Load generator processes.")
@click.option("--gateways", type=click.IntRange(1, 64), help="Gateway processes in each region.")
@click.option(
    "--pin/--no-pin",
    help="Pin each replica and gateway to one core, which `cerise cluster start` does not do.",
)
@click.option("--shard", default="1/1", help="Send only part I/N of the load, from this machine.")
@click.option("--start-at", help="RFC 3339 time at which all shards start to send.")
@click.option(
    "--keep",
    type=LocalPath(file_okay=False),
    help="Keep the binary history in this new directory, for --merge.",
)
@click.option(
    "--merge",
    type=_INPUT_DIRECTORY,
    multiple=True,
    help="Send nothing; report on a --keep directory. Repeat it for each shard.",
)
@click.option("--timeline", type=_INPUT_FILE, help="JSON list of outside faults to report on.")
@format_option
def command(
    history: Path | None,
    timeline: Path | None,
    keep: Path | None,
    merge: tuple[Path, ...],
    **arguments: Any,
) -> None:
    """Send load shifts on a fixed schedule, time the answers and check every one.

    Starts a cluster in the temporary directory unless given --cluster. Exits with 1 if the history
    violates a promise.
    """
    if history is not None and not os.access(history.parent, os.W_OK):
        raise InputError(f"cannot create --history {history}; choose an existing directory")
    if merge:
        record = merge_shards([load_record(directory) for directory in merge])
    else:
        options = _parse_options(**arguments)
        # Unwinding stops the cluster and deletes its gigabytes of logs.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        if keep is not None:
            _create_output_directory(keep)
        with ExitStack() as stack:
            directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-shifts-"))
            record = ShiftRun(stack, options, Path(directory)).record_load()
        if keep is not None:
            save_record(record, keep)
    if timeline is not None:
        load_timeline(timeline, record.observations)
    shift_history = ShiftHistory(record)
    if history is not None:
        write_history(history, shift_history)
    report = build_report(shift_history)
    print_result(report, lambda: _format_report(report))
    if report["violation_count"]:
        sys.exit(CeriseError.exit_code)


def _create_output_directory(directory: Path) -> None:
    try:
        directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot create {directory} ({error.strerror})") from None
    if any(directory.iterdir()):
        raise InputError(f"--keep {directory} is not empty; choose a new directory")


def _parse_duration(text: str) -> float:
    seconds = parse_duration_seconds(f"{text}s" if re.fullmatch(r"[\d.]+", text) else text)
    if not 0 < seconds <= _MAX_DURATION_SECONDS:
        raise InputError(f"--duration {text} is out of range; use more than 0 s and at most 1 day")
    return seconds


def _parse_options(
    *,
    rate: float,
    sites: int,
    duration: str | None,
    round_trip_ms: float | None,
    flush_delay_ms: float,
    topology: Path | None,
    mix: str,
    traffic: str,
    stored: int,
    cold_cache: bool,
    flood: str | None,
    flood_rate: int,
    servers: Path | None,
    upgrade_to: Path | None,
    flexible: bool,
    sinks: bool,
    retry_overload: bool,
    careless_operators: int,
    batch_size: int,
    rounds: bool,
    fault: str | None,
    recover_from: str | None,
    seed: int,
    trace: Path | None,
    cluster: Path | None,
    burst: float,
    reconnect_storm: int,
    generators: int | None,
    gateways: int | None,
    pin: bool,
    shard: str,
    start_at: str | None,
) -> RunOptions:
    is_partition = fault == Fault.PARTITION_REGION
    if cluster and any((round_trip_ms, topology, gateways, servers, upgrade_to, is_partition)):
        raise InputError(
            "--round-trip-ms, --topology, --gateways, --servers, --upgrade-to and --fault "
            "partition-region configure the benchmark's own cluster; omit them or --cluster"
        )
    if cluster and fault == Fault.DESTROY_REGION:
        raise InputError("--fault destroy-region deletes data; omit --cluster")
    if recover_from and fault != Fault.DESTROY_REGION:
        raise InputError("--recover-from needs --fault destroy-region")
    for option, is_given in (("--cold-cache", cold_cache), ("--flush-delay-ms", flush_delay_ms)):
        if cluster and is_given:
            raise InputError(f"{option} needs the benchmark's own cluster; omit it or --cluster")
    if (fault == Fault.ROLLING_UPGRADE) != (upgrade_to is not None):
        raise InputError("pass --fault rolling-upgrade and --upgrade-to together")
    for option, path in (("--servers", servers), ("--upgrade-to", upgrade_to)):
        if path and not (path / "src" / "cerise" / "__main__.py").exists():
            raise InputError(f"{option} {path} has no src/cerise; pass the root of a checkout")
    if trace and (stored or flood):
        raise InputError("--stored and --flood extend a generated workload; omit them or --trace")
    match = re.fullmatch(r"(\d{1,3})/(\d{1,3})", shard)
    if match is None or not 1 <= int(match[1]) <= int(match[2]):
        raise InputError(f"--shard {shard} is invalid; write I/N with I from 1 to N, such as 2/4")
    if int(match[2]) > 1 and not (cluster and start_at):
        raise InputError("--shard needs --cluster, and the same --start-at on every machine")
    if math.isnan(rate + burst + (round_trip_ms or 0) + flush_delay_ms):
        raise InputError("--rate, --burst, --round-trip-ms and --flush-delay-ms must be numbers")
    is_restart = fault in ROLLING_FAULTS
    default_seconds = _ROLLING_RESTART_SECONDS if is_restart else _DEFAULT_DURATION_SECONDS
    duration_seconds = default_seconds if duration is None else _parse_duration(duration)
    workload = Workload(
        mix=Mix(mix),
        rate=rate,
        site_count=sites,
        duration_seconds=duration_seconds,
        batch_size=batch_size,
        seed=seed,
        is_flexible=flexible,
        sink_name="shift-benchmark" if sinks and not trace else None,
        burst_factor=burst,
        burst_seconds=min(_BURST_SECONDS, duration_seconds / 2),
        traffic=Traffic(traffic),
        stored_count=stored,
        flood=None if flood is None else Flood(flood),
        flood_rate=flood_rate,
    )
    if trace is None and not batch_size <= workload.request_count <= _MAX_REQUEST_COUNT:
        raise InputError(
            f"--rate times --duration gives {workload.request_count:g} requests; "
            f"use {batch_size} to {_MAX_REQUEST_COUNT}"
        )
    if trace is None and (
        workload.request_count + stored + workload.flood_request_count > _MAX_REQUEST_COUNT
    ):
        raise InputError(
            f"--rate, --stored and --flood-rate give over {_MAX_REQUEST_COUNT} requests; lower one"
        )
    return RunOptions(
        workload=workload,
        trace_path=trace,
        trace_duration_seconds=None if duration is None else duration_seconds,
        topology_path=topology,
        cluster_directory=cluster,
        server_checkout=servers,
        upgrade_checkout=upgrade_to,
        round_trip_ms=_DEFAULT_ROUND_TRIP_MS if round_trip_ms is None else round_trip_ms,
        flush_delay_ms=flush_delay_ms,
        runs_rounds=rounds,
        evicts_files=cold_cache,
        fault=None if fault is None else Fault(fault),
        recovery_source=RecoverySource(recover_from or RecoverySource.EMPTY),
        storm_site_count=reconnect_storm,
        generator_count=generators,
        gateway_count=gateways,
        pins_cores=pin,
        retries_overload=retry_overload,
        careless_operator_count=careless_operators,
        shard_index=int(match[1]) - 1,
        shard_count=int(match[2]),
        start_unix_seconds=None if start_at is None else parse_time_seconds(start_at),
    )


def _format_report(report: dict[str, Any]) -> str:
    measures = [(key, report[key]) for key in _TEXT_KEYS if report.get(key) not in (None, {})]
    usages = [
        (
            role,
            each.process_count,
            each.cpu_cores,
            each.busiest_process_cpu_cores,
            each.peak_memory_mib,
        )
        for role, each in report["usage_by_role"].items()
    ]
    usage_header = ("ROLE", "PROCESSES", "CORES", "BUSIEST", "PEAK MIB")
    tables = [format_table(("MEASURE", "VALUE"), measures), format_table(usage_header, usages)]
    if periods := [tuple(period.values()) for period in report["late_periods"]]:
        tables.append(format_table(("SENT FROM S", "TO S", "LATE", "STAGES", "SOURCES"), periods))
    return "\n\n".join(tables)
