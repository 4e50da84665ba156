"""Periodic checks of a node: manifest, revocations, certificate, disk space and steal time."""

import asyncio
import os
import shutil
import time
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace
from prometheus_client import Gauge, ProcessCollector

from cerise import __version__
from cerise.config.alliance import (
    MANIFEST_FILE_NAME,
    REVOCATION_FILE_NAME,
    Alliance,
    Revocation,
    load_revocations,
    read_manifest,
)
from cerise.config.cluster_version import MAX_CLUSTER_VERSION, check_active_version
from cerise.errors import CeriseError
from cerise.identity.authority import verify_manifest
from cerise.identity.revocation_index import index_revocations
from cerise.identity.revocations import combine_revocations, list_missing_revocations
from cerise.runtime.context import NodeContext
from cerise.runtime.steal import StealCollector, StealMeter

_CHECK_INTERVAL_SECONDS = 0.5
_MIN_FREE_INODE_COUNT = 64


def _get_file_version(path: Path) -> tuple[int, int, int]:
    try:
        status = path.stat()
    except OSError:
        return 0, 0, 0
    return status.st_ino, status.st_mtime_ns, status.st_size


def _read_revocations(path: Path, alliance: Alliance) -> tuple[Revocation, ...]:
    """Return and index the entries in the directory `path`, and in `alliance`."""
    revocations = load_revocations(path)
    # The file lacks the entries that a full disk refused.
    if unstored := list_missing_revocations(alliance.revoked_tokens, revocations):
        revocations, _ = combine_revocations(alliance, revocations, unstored)
    if revocations == alliance.revoked_tokens:
        revocations = alliance.revoked_tokens
    index_revocations(revocations)
    return revocations


def _read_modification_time(path: Path) -> float:
    try:
        return path.stat().st_mtime
    except OSError:
        return 0.0


class NodeMonitor:
    """Applies changed files to the running node, and exports the metrics of every role."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._steal_percent: int | None = None
        # That of the manifest file, which is not adopted if this release does not speak it.
        self._active_version = context.alliance.active_version
        self._versions: dict[Path, tuple[int, int, int]] = {}

        def create_gauge(name: str, description: str) -> Gauge:
            return Gauge(f"cerise_{name}", description, registry=context.registry)

        ProcessCollector(registry=context.registry)
        context.registry.register(StealCollector())
        self._free_disk_bytes = create_gauge("disk_free_bytes", "Free space for the node's data.")
        create_gauge(
            "certificate_expiry_timestamp_seconds", "When the certificate in use expires."
        ).set_function(lambda: context.certificate_expiry_seconds)
        create_gauge(
            "last_backup_timestamp_seconds", "When the last completed backup was taken, or 0."
        ).set_function(lambda: _read_modification_time(context.directory.backup_marker_path))
        create_gauge("ready", "1 if /readyz succeeds.").set_function(context.is_ready)
        create_gauge("disk_nearly_full", "1 if the node sheds work to save disk.").set_function(
            lambda: not context.has_free_disk
        )
        create_gauge("manifest_revision", "The manifest revision in use.").set_function(
            lambda: context.alliance.revision
        )
        create_gauge("cluster_version_active", "The manifest's cluster version.").set_function(
            lambda: context.alliance.active_version
        )
        create_gauge("cluster_version_max", "The newest that this release speaks.").set(
            MAX_CLUSTER_VERSION
        )
        create_gauge(
            "cpu_steal_ratio", "Share of the machine's CPU demand that its host withheld."
        ).set_function(lambda: (self._steal_percent or 0) / 100)
        node = context.node
        region_name = context.alliance.topology.regions[node.region_index].name
        Gauge(
            "cerise_node_info",
            "Always 1. The labels identify the node.",
            ["node", "role", "region"],
            registry=context.registry,
        ).labels(context.settings.name, node.role, region_name).set(1)
        Gauge(
            "cerise_build_info",
            "Always 1. The label is the installed version.",
            ["version"],
            registry=context.registry,
        ).labels(__version__).set(1)

    async def run(self) -> None:
        """Check until cancelled, or raise InputError once the node is too old for the alliance."""
        steal_meter = StealMeter()
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            await self.refresh_files()
            check_active_version(self._active_version)
            self._steal_percent = steal_meter.measure_percent(time.monotonic())

    async def refresh_files(self) -> None:
        """Like `check_files`, but read the revocations on a thread."""
        context = self._context
        path = context.directory.path / REVOCATION_FILE_NAME
        while (version := _get_file_version(path)) != self._versions.get(path):
            alliance = context.alliance
            try:
                revocations = await asyncio.to_thread(_read_revocations, path.parent, alliance)
            except (CeriseError, OSError):
                break
            if context.alliance is alliance:
                self._versions[path] = version
                self._adopt_revocations(revocations)
        self.check_files()

    def check_files(self) -> None:
        """Check once. An unusable file is logged once, and the previous one stays in use."""
        directory = self._context.directory
        for path, reload_file in (
            (directory.path / MANIFEST_FILE_NAME, self._reload_manifest),
            (directory.path / REVOCATION_FILE_NAME, self._reload_revocations),
            (directory.certificate_path, self._reload_certificate),
        ):
            version = _get_file_version(path)
            if version != self._versions.get(path):
                self._versions[path] = version
                try:
                    reload_file()
                except (CeriseError, OSError) as error:
                    self._context.logger.error("reload_failed", path=str(path), error=str(error))
        self._check_disk()

    def _reload_manifest(self) -> None:
        context = self._context
        path = context.directory.path
        manifest = read_manifest(path)
        alliance = verify_manifest(manifest, path, context.alliance.ca_certificate_pem)
        if alliance.revision > context.alliance.revision:
            self._active_version = alliance.active_version
            check_active_version(alliance.active_version)
            context.adopt_alliance(
                replace(alliance, revoked_tokens=context.alliance.revoked_tokens), manifest
            )

    def _reload_revocations(self) -> None:
        context = self._context
        self._adopt_revocations(_read_revocations(context.directory.path, context.alliance))

    def _adopt_revocations(self, revocations: tuple[Revocation, ...]) -> None:
        context = self._context
        if revocations is not context.alliance.revoked_tokens:
            context.adopt_alliance(replace(context.alliance, revoked_tokens=revocations))

    def _reload_certificate(self) -> None:
        self._context.tls.reload_certificate()
        content = self._context.directory.certificate_path.read_bytes()
        expiry = x509.load_pem_x509_certificate(content).not_valid_after_utc
        self._context.certificate_expiry_seconds = expiry.timestamp()
        self._context.logger.info("certificate_loaded", expiry=expiry.isoformat())

    def _check_disk(self) -> None:
        context = self._context
        free_bytes = shutil.disk_usage(context.data_directory).free
        self._free_disk_bytes.set(free_bytes)
        statistics = os.statvfs(context.data_directory)
        # A file system that allocates inodes on demand reports a total of 0.
        has_inodes = statistics.f_files == 0 or statistics.f_favail >= _MIN_FREE_INODE_COUNT
        has_free_disk = has_inodes and free_bytes >= context.settings.min_free_disk_mib << 20
        if has_free_disk != context.has_free_disk:
            context.has_free_disk = has_free_disk
            event = "disk_space_recovered" if has_free_disk else "disk_nearly_full"
            context.logger.warning(event, free_mib=free_bytes >> 20, has_inodes=has_inodes)
