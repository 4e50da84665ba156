"""A client's access to one region: failover between its gateways, and retries."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

import msgspec

from cerise.client.connection import GatewayConnection
from cerise.client.manifest import ManifestTracker
from cerise.client.shifts import RequestFields, Shift, format_shift_id
from cerise.client.wire import Answer
from cerise.config.alliance import Node, Role
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.reservations.codes import Defect, Reason, Status
from cerise.reservations.control import ControlCall

_Result = TypeVar("_Result")

# Added to the gateway's deadline before a silent gateway is abandoned.
_NETWORK_MARGIN_SECONDS = 0.5
# The first attempt is short, to get past a paused gateway. Later ones wait out a reconnect storm.
_MIN_CONNECT_TIMEOUT_SECONDS = 1.0
_MAX_CONNECT_TIMEOUT_SECONDS = 8.0
_MIN_RETRY_SECONDS = 0.005
_MAX_RETRY_SECONDS = 0.5
# Bounds the handshakes that a region without a leader gets.
_LEAVE_INTERVAL_SECONDS = 2.0
_MAX_CONCURRENT_CALL_COUNT = 4
_PING_INTERVAL_SECONDS = 5.0
_PING_TIMEOUT_SECONDS = 3.0
# Each check costs another gateway a handshake.
MANIFEST_CHECK_SECONDS = 300.0
_TRANSIENT_REASONS = (Reason.OVERLOADED, Reason.NO_LEADER, Reason.REBUILDING)


class _Backoff:
    """Randomized exponential delays until a deadline."""

    def __init__(self, timeout_seconds: float) -> None:
        self._deadline = time.monotonic() + timeout_seconds
        self._delay_seconds = _MIN_RETRY_SECONDS

    @property
    def remaining_seconds(self) -> float:
        return self._deadline - time.monotonic()

    async def wait_for_retry(self) -> bool:
        """Sleep and return True, or return False if no time would be left for another attempt."""
        delay_seconds = self._delay_seconds * random.uniform(0.5, 1.0)
        if delay_seconds >= self.remaining_seconds:
            return False
        self._delay_seconds = min(2 * self._delay_seconds, _MAX_RETRY_SECONDS)
        await asyncio.sleep(delay_seconds)
        return True


def _is_outcome(answer: Answer, may_be_in_log: bool) -> bool:
    """Return whether `answer` ends the retries of its request."""
    if answer.status != Status.REJECTED:
        return answer.status not in (Status.UNKNOWN, Status.CANCELLING)
    if not may_be_in_log:
        return answer.reason not in _TRANSIENT_REASONS
    # Only a rejection that every earlier copy would get too says anything about those copies.
    return answer.reason == Reason.NOT_FOUND or (
        answer.reason == Reason.INVALID and answer.defect != Defect.DISTANT_WINDOW
    )


class RegionChannel:
    """Sends on one connection at a time, to any of the region's gateways."""

    def __init__(
        self,
        region_index: int,
        tracker: ManifestTracker,
        token: str,
        handle_revocation: Callable[[Answer], None],
    ) -> None:
        topology = tracker.alliance.topology
        self._region_index = region_index
        self._tracker = tracker
        self._gateways = tracker.alliance.list_nodes(Role.GATEWAY, region_index)
        self._gateway_index = random.randrange(len(self._gateways))
        self._region_name = topology.regions[region_index].name
        self._attempt_seconds = topology.reservations.deadline_ms / 1000 + _NETWORK_MARGIN_SECONDS
        self._token = token
        self._handle_revocation = handle_revocation
        self._connection: GatewayConnection | None = None
        self._migration_tasks: set[asyncio.Task[None]] = set()
        self._manifest_task: asyncio.Task[None] | None = None
        self._leave_time = float("-inf")
        self._connect_lock = asyncio.Lock()
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALL_COUNT)
        self._connect_timeout_seconds = _MIN_CONNECT_TIMEOUT_SECONDS

    async def resolve_requests(
        self, requests: Sequence[RequestFields], timeout_seconds: float
    ) -> list[Shift]:
        """Repeat each request until it has an outcome or the timeout passes.

        A request of which any copy may be in the log is never reported as rejected for a cause
        that concerns one attempt.
        """
        backoff = _Backoff(timeout_seconds)
        # The most informative answer so far.
        answers: list[Answer | None] = [None] * len(requests)
        uncertain_indexes: set[int] = set()
        open_indexes = list(range(len(requests)))
        error: CeriseError = UnavailableError("no gateway answered")
        while True:
            try:
                connection = await self._get_connection(backoff.remaining_seconds)
            except AuthorizationError as authorization_error:
                error = authorization_error
                break
            except UnavailableError as connect_error:
                error = connect_error
            else:
                attempt = [requests[index] for index in open_indexes]
                new_answers = await connection.exchange_requests(attempt, self._attempt_seconds)
                if any(answer and answer.reason == Reason.NO_LEADER for answer in new_answers):
                    self._leave_gateway(connection)
                open_indexes = [
                    index
                    for index, answer in zip(open_indexes, new_answers, strict=True)
                    if not self._record_answer(index, answer, answers, uncertain_indexes)
                ]
            if not open_indexes or not await backoff.wait_for_retry():
                break
        return [
            self._create_unanswered_shift(requests[index], index in uncertain_indexes, error)
            if answer is None
            else self._tracker.codec.decode_answer(answer)
            for index, answer in enumerate(answers)
        ]

    async def call(
        self, call: ControlCall, result_type: type[_Result], timeout_seconds: float
    ) -> _Result:
        """Repeat the idempotent `call` until it has a result, or raise UnavailableError."""
        request = msgspec.msgpack.encode(call)
        backoff = _Backoff(timeout_seconds)
        while True:
            try:
                connection = await self._get_connection(backoff.remaining_seconds)
                # Half of the time stays for another gateway, in case this one is paused.
                share = 0.5 if len(self._gateways) > 1 else 1.0
                attempt_seconds = max(backoff.remaining_seconds * share, self._attempt_seconds)
                async with self._call_slots:
                    result = await connection.call(request, attempt_seconds)
                return msgspec.msgpack.decode(result, type=result_type)
            except UnavailableError:
                if not await backoff.wait_for_retry():
                    raise

    async def maintain_connection(self) -> None:
        """Stay connected, so that revocations arrive. Raises only AuthorizationError."""
        backoff = _Backoff(float("inf"))
        while True:
            try:
                connection = await self._get_connection(2 * _MAX_CONNECT_TIMEOUT_SECONDS)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_PING_INTERVAL_SECONDS):
                        await connection.closed.wait()
                await connection.ping(_PING_TIMEOUT_SECONDS)
                backoff = _Backoff(float("inf"))
            except UnavailableError:
                await backoff.wait_for_retry()

    def handle_revision(self) -> None:
        """Follow the tracker's new manifest."""
        self._gateways = self._tracker.alliance.list_nodes(Role.GATEWAY, self._region_index)
        if self._connection is not None:
            self._connection.close_if_revoked()

    def close(self) -> None:
        if self._manifest_task is not None:
            self._manifest_task.cancel()
        if self._connection is not None:
            self._connection.close()
        for task in self._migration_tasks:
            task.cancel()

    async def _poll_manifest(self) -> None:
        """Ask two gateways for a newer manifest, because one with a revoked key would hide it."""
        while True:
            await asyncio.sleep(MANIFEST_CHECK_SECONDS * random.uniform(0.5, 1.0))
            connection = self._connection
            if connection is None:
                continue
            # The connected gateway goes first: it may know that the other must not get the token.
            with contextlib.suppress(CeriseError):
                await connection.update_manifest(self._tracker, _MAX_CONNECT_TIMEOUT_SECONDS)
            gateways = self._gateways
            if len(gateways) == 1:
                gateways = self._tracker.alliance.list_nodes(Role.GATEWAY)
            gateway = random.choice([each for each in gateways if each.name != connection.name])
            with contextlib.suppress(CeriseError):
                (await self._open_connection(gateway, _MAX_CONNECT_TIMEOUT_SECONDS)).close()

    def _start_migration(self, connection: GatewayConnection) -> None:
        task = asyncio.create_task(self._migrate_connection(connection))
        self._migration_tasks.add(task)
        task.add_done_callback(self._migration_tasks.discard)

    async def _migrate_connection(self, connection: GatewayConnection) -> None:
        """Replace `connection`, which carries the requests until its successor is authenticated."""
        with contextlib.closing(connection):
            async with self._connect_lock:
                for _ in self._gateways[1:]:
                    if self._connection is connection:
                        with contextlib.suppress(CeriseError):
                            self._connection = await self._connect_next_gateway()
            connection.close_when_idle()
            await connection.closed.wait()

    def _leave_gateway(self, connection: GatewayConnection) -> None:
        """Try another gateway, in case only this one is cut off from the leader."""
        now = time.monotonic()
        if len(self._gateways) > 1 and now - self._leave_time > _LEAVE_INTERVAL_SECONDS:
            self._leave_time = now
            connection.close()

    @staticmethod
    def _record_answer(
        index: int, answer: Answer | None, answers: list[Answer | None], uncertain_indexes: set[int]
    ) -> bool:
        """Keep `answer` if it adds knowledge, and return whether it is the outcome."""
        is_uncertain = index in uncertain_indexes
        if answer is not None and _is_outcome(answer, is_uncertain):
            answers[index] = answer
            return True
        if answer is not None and answer.status == Status.REJECTED:
            if not is_uncertain:
                answers[index] = answer
            return False
        uncertain_indexes.add(index)
        previous = answers[index]
        if previous is None or previous.status != Status.CANCELLING:
            answers[index] = answer
        return False

    def _create_unanswered_shift(
        self, request: RequestFields, may_be_in_log: bool, error: CeriseError
    ) -> Shift:
        shift_id = format_shift_id(request[0], request[1])
        if may_be_in_log:
            detail = f"{error}; repeat the request with the same id"
            return Shift(shift_id, "unknown", source=self._region_name, detail=detail)
        reason = "unauthorized" if isinstance(error, AuthorizationError) else "no_gateway"
        return Shift(shift_id, "rejected", reason, source=self._region_name, detail=str(error))

    async def _get_connection(self, timeout_seconds: float) -> GatewayConnection:
        if self._connection is not None and self._connection.error is None:
            return self._connection
        try:
            async with asyncio.timeout(max(timeout_seconds, 0.0)), self._connect_lock:
                if self._connection is None or self._connection.error is not None:
                    self._connection = await self._connect_next_gateway()
                return self._connection
        except TimeoutError:
            raise UnavailableError(f"no gateway of region {self._region_name} responded") from None

    async def _connect_next_gateway(self) -> GatewayConnection:
        self._gateway_index = (self._gateway_index + 1) % len(self._gateways)
        timeout_seconds = self._connect_timeout_seconds
        self._connect_timeout_seconds = min(2 * timeout_seconds, _MAX_CONNECT_TIMEOUT_SECONDS)
        gateway = self._gateways[self._gateway_index]
        connection = await self._open_connection(gateway, timeout_seconds)
        self._connect_timeout_seconds = _MIN_CONNECT_TIMEOUT_SECONDS
        if self._manifest_task is None:
            self._manifest_task = asyncio.create_task(self._poll_manifest())
        return connection

    async def _open_connection(self, gateway: Node, timeout_seconds: float) -> GatewayConnection:
        return await GatewayConnection.open(
            gateway,
            self._tracker,
            self._token,
            self._handle_revocation,
            self._start_migration,
            timeout_seconds,
        )
