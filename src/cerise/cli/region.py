"""`cerise region`."""

import math
from collections.abc import Sequence
from pathlib import Path

import click

from cerise.cli.common import cluster_option, format_option, format_table, print_result
from cerise.cluster.fencing import describe_unfenced_regions, find_unfenced_regions
from cerise.cluster.local import LocalCluster
from cerise.cluster.recovery_plan import RecoveryPlan, create_plan
from cerise.cluster.region_recovery import start_recovery, wait_until_serving
from cerise.cluster.replica_access import ReplicaAccess
from cerise.config.alliance import LOCAL_HOSTS, Node, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.recovery_command import format_recovery_command
from cerise.config.topology import Topology
from cerise.config.units import format_time, parse_duration_seconds
from cerise.errors import InputError
from cerise.paths import path_exists
from cerise.protocol.lines import split_site_key
from cerise.protocol.shifts import format_shift_id, get_interval_start
from cerise.reservations.node.recovery_service import AcceptedShift

_SHIFT_NOTICE = (
    "The latest recovery accepted these shifts, although their sites may have seen `unknown`. They "
    "are settled unless they are cancelled, so tell their operators:"
)


@click.group("region")
def command() -> None:
    """Recover a region that has lost its disks."""


@command.command("recover")
@click.argument("region_name", metavar="NAME")
@cluster_option
@click.option(
    "--from",
    "source_name",
    metavar="NODE",
    help="Start from this replica's disk. Default: the standby, or else the newest disk.",
)
@click.option("--discard-log", is_flag=True, help="Start from an empty log, and use no disk.")
@click.option(
    "--old-replicas-stopped",
    is_flag=True,
    help="Declare that the region's replaced or unreachable machines are off for good.",
)
@click.option("--confirm", is_flag=True, help="Carry out the plan. Without it, nothing is changed.")
@click.option("--wait", help="Exit with 4 if the region does not serve after this long.")
@format_option
def recover_region(
    region_name: str,
    cluster_directory: Path,
    source_name: str | None,
    discard_log: bool,
    old_replicas_stopped: bool,
    confirm: bool,
    wait: str | None,
) -> None:
    """Replace the Raft group of region NAME, and rebuild its state from the other regions.

    Run it in the authority's directory, after most of the region's disks were lost or rolled back.
    No log is deleted, and a region that works is left alone. It can be interrupted and repeated.
    """
    timeout_seconds = math.inf if wait is None else parse_duration_seconds(wait)
    cluster = LocalCluster(cluster_directory, detached=True)
    topology = cluster.alliance.topology
    region_index = topology.get_region_index(region_name)
    region_name = topology.regions[region_index].name
    if source_name is not None:
        source_name = cluster.alliance.get_node(Path(source_name).name).name
    if not confirm:
        access = ReplicaAccess(cluster)
        plan = create_plan(access, region_index, source_name, discard_log)
        next_step = "" if plan.step == "none" else " Repeat the command with --confirm."
        is_checked = plan.step == "recover" and not old_replicas_stopped
        if is_checked and (names := find_unfenced_regions(access, region_index)):
            next_step += f" At present, {describe_unfenced_regions(region_name, names)}."
        print_result(
            {"region": region_name, "serving": plan.step == "none", **_describe_plan(plan)},
            lambda: f"{_format_plan(region_name, plan)}\nNothing was changed.{next_step}",
        )
        return
    last_message = ""

    def report_progress(message: str) -> None:
        nonlocal last_message
        if message != last_message:
            last_message = message
            click.echo(message, err=True)

    plan = start_recovery(
        cluster,
        region_index,
        source_name,
        discard_log,
        report_progress,
        are_old_replicas_stopped=old_replicas_stopped,
    )
    report_progress(_format_plan(region_name, plan))
    status, shifts = wait_until_serving(cluster, region_index, timeout_seconds, report_progress)
    rows = _describe_shifts(topology, shifts)
    lines = [f"Region {region_name} serves in epoch {status['epoch']}."]
    if (standby := cluster.alliance.find_standby(region_index)) and status["name"] == standby.name:
        lines.append(f"{standby.name} leads it until all of its replicas run and have caught up.")
    if status["unconfirmed_lines"]:
        lines.append(
            f"Changes to {', '.join(status['unconfirmed_lines'])} may be lost. These lines take no "
            "new shifts until their owners check them and run `cerise line confirm`."
        )
    if rows:
        header = [key.upper() for key in rows[0]]
        lines += [_SHIFT_NOTICE, format_table(header, [list(row.values()) for row in rows])]
    print_result(
        {
            "region": region_name,
            "serving": True,
            **_describe_plan(plan),
            "epoch": status["epoch"],
            "unconfirmed_lines": status["unconfirmed_lines"],
            "accepted_shifts": rows,
        },
        lambda: "\n".join(lines),
    )


def recover_from_node(
    directory: NodeDirectory, node: Node, confirm: bool, discard_log: bool
) -> None:
    """Serve `cerise node force-recover` in a local cluster. It starts no replica."""
    alliance = load_alliance(directory.path)
    region_name = alliance.topology.regions[node.region_index].name
    command_line = f"{format_recovery_command(alliance, node.region_index)} --cluster AUTHORITY"
    authority = ClusterDirectory(directory.path.parent.parent)
    if (
        not path_exists(authority.authority_key_path)
        or node.host not in LOCAL_HOSTS
        or node.is_standby
    ):
        raise InputError(
            f"the authority recovers a region; start its replicas, and run `{command_line}`"
        )
    cluster = LocalCluster(authority.path)
    if confirm:
        plan = start_recovery(cluster, node.region_index, node.name, discard_log, lambda _: None)
    else:
        plan = create_plan(ReplicaAccess(cluster), node.region_index, node.name, discard_log)
    click.echo(f"`{command_line}` replaces this command, and also starts the replicas.", err=True)
    next_step = "Start every replica." if confirm else "Nothing was changed."
    print_result(
        {"recovered": confirm and plan.step != "none", **_describe_plan(plan)},
        lambda: f"{_format_plan(region_name, plan)}\n{next_step}",
    )


def _describe_plan(plan: RecoveryPlan) -> dict[str, object]:
    """Return the JSON fields of `plan`."""
    return {
        "step": plan.step,
        "source_node": plan.founder if plan.source else None,
        "copies": _describe_copies(plan),
        "unreachable_replicas": plan.unreachable_names,
    }


def _format_plan(region_name: str, plan: RecoveryPlan) -> str:
    """Return `plan` as text."""
    lines = []
    if plan.candidates:
        rows = [list(each.values()) for each in _describe_copies(plan)]
        lines.append(format_table(("NODE", "DIRECTORY", "EPOCH", "INDEX", "TIME", "PROBLEM"), rows))
    if plan.step == "none":
        lines.append(f"Region {region_name} has a working leader, and needs no new recovery.")
    elif plan.step == "continue":
        lines.append(f"A recovery of {region_name} is under way, from {plan.founder}.")
    else:
        source = "an empty log"
        if plan.source is not None:
            source = f"the log of {plan.founder} as of {format_time(plan.source.time_ms / 1000)}"
        lines.append(
            f"Region {region_name} restarts from {source}, and gets the rest from the other "
            "regions. Each replica keeps its old log in data/raft-before-*."
        )
        lines.append("Old replicas that still run behind a partition must be stopped.")
    if plan.unreachable_names:
        lines.append(
            f"No answer from {', '.join(plan.unreachable_names)}, which may have a better "
            "copy. Start or replace them."
        )
    return "\n".join(lines)


def _describe_copies(plan: RecoveryPlan) -> list[dict[str, object]]:
    return [
        {
            "node": each.node,
            "directory": each.copy.name,
            "epoch": each.copy.epoch,
            "index": each.copy.log_index,
            "time": format_time(each.copy.time_ms / 1000) if each.copy.time_ms else None,
            "problem": each.copy.problem,
        }
        for each in plan.candidates
    ]


def _describe_shifts(
    topology: Topology, shifts: Sequence[AcceptedShift]
) -> list[dict[str, object]]:
    rows: list[dict[str, object]] = []
    for shift in shifts:
        operator, site_index = split_site_key(topology, shift.site_key)
        start, end = shift.start_interval, shift.start_interval + shift.interval_count
        rows.append(
            {
                "id": format_shift_id(shift.id_high, shift.id_low),
                "operator": operator,
                "site_index": site_index,
                "destination": topology.regions[shift.destination].name,
                "power_kw": shift.power_kw,
                "start": format_time(get_interval_start(start).timestamp()),
                "end": format_time(get_interval_start(end).timestamp()),
            }
        )
    return rows
