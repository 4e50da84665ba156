"""Names the command that recovers a Raft group, for status and error messages."""

from cerise.config.alliance import Alliance
from cerise.config.version_rules import takes_epochs_from_manifest

FORCE_RECOVERY_COMMAND = "cerise node force-recover NODE"


def format_recovery_command(alliance: Alliance, region_index: int) -> str:
    """Return the command line that recovers a region under the active cluster version."""
    if takes_epochs_from_manifest(alliance.active_version):
        return f"cerise region recover {alliance.topology.regions[region_index].name}"
    return FORCE_RECOVERY_COMMAND
