"""Canonical safetensors headers for the two model files.

Key holders sign a model's exact bytes, so the header is written here and not by the safetensors
library, whose tensor order and padding may differ between releases. That library reads the files.
"""

import math
import struct
from collections.abc import Callable, Iterator

import msgspec

from cerise.errors import InputError, StorageError
from cerise.learning.model.layout import ModelLayout
from cerise.learning.model.version1 import Version1Layout

FORMAT_VERSION = 2
_LAYOUT_TYPE_BY_VERSION = {"1": Version1Layout, str(FORMAT_VERSION): ModelLayout}
_LENGTH = struct.Struct("<Q")
_MAX_HEADER_BYTES = 65_536
_ITEM_SIZES = {"I64": 8, "F64": 8, "F32": 4, "I8": 1}

TensorLister = Callable[[ModelLayout], Iterator[tuple[str, str, tuple[int, ...]]]]
"""Yields each tensor's name, safetensors type and shape, in file order."""


class _Metadata(msgspec.Struct):
    format: str
    format_version: str
    hidden_width: str = ""


class _Header(msgspec.Struct):
    metadata: _Metadata = msgspec.field(name="__metadata__")


class TensorFormat:
    """A safetensors file whose header follows from the model's layout alone."""

    def __init__(self, name: str, list_tensors: TensorLister) -> None:
        self._name = name
        self._list_tensors = list_tensors

    def encode_header(self, layout: ModelLayout) -> tuple[bytes, int]:
        """Return the bytes before the tensor data, and the size of the whole file."""
        version = 1 if isinstance(layout, Version1Layout) else FORMAT_VERSION
        metadata = _Metadata(self._name, str(version), str(layout.hidden_width))
        document: dict[str, object] = {"__metadata__": metadata}
        offset = 0
        for name, dtype, shape in self._list_tensors(layout):
            end = offset + _ITEM_SIZES[dtype] * math.prod(shape)
            document[name] = {"dtype": dtype, "shape": shape, "data_offsets": (offset, end)}
            offset = end
        text = msgspec.json.encode(document)
        text += b" " * (-len(text) % 8)
        return _LENGTH.pack(len(text)) + text, _LENGTH.size + len(text) + offset

    def decode_header(self, data: bytes | memoryview) -> tuple[ModelLayout, int]:
        """Validate the file `data`, and return its layout and the offset of its tensor data."""
        try:
            length = min(_LENGTH.unpack_from(data)[0], _MAX_HEADER_BYTES)
            text = data[_LENGTH.size : _LENGTH.size + length]
            metadata = msgspec.json.decode(text, type=_Header).metadata
            layout_type = _LAYOUT_TYPE_BY_VERSION.get(metadata.format_version)
            if metadata.format != self._name or layout_type is None:
                raise StorageError(
                    f"format={metadata.format!r} version {metadata.format_version!r} is not "
                    f"supported here; this release reads {self._name!r} version {FORMAT_VERSION}"
                )
            layout = layout_type(int(metadata.hidden_width))
        except (struct.error, msgspec.DecodeError, InputError, ValueError) as error:
            raise StorageError(f"the data is not a {self._name} file: {error}") from None
        header, size = self.encode_header(layout)
        if len(data) != size or data[: len(header)] != header:
            raise StorageError(
                f"the {self._name} file is damaged: it has {len(data)} bytes; expected {size} "
                "with a canonical header"
            )
        return layout, len(header)
