"""ReadIndex: reads wait until a majority has confirmed the leader after they arrived."""

from collections import deque
from collections.abc import Callable

from cerise.raft.core.leader import Leader


class ReadQueue:
    """The owner must fail the pending reads whenever leadership changes."""

    def __init__(self) -> None:
        # (read sequence, commit index, callback) of each read, oldest first.
        self.pending: deque[tuple[int, int, Callable[[bool], None]]] = deque()

    def add_read(
        self, leader: Leader | None, commit_index: int, callback: Callable[[bool], None]
    ) -> None:
        read_sequence = leader.read_sequence + 1 if leader is not None else 0
        self.pending.append((read_sequence, commit_index, callback))

    def fail_reads(self, read_count: int) -> None:
        """Call back the oldest `read_count` reads with False."""
        for _ in range(read_count):
            self.pending.popleft()[2](False)

    def serve_reads(self, leader: Leader, applied_index: int) -> None:
        """Call back the confirmed reads with True, and have the others confirmed."""
        confirmed_sequence = leader.get_confirmed_read_sequence()
        while self.pending:
            read_sequence, commit_index, callback = self.pending[0]
            if read_sequence > confirmed_sequence or commit_index > applied_index:
                break
            self.pending.popleft()
            callback(True)
        # One confirmation round is in flight at a time, and serves all reads that precede it.
        if self.pending and self.pending[-1][0] > leader.read_sequence == confirmed_sequence:
            leader.read_sequence += 1
