"""Request and response calls on top of frames.

A call's payload is a u64 call number, a u8 method and the request. The reply repeats the first
two fields. In an ERROR frame the body is a u8 exit code and a UTF-8 message.
"""

import asyncio
import struct
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import structlog

from cerise.errors import (
    AuthorizationError,
    CeriseError,
    InputError,
    StorageError,
    UnavailableError,
)
from cerise.transport.frames import CALL_KIND, ERROR_KIND, RESULT_KIND, ProtocolError

Buffer = bytes | bytearray | memoryview

MAX_CONCURRENT_CALL_COUNT = 256
_CALL_HEADER = struct.Struct("<QB")
_ERROR_TYPE_BY_EXIT_CODE = {
    error_type.exit_code: error_type
    for error_type in (InputError, UnavailableError, AuthorizationError, StorageError)
}

_logger = structlog.get_logger(__name__)


def _split_call_payload(payload: bytes) -> tuple[int, int, bytes]:
    if len(payload) < _CALL_HEADER.size:
        raise ProtocolError(f"call frame of {len(payload)} bytes is shorter than its header")
    call_number, method = _CALL_HEADER.unpack_from(payload)
    return call_number, method, payload[_CALL_HEADER.size :]


class CallTable:
    """The calls in progress on one connection, in both directions."""

    def __init__(self, send_frame: Callable[..., bool], peer_name: str) -> None:
        self._send_frame = send_frame
        self._peer_name = peer_name
        self._last_call_number = 0
        self._reply_by_call_number: dict[int, asyncio.Future[bytes]] = {}
        self._handler_tasks: set[asyncio.Task[None]] = set()

    async def call(self, method: int, parts: tuple[Buffer, ...], timeout_seconds: float) -> bytes:
        """Send one request and return the result, or raise the peer's error."""
        self._last_call_number += 1
        call_number = self._last_call_number
        if not self._send_frame(CALL_KIND, _CALL_HEADER.pack(call_number, method), *parts):
            raise UnavailableError(f"the connection to {self._peer_name} is closed")
        reply: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._reply_by_call_number[call_number] = reply
        try:
            async with asyncio.timeout(timeout_seconds):
                return await reply
        except TimeoutError:
            raise UnavailableError(
                f"{self._peer_name} did not answer within timeout_seconds={timeout_seconds:g}"
            ) from None
        finally:
            # An error's traceback has this frame, which must not lead back to the error.
            del self._reply_by_call_number[call_number], reply

    def handle_reply(self, kind: int, payload: bytes) -> None:
        """Complete the call that a RESULT or ERROR frame answers, unless it has timed out."""
        call_number, _, body = _split_call_payload(payload)
        reply = self._reply_by_call_number.get(call_number)
        if reply is None or reply.done():
            return
        if kind == RESULT_KIND:
            reply.set_result(body)
        else:
            error_type = _ERROR_TYPE_BY_EXIT_CODE.get(int.from_bytes(body[:1]), CeriseError)
            reply.set_exception(error_type(body[1:].decode(errors="replace")))

    def handle_call(
        self, payload: bytes, handler: Callable[[int, bytes], Awaitable[Buffer]]
    ) -> None:
        """Run `handler(method, request)` for a CALL frame in a new task."""
        call_number, method, request = _split_call_payload(payload)
        header = _CALL_HEADER.pack(call_number, method)
        if len(self._handler_tasks) >= MAX_CONCURRENT_CALL_COUNT:
            message = f"more than {MAX_CONCURRENT_CALL_COUNT} concurrent calls; retry later"
            self._send_error(header, UnavailableError(message))
            return

        async def answer_call() -> None:
            try:
                self._send_frame(RESULT_KIND, header, await handler(method, request))
            except CeriseError as error:
                self._send_error(header, error)
            except Exception:
                _logger.exception("call handler failed", peer=self._peer_name, method=method)
                self._send_error(header, CeriseError("internal error; see the server's log"))

        self._start_task(answer_call())

    def fail_calls(self, reason: str) -> None:
        """Fail outgoing calls. Handlers of incoming calls run to completion."""
        for reply in self._reply_by_call_number.values():
            if not reply.done():
                reply.set_exception(
                    UnavailableError(f"the connection to {self._peer_name} closed: {reason}")
                )

    def _send_error(self, header: bytes, error: CeriseError) -> None:
        self._send_frame(ERROR_KIND, header, bytes([error.exit_code]), str(error).encode())

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._handler_tasks.add(task)
        task.add_done_callback(self._handler_tasks.discard)
