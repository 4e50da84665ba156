"""The services that a role receives from its process."""

import array
import asyncio
import math
import operator
import os
import sys
import time
from collections.abc import Awaitable, Callable, Mapping

import structlog
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from cerise.config.alliance import (
    LOCAL_HOSTS,
    LOOPBACK_HOST,
    Alliance,
    Node,
    Role,
    load_alliance,
    read_manifest,
)
from cerise.config.cluster_version import check_active_version
from cerise.config.layout import NodeDirectory
from cerise.config.recovery_command import complete_commands
from cerise.errors import AuthorizationError, InputError
from cerise.files import sync_directory
from cerise.identity.authority import verify_first_manifest
from cerise.identity.keys import compute_key_fingerprint, load_signing_key, load_tls_key
from cerise.identity.tls import NodeTls, get_node_identity
from cerise.paths import path_exists
from cerise.runtime.boot_clock import get_boot_seconds
from cerise.runtime.logs import drain_logs
from cerise.transport import Connection, Router
from cerise.transport.addresses import ALL_ADDRESSES, is_ip_address


class NodeContext:
    """One node's configuration and process-wide services. Use it from the event loop's thread.

    A role is `async def run_x(context) -> None`. It serves until `stop_event` is set, shuts down
    and returns. An exception terminates the process.
    """

    def __init__(self, directory: NodeDirectory) -> None:
        self.directory = directory
        self.settings = directory.load_settings()
        # Replaced by each new revision, so read it again instead of keeping it.
        self.alliance = load_alliance(directory.path)
        if self.alliance.cluster_id != self.settings.cluster_id:
            raise InputError(
                f"{directory.path}: the manifest has cluster_id={self.alliance.cluster_id}, but "
                f"the node joined {self.settings.cluster_id}; install that alliance's manifest"
            )
        # A corrupt file could hold another limit or key, and still decode.
        self.manifest = read_manifest(directory.path)
        self.alliance = replace(
            verify_first_manifest(self.manifest, directory.path),
            revoked_tokens=self.alliance.revoked_tokens,
        )
        check_active_version(self.alliance.active_version)
        self.key_fingerprint = compute_key_fingerprint(
            load_tls_key(directory.key_path).public_key()
        )
        # It changes only when a learner takes a replica's slot.
        self.node = self.alliance.get_key_holder(self.settings.name, self.key_fingerprint)
        self.identity = get_node_identity(self.alliance, self.node)
        self.data_directory = directory.data_directory
        self.tls = NodeTls(self.alliance, directory)
        self.stop_event = asyncio.Event()
        self.logger: structlog.typing.FilteringBoundLogger = structlog.get_logger()
        self.registry = CollectorRegistry()
        self.certificate_expiry_seconds = math.inf
        # False while the data directory's file system is nearly full. Refreshed twice a second.
        self.has_free_disk = True
        # By `get_boot_seconds`. `runtime.lease` sets it, on gateways and replicas.
        self.lease_expiry = array.array("d", [-math.inf])
        # A replica sets these: whether it is a promoted standby that has not handed the log back,
        # and whether the group of the manifest's epoch has admitted its disk.
        self.is_sole_voter: Callable[[], bool] = lambda: False
        self.is_disk_established: Callable[[], bool] = lambda: False
        # The calls of the manifest port.
        self.manifest_router = Router()
        self._alliance_callbacks: list[Callable[[Alliance], None]] = []
        self._token_callbacks: list[Callable[[Alliance], None]] = []
        self._is_ready: Callable[[], bool] = lambda: False
        self._get_role_status: Callable[[], Mapping[str, object]] = dict
        self._get_raft_status: Callable[[], Mapping[str, object]] = dict
        self._get_action: Callable[[], str | None] = lambda: None

    @property
    def listen_host(self) -> str:
        """The address to bind for `node.port` and `node.http_port`."""
        if self.settings.listen_host is not None:
            return self.settings.listen_host
        if self.node.host in LOCAL_HOSTS:
            return LOOPBACK_HOST
        if self.node.host.startswith("127.") or self.node.host == "::1":
            return self.node.host
        if not is_ip_address(self.node.host):
            return ALL_ADDRESSES
        return "::" if ":" in self.node.host else "0.0.0.0"

    @property
    def has_outdated_address(self) -> bool:
        """Whether the manifest gives this node another host or port than it had at its start."""
        get_address = operator.attrgetter("host", "port", "http_port", "manifest_port")
        return any(
            each.key_fingerprint == self.key_fingerprint
            and get_address(each) != get_address(self.node)
            for each in self.alliance.list_processes()
        )

    @property
    def is_learner(self) -> bool:
        return self.node.name != self.settings.name

    @property
    def lease_expiry_seconds(self) -> float:
        """The one element of `lease_expiry`, which a gateway's kernels read too."""
        return self.lease_expiry[0]

    @lease_expiry_seconds.setter
    def lease_expiry_seconds(self, seconds: float) -> None:
        self.lease_expiry[0] = seconds

    @property
    def has_lease(self) -> bool:
        """Whether the node may assume that it has lost or missed no confirmed token revocation."""
        return get_boot_seconds() < self.lease_expiry_seconds

    @property
    def is_new_group(self) -> bool:
        """Whether this member founds its Raft group. False on a wiped or replacement disk."""
        return path_exists(self.directory.creation_marker_path)

    def clear_new_group(self) -> None:
        """Record that the initial Raft storage is durable. Call it before sending any message."""
        self.directory.creation_marker_path.unlink(missing_ok=True)
        sync_directory(self.data_directory)

    def get_address(self, node: Node) -> tuple[str, int]:
        """Return what this node dials to reach `node.port`.

        Call it for each connection attempt, because a replaced node can have a new address.
        """
        current = next((each for each in self.alliance.nodes if each.name == node.name), node)
        return self.settings.address_overrides.get(node.name, (current.host, current.port))

    def load_signing_key(self) -> Ed25519PrivateKey:
        """Return the Ed25519 key of an operator node."""
        return load_signing_key(self.directory.signing_key_path)

    def on_alliance_change(self, callback: Callable[[Alliance], None]) -> None:
        """Call `callback` after `alliance` gets a higher revision."""
        self._alliance_callbacks.append(callback)

    def on_token_change(self, callback: Callable[[Alliance], None]) -> None:
        """Call `callback` after `alliance` gets a higher revision or other revoked tokens."""
        self._alliance_callbacks.append(callback)
        self._token_callbacks.append(callback)

    def adopt_alliance(self, alliance: Alliance, manifest: bytes | None = None) -> None:
        """Switch to the verified `alliance`. A new revision comes with its signed `manifest`."""
        is_revised = replace(self.alliance, revoked_tokens=alliance.revoked_tokens) != alliance
        self.alliance = alliance
        self.manifest = manifest or self.manifest
        if is_revised:
            self._update_identities(alliance)
        self.logger.info(
            "alliance_changed",
            revision=alliance.revision,
            active_version=alliance.active_version,
            revoked_token_count=len(alliance.revoked_tokens),
        )
        for callback in self._alliance_callbacks if is_revised else self._token_callbacks:
            callback(alliance)

    def _update_identities(self, alliance: Alliance) -> None:
        self.tls.update_trusted_keys(alliance)
        self.tls.update_protocols(alliance)
        node = alliance.get_node(self.settings.name) if self.is_learner else self.node
        if self.is_learner and node.key_fingerprint == self.key_fingerprint:
            self.node, self.identity = node, get_node_identity(alliance, node)
        if any(x.name == self.node.name and x.index != self.node.index for x in alliance.nodes):
            # The index of a standby's gateway follows `gateway_count`.
            self.restart_process()

    def add_administrator_handler(
        self, method: int, handle_request: Callable[[bytes], Awaitable[bytes]]
    ) -> None:
        """Serve the call `method` on the manifest port, to the administrator's certificate only."""

        async def handle_call(connection: Connection, request: bytes) -> bytes:
            if connection.peer.role is not Role.ADMIN:
                raise AuthorizationError(f"{connection.peer} is not the administrator")
            return await handle_request(request)

        self.manifest_router.add_call_handler(method, handle_call)

    def restart_process(self) -> None:
        """Execute this process's command line again, unless it is stopping.

        To the role this is a crash. The process keeps its ID and its lock, and needs no supervisor.
        """
        if not self.stop_event.is_set():
            self.logger.info("node_restarting")
            drain_logs()
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])

    def set_readiness(self, is_ready: Callable[[], bool]) -> None:
        """Have /readyz call `is_ready`. Until this is called the node is not ready."""
        self._is_ready = is_ready

    def set_status(self, get_status: Callable[[], Mapping[str, object]]) -> None:
        """Add the fields of `get_status()` to /status. Raft members include `leader: bool`."""
        self._get_role_status = get_status

    @property
    def is_certificate_expired(self) -> bool:
        """Whether peers and sites refuse new connections to this node."""
        return time.time() > self.certificate_expiry_seconds

    def set_raft_status(self, get_status: Callable[[], Mapping[str, object]]) -> None:
        """Add the fields that every Raft member has to /status."""
        self._get_raft_status = get_status

    def set_default_action(self, get_action: Callable[[], str | None]) -> None:
        """Have /status show `get_action()` unless the role has an `action`."""
        self._get_action = get_action

    def is_ready(self) -> bool:
        return not (self.stop_event.is_set() or self.is_certificate_expired) and self._is_ready()

    def get_role_status(self) -> Mapping[str, object]:
        status = {**self._get_raft_status(), **self._get_role_status()}
        if action := status.get("action") or self._get_action():
            status["action"] = complete_commands(str(action), self.directory)
        return status
