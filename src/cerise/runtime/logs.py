"""Structured logs: one JSON object per line on standard error."""

import contextlib
import logging
import os
import sys
from typing import TextIO, cast

import structlog

from cerise.errors import InputError

_LEVEL_NAMES = ("debug", "info", "warning", "error")


class _LineWriter:
    """Drops a line that cannot be written, because a full log disk must not stop a node."""

    def write(self, text: str) -> None:
        with contextlib.suppress(OSError):
            os.write(sys.stderr.fileno(), text.encode())

    def flush(self) -> None:
        pass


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
