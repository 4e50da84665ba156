"""Runs a custom trainer so that no site affects the round's duration or another site's gradient.

A parent process preloads the trainer and forks one child for each site. Each child has a time
slot of its own, at a fixed offset from the round's start, and is killed at the slot's end.
"""

import contextlib
import mmap
import multiprocessing
import os
import pkgutil
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np
import structlog

from cerise.errors import CeriseError
from cerise.learning.custom_trainer import CheckedTrainer, TrainerSettings
from cerise.learning.features import has_private_gradient
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import SITE_WINDOW_COUNT, compute_gradient, create_public_site
from cerise.learning.training.optimizer import ModelState

_COMMAND = f"from {__name__} import main; main()"
# A child of a process that has started OpenMP threads hangs, as with PyTorch.
_SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}
_PROBE_COUNT = 2
# The slots that precede the sample's: one for the request's transfer, and the probes.
_LEADING_SLOT_COUNT = 1 + _PROBE_COUNT
# The rest of a slot is for ending its child and adding the result.
_TIMEOUT_FRACTION = 0.9
# A process that hangs ends itself after this time, even if its parent was killed.
_WATCHDOG_SECONDS = 300
_TIMEOUT_REASON = "it timed out; raise upload_delay_seconds, or lower `cerise data capacity`"
_logger = structlog.get_logger(__name__)


class _Task(NamedTuple):
    settings: TrainerSettings
    layout: ModelLayout
    parameters: FloatArray
    clip_norm: float

    def compute_gradient(self, site: HourlySeries) -> FloatArray:
        trainer = CheckedTrainer(pkgutil.resolve_name(self.settings.function), self.settings)
        arguments = ([site], SITE_WINDOW_COUNT, self.clip_norm, SecureRandom())
        return compute_gradient(self.layout, self.parameters, *arguments, trainer.compute_example)


class TrainerProcess:
    """The operator's handle of the parent process. Use it from one thread at a time."""

    def __init__(self, settings: TrainerSettings) -> None:
        self._settings = settings
        self._process: subprocess.Popen[bytes] | None = None
        self._is_preloaded = True
        self._is_ready = False

    def sum_gradients(
        self,
        state: ModelState,
        sites: Sequence[HourlySeries],
        clip_norm: float,
        slot_count: int,
        duration_seconds: float,
    ) -> tuple[FloatArray, int, Sequence[HourlySeries]]:
        """Return the sum, the number of private gradients in it, and the sites that failed.

        This takes `duration_seconds` for any sample, unless the trainer fails on public sites.
        """
        start_seconds = time.monotonic()
        slot_seconds = duration_seconds / (_LEADING_SLOT_COUNT + slot_count)
        task = _Task(self._settings, state.layout, state.parameters, clip_norm)
        # With random slots, adding a site leaves the distribution of the others' times unchanged.
        slots: list[HourlySeries | None] = [*sites, *[None] * (slot_count - len(sites))]
        secrets.SystemRandom().shuffle(slots)
        try:
            if not self._wait_until_ready(task, duration_seconds / 2):
                self._log_failure("it is still loading", "all", slot_seconds)
                return np.zeros_like(state.parameters), 0, sites
            self._connection.send((task, slots, start_seconds, slot_seconds))
            if not self._connection.poll(start_seconds + 1.1 * duration_seconds - time.monotonic()):
                raise TimeoutError
            reply = self._connection.recv()
        except (EOFError, OSError):
            reply = "its process has exited or hangs"
        if isinstance(reply, str):
            self._log_failure(reply, "all", slot_seconds)
            # Threads do not survive a fork. Without preloading, each child starts its own.
            self._is_preloaded = not self._is_preloaded
            self.stop_process()
            return np.zeros_like(state.parameters), 0, sites
        gradient, gradient_count, failures = reply
        for reason in {reason for _, reason in failures}:
            self._log_failure(reason, "some", slot_seconds)
        return gradient, gradient_count, [site for site, _ in failures]

    def stop_process(self) -> None:
        """End the parent process. It also exits once this object or the operator is gone."""
        if self._process is not None:
            self._connection.close()
            self._process.kill()
            self._process.wait()
        self._process, self._is_ready = None, False

    def _wait_until_ready(self, task: _Task, timeout_seconds: float) -> bool:
        if self._process is None:
            self._connection, remote = multiprocessing.Pipe()
            environment = os.environ | _SINGLE_THREAD_ENVIRONMENT
            with remote:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-c", _COMMAND, str(remote.fileno())],
                    pass_fds=[remote.fileno()],
                    env=environment | {"PYTHONPATH": os.pathsep.join(sys.path)},
                    start_new_session=True,
                )
            self._connection.send(task if self._is_preloaded else None)
        if not self._is_ready and self._connection.poll(timeout_seconds):
            self._is_ready = self._connection.recv()
        return self._is_ready

    def _log_failure(self, reason: str, sites: str, slot_seconds: float) -> None:
        _logger.error(
            "the trainer failed, so the default trainer replaces it in this round",
            function=self._settings.function,
            reason=reason,
            sites=sites,
            timeout_seconds=round(_TIMEOUT_FRACTION * slot_seconds, 4),
        )


def _sleep_until(time_seconds: float) -> None:
    time.sleep(max(time_seconds - time.monotonic(), 0))


def _run_child(task: _Task, site: HourlySeries, result: FloatArray, pipe: Connection) -> None:
    os.setpgid(0, 0)
    signal.alarm(_WATCHDOG_SECONDS)
    try:
        # Every child would otherwise draw the same numbers, such as one dropout mask.
        np.random.seed()
        if (torch := sys.modules.get("torch")) is not None:
            torch.seed()
        result[:] = task.compute_gradient(site)
        pipe.send(None)
    except BaseException as error:
        # A custom trainer's message could hold readings, so only the type is reported.
        pipe.send(str(error) if isinstance(error, CeriseError) else type(error).__name__)


def _compute_slot(
    task: _Task, site: HourlySeries, start_seconds: float, slot_seconds: float
) -> FloatArray | str:
    """Return the site's gradient from a forked child, or the reason for its failure."""
    _sleep_until(start_seconds)
    deadline_seconds = start_seconds + _TIMEOUT_FRACTION * slot_seconds
    if time.monotonic() >= deadline_seconds:
        return _TIMEOUT_REASON
    result = np.frombuffer(mmap.mmap(-1, task.parameters.nbytes), np.float32)
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if (process_id := os.fork()) == 0:
        try:
            _run_child(task, site, result, sender)
        finally:
            os._exit(0)
    sender.close()
    try:
        if not receiver.poll(deadline_seconds - time.monotonic()):
            return _TIMEOUT_REASON
        return receiver.recv() or result
    except EOFError:
        return "its process has crashed"
    finally:
        os.kill(process_id, signal.SIGKILL)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)


def _compute_round(
    task: _Task, slots: list[HourlySeries | None], start_seconds: float, slot_seconds: float
) -> tuple[FloatArray, int, list[tuple[HourlySeries, str]]] | str:
    """Return the sum, its private terms' count and the failures; or why every probe failed."""
    for index in range(_PROBE_COUNT):
        probe = _compute_slot(task, create_public_site(index), time.monotonic(), slot_seconds)
        if not isinstance(probe, str) and probe.any():
            break
    else:
        return probe if isinstance(probe, str) else "it returned only zeros"
    total, gradient_count, failures = np.zeros_like(task.parameters), 0, []
    for index, site in enumerate(slots, _LEADING_SLOT_COUNT):
        if site is None:
            continue
        result = _compute_slot(task, site, start_seconds + index * slot_seconds, slot_seconds)
        if isinstance(result, str):
            failures.append((site, result))
        else:
            total += result
            gradient_count += bool(result.any()) and has_private_gradient(site)
    _sleep_until(start_seconds + (_LEADING_SLOT_COUNT + len(slots)) * slot_seconds)
    return total, gradient_count, failures


def main() -> None:
    """Serve the operator at the socket whose descriptor is the first argument, until it closes."""
    connection = Connection(int(sys.argv[1]))
    signal.alarm(_WATCHDOG_SECONDS)
    with contextlib.suppress(EOFError, ConnectionError):
        if (task := connection.recv()) is not None:
            # Imports and compilation then cost no child its slot. The probes report an error.
            with contextlib.suppress(Exception):
                task.compute_gradient(create_public_site(0))
        signal.alarm(0)
        connection.send(True)
        while True:
            connection.send(_compute_round(*connection.recv()))
    # The trainer's threads must not keep this process alive.
    os._exit(0)
