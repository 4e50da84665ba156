"""Keeps values of the latest round of each kind across restarts."""

from pathlib import Path
from typing import Generic, TypeVar

import msgspec
import structlog

from cerise.errors import StorageError
from cerise.files import create_private_directory, write_file_atomically
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
_Value = TypeVar("_Value")
_logger = structlog.get_logger(__name__)


class _Document(msgspec.Struct, Generic[_Value]):
    format_version: int
    value_by_round_kind: dict[int, _Value]


class RoundKindFile(Generic[_Value]):
    """A dictionary that is stored at `path`, or only in memory if that is None.

    Later rounds rebuild the values and privacy does not rest on them, so errors are only logged.
    """

    def __init__(self, path: Path | None, value_type: type[_Value]) -> None:
        self._path = path
        self.value_by_round_kind: dict[int, _Value] = {}
        if path is None:
            return
        try:
            document_type = _Document[value_type]  # type: ignore[valid-type]
            document = decode_versioned_json(path.read_bytes(), path, document_type, FORMAT_VERSION)
            self.value_by_round_kind = document.value_by_round_kind
        except FileNotFoundError:
            pass
        except (OSError, StorageError) as error:
            _logger.warning("cannot read the activity of earlier rounds", reason=str(error))

    def save_values(self) -> None:
        """Write the values of the common rounds, and those of the newest other kind. Blocks."""
        if self._path is None:
            return
        values = dict(self.value_by_round_kind)
        for expired_kind in [kind for kind in values if kind <= 0][:-1]:
            del values[expired_kind]
        try:
            create_private_directory(self._path.parent)
            content = msgspec.json.encode(_Document(FORMAT_VERSION, values))
            write_file_atomically(self._path, content)
        except OSError as error:
            _logger.warning("cannot store the activity of this round", reason=str(error))
