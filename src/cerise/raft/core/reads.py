"""ReadIndex: reads wait until a majority has confirmed the leader after they arrived."""

from collections import deque
from collections.abc import Callable

from cerise.raft.core.leader import Leader

# A read's callback, and its argument: whether the applied state is current.
ReadResult = tuple[Callable[[bool], None], bool]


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

    def fail_reads(self) -> list[ReadResult]:
        return [(self.pending.popleft()[2], False) for _ in range(len(self.pending))]

    def serve_reads(self, leader: Leader, applied_index: int) -> list[ReadResult]:
        """Remove and return the confirmed reads, and have the others confirmed."""
        results = []
        confirmed_sequence = leader.get_confirmed_read_sequence()
        while self.pending:
            read_sequence, commit_index, callback = self.pending[0]
            if read_sequence > confirmed_sequence or commit_index > applied_index:
                break
            self.pending.popleft()
            results.append((callback, True))
        self.request_confirmation(leader)
        return results

    def request_confirmation(self, leader: Leader) -> None:
        """One confirmation round is in flight at a time, and serves all reads that precede it."""
        if self.pending and (
            self.pending[-1][0] > leader.read_sequence == leader.get_confirmed_read_sequence()
        ):
            leader.request_confirmation()
