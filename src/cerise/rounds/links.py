"""Connections to the aggregators, and finding their leader."""

import asyncio
import ssl
from collections.abc import Callable
from typing import Any

import msgspec

from cerise.config.alliance import Alliance, Node, Role
from cerise.errors import InputError, UnavailableError
from cerise.identity.tls import get_node_identity
from cerise.rounds import protocol
from cerise.rounds.log.commands import ClientCommand
from cerise.rounds.refusals import RefusedError
from cerise.rounds.slow_slots import SlowSlots
from cerise.transport import Link

# The transport closes a silent connection much sooner. This bounds a peer that never answers.
_CALL_TIMEOUT_SECONDS = 120.0
_MIN_RETRY_SECONDS = 0.01
_MAX_RETRY_SECONDS = 0.25

AddressResolver = Callable[[Node], tuple[str, int]]


class AggregatorLinks:
    """One reconnecting link to each aggregator slot. Create it in a running event loop."""

    def __init__(
        self,
        alliance: Alliance,
        tls_context: ssl.SSLContext,
        get_address: AddressResolver,
        *,
        avoids_slow_slots: bool = False,
    ) -> None:
        if not alliance.list_nodes(Role.AGGREGATOR):
            raise InputError(
                "this alliance runs no training rounds; add at least 10 operators to the topology "
                "and leave enabled = true in [training]"
            )
        self._tls_context = tls_context
        self._get_address = get_address
        self._links: dict[int, Link] = {}
        self._leader_slot = 0
        self.update_alliance(alliance)
        self._avoids_slow_slots = avoids_slow_slots
        self._slow_slots = SlowSlots(self.slot_count, self._list_slots_in_order)

    @property
    def slot_count(self) -> int:
        return len(self._links)

    def update_alliance(self, alliance: Alliance) -> None:
        """Reconnect to the aggregators whose address or identity has changed."""
        for node in alliance.list_nodes(Role.AGGREGATOR):
            target = (*self._get_address(node), get_node_identity(alliance, node))
            link = self._links.get(node.index)
            if link is None or (link.host, link.port, link.peer) != target:
                if link is not None:
                    link.close()
                self._links[node.index] = Link(*target, lambda: self._tls_context)

    def list_connected_slots(self, rotation: int = 0) -> list[int]:
        """Return the connected slots in cyclic order from slot `rotation`, slow ones last."""
        return sorted(self._list_slots_in_order(rotation), key=self._slow_slots.is_slow)

    def _list_slots_in_order(self, rotation: int = 0) -> list[int]:
        slots = ((rotation + offset) % self.slot_count for offset in range(self.slot_count))
        return [slot for slot in slots if self._links[slot].is_connected]

    async def call_slot(self, slot: int, call: protocol.Call, result_type: Any) -> Any:
        """Return one aggregator's result, or raise its error or UnavailableError."""
        result = self._send_call(slot, call, result_type)
        is_query = isinstance(call, protocol.InspectChunks)
        if self._avoids_slow_slots and (is_query or isinstance(call, protocol.PutChunk)):
            return await self._slow_slots.run_call(slot, result, is_optional=is_query)
        return await result

    async def _send_call(self, slot: int, call: protocol.Call, result_type: Any) -> Any:
        link = self._links[slot]
        if link.connection is None:
            raise UnavailableError(f"no connection to aggregator {slot}: {link.last_error}")
        reply = await link.connection.call(
            protocol.METHOD, msgspec.msgpack.encode(call), timeout_seconds=_CALL_TIMEOUT_SECONDS
        )
        try:
            return msgspec.msgpack.decode(reply, type=result_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise UnavailableError(f"malformed result from aggregator {slot}: {error}") from None

    async def call_leader(
        self, call: protocol.Call, result_type: Any, timeout_seconds: float | None = None
    ) -> Any:
        """Return the leader's result, retrying across leader changes until the timeout."""
        retry_seconds = _MIN_RETRY_SECONDS
        # By slot, because the followers' errors would replace the leader's.
        reasons: dict[int, str] = {}
        try:
            async with asyncio.timeout(timeout_seconds):
                while True:
                    for slot in self._list_slots_in_order(self._leader_slot):
                        try:
                            result = await self.call_slot(slot, call, result_type)
                        except UnavailableError as error:
                            reasons[slot] = str(error)
                        else:
                            self._leader_slot = slot
                            return result
                    await asyncio.sleep(retry_seconds)
                    retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
        except TimeoutError:
            reason = "; ".join(dict.fromkeys(reasons.values()))
            raise UnavailableError(
                f"the round log did not answer within timeout_seconds={timeout_seconds:g} "
                f"({reason or self._links[0].last_error}); see `cerise node status NODE` on the "
                "aggregators"
            ) from None

    async def submit_command(
        self, command: ClientCommand, timeout_seconds: float | None = None
    ) -> None:
        """Commit `command` in the round log, or raise RefusedError."""
        refusal = await self.call_leader(protocol.Submit(command), str | None, timeout_seconds)
        if refusal is not None:
            raise RefusedError(refusal)

    def close(self) -> None:
        """Close every link."""
        for link in self._links.values():
            link.close()
