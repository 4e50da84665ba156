"""`cerise bench faults`."""

import sys
from collections import Counter
from pathlib import Path

import click
import msgspec

from cerise.bench.checker.disks import read_booking_digest
from cerise.bench.faults.catalog import FAULT_KINDS, OPTIONAL_KINDS
from cerise.bench.faults.control_room import MAX_RUN_SECONDS, WINDOW_COUNT
from cerise.bench.faults.report import FaultReport, check_record
from cerise.bench.faults.run import (
    DEFAULT_TOPOLOGY_PATH,
    record_running_cluster,
    run_local_faults,
)
from cerise.bench.faults.session import MAX_SITE_COUNT, RunOptions
from cerise.bench.load.record import Record, load_record, load_timeline
from cerise.cli.common import LocalPath, format_option, format_table, print_result
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError

_DIRECTORY = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)
_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

_check_times_option = click.option(
    "--check-times",
    "should_check_times",
    is_flag=True,
    help="Count slow answers as violations. Use it where no process lacks a core.",
)


@click.group("faults", invoke_without_command=True, context_settings={"show_default": True})
@click.option("--seed", default=0, help="Chooses the faults and the load.")
@click.option("--faults", "fault_count", type=click.IntRange(0, 1000), default=len(FAULT_KINDS))
@click.option(
    "--kind",
    "kinds",
    type=click.Choice((*FAULT_KINDS, *OPTIONAL_KINDS, "all")),
    multiple=True,
    help=f"By default, all except {', '.join(OPTIONAL_KINDS)}.",
)
@click.option(
    "--gap",
    "gap_seconds",
    type=click.FloatRange(0, 600),
    default=1.5,
    help="Mean seconds between the starts of two faults.",
)
@click.option("--rate", type=click.FloatRange(10, 250_000), default=500, help="Requests a second.")
@click.option("--sites", "site_count", type=click.IntRange(32, MAX_SITE_COUNT), default=120)
@click.option(
    "--limit-gap",
    "limit_gap_seconds",
    type=click.FloatRange(0.1),
    default=RunOptions.limit_gap_seconds,
    help="Mean seconds between two changes of each direction's limit.",
)
@click.option("--topology", "topology_path", type=_FILE, help="By default, four regions.")
@click.option(
    "--cluster",
    "cluster_directory",
    type=_DIRECTORY,
    help="Inject nothing, and check this running test cluster while you inject faults.",
)
@click.option(
    "--duration",
    "duration_seconds",
    type=click.FloatRange(1, MAX_RUN_SECONDS),
    default=60,
    help="Seconds of load, with --cluster.",
)
@click.option(
    "--window",
    "window_index",
    type=click.IntRange(0, WINDOW_COUNT - 1),
    default=0,
    help="Chooses the intervals and sites. Each run on one cluster needs its own.",
)
@click.option(
    "--models/--no-models",
    "should_check_models",
    default=True,
    help="Follow and check the training rounds. One of several concurrent runs is enough.",
)
@click.option(
    "--flexible/--no-flexible",
    "is_flexible",
    default=True,
    help="Also send partial, flexible and replacing requests, which servers of 0.1.0 refuse.",
)
@click.option(
    "--interfaces", "has_interfaces", is_flag=True, help="Add interfaces to the default topology."
)
@click.option(
    "--sinks", "has_sinks", is_flag=True, help="Offer a sink in each region, and book it."
)
@click.option("--fleets", "has_fleets", is_flag=True, help="Put 40% of the sites in fleets.")
@click.option(
    "--record",
    "record_directory",
    type=LocalPath(file_okay=False, resolve_path=True),
    help="Keep the record, and a local cluster's logs and disks, in this new directory.",
)
@_check_times_option
@format_option
@click.pass_context
def command(
    context: click.Context,
    seed: int,
    fault_count: int,
    kinds: tuple[str, ...],
    gap_seconds: float,
    rate: float,
    site_count: int,
    limit_gap_seconds: float,
    topology_path: Path | None,
    cluster_directory: Path | None,
    duration_seconds: float,
    window_index: int,
    should_check_models: bool,
    is_flexible: bool,
    has_interfaces: bool,
    has_sinks: bool,
    has_fleets: bool,
    record_directory: Path | None,
    should_check_times: bool,
) -> None:
    """Inject faults into real processes under load, and check the five promises.

    Exits with 1 if a promise is broken.
    """
    if context.invoked_subcommand is not None:
        return
    if cluster_directory is not None and (set(kinds) - {"mass-curtailment"} or topology_path):
        raise InputError(
            "--topology and every --kind but mass-curtailment need a local cluster; "
            "omit them or --cluster"
        )
    if has_interfaces and (cluster_directory or topology_path):
        raise InputError("--interfaces needs the default topology; any other has its own checked")
    if cluster_directory is None and fault_count * gap_seconds > MAX_RUN_SECONDS / 2:
        raise InputError(
            f"--faults {fault_count} at --gap {gap_seconds:g} take over {MAX_RUN_SECONDS // 2} s; "
            "lower one of them"
        )
    if "all" in kinds:
        kinds = (*FAULT_KINDS, *OPTIONAL_KINDS)
    if record_directory is not None:
        if record_directory.exists():
            raise InputError(f"--record {record_directory} exists; choose a new directory")
        record_directory.mkdir(parents=True)
    options = RunOptions(
        rate=rate,
        site_count=site_count,
        seed=seed,
        limit_gap_seconds=limit_gap_seconds,
        window_index=window_index,
        should_check_models=should_check_models,
        is_flexible=is_flexible,
        has_interfaces=has_interfaces,
        has_sinks=has_sinks,
        has_fleets=has_fleets,
        record_directory=record_directory,
    )
    if cluster_directory is None:
        topology_path = topology_path or DEFAULT_TOPOLOGY_PATH
        record = run_local_faults(
            options, topology_path, fault_count, gap_seconds, kinds or FAULT_KINDS
        )
    else:
        record = record_running_cluster(
            options, cluster_directory, duration_seconds, should_curtail=bool(kinds)
        )
    _print_report(record, should_check_times)


@command.command("check")
@click.argument("record_directory", type=_DIRECTORY)
@click.option(
    "--timeline",
    "timeline_path",
    type=_FILE,
    help="JSON list of the outside faults: kind, start and end in Unix seconds, target, regions.",
)
@_check_times_option
@format_option
def check_saved_record(
    record_directory: Path, timeline_path: Path | None, should_check_times: bool
) -> None:
    """Check the record that --record kept in RECORD_DIRECTORY."""
    record = load_record(record_directory)
    if timeline_path is not None:
        load_timeline(timeline_path, record.observations)
    _print_report(record, should_check_times)


@command.command("inspect-disk")
@click.argument("node_directory", type=_DIRECTORY)
@click.argument("marker", type=click.IntRange(0, 2**32 - 1))
@format_option
def inspect_disk(node_directory: Path, marker: int) -> None:
    """Print the digest of the shifts of the run MARKER in a replica's latest snapshot."""
    directory = NodeDirectory(node_directory)
    node = load_alliance(node_directory).get_node(directory.load_settings().name)
    if node.role is not Role.REPLICA:
        raise InputError(f"{node.name} stores no shifts; pass a replica's directory")
    digest = read_booking_digest(directory.raft_directory, marker, node.region_index)
    print_result({"node": node.name, "digest": digest}, lambda: f"{node.name} {digest}")


def _print_report(record: Record, should_check_times: bool) -> None:
    report = check_record(record, should_check_times=should_check_times)
    print_result(report, lambda: _format_report(report))
    sys.exit(1 if report.violations else 0)


def _format_report(report: FaultReport) -> str:
    header = ("AT_S", "FAULT", "TARGET", "FOR_S", "MISSES", "REFUSED", "GAP_MS", "RECOVERY_S")
    faults = [
        (
            each.start_seconds,
            each.kind,
            each.target[:40],
            each.duration_seconds,
            each.impact.miss_count,
            each.impact.unreachable_count,
            each.impact.longest_gap_ms,
            each.recovery_seconds,
        )
        for each in report.faults
    ]
    measures: list[tuple[str, object]] = [
        ("marker", report.marker),
        *((f"disk_digest {name}", value) for name, value in report.expected_disk_digests.items()),
        ("requests_per_second", report.requests_per_second),
        ("generator_lag_ms", report.generator_lag_ms),
        *msgspec.structs.asdict(report.overall).items(),
        *report.coverage.items(),
    ]
    sections = [format_table(header, faults)] if faults else []
    sections.append(format_table(("MEASURE", "VALUE"), measures))
    sections += [f"{each.check} ({each.count}): {each.detail}" for each in report.violations]
    counts = Counter(each.check for each in report.violations)
    check_result = f"Failed checks: {', '.join(counts)}." if counts else "No violation."
    return "\n\n".join([*sections, f"{report.fault_count} faults. {check_result}"])
