"""Ways to make a log write durable that lost; see journal/raft-fsync-placement.md.

`python -m benchmarks.raft_commit --syncer NAME` measures them, on commit 415c508.
"""

import asyncio
import ctypes
import os
import socket
import struct

from cerise.raft.storage.directory import write_fully
from cerise.raft.storage.ring_syncer import RingSyncer
from cerise.raft.storage.syncer import SyncCallback, ThreadSyncer

_libc = ctypes.CDLL(None, use_errno=True)


def _call_system(*arguments: int) -> int:
    result = _libc.syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _create_error(result: int) -> OSError | None:
    return OSError(-result, os.strerror(-result)) if result < 0 else None


class InlineSyncer:
    """Blocks the event loop for the whole fdatasync."""

    def write_durably(self, descriptor: int, data: bytearray, offset: int, callback: SyncCallback):
        write_fully(descriptor, data, offset)
        os.fdatasync(descriptor)
        asyncio.get_running_loop().call_soon(callback, None)

    def close(self) -> None:
        pass


class ProcessSyncer:
    """Writes to the page cache, and has a child process call fdatasync."""

    def __init__(self) -> None:
        self._socket, child_socket = socket.socketpair()
        self._inode = -1
        if os.fork() == 0:
            os.closerange(3, child_socket.fileno())
            descriptor = -1
            while (received := socket.recv_fds(child_socket, 1, 1))[0]:
                if received[1]:
                    if descriptor >= 0:
                        os.close(descriptor)
                    descriptor = received[1][0]
                os.fdatasync(descriptor)
                child_socket.send(b"1")
            os._exit(0)
        child_socket.close()
        asyncio.get_running_loop().add_reader(self._socket.fileno(), self._finish_sync)

    def write_durably(self, descriptor: int, data: bytearray, offset: int, callback: SyncCallback):
        write_fully(descriptor, data, offset)
        self._callback = callback
        inode = os.fstat(descriptor).st_ino
        socket.send_fds(self._socket, [b"1"], [] if inode == self._inode else [descriptor])
        self._inode = inode

    def _finish_sync(self) -> None:
        self._callback(None if self._socket.recv(1) else OSError("fdatasync failed"))

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        self._socket.close()


class NativeAioSyncer:
    """Submits fdatasync through Linux AIO (x86-64 system call numbers)."""

    def __init__(self) -> None:
        self._context = ctypes.c_ulong(0)
        _call_system(206, 4, ctypes.addressof(self._context))
        self._event_descriptor = os.eventfd(0)
        self._request = ctypes.create_string_buffer(64)
        self._requests = ctypes.c_void_p(ctypes.addressof(self._request))
        self._event = ctypes.create_string_buffer(32)
        asyncio.get_running_loop().add_reader(self._event_descriptor, self._finish_sync)

    def write_durably(self, descriptor: int, data: bytearray, offset: int, callback: SyncCallback):
        write_fully(descriptor, data, offset)
        self._callback = callback
        struct.pack_into(
            "<16xH2xI32xII", self._request, 0, 3, descriptor, 1, self._event_descriptor
        )
        _call_system(209, self._context.value, 1, ctypes.addressof(self._requests))

    def _finish_sync(self) -> None:
        os.eventfd_read(self._event_descriptor)
        _call_system(208, self._context.value, 1, 1, ctypes.addressof(self._event), 0)
        self._callback(_create_error(struct.unpack("<16xq8x", self._event)[0]))

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._event_descriptor)


SYNCER_BY_NAME = {
    "inline": InlineSyncer,
    "thread": ThreadSyncer,
    "process": ProcessSyncer,
    "aio": NativeAioSyncer,
    "ring": RingSyncer,
}
