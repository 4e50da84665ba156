"""Keeps the backlog of an unreachable peer in files, so that outbox rings stay small."""

from dataclasses import dataclass

import numpy as np

from cerise.protocol.records import Records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.store.kernels.pages import create_columns, encode_pages
from cerise.reservations.store.kernels.zones import Zone
from cerise.reservations.store.sealed_file import FileWriter, Group, SealedFile, UnreadableFileError

_DTYPES = (MESSAGE_DTYPE, np.dtype([("running_hash", "<u8")]))
_COLUMNS = [create_columns(dtype, {"id_high": 16}) for dtype in _DTYPES]


@dataclass(eq=False)
class OutboxSegment:
    """Consecutive messages that have left their ring. Its file has two groups, as `content` has."""

    first_sequence: int
    end_sequence: int
    # The messages and the running hash after each, while they are in memory.
    content: tuple[Records, ...] | None = None
    file: SealedFile | None = None
    is_loading: bool = False
    is_obsolete: bool = False

    def write_file(self, writer: FileWriter) -> SealedFile:
        """Return the segment's file, which the first call writes. Blocks."""
        if self.file is None:
            groups = (
                Group(Zone(), len(records), (encode_pages(records.view(np.int64), columns),))
                for records, columns in zip(self.content or (), _COLUMNS, strict=True)
            )
            writer.write_file("outbox", groups, timestamp=0)
            self.file = writer.files[-1]
        return self.file

    def start_loading(self, host: ReplicaHost) -> None:
        file = self.file
        if self.content is not None or self.is_loading or file is None:
            return

        def read_content() -> tuple[Records, ...] | None:
            try:
                return tuple(map(file.read_group, range(2), _DTYPES, _COLUMNS))
            except UnreadableFileError:
                return None

        def finish_loading(content: tuple[Records, ...] | None) -> None:
            self.content, self.is_loading = content, False
            if content is None and not self.is_obsolete:
                file.discard_corrupt()

        self.is_loading = True
        host.run_job("rows", read_content, finish_loading)
