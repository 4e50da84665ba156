"""Sites that follow the manual, over the Python client or HTTP, and record every exchange."""

import asyncio
import math
import random
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import Coroutine
from datetime import UTC, datetime, timedelta

import msgspec

from benchmarks.region_loss.deployment import Deployment, Machine
from benchmarks.region_loss.record import Exchange, Record, ShiftHistory, get_interval
from cerise.client import AsyncClient, Shift, ShiftRequest

_UNFINISHED_STATUSES = ("unknown", "rejected", "cancelling")
_Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def get_start(interval: int) -> datetime:
    return datetime.fromtimestamp(300 * interval, UTC)


class Site(ABC):
    """Requests shifts from one source region."""

    def __init__(
        self, name: str, source: str, token: str, deployment: Deployment, record: Record
    ) -> None:
        self.name, self.source, self.token = name, source, token
        self.deployment, self.record = deployment, record
        self.histories: dict[str, ShiftHistory] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self.is_draining = False
        self._random = random.Random(random.random())

    @abstractmethod
    async def _send(self, kind: str, request: ShiftRequest) -> tuple[Shift, int]:
        """Return the response, and `Exchange.machine`."""

    async def exchange(self, kind: str, history: ShiftHistory) -> Shift:
        sent = time.time()
        if kind in ("cancel", "acknowledge"):
            history.stopped = min(history.stopped, sent)
        shift, machine = await self._send(kind, history.request)
        self._note_exchange(history, Exchange(kind, sent, time.time(), shift, machine))
        return shift

    def _note_exchange(self, history: ShiftHistory, exchange: Exchange) -> None:
        history.exchanges.append(exchange)
        if exchange.shift.status == "accepted":
            history.started = min(history.started, exchange.received)
            if base := self.histories.get(history.request.replaces or ""):
                base.stopped = min(base.stopped, exchange.received)

    async def repeat_exchange(self, kind: str, history: ShiftHistory) -> Shift:
        while True:
            shift = await self.exchange(kind, history)
            if shift.status not in _UNFINISHED_STATUSES or shift.reason in ("not_found", "invalid"):
                return shift
            await asyncio.sleep(self._random.uniform(0.2, 1.5))

    def start_task(self, coroutine: Coroutine) -> None:
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.record.failures.append(f"site {self.name} failed: {task.exception()!r}")

    def _create_history(self, replaces: str | None, max_power_kw: int) -> ShiftHistory:
        choose = self._random
        others = [region for region in self.deployment.machines if region != self.source]
        start = get_start(get_interval(datetime.now(UTC) + timedelta(seconds=20)))
        start += timedelta(minutes=5 * choose.randrange(5))
        power_kw, is_flexible = choose.randrange(5, max_power_kw), choose.random() < 0.3
        request = ShiftRequest(
            source=self.source,
            destination=choose.sample(others, min(len(others), 1 + is_flexible)),
            power_kw=power_kw,
            start=start,
            end=start + timedelta(minutes=5 * choose.randint(1, 3)),
            min_power_kw=power_kw // 5 if is_flexible else None,
            latest_start=start + timedelta(minutes=5) if is_flexible else None,
            replaces=replaces,
        )
        history = ShiftHistory(self.name, request)
        self.histories[request.id] = self.record.shifts[request.id] = history
        return history

    async def _book_shift(self, history: ShiftHistory) -> bool:
        """Return whether it is accepted. After `unknown`, repeat, cancel or only look it up."""
        choice = self._random.random()
        if choice < 0.03 and history.request.replaces is None:
            await asyncio.gather(
                self.exchange("request", history), self.repeat_exchange("cancel", history)
            )
            return False
        shift = await self.exchange("request", history)
        if shift.status == "unknown" and choice < 0.3 and history.request.replaces is None:
            shift = await self.repeat_exchange("cancel", history)
        elif shift.status == "unknown":
            shift = await self.repeat_exchange("request" if choice < 0.8 else "lookup", history)
        return shift.status == "accepted"

    async def run_shift(self, max_power_kw: int = 60_000) -> None:
        history = self._create_history(None, max_power_kw)
        if not await self._book_shift(history):
            return
        while history.stopped == math.inf and not self.is_draining:
            await asyncio.sleep(self._random.expovariate(1 / 0.7))
            choice = self._random.random()
            if history.stopped < math.inf:
                return
            if choice < 0.35:
                await self.repeat_exchange("cancel", history)
            elif choice < 0.65:
                replacement = self._create_history(history.request.id, max_power_kw)
                if await self._book_shift(replacement):
                    await self.release_shift(history)
                    history = replacement
            else:
                await self.exchange("lookup" if choice < 0.9 else "request", history)

    async def reconcile_shifts(self, since: float) -> None:
        """After overlapping losses: cancel each shift that is not found, or that has stopped."""

        async def reconcile_shift(history: ShiftHistory) -> None:
            shift = await self.repeat_exchange("lookup", history)
            if shift.status != "accepted" or history.stopped < math.inf:
                await self.repeat_exchange("cancel", history)

        histories = [x for x in self.histories.values() if x.started < math.inf]
        await asyncio.gather(*(reconcile_shift(x) for x in histories if x.stopped > since))

    async def release_shift(self, history: ShiftHistory) -> None:
        if (await self.repeat_exchange("acknowledge", history)).status == "accepted":
            await self.repeat_exchange("cancel", history)

    async def run_load(self, rate_per_second: float) -> None:
        while not self.is_draining:
            await asyncio.sleep(self._random.expovariate(rate_per_second))
            if len(self.tasks) < 60:
                self.start_task(self.run_shift())


class PythonSite(Site):
    """The client acknowledges its revocations."""

    async def connect(self) -> None:
        self.client = AsyncClient(
            self.deployment.alliance, self.token, on_revocation=self._stop_load, timeout_seconds=1
        )

    async def _stop_load(self, shift: Shift) -> None:
        history, now = self.histories[shift.id], time.time()
        self._note_exchange(history, Exchange("notice", now, now, shift))
        await asyncio.sleep(self._random.uniform(0, 0.5))
        history.stopped = min(history.stopped, time.time())

    async def _send(self, kind: str, request: ShiftRequest) -> tuple[Shift, int]:
        if kind == "request":
            return (await self.client.request_shifts([request]))[0], 0
        method = {
            "lookup": self.client.get_shift,
            "cancel": self.client.cancel_shift,
            "acknowledge": self.client.acknowledge_revocation,
        }[kind]
        return await method(request.id, self.source), 0


class HttpSite(Site):
    """Uses every running gateway of its region, also a replaced one."""

    acknowledgement_delay_seconds = 0.5

    async def connect(self) -> None:
        self._context = ssl.create_default_context(cafile=self.deployment.authority.path / "ca.pem")
        self._idle_streams: dict[int, list[_Stream]] = {}
        self._releasing_ids: set[str] = set()
        self.poller = asyncio.create_task(self._poll_revocations())

    def _choose_machine(self) -> Machine:
        machines = [x for x in self.deployment.all_machines if x.region == self.source]
        return self._random.choice([x for x in machines if x.processes] or machines[-1:])

    async def _call(self, machine: Machine, line: str, body: bytes = b"") -> tuple[int, bytes]:
        """Return the code 0 if the call may have had an effect, and 503 if it was not sent."""
        streams, writer = self._idle_streams.setdefault(machine.number, []), None
        try:
            async with asyncio.timeout(2):
                reader, writer = (
                    streams.pop()
                    if streams
                    else await asyncio.open_connection(machine.host, 7413, ssl=self._context)
                )
                writer.write(
                    f"{line} HTTP/1.1\r\nhost: {machine.host}\r\ncontent-length: {len(body)}\r\n"
                    f"authorization: Bearer {self.token}\r\n\r\n".encode()
                    + body
                )
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                content = await reader.readexactly(int(head.split(b"-length:")[1].split()[0]))
        except (OSError, EOFError):
            if writer is None:
                return 503, b""
            writer.transport.abort()
            return 0, b""
        streams.append((reader, writer))
        return int(head.split()[1]), content

    async def _send(self, kind: str, request: ShiftRequest) -> tuple[Shift, int]:
        machine, path, body = self._choose_machine(), f"/v1/shifts/{request.id}", b""
        if kind == "request":
            fields = msgspec.structs.asdict(request)
            fields["duration_seconds"] = (fields.pop("end") - request.start).seconds
            body = msgspec.json.encode(fields)
        line = {
            "request": "POST /v1/shifts",
            "lookup": f"GET {path}",
            "cancel": f"POST {path}/cancellation",
            "acknowledge": f"POST {path}/acknowledgement",
        }[kind]
        code, content = await self._call(machine, line, body)
        if code in (200, 202):
            return msgspec.json.decode(content, type=Shift), machine.number
        status = {0: "unknown", 410: "forgotten"}.get(code, "rejected")
        reason = {404: "not_found", 400: "invalid"}.get(code, str(code))
        return Shift(request.id, status, reason, detail=content.decode()), machine.number

    async def _poll_revocations(self) -> None:
        while True:
            await asyncio.sleep(0.2)
            sent, machine = time.time(), self._choose_machine()
            code, content = await self._call(machine, "GET /v1/revocations")
            for fields in msgspec.json.decode(content)["shifts"] if code == 200 else ():
                shift = msgspec.convert(fields, Shift)
                if shift.id not in self._releasing_ids:
                    self._releasing_ids.add(shift.id)
                    notice = Exchange("notice", sent, time.time(), shift, machine.number)
                    self._note_exchange(self.histories[shift.id], notice)
                    self.start_task(self._release_after_delay(self.histories[shift.id]))

    async def _release_after_delay(self, history: ShiftHistory) -> None:
        await asyncio.sleep(self._random.uniform(0, self.acknowledgement_delay_seconds))
        await self.release_shift(history)
        self._releasing_ids.discard(history.request.id)
