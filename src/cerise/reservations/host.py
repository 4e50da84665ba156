"""What a replica needs from its process. The server and the simulator each implement it."""

from collections.abc import Callable, Iterable
from typing import Literal, Protocol, TypeVar

from cerise.protocol.records import Records

Result = TypeVar("Result")
Payload = bytes | memoryview
# Jobs of one queue run in order. A long query must not delay sealing, so each has its own.
JobQueue = Literal["sealing", "leader", "queries", "requests", "entries"]
# What a request waits for on the leader: its batch to close, that batch to commit, and a peer to
# commit a message and acknowledge it.
Stage = Literal["batch", "commit", "peer"]


class OpenFile(Protocol):
    """An immutable file, which stays readable after its deletion."""

    @property
    def mapping(self) -> memoryview:
        """The whole file, for point lookups."""

    def read_into(self, rows: Records, offset: int) -> None:
        """Fill `rows` from the byte `offset`, without making `mapping` resident."""


class FileStorage(Protocol):
    """The directory of the files that snapshots name. Any thread may call it."""

    def generate_file_id(self) -> int:
        """Return 64 random bits."""

    def write_file(self, name: str, parts: Iterable[Payload]) -> None:
        """Create the file, and return when it is durable."""

    def open_file(self, name: str) -> OpenFile:
        """Open the file, or raise StorageError."""

    def delete_file(self, name: str) -> None: ...


class Host(Protocol):
    """Clock, network and background threads."""

    @property
    def files(self) -> FileStorage: ...

    @property
    def has_free_disk(self) -> bool: ...

    def get_monotonic_seconds(self) -> float: ...

    def record_latency(self, stage: Stage, seconds: float) -> None: ...

    def schedule_tick(self) -> None:
        """Call `Replica.handle_tick` once after TICK_SECONDS, in place of any earlier request."""

    def send_to_gateway(self, gateway_index: int, kind: int, payload: Payload) -> None:
        """Send a frame, or drop it if the gateway is not connected."""

    def send_to_peer(self, region: int, slot: int, payload: bytes) -> bool:
        """Send a stream frame. Return False if the connection is down or congested."""

    def run_job(
        self, queue: JobQueue, job: Callable[[], Result], handle_result: Callable[[Result], None]
    ) -> None:
        """Run `job` in the background, then `handle_result` in the replica's thread.

        An exception in either stops the replica.
        """
