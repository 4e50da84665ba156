"""Structured logs: one JSON object per line on standard error."""

import atexit
import contextlib
import logging
import os
import queue
import sys
import threading
from typing import TextIO, cast

import structlog

from cerise.errors import InputError

_LEVEL_NAMES = ("debug", "info", "warning", "error")
_MAX_QUEUED_LINE_COUNT = 10_000
_DRAIN_TIMEOUT_SECONDS = 1.0
_writers: list["_LineWriter"] = []


class _LineWriter:
    """Writes on a thread, and drops lines that it cannot write or queue.

    A full disk, or a pipe that nobody reads, must not stop a node.
    """

    def __init__(self) -> None:
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self.start_thread()
        _writers.append(self)

    def start_thread(self) -> None:
        self._thread = threading.Thread(target=self._write_lines, name="log", daemon=True)
        self._thread.start()

    def write(self, text: str) -> None:
        if self._lines.qsize() < _MAX_QUEUED_LINE_COUNT:
            self._lines.put(text)

    def flush(self) -> None:
        pass

    def _write_lines(self) -> None:
        while (text := self._lines.get()) is not None:
            data = text.encode()
            with contextlib.suppress(OSError):
                while data:
                    data = data[os.write(sys.stderr.fileno(), data) :]

    def drain_lines(self) -> None:
        self._lines.put(None)
        self._thread.join(_DRAIN_TIMEOUT_SECONDS)


@atexit.register
def drain_logs() -> None:
    """Write the queued lines, and no later ones. Call it before the process is replaced."""
    for writer in _writers:
        writer.drain_lines()


def resume_logs() -> None:
    """Write lines again after `drain_logs`, as each process must after a fork."""
    for writer in _writers:
        writer.start_thread()


def configure_logging(node_name: str) -> None:
    """Route structlog and the standard library's logging. CERISE_LOG_LEVEL sets the level."""
    level_name = os.environ.get("CERISE_LOG_LEVEL", "info").lower()
    if level_name not in _LEVEL_NAMES:
        raise InputError(
            f"CERISE_LOG_LEVEL={level_name!r} is unknown; use one of {', '.join(_LEVEL_NAMES)}"
        )
    level = logging.getLevelNamesMapping()[level_name.upper()]

    def add_node_name(
        _logger: object, _method_name: str, event: structlog.typing.EventDict
    ) -> structlog.typing.EventDict:
        event["node"] = node_name
        return event

    # Tracebacks are formatted without local variables, which can hold keys and readings.
    processors: list[structlog.typing.Processor] = [
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        add_node_name,
        structlog.processors.format_exc_info,
    ]
    renderer = structlog.processors.JSONRenderer(default=str)
    stream = cast(TextIO, _LineWriter())
    structlog.configure(
        processors=[*processors, renderer],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=structlog.WriteLoggerFactory(stream),
        cache_logger_on_first_use=True,
    )
    handler = logging.StreamHandler(stream)
    handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(processor=renderer, foreign_pre_chain=processors)
    )
    logging.basicConfig(level=max(level, logging.WARNING), handlers=[handler])
    logging.captureWarnings(True)
