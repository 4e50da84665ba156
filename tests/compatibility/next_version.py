"""Builds a next release to upgrade to: a copy of the source with a later cluster version.

    python -m tests.compatibility.next_version OUTPUT_DIRECTORY

It follows docs/development.md. The new version changes three formats, none of which this
release can read, and one rule:

- a request in a log entry grows from 64 to 72 bytes;
- a stream frame has a `log_version` that this release refuses;
- a snapshot stores the open rows in reverse byte order;
- an operator's share of a line is at most `MAX_OPERATOR_PERCENT`.

No module that a kernel imports changes, so the copy reuses the compiled kernels.
"""

import shutil
import sys
from pathlib import Path

import cerise
from cerise.config.cluster_version import MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION
from cerise.kernel_cache import _list_cache_directories

NEXT_VERSION = MAX_CLUSTER_VERSION + 1
NEXT_RELEASE = f"{cerise.__version__}+next"
MAX_OPERATOR_PERCENT = 75

_RESIZE_RECORDS = """
def resize_records(data, old_size, new_size):
    import numpy as np

    records = np.frombuffer(data, np.uint8).reshape(-1, old_size)
    resized = np.zeros((len(records), new_size), np.uint8)
    resized[:, : min(old_size, new_size)] = records[:, :new_size]
    return memoryview(resized.tobytes())

"""
_ENCODE_ENTRY = """
def encode_next_entry(batch):
    from cerise.reservations.state.packing import pack_records

    if batch.requests:
        size = REQUEST_DTYPE.itemsize
        requests = resize_records(batch.requests, size, size + 8)
        return encode_message(replace(batch, requests=requests))
    return encode_message(_convert_records(batch, pack_records))

"""
_DECODE_BATCH = "\n    if batch.format_version >= FIRST_CLUSTER_VERSION:"
_DECODE_REQUESTS = f"""
    if batch.format_version == {NEXT_VERSION} and batch.requests:
        size = REQUEST_DTYPE.itemsize
        return replace(batch, requests=resize_records(batch.requests, size + 8, size))"""
_RETURN_ENTRY = "\n    return entry[: writer.get_entry_size(entry)].tobytes()"
_RETURN_NEXT_ENTRY = f"""
    if entry.item(1) >= {NEXT_VERSION}:
        return legacy.encode_next_entry(_decode_entry(entry[: writer.get_entry_size(entry)]))"""
_SHARE_RULE = f"""
        if batch.format_version >= {NEXT_VERSION}:
            percent = min(self.configuration.sharing.operator_percent, {MAX_OPERATOR_PERCENT})
            self._set_register("operator_share_percent", percent)
        self.advance_time(time_ms)
"""
_DECODE_ROWS = f"""
    image = msgspec.msgpack.decode(data, type=Image)
    if image.format_version >= {NEXT_VERSION}:
        image = msgspec.structs.replace(image, open_rows=image.open_rows[::-1])
    return image
"""
_ENCODE_ROWS = f"""
    if image.format_version >= {NEXT_VERSION}:
        image = msgspec.structs.replace(image, open_rows=image.open_rows[::-1])
    compressor = zlib.compressobj("""

# File -> the text that must occur in it exactly once -> its replacement.
PATCHES = {
    "__init__.py": {cerise.__version__: NEXT_RELEASE},
    "config/cluster_version.py": {
        f"MAX_CLUSTER_VERSION = {MAX_CLUSTER_VERSION}": f"MAX_CLUSTER_VERSION = {NEXT_VERSION}",
        f"MIN_CLUSTER_VERSION = {MIN_CLUSTER_VERSION}": (
            f"MIN_CLUSTER_VERSION = {MAX_CLUSTER_VERSION}"
        ),
    },
    "reservations/legacy/entries.py": {
        "\ndef decode_entry(": _RESIZE_RECORDS + _ENCODE_ENTRY + "\ndef decode_entry(",
        _DECODE_BATCH: _DECODE_REQUESTS + _DECODE_BATCH,
    },
    # The entries that Python proposes have that MessagePack format again.
    "reservations/state/entry_codec.py": {
        _RETURN_ENTRY: _RETURN_NEXT_ENTRY + _RETURN_ENTRY,
    },
    "reservations/state/snapshots.py": {
        "\n    compressor = zlib.compressobj(": _ENCODE_ROWS,
        "\n    return msgspec.msgpack.decode(data, type=Image)\n": _DECODE_ROWS,
    },
    "reservations/state/state_machine.py": {
        "\n        self.advance_time(time_ms)\n": _SHARE_RULE,
    },
}


def build_next_version(output_directory: Path) -> None:
    """Write the next release to `output_directory`/src, with the kernels that are compiled now."""
    package = output_directory / "src" / "cerise"
    shutil.copytree(
        Path(cerise.__file__).parent, package, ignore=shutil.ignore_patterns("__pycache__")
    )
    (package / "__pycache__").mkdir()
    for cache_directory in _list_cache_directories():
        for path in cache_directory.glob("*.kernel"):
            shutil.copy(path, package / "__pycache__")
    for name, replacements in PATCHES.items():
        source = (package / name).read_text()
        for old, new in replacements.items():
            assert source.count(old) == 1, f"{name} must contain {old!r} once; update PATCHES"
            source = source.replace(old, new)
        (package / name).write_text(source)


if __name__ == "__main__":
    build_next_version(Path(sys.argv[1]))
