"""The files of a cluster directory and of a node directory."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from cerise.config.alliance import LOOPBACK_HOST
from cerise.errors import InputError
from cerise.files import write_file_atomically
from cerise.paths import path_exists
from cerise.versioning import decode_versioned_json

NODE_FORMAT_VERSION = 1
CA_CERTIFICATE_FILE_NAME = "ca.pem"
# In a replica's data directory: a log that a recovery set aside, and one that it will start from.
REPLACED_LOG_PREFIX = "raft-before-"
FOUNDER_PREFIX = "founder-"


class NodeSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The contents of `node.json`: what only this machine needs to know."""

    format_version: int = NODE_FORMAT_VERSION
    name: str
    cluster_id: str
    # The address to bind. By default loopback if the manifest's host is, and otherwise all.
    listen_host: str | None = None
    admin_host: str = LOOPBACK_HOST
    # Node name -> the (host, port) that this node dials instead of that node's `host` and `port`.
    address_overrides: dict[str, tuple[str, int]] = {}
    # Below this much free disk space the node sheds new work.
    min_free_disk_mib: int = 512


@dataclass(frozen=True)
class NodeDirectory:
    """Everything that one process reads and writes."""

    path: Path

    @property
    def settings_path(self) -> Path:
        return self.path / "node.json"

    @property
    def key_path(self) -> Path:
        return self.path / "node.key"

    @property
    def certificate_path(self) -> Path:
        return self.path / "node.pem"

    @property
    def signing_key_path(self) -> Path:
        """The operator's Ed25519 key. Only operator nodes have it."""
        return self.path / "signing.key"

    @property
    def data_directory(self) -> Path:
        return self.path / "data"

    @property
    def data_owner_path(self) -> Path:
        """Names the cluster and node that the data directory belongs to."""
        return self.data_directory / "owner"

    @property
    def creation_marker_path(self) -> Path:
        """Present from the creation of a Raft group until this member's first start."""
        return self.data_directory / "new-group"

    @property
    def raft_directory(self) -> Path:
        return self.data_directory / "raft"

    @property
    def lock_path(self) -> Path:
        return self.path / "node.lock"

    @property
    def log_path(self) -> Path:
        return self.path / "node.log"

    @property
    def backup_marker_path(self) -> Path:
        """An empty file, whose modification time is that of the last completed backup."""
        return self.path / "last-backup"

    def load_settings(self) -> NodeSettings:
        """Read `node.json`."""
        try:
            content = self.settings_path.read_bytes()
        except OSError as error:
            raise InputError(
                f"{self.path}: cannot read node.json ({error.strerror}); pass a node directory, "
                "such as CLUSTER/nodes/NAME or one created by `cerise member request`"
            ) from None
        return decode_versioned_json(content, self.settings_path, NodeSettings, NODE_FORMAT_VERSION)

    def save_settings(self, settings: NodeSettings) -> None:
        """Write `node.json`. A node reads it when it starts."""
        content = msgspec.json.format(msgspec.json.encode(settings))
        write_file_atomically(self.settings_path, content, b"\n")


@dataclass(frozen=True)
class ClusterDirectory:
    """The directory that `cerise init` creates. A client needs only its manifest and a token."""

    path: Path

    @property
    def authority_key_path(self) -> Path:
        return self.path / "authority.key"

    @property
    def admin_credential_path(self) -> Path:
        """The key and certificate with which commands call aggregators."""
        return self.path / "admin.pem"

    @property
    def topology_path(self) -> Path:
        return self.path / "topology.toml"

    def get_node_directory(self, node_name: str) -> NodeDirectory:
        """Return `nodes/NAME`, or `NAME` in the directory of a machine that joined."""
        joined = NodeDirectory(self.path / node_name)
        return (
            joined
            if path_exists(joined.settings_path)
            else NodeDirectory(self.path / "nodes" / node_name)
        )

    def get_signing_key_path(self, operator_name: str) -> Path:
        return self.path / "operators" / operator_name / "signing.key"

    def get_token_path(self, operator_name: str, token_role: str) -> Path:
        return self.path / "operators" / operator_name / f"{token_role}.token"
