"""Commands that come from scans of the store: curtailments, recounts and resends.

They are released a few hundred at a time, so that prepares never queue behind them.
"""

from collections import deque
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import LineChange
from cerise.protocol.records import (
    Records,
    copy_prefixes,
    view_bytes,
)
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.changed_rows import create_page_reader, create_totals_search
from cerise.reservations.leader.curtailment_scheduler import RESCAN_SECONDS, CurtailmentScheduler
from cerise.reservations.leader.declarations import AttestationRerun
from cerise.reservations.leader.recounts import Recounts
from cerise.reservations.leader.stages.commands import MAX_SCAN_KEY_COUNT
from cerise.reservations.records import (
    FIRST_WITNESS_CODE,
    KEY_DTYPE,
    NO_WITNESS_CODE,
    TOTAL_MESSAGE_DTYPE,
    WITNESSED_ROW_DTYPE,
    mark_users,
)
from cerise.reservations.recovery.watermarks import AWAITED_TIMESTAMP
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY, Key, run_file_job
from cerise.reservations.store.totals import convert_totals, resolve_imports
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, REFUSED_MASK, Selection

_KEYS_PER_COMMAND = MAX_SCAN_KEY_COUNT


def create_commands(
    kind: Kind, region: int, rows: Records, epochs: tuple[int, int] | None = None
) -> list[LeaderCommand]:
    keys = copy_prefixes(rows, KEY_DTYPE)
    return [
        LeaderCommand(
            int(kind), region, view_bytes(keys[start : start + _KEYS_PER_COMMAND]), epochs
        )
        for start in range(0, len(keys), _KEYS_PER_COMMAND)
    ]


def _list_resent_keys(rows: Records) -> Records:
    """Return the keys of `rows`, repeating a later replaced shift before its replacement."""
    has_later_replaced = (rows["replaced_id_high"] > rows["id_high"]) | (
        (rows["replaced_id_high"] == rows["id_high"]) & (rows["replaced_id_low"] > rows["id_low"])
    )
    indexes = np.flatnonzero(has_later_replaced)
    keys = copy_prefixes(rows.repeat(1 + has_later_replaced), KEY_DTYPE)
    for name in ("id_high", "id_low"):
        keys[name][indexes + np.arange(len(indexes))] = rows[f"replaced_{name}"][indexes]
    return keys


def mark_witnessed_rows(rows: Records, source: int, witness: int) -> Records:
    """Return which of contiguous `rows` a recovered `witness` must get again."""
    has_witness = rows.view(WITNESSED_ROW_DTYPE)["witness_code"] == FIRST_WITNESS_CODE + witness
    return np.asarray(has_witness & (rows["source"] == source))


def _mark_protected_refusals(rows: Records) -> Records:
    """Return which of contiguous REFUSED `rows` a recovered participant must store again.

    A rebuild cannot tell which refusals were protected, so those that it restored all count.
    """
    is_protected = rows.view(WITNESSED_ROW_DTYPE)["witness_code"] >= NO_WITNESS_CODE
    is_restored = rows["termination_offset_ms"] != 0
    return np.asarray(is_protected | is_restored | (rows["reason"] == Reason.TIMEOUT))


class BackgroundScans:
    """Runs one scan after a recovery at a time, whose commands alternate with curtailments."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._commands: deque[LeaderCommand] = deque()
        self._is_scanning = False
        self._next_scan_seconds = 0.0
        # By peer, the stream's epochs and where its resend continues: at the key of a shift, then
        # at the interval of a total, or nowhere once it is complete.
        self._resend_positions: dict[int, tuple[tuple[int, int], Key | int | None]] = {}
        # The latest recovery after which this leader has repeated the recorded attestations.
        self._attested_epoch = 0
        self._rerun: AttestationRerun | None = None
        self._is_attesting = False
        self._curtailments = CurtailmentScheduler(machine, host)
        self._is_curtailment_turn = False
        self._recounts = Recounts(machine, host)
        # Where the scan for shifts without a booking continues, or None once it is complete.
        self._routeless_scan_key: Key | None = MIN_KEY

    def get_due_seconds(self) -> float:
        """Return the time from which `take_command` must be called at each tick."""
        is_busy = self._commands or self._is_scanning or self._recounts.is_busy
        if is_busy or self._machine.get_register("resending_mask"):
            return 0.0
        return min(self._next_scan_seconds, self._curtailments.get_due_seconds())

    def return_curtailment(self, command: LeaderCommand) -> None:
        self._curtailments.return_command(command)

    def take_command(
        self, now: float, unapplied_changes: Sequence[LineChange] = ()
    ) -> LeaderCommand | None:
        """Return this tick's command, if there is one."""
        machine, curtailments = self._machine, self._curtailments
        if recount_command := self._recounts.take_command(now):
            return recount_command
        is_rebuilding = machine.get_register("rebuilding_mask") != 0
        has_commands = bool(self._commands)
        if not (has_commands or self._is_scanning):
            self._is_attesting = False
            if not self._start_resend() and now >= self._next_scan_seconds:
                self._next_scan_seconds = now + RESCAN_SECONDS
                if self._is_attestation_due() and not is_rebuilding:
                    self._rerun_attestations(machine.streams.get_own_epoch())
                if not self._is_scanning:
                    self._start_routeless_scan()
        if is_rebuilding or self._is_attesting or self._is_attestation_due():
            # The attested shifts would count toward the excess.
            curtailments.discard_scans(now)
        else:
            curtailments.handle_tick(now)
        self._is_curtailment_turn = not (has_commands and self._is_curtailment_turn)
        command = (
            curtailments.take_command(unapplied_changes) if self._is_curtailment_turn else None
        )
        return command or (self._commands.popleft() if has_commands else None)

    def _start_scan(self, scan: Callable[[], list[LeaderCommand]]) -> None:
        def finish_scan(commands: list[LeaderCommand] | None) -> None:
            self._commands += commands or ()
            self._is_scanning = False

        self._is_scanning = True
        self._host.run_job("leader", lambda: run_file_job(scan), finish_scan)

    def _is_attestation_due(self) -> bool:
        epoch = self._machine.streams.get_own_epoch()
        return self._attested_epoch < epoch and self._machine.lines.is_replicated

    def _rerun_attestations(self, epoch: int) -> None:
        """Scan the next pages."""
        if self._rerun is None or self._rerun.epoch != epoch:
            self._rerun = AttestationRerun(self._machine)
        if (rerun := self._rerun).is_finished:
            self._attested_epoch = epoch
            return
        find_shifts = rerun.create_step()

        def scan() -> list[LeaderCommand]:
            shifts, commands = find_shifts(), []
            for source in np.unique(shifts["source"]).tolist():
                keys = shifts.compress(shifts["source"] == source)
                commands += create_commands(Kind.ATTEST, source, keys)
            if rerun.is_finished:
                self._attested_epoch = epoch
            else:
                self._next_scan_seconds = 0.0
            return commands

        self._is_attesting = True
        self._start_scan(scan)

    def _start_routeless_scan(self) -> None:
        """Scan the next page for shifts that a rebuild before version 5 left without a booking."""
        machine, start_key = self._machine, self._routeless_scan_key
        has_recovered = machine.streams.get_own_epoch() > 0
        if start_key is None or not has_recovered:
            return
        status_mask, region = 1 << Status.CANCELLING | 1 << Status.REVOKED, machine.region
        # Without floors, because a row without a window is below them while its shift is retained.
        view = machine.store.create_view(
            Selection(source=region, status_mask=status_mask, end_interval=1)
        )

        def scan() -> list[LeaderCommand]:
            rows, self._routeless_scan_key = view.read_page(start_key)
            return create_commands(Kind.REQUEST_BOOKING, region, rows)

        self._start_scan(scan)

    def _start_resend(self) -> bool:
        """Scan the next page for a peer that awaits this region's records, if one does."""
        machine = self._machine
        if machine.recovery.unverifiable_mask:
            return False
        resending_mask = machine.get_register("resending_mask")
        for peer in range(resending_mask.bit_length()):
            epochs = machine.streams.get_epochs(peer)
            known_epochs, key = self._resend_positions.get(peer) or self._get_logged_position(peer)
            if known_epochs != epochs:
                key = MIN_KEY
            timestamp = self._get_resend_timestamp(peer)
            if resending_mask >> peer & 1 and key is not None and timestamp is not None:
                if isinstance(key, int):
                    self._resend_totals(peer, epochs, key, timestamp)
                else:
                    self._resend_page(peer, epochs, key, timestamp)
                return True
        return False

    def _get_resend_timestamp(self, peer: int) -> int | None:
        """Return the timestamp up to which `peer` has the rows, or None until it has told."""
        timestamp: int = self._machine.registers["resend_timestamps"].item(peer)
        if timestamp != AWAITED_TIMESTAMP:
            return timestamp
        # A peer whose stream restarted in cluster version 5 sends no request.
        return 0 if self._machine.streams.get_positions(peer)[2] > 0 else None

    def _get_logged_position(self, peer: int) -> tuple[tuple[int, int] | None, Key | None]:
        """Return the epochs and the page of the last resend to `peer` by an earlier leader."""
        command = self._machine.last_resends.get(peer)
        return (command.epochs, command.page_key) if command else (None, None)

    def _resend_page(
        self, peer: int, epochs: tuple[int, int], start_key: Key, timestamp: int
    ) -> None:
        machine = self._machine
        # Only a region that has had a forced recovery can lack its own refusals.
        status_mask = ANY if epochs[0] > 0 else ~REFUSED_MASK
        selection = machine.select_retained()._replace(status_mask=status_mask)
        read_page = create_page_reader(machine, selection, timestamp)
        region = machine.region
        directions = [
            index for index, item in enumerate(machine.configuration.directions) if item[1] == peer
        ]

        def scan() -> list[LeaderCommand]:
            rows, next_key = read_page(start_key)
            self._resend_positions[peer] = (epochs, next_key or 0)
            is_own = (rows["status"] != Status.REFUSED) | _mark_protected_refusals(rows)
            is_own &= rows["source"] == region
            is_own &= mark_users(rows, directions)
            commands = []
            for kind, is_resent in (
                (Kind.RESEND_AS_SOURCE, is_own | mark_witnessed_rows(rows, region, peer)),
                (Kind.RESEND_AS_PARTICIPANT, rows["source"] == peer),
            ):
                keys = _list_resent_keys(rows[is_resent])
                commands += create_commands(kind, peer, keys, epochs)
            return [replace(command, page_key=start_key) for command in commands]

        self._start_scan(scan)

    def _resend_totals(
        self, peer: int, epochs: tuple[int, int], start_interval: int, timestamp: int
    ) -> None:
        machine = self._machine
        find_first_interval = create_totals_search(machine, timestamp if start_interval == 0 else 0)
        final_commands = create_commands(Kind.FINISH_RESEND, peer, np.zeros(1, KEY_DTYPE), epochs)
        # Only a region that has had a forced recovery can lack totals.
        lost_end_interval = machine.get_register("current_interval") if epochs[0] > 0 else 0
        # Any participant can lack a termination, and forget its shift before this resend arrives.
        sends_own_totals = machine.get_register("unverified_timestamp") == 0
        end_interval = MAX_INTEGER if sends_own_totals else lost_end_interval
        view = machine.store.create_totals_view(
            Selection(start_interval=start_interval, end_interval=end_interval)
        )
        region, floor_interval = machine.region, machine.get_register("retention_floor_interval")
        directions = [
            index for index, item in enumerate(machine.configuration.directions) if peer in item[:2]
        ]

        def scan() -> list[LeaderCommand]:
            if (first_interval := find_first_interval()) != 0:
                self._resend_positions[peer] = (epochs, first_interval)
                return final_commands if first_interval is None else []
            totals, next_interval = next(view.iterate_ranges())
            self._resend_positions[peer] = (epochs, next_interval)
            is_sent = (totals["interval"] < lost_end_interval) | (totals["source"] == region)
            shared = totals.compress(is_sent & mark_users(totals, directions))
            messages = convert_totals(resolve_imports(shared), TOTAL_MESSAGE_DTYPE)
            messages["kind"] = Kind.TOTAL
            messages["has_rows"] = messages["interval"] + 1 >= floor_interval
            parts = np.split(messages, range(0, len(messages), _KEYS_PER_COMMAND))[1:]
            commands = [
                LeaderCommand(int(Kind.RESEND_TOTALS), peer, view_bytes(part), epochs)
                for part in parts
            ]
            return commands + final_commands if next_interval is None else commands

        self._start_scan(scan)
