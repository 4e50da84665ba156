"""Reads JSON documents and SQLite databases that state their format version."""

from typing import TYPE_CHECKING, TypeVar

import msgspec

from cerise.errors import StorageError

if TYPE_CHECKING:
    import sqlite3

_Document = TypeVar("_Document")


class _VersionField(msgspec.Struct):
    format_version: int


def decode_versioned_json(
    content: bytes,
    source: object,
    document_type: type[_Document],
    supported_version: int,
    earlier_versions: tuple[int, ...] = (),
) -> _Document:
    """Decode a JSON object with a `format_version`. StorageError messages start with `source`."""
    try:
        version = msgspec.json.decode(content, type=_VersionField).format_version
        if version not in (supported_version, *earlier_versions):
            raise StorageError(
                f"{source}: format_version={version} is not supported (expected "
                f"{supported_version}); upgrade cerise"
            )
        return msgspec.json.decode(content, type=document_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise StorageError(f"{source}: {error}; replace it with an intact copy") from None


def prepare_database(
    connection: "sqlite3.Connection", source: object, schema: str, supported_version: int
) -> None:
    """Make commits durable, and run `schema` on a new database. `schema` sets `user_version`."""
    # A commit deletes the rollback journal, and only EXTRA syncs that deletion.
    connection.execute("PRAGMA synchronous = EXTRA")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.executescript(schema)
    elif version != supported_version:
        raise StorageError(f"{source}: format version {version} is unknown; upgrade cerise")
