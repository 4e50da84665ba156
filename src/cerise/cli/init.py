"""`cerise init`."""

from pathlib import Path

import click

from cerise.cli.common import LocalPath, format_option, print_result
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import LOCAL_HOSTS
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import (
    DEFAULT_TOPOLOGY_PATH,
    parse_topology_file,
    read_topology_file,
)
from cerise.files import write_file_atomically


@click.command("init")
@click.argument("directory", type=LocalPath(file_okay=False))
@click.option(
    "--topology",
    "topology_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Topology file. Default: 6 regions, 8 lines and 14 operators on this machine.",
)
# Saves the exchange of join requests. Off, because no private key should leave its machine
# (journal/identity.md).
@click.option(
    "--generate-remote-keys",
    is_flag=True,
    help="Also create the directories of nodes on other machines, to be copied there. Only for "
    "a test bed that one company runs: this machine then holds every private key.",
)
@format_option
def command(directory: Path, topology_path: Path | None, generate_remote_keys: bool) -> None:
    """Create the cluster directory DIRECTORY with its authority, certificates and tokens."""
    topology_path = topology_path or DEFAULT_TOPOLOGY_PATH
    content = read_topology_file(topology_path)
    topology = parse_topology_file(content, topology_path)
    alliance = initialize_cluster(directory, topology, generate_remote_keys=generate_remote_keys)
    write_file_atomically(ClusterDirectory(directory).topology_path, content, mode=0o644)
    pending_names = [node.name for node in alliance.nodes if not node.key_fingerprint]
    if pending_names:
        next_step = "Each node now joins from its own machine with `cerise member request`."
    elif all(node.host in LOCAL_HOSTS for node in alliance.nodes):
        next_step = f"Start it with: cerise cluster start {directory}"
    else:
        next_step = f"Copy each {directory}/nodes/NAME to its machine, for `cerise node run`."
    print_result(
        {
            "directory": str(directory.resolve()),
            "cluster_id": alliance.cluster_id,
            "regions": [region.name for region in topology.regions],
            "lines": [line.name for line in topology.lines],
            "operators": [operator.name for operator in topology.operators],
            "nodes": [node.name for node in alliance.nodes],
            "pending_nodes": pending_names,
        },
        lambda: (
            f"Created cluster {alliance.cluster_id} with {len(alliance.nodes)} nodes in regions "
            f"{', '.join(region.name for region in topology.regions)}.\n{next_step}"
        ),
    )
