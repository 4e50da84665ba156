"""Reads JSON documents that state their format version."""

from typing import TypeVar

import msgspec

from cerise.errors import StorageError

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
