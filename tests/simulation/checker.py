"""Raft's safety properties, checked for every group whatever its application."""

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING

from cerise.native.stages import is_stage_bound
from cerise.raft.core.messages import OLD_MEMBER_COUNT_SLOT
from cerise.raft.core.registers import APPLY_STAGE
from cerise.raft.interface import Application, Entry, Snapshot
from tests.simulation.events import InvariantError

if TYPE_CHECKING:
    from tests.simulation.node import SimulatedNode


class SafetyChecker:
    """Compares what the members of one group elect and apply."""

    def __init__(self, nodes: Sequence["SimulatedNode"]) -> None:
        self._nodes = nodes
        # Every entry that any member has applied; `entries[i]` has log index i + 1.
        self.entries: list[Entry] = []
        # By (epoch, term): the leader's slot and incarnation ID.
        self.leaders: dict[tuple[int, int], tuple[int, int]] = {}
        self.counts: Counter[str] = Counter()
        # How far log time may be ahead. Only wrong clocks that are within a tolerance raise it.
        self.max_time_error_ms = 0
        # The term of the member that first applied the last entry.
        self._commit_term = 0
        # From the start of a growth until its end is committed.
        self.old_member_count: int | None = None
        self._has_seen_growth_end = False
        # A promoted standby, its term, and the last entry that it may commit alone.
        self._sole_voter: tuple[SimulatedNode, int, int] | None = None

    def begin_growth(self) -> None:
        self.old_member_count, self._has_seen_growth_end = len(self._nodes), False

    def check_leader(self, node: "SimulatedNode") -> None:
        state = node.raft.state
        self._has_seen_growth_end |= state.log.is_admitted(OLD_MEMBER_COUNT_SLOT, len(self._nodes))
        term = state.hard_state.term
        key = state.hard_state.epoch, term
        if state.is_sole_voter:
            self._sole_voter = node, term, state.log.last_index
        if key in self.leaders:
            if self.leaders[key] != (node.slot, state.incarnation_id):
                raise InvariantError(f"{node.name} is the second leader of term {term}")
            return
        self.leaders[key] = node.slot, state.incarnation_id
        founder_count = sum(
            admission.is_unanimous and admission.log_index == node.raft.core.leader.first_index
            for admission in state.log.admission_by_slot.values()
        )
        self.counts["recoveries_without_every_member"] += 0 < founder_count < len(self._nodes)
        if self.entries and term > self._commit_term:
            last = self.entries[-1]
            if last.log_index > state.log.base.log_index and (
                state.log.get_term(last.log_index) != last.term
            ):
                raise InvariantError(f"leader {node.name} lacks committed entry {last.log_index}")

    def check_entry(self, node: "SimulatedNode", entry: Entry) -> None:
        if entry.log_index <= len(self.entries):
            expected = self.entries[entry.log_index - 1]
            if entry != expected:
                raise InvariantError(
                    f"{node.name} applies another entry {entry.log_index} than its peers: "
                    f"term {entry.term} against {expected.term}"
                )
            return
        key = entry.log_index, entry.term
        is_sole = self._is_synced_by_sole_voter(entry)
        for members in [] if is_sole else self._list_configurations(node, entry.log_index):
            if 2 * sum(key in other.disk.synced_entries for other in members) <= len(members):
                raise InvariantError(
                    f"entry {entry.log_index} is applied before a majority synced it"
                )
        if self.entries and entry.time_ms < self.entries[-1].time_ms:
            raise InvariantError(f"log time decreases at entry {entry.log_index}")
        if entry.time_ms > node.simulation.get_true_time_ms() + self.max_time_error_ms:
            raise InvariantError(f"entry {entry.log_index} is ahead of the true time")
        self.entries.append(entry)
        self._commit_term = max(self._commit_term, node.raft.state.hard_state.term)

    def _is_synced_by_sole_voter(self, entry: Entry) -> bool:
        if self._sole_voter is None:
            return False
        standby, term, last_index = self._sole_voter
        is_synced = (entry.log_index, term) in standby.disk.synced_entries
        return is_synced and entry.term == term and entry.log_index <= last_index

    def _list_configurations(
        self, node: "SimulatedNode", log_index: int
    ) -> list[Sequence["SimulatedNode"]]:
        """Return the sets of members of which a majority must have the entry."""
        if self.old_member_count is None:
            return [self._nodes]
        old_members, log = self._nodes[: self.old_member_count], node.raft.state.log
        member_count, old_count = log.count_members(log_index)
        if old_count == len(self._nodes):
            self.old_member_count = None
        if member_count < len(self._nodes):
            return [old_members]
        # A leader stops counting the old members apart once it has appended the growth's end.
        return [self._nodes] if self._has_seen_growth_end else [self._nodes, old_members]

    def discard_entries_after(self, log_index: int) -> None:
        """Accept the loss that a forced recovery announces."""
        del self.entries[log_index:]
        self._commit_term, self._sole_voter = 0, None


class CheckedApplication:
    """Passes a member's calls to its application after checking them."""

    def __init__(
        self, node: "SimulatedNode", checker: SafetyChecker, application: Application
    ) -> None:
        self._node = node
        self._checker = checker
        self._application = application
        self._applied_index = 0

    def take_proposal(self) -> bytes | None:
        if not self._node.raft.is_leader:
            raise InvariantError(f"{self._node.name} takes a proposal but does not lead")
        return self._application.take_proposal()

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        self.check_stage_entries(entries[0].log_index - 1)
        self._check_entries(entries)
        self._application.apply_entries(entries)

    def deliver_entry(self, entry: Entry) -> None:
        self.check_stage_entries(entry.log_index)
        self._application.deliver_entry(entry)

    def check_stage_entries(self, last_index: int) -> None:
        """Check the entries that an `apply` stage has applied in this step, up to `last_index`."""
        state, first_index = self._node.raft.state, self._applied_index + 1
        if (
            state.step.is_applying
            and first_index <= last_index
            and is_stage_bound(state.arrays.stages, APPLY_STAGE)
        ):
            records = state.log.read_records(first_index, last_index)
            self._check_entries(
                [
                    Entry(log_index, record.term, record.time_ms, record.payload)
                    for log_index, record in enumerate(records, first_index)
                ]
            )

    def _check_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self._applied_index += 1
            if entry.log_index != self._applied_index:
                raise InvariantError(
                    f"{self._node.name} applies {entry.log_index}, expected {self._applied_index}"
                )
            self._checker.check_entry(self._node, entry)

    def handle_leadership_change(self) -> None:
        self._application.handle_leadership_change()

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        missing_names = set(snapshot.file_names) - set(self._node.files)
        if missing_names:
            raise InvariantError(f"{self._node.name} restores without files {missing_names}")
        if snapshot.log_index < self._applied_index:
            raise InvariantError(f"{self._node.name} restores a snapshot older than its state")
        self._application.restore_snapshot(snapshot)
        self._applied_index = snapshot.log_index
