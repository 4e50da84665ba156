"""What a replica needs from its process. The server and the simulator each implement it."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal, NamedTuple, Protocol, TypeVar

from cerise.native.frames import FrameQueue
from cerise.native.stages import Stage
from cerise.reservations.statistics import Statistics

TICK_SECONDS = 0.01

Result = TypeVar("Result")
Payload = bytes | memoryview
# A long job must not delay those of another kind, so each kind has its own threads.
JobQueue = Literal[
    "sealing",
    "tables",
    "maintenance",
    "repair",
    "leader",
    "recounts",
    "open_shifts",
    "queries",
    "rows",
]
THREAD_COUNTS: dict[JobQueue, int] = {"open_shifts": 2, "queries": 3, "rows": 8}


class LeaderStages(NamedTuple):
    """The frame stage of a gateway's requests, and three of Raft's stages."""

    requests: Stage
    propose: Stage
    deliver: Stage
    timer: Stage


class FileStorage(Protocol):
    """The directory of the files that snapshots name. Any thread may call it."""

    # The files that could not be read, and await their repair.
    corrupt_names: set[str]
    # For the indexes that are derived from the files, or None to keep none.
    index_directory: Path | None

    def generate_file_id(self) -> int:
        """Return 63 random bits."""

    def write_file(self, name: str, parts: Iterable[Payload]) -> None:
        """Create the file, and return when it is durable."""

    def get_path(self, name: str) -> Path: ...

    def delete_file(self, name: str) -> None: ...

    def set_file_aside(self, name: str, suffix: str) -> None:
        """Add `suffix` to the file's name, so that the next start finds it missing."""


class ReplicaHost(Protocol):
    """Clock, network and background threads."""

    @property
    def files(self) -> FileStorage: ...

    @property
    def frames(self) -> FrameQueue:
        """Where kernels put their frames, with the destinations of `destinations.py`."""

    @property
    def statistics(self) -> Statistics: ...

    @property
    def has_free_disk(self) -> bool: ...

    def get_monotonic_seconds(self) -> float: ...

    def get_read_budget(self) -> int:
        """Return the `PageCache` cost of the sealed rows that the event loop may read in 2 ms."""

    def schedule_tick(self) -> None:
        """Call `Replica.handle_tick` once after TICK_SECONDS, in place of any earlier request.

        A host that has bound the `timer` stage ignores this.
        """

    def bind_leader_stages(self, stages: LeaderStages | None) -> None:
        """A host may call these in place of the replica's methods, until it is given None."""

    def flush_frames(self) -> None:
        """Have the contents of `frames` sent. Python calls it after a kernel."""

    def flush_frames_now(self) -> None:
        """Send them before the current callback returns, since it will take long."""

    def send_to_gateway(self, gateway_index: int, kind: int, payload: Payload) -> None:
        """Send a frame, or drop it if the gateway is not connected."""

    def call_member(
        self, attempt: int, request: bytes, handle_result: Callable[[bytes | None], None]
    ) -> None:
        """Pass `request` to `repair.serve_fetch` on the other replica that `attempt` selects.

        The result is None if that replica does not answer.
        """

    def run_job(
        self, queue: JobQueue, job: Callable[[], Result], handle_result: Callable[[Result], None]
    ) -> None:
        """Run `job` in the background, then `handle_result` in the replica's thread.

        An exception in either stops the replica.
        """
