"""The processes of a cluster directory on this machine.

There is no daemon. Each node's lock names its process, so any later command can find it.
"""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO, Self

import msgspec

from cerise.cluster.admin_client import fetch_admin_page, fetch_node_status
from cerise.cluster.placement import list_ports
from cerise.cluster.ports import get_bind_error
from cerise.cluster.precompile import precompile_kernels
from cerise.cluster.roles import RAFT_ROLES, get_group_key
from cerise.config.alliance import Alliance, Node, Role, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.identity.manifests import has_revoked_key
from cerise.paths import path_exists
from cerise.runtime.copying import list_contents
from cerise.runtime.lock import get_lock_holder

START_TIMEOUT_SECONDS = 300.0
# Above the time after which a stopping node terminates itself.
_STOP_TIMEOUT_SECONDS = 12.0
_STREAM_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.05
# While every Raft member runs, a node that has asked for an operator this long will not be ready.
_ACTION_TIMEOUT_SECONDS = 15.0
_LOG_TAIL_BYTES = 3000
# Imports cost each node about a second of CPU time, so more nodes than this are forked.
_MAX_SPAWNED_NODES_PER_CORE = 2


class ActionRequiredError(UnavailableError):
    """A node runs, but needs an operator to become ready."""


class ProcessStatus(msgspec.Struct, frozen=True):
    """One node. `pid` is None if it is not running; `details` is its /status, if it answered."""

    name: str
    role: Role
    region: str
    pid: int | None
    ready: bool
    leader: bool
    data_directory: str
    details: dict[str, Any]


class LocalCluster:
    """Starts, signals and inspects nodes. All methods block. Nodes are addressed by name.

    Unless `detached`, the nodes that this object starts stop when this process ends, however it
    ends. Leaving a `with` block stops every node. Without `may_fork`, each node starts a new
    interpreter, which a `sitecustomize` module that reads the node's arguments needs.
    """

    def __init__(self, path: Path, *, detached: bool = False, may_fork: bool = True) -> None:
        self.path = path.resolve()
        self._detached = detached
        self._may_fork = may_fork
        self._launchers: list[subprocess.Popen[bytes]] = []
        self._children: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stop()

    @property
    def alliance(self) -> Alliance:
        """The current manifest, read from disk."""
        return load_alliance(self.path)

    def get_node_directory(self, name: str) -> NodeDirectory:
        """`path` may itself be the directory of that node."""
        own = NodeDirectory(self.path)
        if path_exists(own.settings_path) and own.load_settings().name == name:
            return own
        return ClusterDirectory(self.path).get_node_directory(name)

    def list_nodes(self, roles: Collection[Role] | None = None) -> list[Node]:
        """Return the nodes that have a directory here, optionally only those of `roles`."""
        alliance = self.alliance
        return [
            node
            for node in alliance.nodes
            if (roles is None or node.role in roles)
            and path_exists(self.get_node_directory(node.name).settings_path)
            and not has_revoked_key(self.get_node_directory(node.name), alliance)
        ]

    def set_address_overrides(self, name: str, overrides: Mapping[str, tuple[str, int]]) -> None:
        """From its next start, make node `name` dial `overrides[peer_name]` to reach each peer."""
        directory = self.get_node_directory(name)
        settings = directory.load_settings()
        directory.save_settings(
            msgspec.structs.replace(settings, address_overrides=dict(overrides))
        )

    def start(
        self, roles: Collection[Role] | None = None, timeout_seconds: float = START_TIMEOUT_SECONDS
    ) -> None:
        """Start the stopped nodes of `roles` (default: all) and return once they are ready.

        On failure or interruption, the nodes that this call started are stopped again, unless
        one awaits an operator's command.
        """
        nodes = self.list_nodes(roles)
        if not nodes:
            raise InputError(
                f"{self.path} holds no such node directory; start each node on its own machine "
                "with `cerise node run`"
            )
        stopped_nodes = [node for node in nodes if self.get_pid(node.name) is None]
        _check_ports(stopped_nodes)
        precompile_kernels({node.role for node in stopped_nodes})
        max_spawned_count = _MAX_SPAWNED_NODES_PER_CORE * len(os.sched_getaffinity(0))
        try:
            if self._may_fork and len(stopped_nodes) > max_spawned_count:
                self._fork_nodes(stopped_nodes)
            else:
                for node in stopped_nodes:
                    self._spawn_node(node.name)
            self.wait_until_ready([node.name for node in nodes], timeout_seconds)
            for role, region_index in {
                get_group_key(node) for node in nodes if node.role in RAFT_ROLES
            }:
                if set(self.alliance.list_nodes(role, region_index)) <= set(nodes):
                    self.wait_for_leader(region_index, role, timeout_seconds)
            self._wait_for_streams([node for node in nodes if node.role is Role.REPLICA])
        except ActionRequiredError:
            raise
        except BaseException as error:
            self._wait_for_launchers()
            self._signal_and_wait([node.name for node in stopped_nodes], signal.SIGKILL)
            if isinstance(error, UnavailableError) and stopped_nodes:
                error.args = (f"{error}\nThe nodes that this command started were stopped again.",)
            raise

    def start_node(self, name: str, *, wait: bool = True) -> None:
        """Start node `name` unless it is running. With `wait`, return once it is ready."""
        precompile_kernels([self.alliance.get_node(name).role])
        if self.get_pid(name) is None:
            self._spawn_node(name)
        if wait:
            self.wait_until_ready([name])

    def stop(self) -> None:
        """Stop every node and return once all have exited."""
        paths = [*list_contents(self.path / "nodes"), *list_contents(self.path)]
        names = {path.name for path in paths if path_exists(NodeDirectory(path).lock_path)}
        self._signal_and_wait(names | self._children.keys(), signal.SIGTERM)
        while self._launchers:
            self._launchers.pop().communicate()

    def stop_node(self, name: str) -> None:
        """Stop node `name` gracefully, which hands over leadership, and wait for its exit."""
        self._signal_and_wait([name], signal.SIGTERM)

    def kill_node(self, *names: str) -> None:
        """Send SIGKILL to the nodes, and wait for their exit."""
        self._signal_and_wait(names, signal.SIGKILL)

    def pause_node(self, name: str) -> None:
        os.kill(self._require_pid(name), signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        os.kill(self._require_pid(name), signal.SIGCONT)

    def restart_node(self, name: str) -> None:
        """Stop node `name` gracefully, start it and wait until it is ready."""
        self.stop_node(name)
        self.start_node(name)

    def get_pid(self, name: str) -> int | None:
        """Return the process ID of node `name`, or None if it is not running."""
        child = self._children.get(name)
        if child is not None and child.poll() is None:
            return child.pid
        return get_lock_holder(self.get_node_directory(name))

    def fetch_admin_page(self, name: str, path: str) -> bytes | None:
        """Return the body of `path` on the node's admin port, or None without a 200 response."""
        return fetch_admin_page(self.get_node_directory(name), path)

    def get_node_status(self, name: str) -> dict[str, Any]:
        """Return the node's /status, which is empty if it is stopped, paused or still loading."""
        return fetch_node_status(self.get_node_directory(name))

    def get_status(self, roles: Collection[Role] | None = None) -> list[ProcessStatus]:
        """Return the status of the nodes of `roles`, by default all."""
        regions = self.alliance.topology.regions
        nodes = self.list_nodes(roles)
        return [
            ProcessStatus(
                name=node.name,
                role=node.role,
                region=regions[node.region_index].name,
                pid=self.get_pid(node.name),
                ready=bool(details.get("ready")),
                leader=bool(details.get("leader")),
                data_directory=str(self.get_node_directory(node.name).data_directory),
                details=details,
            )
            for node, details in zip(nodes, self._get_statuses(nodes), strict=True)
        ]

    def wait_for_leader(
        self, region_index: int | None, role: Role = Role.REPLICA, timeout_seconds: float = 60.0
    ) -> str:
        """Return the name of the leader of a region, or of the aggregators with region None."""
        nodes = self.alliance.list_nodes(role, region_index, includes_standby=True)
        deadline = time.monotonic() + timeout_seconds
        while True:
            statuses = self._get_statuses(nodes)
            leaders = [
                node for node, each in zip(nodes, statuses, strict=True) if each.get("leader")
            ]
            if len(leaders) == 1:
                return leaders[0].name
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"{', '.join(node.name for node in nodes)} have no leader after "
                    f"{timeout_seconds:g} s; start all of them, and see their node.log"
                )
            time.sleep(_POLL_SECONDS)

    def wait_until_ready(
        self, names: Iterable[str], timeout_seconds: float = START_TIMEOUT_SECONDS
    ) -> None:
        """Return once each node has been ready. Raise with its log if one exits or times out."""
        deadline = time.monotonic() + timeout_seconds
        all_names = list(names)
        for name in all_names:
            action_time = None
            while not (status := self.get_node_status(name)).get("ready"):
                if not (status.get("action") and self._have_raft_members_loaded()):
                    action_time = None
                elif action_time is None:
                    # The previous poll can be many seconds old on a starved machine.
                    action_time = time.monotonic()
                elif time.monotonic() > min(action_time + _ACTION_TIMEOUT_SECONDS, deadline):
                    raise ActionRequiredError(f"node {name} is not ready: {status['action']}")
                for other_name in all_names:
                    if self.get_pid(other_name) is None:
                        raise CeriseError(
                            f"node {other_name} exited{self.read_log_tail(other_name)}"
                        )
                # The command that an action names needs the nodes to keep running.
                if time.monotonic() > deadline and action_time is None:
                    raise UnavailableError(
                        f"node {name} is not ready after {timeout_seconds:g} s"
                        + self.read_log_tail(name)
                    )
                time.sleep(_POLL_SECONDS)

    def _have_raft_members_loaded(self) -> bool:
        nodes = [node for node in self.list_nodes(RAFT_ROLES) if self.get_pid(node.name)]
        return all("has_leader" in self.get_node_status(node.name) for node in nodes)

    def _wait_for_streams(self, replicas: list[Node]) -> None:
        """Let the leaders reach each other, or the first shifts would be refused.

        The wait ends without an error, because a region works while others are cut off.
        """
        region_indexes = {node.region_index for node in replicas}
        deadline = time.monotonic() + _STREAM_TIMEOUT_SECONDS
        while time.monotonic() < deadline and not all(
            stream["reachable"] and status.get("rejection_cause") != "cold_start"
            for status in self._get_statuses(replicas)
            if status.get("leader")
            for stream in status["streams"]
            if stream["peer_region"] in region_indexes
        ):
            time.sleep(_POLL_SECONDS)

    def _get_statuses(self, nodes: list[Node]) -> list[dict[str, Any]]:
        # In parallel, so that paused nodes cost one timeout in total.
        with ThreadPoolExecutor(max(1, len(nodes))) as executor:
            return list(executor.map(self.get_node_status, [node.name for node in nodes]))

    def _require_pid(self, name: str) -> int:
        pid = self.get_pid(name)
        if pid is None:
            raise InputError(f"node {name} is not running; start it first")
        return pid

    def read_log_tail(self, name: str) -> str:
        """Return the end of the node's log, as the suffix of an error message."""
        path = self.get_node_directory(name).log_path
        if not path_exists(path):
            return ""
        with path.open("rb") as file:
            file.seek(max(0, path.stat().st_size - _LOG_TAIL_BYTES))
            return f"; {path} ends with:\n{file.read().decode(errors='replace')}"

    def _spawn_node(self, name: str) -> None:
        directory = self.get_node_directory(name)
        arguments = get_node_arguments(directory, stop_on_eof=not self._detached)
        with _defer_interrupts():
            self._children[name] = self._spawn_module(["cerise", *arguments], directory)

    def _spawn_module(
        self, arguments: list[str], directory: NodeDirectory, stdout: int | None = None
    ) -> subprocess.Popen[bytes]:
        """Run `python -m` with `arguments`. Output goes to the log of `directory` by default."""
        with open_node_log(directory) as log:
            # Its own process group keeps Ctrl-C from a node. It stays in this session, so the
            # kernel resumes a paused node when this process dies, and the node then sees EOF.
            return subprocess.Popen(
                [sys.executable, "-P", "-m", *arguments],
                stdin=subprocess.DEVNULL if self._detached else subprocess.PIPE,
                stdout=stdout or log,
                stderr=log,
                process_group=0,
            )

    def _fork_nodes(self, nodes: list[Node]) -> None:
        """Start `nodes` through one launcher for each role."""
        options = [] if self._detached else ["--stop-on-eof"]
        for role in {node.role for node in nodes}:
            directories = [
                self.get_node_directory(node.name) for node in nodes if node.role is role
            ]
            paths = [str(directory.path) for directory in directories]
            arguments = ["cerise.cli.launcher", *options, role.value, *paths]
            with _defer_interrupts():
                launcher = self._spawn_module(arguments, directories[0], subprocess.PIPE)
                self._launchers.append(launcher)
        self._wait_for_launchers()

    def _wait_for_launchers(self) -> None:
        """Return once each forked node has exited, or can be found through its lock."""
        for launcher in self._launchers:
            assert launcher.stdout is not None
            launcher.stdout.read()

    def _signal_and_wait(self, names: Collection[str], signal_number: int) -> None:
        pids = {pid for name in names if (pid := self.get_pid(name)) is not None}
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
                os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        while pids := {pid for pid in pids if _is_process_alive(pid)}:
            if time.monotonic() > deadline:
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
            time.sleep(0.002)
        for name in names:
            if (child := self._children.pop(name, None)) is not None:
                child.wait()
                if child.stdin is not None:
                    child.stdin.close()


def get_node_arguments(directory: NodeDirectory, *, stop_on_eof: bool) -> list[str]:
    """Return the arguments of `cerise` that run the node in `directory`."""
    return ["node", "run", str(directory.path), *(["--stop-on-eof"] if stop_on_eof else [])]


def open_node_log(directory: NodeDirectory) -> BinaryIO:
    """Open the node's log for appending. Only its owner can read a new log."""
    return open(directory.log_path, "ab", opener=lambda path, flags: os.open(path, flags, 0o600))


@contextlib.contextmanager
def _defer_interrupts() -> Iterator[None]:
    """Raise KeyboardInterrupt only after the block, so that it can record a process it creates.

    A signal mask would not do, because the process would inherit it.
    """
    is_main_thread = threading.current_thread() is threading.main_thread()
    signal_numbers = [
        number
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
        if is_main_thread and signal.getsignal(number) is signal.default_int_handler
    ]
    received_numbers: list[int] = []
    try:
        for number in signal_numbers:
            signal.signal(number, lambda received, _frame: received_numbers.append(received))
        yield
    finally:
        for number in signal_numbers:
            signal.signal(number, signal.default_int_handler)
        if received_numbers:
            raise KeyboardInterrupt


def _is_process_alive(pid: int) -> bool:
    """Return whether `pid` still has a thread. An exited process that nobody reaped has none."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state not in "ZX" or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except OSError:
        return False


def _check_ports(nodes: Iterable[Node]) -> None:
    for node in nodes:
        for port in list_ports(node):
            if (cause := get_bind_error(node.host, port)) is not None:
                raise UnavailableError(
                    f"node {node.name} cannot listen on {node.host}:{port} ({cause}); stop the "
                    "process that uses the port, or start the node on the machine of that address"
                )
