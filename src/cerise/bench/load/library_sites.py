"""A load generator process whose sites are each an AsyncClient, used as docs/client.md shows."""

import asyncio
import contextlib
import gc
import random
import struct
import time
from functools import partial

import uvloop

from cerise.bench.load.exchange_log import PUSHED, create_response
from cerise.bench.load.generator import Command, Generator, GeneratorPlan
from cerise.bench.load.line_state import get_interval_time
from cerise.bench.load.record import (
    NO_GATEWAY,
    ROUTE_PADDING,
    Action,
    Origin,
    Rows,
    compute_connection_keys,
    get_row_bytes,
    mark_sink_requests,
)
from cerise.bench.workers import exit_with_parent, receive_from_parent, send_to_parent
from cerise.client import AsyncClient, Shift, ShiftRequest
from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Reason, Status
from cerise.protocol.shifts import create_shift_id, format_shift_id, parse_shift_id
from cerise.protocol.sink_names import compute_number, parse_placeholder
from cerise.protocol.wire import REQUEST_RECORD, SiteFrame
from cerise.runtime.process import raise_file_limit

_RESUBMIT_SECONDS = 0.2
_REASON_BY_NAME = {reason.name.lower(): reason.value for reason in Reason}


class LibraryGenerator(Generator):
    """Logs each returned Shift as an answer record."""

    def __init__(self, plan: GeneratorPlan) -> None:
        super().__init__(plan)
        self._sink_name = plan.sink_name
        self._names = [region.name for region in self.alliance.topology.regions]
        self._hops = {
            (direction.line_name, direction.source): (index, direction.destination)
            for index, direction in enumerate(self.alliance.topology.list_directions())
        }
        self._clients = {
            key: AsyncClient(self.alliance, token, on_revocation=partial(self._stop_shift, key))
            for key, token in self.tokens.items()
        }

    async def serve_parent(self) -> None:
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._send_schedule(tasks))
            while True:
                command = await asyncio.to_thread(receive_from_parent, Command)
                for key, client in self._clients.items() if self.phase is None else ():
                    await stack.enter_async_context(client)
                    tasks.create_task(self._wait_for_connection(client, self._names[key & 255]))
                if command.start is not None:
                    gc.freeze()
                self.execute_command(command)
                send_to_parent(self.status)

    async def _wait_for_connection(self, client: AsyncClient, source: str) -> None:
        while (shift := await client.get_shift(create_shift_id(), source)).reason != "not_found":
            self.status.connect_error = shift.detail or ""
            await asyncio.sleep(_RESUBMIT_SECONDS)
        self.status.disconnected_count -= 1

    async def _send_schedule(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            if (chunk := self.take_chunk()) is None:
                await asyncio.sleep(0.05)
                continue
            for index, due_time in enumerate(chunk[0]["time"].tolist()):
                while (delay_seconds := due_time - time.monotonic()) > 0:
                    await asyncio.sleep(max(delay_seconds, 0.001))
                self.log.requests["lag_seconds"][chunk[0]["tag"][index]] = -delay_seconds
                tasks.create_task(self._resolve_request(chunk[0][index : index + 1]))

    async def _resolve_request(self, request: Rows) -> None:
        self.log.written[SiteFrame.REQUESTS] += get_row_bytes(request).tobytes()[
            : REQUEST_RECORD.size
        ]
        shift = await self._call_client(request)
        # Only that lookup tells the checker that a replaced shift has ended.
        is_acknowledgement = request["action"][0] == Action.ACKNOWLEDGE
        if is_acknowledgement or shift.status in ("unknown", "cancelling"):
            while shift.status in ("unknown", "cancelling", "rejected") and (
                shift.reason not in ("not_found", "invalid")
            ):
                await asyncio.sleep(_RESUBMIT_SECONDS)
                shift = await self._call_client(request)
        now, origin = time.monotonic(), Origin.RESULT | Origin.LIBRARY
        self.log.append_responses(self._encode_response(request, shift), now, origin)
        if shift.status == "accepted" and request["replaced_marker"][0]:
            # The client acknowledges the replaced shift itself. A lookup shows the result.
            replaced_id = get_row_bytes(request).tobytes()[48:64]
            key = int(compute_connection_keys(request)[0])
            await self._resolve_request(self.log_acknowledgements(key, [replaced_id]))
        else:
            self.status.unresolved_count -= 1

    async def _call_client(self, request: Rows) -> Shift:
        row = dict(zip(request.dtype.names or (), request.item(), strict=True))
        client, source = (
            self._clients[row["site_key"] << 8 | row["source"]],
            self._names[row["source"]],
        )
        shift_id = format_shift_id(row["id_high"], row["marker"] << 32 | row["number"])
        if row["kind"] != Kind.RESERVE:
            call = client.cancel_shift if row["kind"] == Kind.CANCEL else client.get_shift
            return await call(shift_id, source)
        sink = self._sink_name if mark_sink_requests(request)[0] else None
        alternatives = row["alternatives"][: 0 if sink else row["alternative_count"]]
        destinations = [row["destination"], *alternatives]
        replaced_id_low = row["replaced_marker"] << 32 | row["replaced_number"]
        reservation = ShiftRequest(
            id=shift_id,
            source=source,
            destination=[self._names[index] for index in destinations],
            sink=sink,
            min_power_kw=row["min_power_kw"] or None,
            latest_start=get_interval_time(row["start"] + row["max_delay"])
            if row["max_delay"]
            else None,
            replaces=format_shift_id(row["replaced_id_high"], replaced_id_low)
            if replaced_id_low
            else None,
            power_kw=row["power_kw"],
            start=get_interval_time(row["start"]),
            end=get_interval_time(row["start"] + row["interval_count"]),
        )
        return (await client.request_shifts([reservation]))[0]

    async def _stop_shift(self, connection_key: int, shift: Shift) -> None:
        await asyncio.sleep(self.max_stop_seconds * random.random())
        while self.must_delay_stop(connection_key):
            await asyncio.sleep(_RESUBMIT_SECONDS)
        id_high, id_low = parse_shift_id(shift.id)
        if id_low >> 32 != self.start.marker:
            # Returning would acknowledge a shift that another client with this token may run.
            await asyncio.Event().wait()
        request = self.log_acknowledgements(connection_key, [struct.pack("<QQ", id_high, id_low)])
        self.log.append_responses(self._encode_response(request, shift), time.monotonic(), PUSHED)

    def _encode_response(self, request: Rows, shift: Shift) -> bytes:
        source = region = int(request["source"][0])
        route = [ROUTE_PADDING] * 10
        for index, line in enumerate(shift.route):
            route[index], region = self._hops.get((line, region), (ROUTE_PADDING, region))
        start, end, interval = (
            int(moment.timestamp()) // INTERVAL_SECONDS if moment else 0
            for moment in (shift.start, shift.end, shift.interval)
        )
        sink_number = parse_placeholder(shift.sink) or (shift.sink and compute_number(shift.sink))
        return create_response(
            request,
            status=Status[shift.status.upper()],
            reason=_REASON_BY_NAME.get(shift.reason or "none", NO_GATEWAY),
            route=route,
            destination=self._names.index(shift.destination) if shift.destination else 0,
            power_kw=shift.power_kw or 0,
            start=start,
            interval_count=end - start,
            limiting_direction=self._hops.get((shift.line or "", source), (ROUTE_PADDING,))[0],
            limiting_interval=interval,
            free_kw=shift.free_kw or 0,
            sink_number=sink_number or 0,
        )


if __name__ == "__main__":
    exit_with_parent()
    raise_file_limit()
    uvloop.run(LibraryGenerator(receive_from_parent(GeneratorPlan)).serve_parent())
