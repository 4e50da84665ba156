"""Refusals by the round log."""

from cerise.errors import CeriseError


class RefusedError(CeriseError):
    """The round log refused a request for the reason in the message. A retry gets the same."""

    exit_code = 3


class MissingChunkError(CeriseError):
    """A contribution's chunks lack copies. The operator uploads them again and resubmits."""
