"""The root command. Subcommands are imported on use, which keeps start-up fast."""

import sys

import click

from cerise import __version__
from cerise.cli.common import LazyGroup, print_error
from cerise.errors import CeriseError, get_exit_code

# Command name -> summary. `cerise.cli.<name>` defines `command`.
COMMAND_SUMMARIES = {
    "demo": "Run the whole system locally and check its promises.",
    "init": "Create a cluster directory with certificates and tokens.",
    "cluster": "Start, inspect and stop a local cluster.",
    "node": "Run, check, back up and recover one node.",
    "region": "Recover a region that has lost its disks.",
    "member": "Join, renew and change the members of an alliance.",
    "token": "Issue and revoke access tokens.",
    "shift": "Request, look up, cancel and export load shifts.",
    "line": "List tie-lines and change their limits.",
    "capacity": "Show the power that you can book between two regions.",
    "sink": "Offer to host shifted load, list offers and settle them.",
    "events": "Follow shift decisions, cancellations and revocations.",
    "dashboard": "Serve the web dashboard.",
    "round": "List and retry training rounds, and rotate the key.",
    "model": "Verify and export published models.",
    "data": "Inspect and import meter and price history.",
    "policy": "Evaluate the scheduling policy and show the privacy budget.",
    "site": "Run one site, or simulate many.",
    "fleet": "Run many sites with one token.",
    "bench": "Measure and check a cluster.",
}

root_command = LazyGroup(
    "cerise",
    module_prefix="cerise.cli.",
    summaries=COMMAND_SUMMARIES,
    help="Cerise Grid: durable load shifts and encrypted federated training.",
)
click.version_option(__version__, message="%(prog)s %(version)s")(root_command)


def main() -> None:
    """Run the command line and exit with the documented code."""
    try:
        root_command(prog_name="cerise")
    except CeriseError as error:
        print_error(error)
        sys.exit(get_exit_code(error))
