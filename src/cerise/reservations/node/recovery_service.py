"""A replica's part in `cerise region recover`: its calls, and its entry into a new epoch."""

import asyncio
import secrets

import msgspec

from cerise.config.alliance import Alliance, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError, UnavailableError
from cerise.protocol.records import Records
from cerise.raft.core.follower import ForkedLogError
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.directory import MemberDirectory
from cerise.reservations.node import log_copies
from cerise.reservations.node.log_copies import is_founder_disk
from cerise.reservations.node.replica import Replica
from cerise.reservations.node.standby_log import describe_standby_log, find_commit_index
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import install_latest_manifest

RECOVERY_CALL_METHOD = 4
# The sender of the manifest gets its reply first.
_RESTART_DELAY_SECONDS = 0.1
_ACTION_POLL_SECONDS = 1.0
_BLOCK_SHIFT_COUNT = 1024


class InspectDisk(msgspec.Struct, tag=True, frozen=True):
    """Returns a DiskReport."""


class VerifyCopy(msgspec.Struct, tag=True, frozen=True):
    """Returns a LogCopy."""

    name: str


class FreezeCopy(msgspec.Struct, tag=True, frozen=True):
    """Returns a FrozenCopy."""

    name: str | None


class InspectStandby(msgspec.Struct, tag=True, frozen=True):
    """Returns a FrozenCopy: the ID of the standby's process, and what it has committed."""


class ListAcceptedShifts(msgspec.Struct, tag=True, frozen=True):
    """Returns the undecided shifts that the latest recovery accepted, as AcceptedShift."""


class AcceptedShift(msgspec.Struct, frozen=True, array_like=True):
    id_high: int
    id_low: int
    site_key: int
    destination: int
    power_kw: int
    start_interval: int
    interval_count: int


DiskCall = InspectDisk | VerifyCopy | FreezeCopy
RecoveryCall = DiskCall | InspectStandby | ListAcceptedShifts


def serve_disk_call(directory: NodeDirectory, call: DiskCall) -> bytes:
    """Return the encoded result of `call`. It blocks."""
    result: msgspec.Struct
    if isinstance(call, VerifyCopy):
        result = log_copies.verify_copy(directory, call.name)
    elif isinstance(call, FreezeCopy):
        result = log_copies.freeze_copy(directory, call.name)
    else:
        result = log_copies.inspect_disk(directory)
    return msgspec.msgpack.encode(result)


def enter_manifest_epoch(context: NodeContext) -> None:
    """Apply the region's latest recovery to the disk. Call it before the log is loaded."""
    recoveries = context.alliance.list_recoveries(context.node.region_index)
    # A standby that has restarted before its promotion keeps its log for the next one.
    if recoveries and not (context.node.is_standby and recoveries[-1].is_promotion):
        log_copies.enter_epoch(context.directory, recoveries[-1])


class RecoveryService:
    """Restarts the process, or promotes a standby, once the manifest has replaced its group."""

    def __init__(self, context: NodeContext, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._founder_id = secrets.token_hex(8)
        context.add_administrator_handler(RECOVERY_CALL_METHOD, self._handle_call)
        context.is_sole_voter = lambda: replica.raft.state.is_sole_voter
        context.is_disk_established = self._is_disk_established
        context.on_alliance_change(self._follow_recovery)
        # Loading a corrupt log can lose its epoch.
        self._follow_recovery(context.alliance)

    async def log_actions(self) -> None:
        """Until cancelled, log what the status asks of an administrator."""
        previous_action = logged_action = None
        while True:
            await asyncio.sleep(_ACTION_POLL_SECONDS)
            action = self._context.get_role_status().get("action")
            # An ordinary start shows an action for a moment.
            if action == previous_action != logged_action:
                logged_action = action
                if action:
                    self._context.logger.warning("action_required", action=action)
            previous_action = action

    async def restart_if_replaced(self, error: StorageError) -> None:
        """Call it when Raft has stopped, as it does on a message of a later epoch."""
        context = self._context
        await install_latest_manifest(context)
        is_replaced = self._is_replaced(load_alliance(context.directory.path))
        if context.node.is_standby and (is_replaced or isinstance(error, ForkedLogError)):
            log = MemberDirectory(context.directory.raft_directory)
            path = log_copies.set_log_aside(log, self._replica.raft.epoch)
            context.logger.warning("log_set_aside", reason=str(error), previous_log=str(path))
            context.restart_process()
        elif is_replaced:
            context.restart_process()

    def _is_replaced(self, alliance: Alliance) -> bool:
        return self._replica.raft.epoch < alliance.get_region_epoch(self._context.node.region_index)

    def _is_disk_established(self) -> bool:
        is_established = self._replica.raft.state.hard_state.disk_state is DiskState.ESTABLISHED
        return is_established and not self._is_replaced(self._context.alliance)

    def _follow_recovery(self, alliance: Alliance) -> None:
        context, raft = self._context, self._replica.raft
        if not (recoveries := alliance.list_recoveries(context.node.region_index)):
            return
        recovery = recoveries[-1]
        # An empty log adopts the epoch from any message, but only a start founds the group.
        if not (self._is_replaced(alliance) or is_founder_disk(context.directory, recovery)):
            return
        if not (context.node.is_standby and recovery.is_promotion):
            context.logger.warning("group_replaced", epoch=raft.epoch)
            asyncio.get_running_loop().call_later(_RESTART_DELAY_SECONDS, context.restart_process)
        elif recovery.founder_id == self._founder_id:
            context.logger.warning("standby_promoted", epoch=recovery.epoch)
            raft.promote_standby(recovery.epoch, find_commit_index(raft))

    async def _handle_call(self, request: bytes) -> bytes:
        try:
            call: RecoveryCall = msgspec.msgpack.decode(request, type=RecoveryCall)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid recovery call: {error}") from None
        if isinstance(call, InspectStandby):
            copy = describe_standby_log(self._replica)
            return msgspec.msgpack.encode(log_copies.FrozenCopy(self._founder_id, copy))
        if not isinstance(call, ListAcceptedShifts):
            return await asyncio.to_thread(serve_disk_call, self._context.directory, call)
        machine = self._replica.machine
        is_rebuilt = machine.streams.get_own_epoch() == self._replica.raft.epoch
        if not is_rebuilt or machine.get_register("rebuilding_mask") != 0:
            raise UnavailableError("the region is still being rebuilt; repeat the call")
        return await asyncio.to_thread(_encode_shifts, machine.recovery.accepted_shifts)


def _encode_shifts(shifts: Records) -> bytes:
    # A conversion holds the GIL.
    table, starts = (
        shifts[list(AcceptedShift.__struct_fields__)],
        range(0, len(shifts), _BLOCK_SHIFT_COUNT),
    )
    blocks = (table[start : start + _BLOCK_SHIFT_COUNT].tolist() for start in starts)
    return msgspec.msgpack.encode([each for block in blocks for each in block])
