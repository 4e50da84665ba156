"""Names the commands that an administrator must run, for status and error messages."""

import re
import shlex
from pathlib import Path

from cerise.config.alliance import Alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.paths import path_exists

FORCE_RECOVERY_COMMAND = "cerise node force-recover NODE"
_COMMAND = re.compile(r"`(cerise [^`]+)`")
_AUTHORITY_COMMAND = re.compile(r"cerise (region recover|member (apply|move|renew))\b")


def format_recovery_command(alliance: Alliance, region_index: int) -> str:
    """Return the command line that recovers a region."""
    return f"cerise region recover {alliance.topology.regions[region_index].name}"


def quote_command(command: str, cluster_directory: Path) -> str:
    """Return `command` in backticks, with the `--cluster` that it needs if it is the authority's.

    `cluster_directory` is the authority's only if it has that key.
    """
    if not _AUTHORITY_COMMAND.match(command) or "--cluster" in command:
        return f"`{command}`"
    try:
        is_authority = path_exists(ClusterDirectory(cluster_directory).authority_key_path)
    except OSError:
        # The service user may not read the directories above its own.
        is_authority = False
    if is_authority:
        return f"`{command} --cluster {shlex.quote(str(cluster_directory.resolve()))}`"
    return f"`{command} --cluster .` in the authority's directory"


def complete_commands(action: str, directory: NodeDirectory) -> str:
    """Return the `action` of the node in `directory` with commands that can be pasted."""

    def complete_command(match: re.Match[str]) -> str:
        path = directory.path.resolve()
        words = (shlex.quote(str(path)) if each == "NODE" else each for each in match[1].split(" "))
        return quote_command(" ".join(words), path.parent.parent)

    return _COMMAND.sub(complete_command, action)
