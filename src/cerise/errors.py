"""Errors that the command line reports without a traceback, with their exit codes."""

import errno

# They come from the machine's state, whatever the arguments and files are.
_TRANSIENT_ERROR_NUMBERS = (
    errno.EMFILE,
    errno.ENFILE,
    errno.ENOMEM,
    errno.ENOBUFS,
    errno.EIO,
    errno.ESTALE,
)


class CeriseError(Exception):
    """An expected failure. The message names the cause and the correction."""

    exit_code = 1


class InputError(CeriseError, ValueError):
    """An argument, file or configuration value is invalid."""

    exit_code = 2


class UnknownNameError(InputError):
    """The manifest has no such region, line or operator. A later revision may have it."""


class UnavailableError(CeriseError):
    """The cluster did not give a final answer before the timeout."""

    exit_code = 4


class AuthorizationError(CeriseError):
    """The credential is invalid or does not permit the operation."""

    exit_code = 5


class StorageError(CeriseError):
    """A stored file is damaged or has an unsupported format version."""

    exit_code = 6


def get_exit_code(error: CeriseError) -> int:
    """Return the code for `error`. After a transient failure it is one that systemd restarts."""
    if isinstance(error, InputError | AuthorizationError):
        cause = error.__context__
        while cause is not None:
            # The numbers of a subclass, such as SSLError, can mean something else.
            if type(cause) is OSError and cause.errno in _TRANSIENT_ERROR_NUMBERS:
                return CeriseError.exit_code
            cause = cause.__context__
    return error.exit_code
