"""Opens the files of an archived data directory as the processes do at their start."""

import json
import random
import subprocess
import tempfile
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from cerise.config.alliance import Alliance, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.native.frames import create_frame_queue
from cerise.native.registers import view_for_kernels
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.loop import RaftLoop
from cerise.raft.interface import Application, Entry
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters
from cerise.raft.storage.directory import MemberDirectory
from cerise.reservations.destinations import DESTINATION_COUNT
from cerise.reservations.node.replica import Replica
from cerise.reservations.statistics import create_statistics
from cerise.reservations.store.directory import DirectoryStorage
from cerise.rounds.log.application import RoundLog
from cerise.site.directory import SiteDirectory
from cerise.site.follower import ModelFollower
from cerise.site.view import AllianceView
from tests.raft.storage import create_reader
from tests.support.documentation import REPOSITORY

ARCHIVE_PATHS = sorted(Path(__file__).parent.glob("*.tar.xz"))
_MAX_TAIL_BYTES = 1 << 30


def extract_release(config: pytest.Config, commit: str) -> Path:
    """Return a checkout of `commit`, which is cached with its compiled kernels."""
    directory = config.cache.mkdir(commit)
    if not (directory / "src").exists():
        command = ["env", "git", "archive", commit, "src"]
        archive = subprocess.run(command, cwd=REPOSITORY, capture_output=True)
        if archive.returncode != 0:
            pytest.skip("the Git history is absent")
        # Another test process may extract it at the same time, and must see all of it or nothing.
        with tempfile.TemporaryDirectory(dir=directory) as temporary, suppress(OSError):
            subprocess.run(["tar", "-x"], cwd=temporary, input=archive.stdout, check=True)
            Path(temporary, "src").rename(directory / "src")
    return directory


def replay_log(directory: NodeDirectory, application: Application, has_tail: bool = True) -> None:
    """Restore the snapshot and, with `has_tail`, apply the entries after it."""
    member_directory = MemberDirectory(directory.raft_directory)
    log_store = create_reader(member_directory)
    host = mock.Mock(read_clocks=lambda: (0.0, 0, 0.0), get_clock_offset_ms=lambda: None)
    loop = RaftLoop(0, 3, RaftOptions(), host, log_store, member_directory, random.Random(0))
    loop.start(application)
    member = loop.member
    assert member.applied_index > 0 and not member_directory.quarantine_directory.exists()
    if has_tail:
        records, _ = member.state.log.get_records(member.applied_index + 1, _MAX_TAIL_BYTES)
        for log_index, record in enumerate(records, member.applied_index + 1):
            application.apply_entries(
                [Entry(log_index, record.term, record.time_ms, record.payload)]
            )


@dataclass(frozen=True)
class Fixture:
    """An extracted archive."""

    path: Path

    @property
    def expected(self) -> dict[str, Any]:
        expected: dict[str, Any] = json.loads((self.path / "expected.json").read_bytes())
        return expected

    @property
    def alliance(self) -> Alliance:
        return load_alliance(self.path)

    @property
    def operator(self) -> NodeDirectory:
        return self.get_node_directory(self.expected["operator"])

    @property
    def aggregator(self) -> NodeDirectory:
        return self.get_node_directory(self.expected["aggregator"])

    @property
    def site(self) -> SiteDirectory:
        return SiteDirectory(self.path / "site")

    def get_node_directory(self, name: str) -> NodeDirectory:
        return ClusterDirectory(self.path).get_node_directory(name)

    def open_replica(self, region_index: int = 0, has_tail: bool = True) -> Replica:
        directory = self.get_node_directory(self.expected["replicas"][region_index])
        files = DirectoryStorage(MemberDirectory(directory.raft_directory).files_directory)
        host = mock.Mock(files=files, get_monotonic_seconds=lambda: 0.0)
        host.statistics, host.frames = create_statistics(), create_frame_queue(DESTINATION_COUNT)
        raft = mock.Mock(shared=view_for_kernels(SharedArrays(StatusRegisters(), ClockRegisters())))
        replica = Replica(self.alliance, region_index, raft, host)
        replay_log(directory, replica, has_tail)
        return replica

    def open_round_log(self, has_tail: bool = True) -> RoundLog:
        log = RoundLog(mock.Mock(), lambda: None, lambda: 0.0)
        replay_log(self.aggregator, log, has_tail)
        return log

    def open_site_model(self) -> ModelFollower:
        # The archive holds no token, and loading the model needs only the operator's index.
        with mock.patch("cerise.site.follower.read_unverified_principal"):
            model_path = self.site.data_directory / "model"
            return ModelFollower(AllianceView(self.alliance), "", model_path=model_path)
