"""A client's access to one region: repeats requests and calls until they have an outcome."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

import msgspec

from cerise.client.connector import (
    MAX_CONNECT_TIMEOUT_SECONDS,
    PING_TIMEOUT_SECONDS,
    GatewayConnector,
)
from cerise.client.manifest import ManifestTracker
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.protocol.codes import Defect, Reason, Status
from cerise.protocol.control import ControlCall
from cerise.protocol.shifts import RequestFields, Shift, format_shift_id
from cerise.protocol.wire import Answer

_Result = TypeVar("_Result")

# Added to the gateway's deadline before a silent gateway is abandoned.
_NETWORK_MARGIN_SECONDS = 0.5
_MIN_RETRY_SECONDS = 0.005
_MAX_RETRY_SECONDS = 0.5
_MAX_CONCURRENT_CALL_COUNT = 4
_PING_INTERVAL_SECONDS = 5.0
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
        self._tracker = tracker
        self.connector = GatewayConnector(region_index, tracker, token, handle_revocation)
        self._region_name = topology.regions[region_index].name
        self._attempt_seconds = topology.reservations.deadline_ms / 1000 + _NETWORK_MARGIN_SECONDS
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALL_COUNT)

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
                connection = await self.connector.get_connection(backoff.remaining_seconds)
            except AuthorizationError as authorization_error:
                error = authorization_error
                break
            except UnavailableError as connect_error:
                error = connect_error
            else:
                attempt = [requests[index] for index in open_indexes]
                new_answers = await connection.exchange_requests(attempt, self._attempt_seconds)
                if any(answer and answer.reason == Reason.NO_LEADER for answer in new_answers):
                    self.connector.leave_gateway(connection)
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
                connection = await self.connector.get_connection(backoff.remaining_seconds)
                # Half of the time stays for another gateway, in case this one is paused.
                share = 0.5 if self.connector.has_several_gateways else 1.0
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
                connection = await self.connector.get_connection(2 * MAX_CONNECT_TIMEOUT_SECONDS)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_PING_INTERVAL_SECONDS):
                        await connection.closed.wait()
                await connection.ping(PING_TIMEOUT_SECONDS)
                backoff = _Backoff(float("inf"))
            except UnavailableError:
                await backoff.wait_for_retry()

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
