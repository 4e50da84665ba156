"""Errors that the command line reports without a traceback, with their exit codes."""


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
