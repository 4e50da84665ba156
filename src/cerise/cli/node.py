"""`cerise node`."""

import os
import stat
import sys
import time

import click
import msgspec

from cerise.cli import backup
from cerise.cli.common import format_option, format_table, node_argument, print_result
from cerise.cluster.admin_client import fetch_node_status
from cerise.cluster.preflight import run_preflight
from cerise.cluster.roles import load_role
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.config.units import format_time, parse_duration_seconds, parse_time_seconds
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.runtime.process import run_node


# Some commands import their modules late, because `node run` must import NumPy after `load_role`.
@click.group("node", commands=backup.COMMANDS)
def command() -> None:
    """Run, check, back up and recover the node in a node directory."""


@command.command("run")
@node_argument
@click.option("--stop-on-eof", is_flag=True, help="Also stop when standard input, a pipe, closes.")
@format_option
def run_in_foreground(directory: NodeDirectory, stop_on_eof: bool) -> None:
    """Run the node in DIRECTORY until SIGTERM or Ctrl-C. Logs go to standard error."""
    if stop_on_eof and not stat.S_ISFIFO(os.fstat(sys.stdin.fileno()).st_mode):
        raise InputError("--stop-on-eof needs a pipe as standard input; omit the option")
    run_node(directory, load_role, sys.stdin.fileno() if stop_on_eof else None)


@command.command("status")
@node_argument
@click.option("--wait", default="0s", show_default=True, help="How long to wait for readiness.")
@format_option
def show_status(directory: NodeDirectory, wait: str) -> None:
    """Show the state of the node in DIRECTORY. Exits 4 unless it is ready."""
    name = directory.load_settings().name
    deadline = time.monotonic() + parse_duration_seconds(wait)
    while not (status := fetch_node_status(directory)).get("ready") and time.monotonic() < deadline:
        time.sleep(0.1)
    if not status:
        raise UnavailableError(f"node {name} does not answer; start it, or read its log")
    print_result(status, lambda: "\n".join(f"{key}: {value}" for key, value in status.items()))
    sys.exit(0 if status["ready"] else UnavailableError.exit_code)


@command.command("preflight")
@node_argument
@format_option
def check_machine(directory: NodeDirectory) -> None:
    """Check keys, certificate, ports, disk, file limit, peers and clock. Exits 1 on an error."""
    checks = run_preflight(directory)
    has_passed = all(check.result != "error" for check in checks)
    rows = [(check.name, check.result, check.detail) for check in checks]
    print_result(
        {"passed": has_passed, "checks": checks},
        lambda: format_table(("CHECK", "RESULT", "DETAIL"), rows),
    )
    sys.exit(0 if has_passed else CeriseError.exit_code)


@command.command("confirm-time")
@node_argument
@click.argument("current_time", metavar="TIME")
@format_option
def confirm_time(directory: NodeDirectory, current_time: str) -> None:
    """Tell the group of the node in DIRECTORY that it is now TIME, as its clocks show.

    Take TIME, in RFC 3339, from an independent source. Time that is confirmed cannot be taken back.
    """
    from cerise.cluster.recovery import confirm_group_time

    time_seconds = parse_time_seconds(current_time)
    confirm_group_time(directory, time_seconds)
    time_text = format_time(time_seconds)
    print_result(
        {"confirmed": time_text}, lambda: f"The group follows the clocks that show {time_text}."
    )


@command.command("resume")
@node_argument
@format_option
def resume_after_power_loss(directory: NodeDirectory) -> None:
    """Let the group of the running node in DIRECTORY serve on the strength of its own disks.

    After a restart, a group waits for all its members, and a region also for every other region.
    Nothing is deleted. Run it only if the absent members are stopped, not merely cut off, and no
    running member's disk was rolled back to a copy, such as a snapshot of its machine.
    """
    from cerise.cluster.recovery import resume_group

    has_resumed = resume_group(directory)
    print_result(
        {"resumed": has_resumed},
        lambda: "The group has resumed." if has_resumed else "The group already has a leader.",
    )


@command.command("force-recover")
@node_argument
@click.option("--confirm", is_flag=True, help="Accept the loss. Without it, nothing is changed.")
@click.option(
    "--discard-log",
    is_flag=True,
    help="Set this disk's data aside too, and rebuild from the other regions alone. "
    "For a region whose log time is ahead. On an aggregator without a log, start an empty one.",
)
@format_option
def force_recovery(directory: NodeDirectory, confirm: bool, discard_log: bool) -> None:
    """Restart a Raft group from this stopped node, after a majority of its disks were lost.

    It is for the aggregators. Use `cerise region recover` for a region.
    """
    from cerise.cluster.recovery import recover_group

    alliance = load_alliance(directory.path)
    node = alliance.get_node(directory.load_settings().name)
    if node.role is Role.REPLICA:
        # It imports Numba, which would delay the other `cerise node` commands.
        from cerise.cli.region import recover_from_node

        recover_from_node(directory, node, confirm, discard_log)
        return
    report, peer_names = recover_group(directory, is_confirmed=confirm, discard_log=discard_log)
    last_time = format_time(report.last_time_ms / 1000)
    position = f"ends at term {report.last_term}, index {report.last_index}"
    content = f"{position}, written at {last_time}" if report.last_time_ms else "has no entry"
    loss = (
        f"This disk {content}. The later records of rounds are lost, and so are the later "
        "models, except for the latest ones that the operators hold."
    )
    if discard_log:
        loss = (
            "The round log starts empty, so the records of rounds and the older models are lost. "
            "The operators supply the latest model and their privacy ledgers, and generate a key."
        )
    next_step = (
        f"The group now has epoch {report.epoch}. Move the data directories of "
        f"{', '.join(peer_names)} away, then start every member."
        if confirm
        else "Nothing was changed. Of the surviving disks, choose the one with the highest term "
        "and then index, and repeat the command there with --confirm."
    )
    print_result(
        {"recovered": confirm, "peers": peer_names, **msgspec.structs.asdict(report)},
        lambda: f"{loss}\n{next_step}",
    )
