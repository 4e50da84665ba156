"""Child processes of a benchmark, which exchange JSON lines over standard input and output."""

import io
import os
import select
import subprocess
import sys
import threading
from typing import TypeVar

import msgspec

from cerise.errors import CeriseError

Message = TypeVar("Message")


class WorkerProcess:
    """Runs `python -m module_name`. A context manager that kills the process on exit."""

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        self._process = subprocess.Popen(
            [sys.executable, "-m", module_name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            # Ctrl-C then reaches only the parent, which stops its children in order.
            process_group=0,
        )
        self.pid = self._process.pid

    def __enter__(self) -> "WorkerProcess":
        return self

    def __exit__(self, *_exception: object) -> None:
        self._process.kill()
        self._process.communicate()

    def send_message(self, message: object) -> None:
        assert self._process.stdin is not None
        self._process.stdin.write(msgspec.json.encode(message) + b"\n")
        self._process.stdin.flush()

    def receive_message(self, message_type: type[Message]) -> Message:
        """Wait for the next message. Raise CeriseError if the worker failed."""
        assert self._process.stdout is not None
        line = self._process.stdout.readline()
        if not line:
            raise CeriseError(
                f"{self._module_name} exited with code {self._process.wait()}; see its error above"
            )
        return msgspec.json.decode(line, type=message_type)


def exit_with_parent() -> None:
    """In a worker: exit as soon as the parent does, even if it was killed."""

    def wait_for_hang_up() -> None:
        poller = select.poll()
        poller.register(sys.stdin, select.POLLHUP)
        poller.poll()
        os._exit(0)

    threading.Thread(target=wait_for_hang_up, daemon=True).start()


def receive_from_parent(message_type: type[Message]) -> Message:
    """In a worker: wait for the next message, or exit if the parent has."""
    # A buffer would hide the next message from epoll.
    line = io.FileIO(sys.stdin.fileno(), closefd=False).readline()
    if not line:
        sys.exit(0)
    return msgspec.json.decode(line, type=message_type)


def send_to_parent(message: object) -> None:
    """In a worker: send one message."""
    sys.stdout.buffer.write(msgspec.json.encode(message) + b"\n")
    sys.stdout.buffer.flush()
