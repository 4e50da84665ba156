"""The versions of the wire formats, stored formats and decision rules that this release speaks.

The manifest names the active one, and `version_rules.py` what differs between them.
docs/development.md says how to add the next.
"""

from cerise import __version__
from cerise.errors import InputError

# The version of a manifest that names none. Earlier numbers are entry versions of 0.1.0 and 0.2.0.
FIRST_CLUSTER_VERSION = 4
# The oldest version whose wire code and writers exist. A release speaks at most two versions.
MIN_CLUSTER_VERSION = 6
MAX_CLUSTER_VERSION = 7


def check_known_version(active_version: int) -> None:
    """Raise InputError if the alliance's `active_version` is newer than this release."""
    if active_version > MAX_CLUSTER_VERSION:
        raise InputError(
            f"the alliance has activated cluster version {active_version}, and release "
            f"{__version__} speaks at most {MAX_CLUSTER_VERSION}; upgrade cerise"
        )


def check_active_version(active_version: int) -> None:
    """Raise InputError unless this release's nodes speak the alliance's `active_version`."""
    check_known_version(active_version)
    if active_version < MIN_CLUSTER_VERSION:
        raise InputError(
            f"this manifest's cluster version is {active_version}, and release {__version__} "
            f"speaks at least {MIN_CLUSTER_VERSION}. If this directory is from a backup that "
            "predates an activation, run `cerise member install DIRECTORY --manifest "
            "alliance.json` with the current manifest. Otherwise activate version "
            f"{MIN_CLUSTER_VERSION} under an earlier release, or stop every node, run `cerise "
            "member activate --offline --cluster AUTHORITY`, and install its manifest likewise"
        )
