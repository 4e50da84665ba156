"""Every difference between cluster versions, as a predicate of the version.

Pass the version that docs/development.md names for what changes. Kernels call these functions too
(`reservations/kernels/__init__.py` registers them), so this module imports nothing, and an edit
recompiles every kernel of a region.
"""

# Version 6.


def stores_line_changes_at_peers(version: int) -> bool:
    """Streams carry each line change, and `applied` awaits half of the peers."""
    return version >= 6


def accepts_at_hold_time(version: int) -> bool:
    """An acceptance has the time of its hold, so the votes determine it completely."""
    return version >= 6


def protects_outcomes(version: int) -> bool:
    """An outcome that the votes do not determine is answered once a peer has applied it."""
    return version >= 6


def takes_epochs_from_manifest(version: int) -> bool:
    """A manifest revision starts a region's recovery, from any committed prefix of its log."""
    return version >= 6


def confirms_cold_start(version: int) -> bool:
    """After all its voters restarted, a region books nothing until peers confirm its log."""
    return version >= 6
