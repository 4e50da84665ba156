"""Starts the load workers, steers them and merges their logs."""

import math
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from cerise.bench.faults.load import LoadPlan, LoadStatus, Phase, Site
from cerise.bench.faults.record import (
    ANSWER_DTYPE,
    REQUEST_DTYPE,
    Observations,
    Rows,
    concatenate_rows,
)
from cerise.bench.workers import WorkerProcess
from cerise.config.alliance import load_alliance
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.tokens import TokenRole, issue_token

MAX_SITE_COUNT = 100_000
_WORKER_RATE = 4500
# Above the indexes of real sites, whose revocations the load must not acknowledge.
_FIRST_SITE_INDEX = 15_000_000


def issue_sites(cluster_directory: Path, site_count: int, window_index: int = 0) -> list[Site]:
    """Return sites that are spread over every operator and region."""
    alliance = load_alliance(cluster_directory)
    keys = [
        load_signing_key(find_signing_key_path(cluster_directory, alliance, index))
        for index in range(len(alliance.topology.operators))
    ]
    sites = []
    for number in range(site_count):
        operator_index = number % len(keys)
        site_index = _FIRST_SITE_INDEX + window_index * MAX_SITE_COUNT + number
        region = number % len(alliance.topology.regions)
        token = issue_token(
            alliance,
            keys[operator_index],
            operator_index=operator_index,
            role=TokenRole.SITE,
            site_index=site_index,
            region_index=region,
            lifetime_seconds=7 * 86_400,
        )
        sites.append(Site(token, operator_index * 2**24 + site_index, region))
    return sites


class LoadPool:
    """The workers end with `stack`. Methods may be called from any thread."""

    def __init__(
        self,
        stack: ExitStack,
        cluster_directory: Path,
        output_directory: Path,
        observations: Observations,
        *,
        rate: float,
        sites: list[Site],
        seed: int,
    ) -> None:
        site_count = len(sites)
        worker_count = min(math.ceil(rate / _WORKER_RATE), site_count)
        self._lock = threading.Lock()
        self._prefixes = [output_directory / f"worker-{index}" for index in range(worker_count)]
        self._workers = []
        for index, prefix in enumerate(self._prefixes):
            worker = stack.enter_context(WorkerProcess("cerise.bench.faults.load"))
            first, end = (site_count * bound // worker_count for bound in (index, index + 1))
            worker.send_message(
                LoadPlan(
                    str(cluster_directory),
                    str(prefix),
                    sites[first:end],
                    rate / worker_count,
                    seed,
                    observations.marker,
                    observations.first_interval,
                    index,
                    worker_count,
                )
            )
            self._workers.append(worker)

    def set_phase(self, phase: Phase) -> list[LoadStatus]:
        with self._lock:
            for worker in self._workers:
                worker.send_message(phase)
            return [worker.receive_message(LoadStatus) for worker in self._workers]

    def wait_until_quiet(self, phase: Phase, timeout_seconds: float) -> bool:
        """Return whether, in time, every site was connected and had nothing left to send."""
        deadline = time.monotonic() + timeout_seconds
        while any(
            each.disconnected_count + each.unresolved_count for each in self.set_phase(phase)
        ):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.2)
        return True

    def collect_logs(self) -> tuple[Rows, Rows]:
        """Return the requests and answers, after the phase `exit`, and delete the logs."""
        requests: list[Rows] = []
        answers = []
        for prefix in self._prefixes:
            paths = prefix.with_suffix(".requests"), prefix.with_suffix(".answers")
            answers.append(np.fromfile(paths[1], ANSWER_DTYPE))
            indexes = answers[-1]["request"]
            indexes[indexes >= 0] += sum(map(len, requests))
            requests.append(np.fromfile(paths[0], REQUEST_DTYPE))
            for path in paths:
                path.unlink()
        return concatenate_rows(requests, REQUEST_DTYPE), concatenate_rows(answers, ANSWER_DTYPE)
