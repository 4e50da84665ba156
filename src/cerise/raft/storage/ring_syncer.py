"""Durable writes through Linux's io_uring, which needs neither the GIL nor a blocked event loop."""

import asyncio
import ctypes
import errno
import mmap
import os
import struct

import structlog

from cerise.raft.storage.syncer import SyncCallback, Syncer, ThreadSyncer

# From <linux/io_uring.h>.
_SYSCALL_SETUP = 425
_SYSCALL_ENTER = 426
_ENTER_GETEVENTS = 1
_OPERATION_WRITE = 23
_OFFSET_SQES = 0x10000000
# From <linux/fs.h>. Python builds without pwritev2 lack os.RWF_DSYNC.
_RWF_DSYNC = 2
# SINGLE_MMAP, and RW_CUR_POS, which came with _OPERATION_WRITE in Linux 5.6.
_REQUIRED_FEATURES = 1 << 0 | 1 << 3
# Of io_uring_params: features, sq_off.tail, and cq_off's head, tail, ring_mask and cqes.
_PARAMETERS = struct.Struct("=20xI20xI32xIII8xI16x")
# Of io_uring_sqe: opcode, flags, fd, off, addr, len, rw_flags.
_SUBMISSION = struct.Struct("=BB2xiQQII32x")
# Of io_uring_cqe: res.
_COMPLETION = struct.Struct("=8xi4x")
_COUNTER = struct.Struct("=I")

_logger = structlog.get_logger(__name__)


def create_syncer() -> Syncer:
    """Return a RingSyncer, or the slower ThreadSyncer where io_uring is missing or forbidden."""
    try:
        return RingSyncer()
    except OSError as error:
        _logger.info("io_uring is unavailable; log writes use a thread", reason=str(error))
        return ThreadSyncer()


class RingSyncer:
    """A ring of one entry. The kernel starts a direct write at once, and syncs by itself."""

    def __init__(self) -> None:
        self._syscall = ctypes.CDLL(None, use_errno=True).syscall
        self._syscall.argtypes = [ctypes.c_long] * 7
        parameters = ctypes.create_string_buffer(_PARAMETERS.size)
        self._descriptor = self._call_kernel(_SYSCALL_SETUP, 1, ctypes.addressof(parameters), 0, 0)
        features, *offsets = _PARAMETERS.unpack(parameters.raw)
        self._submission_tail, self._head, self._tail, mask_offset, self._completions = offsets
        try:
            if features & _REQUIRED_FEATURES != _REQUIRED_FEATURES:
                raise OSError(errno.ENOSYS, "io_uring writes need Linux 5.6")
            self._ring = mmap.mmap(self._descriptor, mmap.PAGESIZE)
            self._submission = mmap.mmap(self._descriptor, _SUBMISSION.size, offset=_OFFSET_SQES)
        except OSError:
            os.close(self._descriptor)
            raise
        self._mask: int = _COUNTER.unpack_from(self._ring, mask_offset)[0]
        # Requests so far, modulo 2**32 like the ring's counters.
        self._request_count = 0
        # Keeps the buffer alive while the kernel reads it.
        self._request: tuple[int, memoryview, int, SyncCallback] | None = None
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._descriptor, self._handle_completion)

    def write_durably(
        self, descriptor: int, data: memoryview, offset: int, callback: SyncCallback
    ) -> None:
        address = ctypes.addressof(ctypes.c_char.from_buffer(data))
        fields = _OPERATION_WRITE, 0, descriptor, offset, address, len(data), _RWF_DSYNC
        _SUBMISSION.pack_into(self._submission, 0, *fields)
        self._request_count = (self._request_count + 1) % 2**32
        _COUNTER.pack_into(self._ring, self._submission_tail, self._request_count)
        try:
            self._call_kernel(_SYSCALL_ENTER, self._descriptor, 1, 0, 0)
        except OSError as error:
            self._loop.call_soon(callback, error)
        else:
            self._request = descriptor, data, offset, callback

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        while self._request is not None and not self._is_complete():
            self._syscall(_SYSCALL_ENTER, self._descriptor, 0, 1, _ENTER_GETEVENTS, 0, 0)
        self._ring.close()
        self._submission.close()
        os.close(self._descriptor)

    def _call_kernel(self, number: int, *arguments: int) -> int:
        result: int = self._syscall(number, *arguments, 0, 0)
        if result < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        return result

    def _is_complete(self) -> bool:
        return _COUNTER.unpack_from(self._ring, self._tail) == (self._request_count,)

    def _handle_completion(self) -> None:
        if self._request is None or not self._is_complete():
            return
        (descriptor, data, offset, callback), self._request = self._request, None
        position = self._completions + _COMPLETION.size * (self._request_count - 1 & self._mask)
        (result,) = _COMPLETION.unpack_from(self._ring, position)
        _COUNTER.pack_into(self._ring, self._head, self._request_count)
        if result == len(data):
            callback(None)
        elif result > 0:
            self.write_durably(descriptor, data[result:], offset + result, callback)
        else:
            error_number = -result or errno.EIO
            callback(OSError(error_number, os.strerror(error_number)))
