"""Checks of a node's machine and directory. Each problem comes with its correction."""

import asyncio
import os
import resource
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Literal

import msgspec
from cryptography import x509

from cerise.cluster.ports import get_bind_error
from cerise.config.alliance import Node, Role, read_manifest
from cerise.config.layout import NodeDirectory
from cerise.config.units import format_time
from cerise.errors import AuthorizationError, CeriseError
from cerise.identity.authority import verify_manifest
from cerise.identity.keys import compute_key_fingerprint, load_tls_key
from cerise.paths import path_exists
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import Update, pull_update
from cerise.runtime.lock import check_data_owner, get_lock_holder

_RENEWAL_WARNING_SECONDS = 30 * 86_400
_MAX_CLOCK_OFFSET_SECONDS = 1.0
# An acceptance waits for three commits in sequence.
_MAX_SYNC_SECONDS = 0.010
_SYNC_SAMPLE_COUNT = 15
# Gateways and operators hold one connection for each site.
_MIN_FILE_LIMIT_BY_ROLE = {Role.GATEWAY: 16_384, Role.OPERATOR: 4096}
_MIN_FILE_LIMIT = 1024


class Check(msgspec.Struct, frozen=True):
    """One result. With `error` the node would not start or would not serve correctly."""

    name: str
    result: Literal["ok", "warning", "error"]
    detail: str


def run_preflight(directory: NodeDirectory) -> list[Check]:
    """Check `directory` and this machine, whether or not the node is running."""
    directory.load_settings()
    try:
        context = NodeContext(directory)
        manifest = read_manifest(directory.path)
        verify_manifest(manifest, directory.path, context.alliance.ca_certificate_pem)
    except CeriseError as error:
        return [Check("directory", "error", str(error))]
    checks: list[Check] = []
    check_function: Callable[[NodeContext], Iterator[Check]]
    for name, check_function in (
        ("directory", _check_directory),
        ("certificate", _check_certificate),
        ("ports", _check_ports),
        ("disk", _check_disk),
        ("file_limit", _check_file_limit),
        ("trainer", _check_trainer),
        ("peers", _check_peers),
    ):
        try:
            checks.extend(check_function(context))
        except (CeriseError, OSError) as error:
            checks.append(Check(name, "error", str(error)))
    return checks


def _check_directory(context: NodeContext) -> Iterator[Check]:
    directory = context.directory
    check_data_owner(directory)
    for path in (directory.key_path, directory.signing_key_path):
        if path_exists(path) and path.stat().st_mode & 0o077:
            raise CeriseError(f"other users can access {path}; run `chmod 600 {path}`")
    alliance = context.alliance
    detail = f"{context.node.name} of cluster {alliance.cluster_id}, revision {alliance.revision}"
    yield Check("directory", "ok", detail)


def _check_certificate(context: NodeContext) -> Iterator[Check]:
    directory = context.directory
    fingerprint = compute_key_fingerprint(load_tls_key(directory.key_path).public_key())
    if fingerprint != context.node.key_fingerprint:
        raise CeriseError("another machine has replaced this node; keep this one stopped")
    certificate = x509.load_pem_x509_certificate(directory.certificate_path.read_bytes())
    expiry_seconds = certificate.not_valid_after_utc.timestamp()
    expiry = format_time(expiry_seconds)
    correction = "have the authority run `cerise member renew`"
    if time.time() < certificate.not_valid_before_utc.timestamp():
        raise CeriseError("the certificate is not valid yet; correct this machine's clock")
    if time.time() > expiry_seconds:
        raise CeriseError(f"expired at {expiry}; {correction}, then `cerise member install` here")
    if time.time() > expiry_seconds - _RENEWAL_WARNING_SECONDS:
        yield Check("certificate", "warning", f"expires at {expiry}; {correction}")
    else:
        yield Check("certificate", "ok", f"valid until {expiry}")


def _check_ports(context: NodeContext) -> Iterator[Check]:
    node = context.node
    if (pid := get_lock_holder(context.directory)) is not None:
        yield Check("ports", "ok", f"the node is running as process {pid}")
        return
    addresses = [
        *((context.listen_host, port) for port in (node.port, node.http_port, node.manifest_port)),
        (context.settings.admin_host, node.admin_port),
    ]
    for host, port in addresses:
        if (cause := get_bind_error(host, port)) is not None:
            raise CeriseError(
                f"cannot listen on {host}:{port} ({cause}); stop the process that uses the port, "
                "or correct listen_host or admin_host in node.json"
            )
    if get_bind_error(node.host, 0) is None:
        yield Check("ports", "ok", f"free: {', '.join(str(port) for _, port in addresses)}")
    else:
        yield Check(
            "ports",
            "warning",
            f"{node.host} is not an address of this machine; unless it is forwarded here, have "
            "the authority correct the topology and run `cerise member apply`",
        )


def _check_disk(context: NodeContext) -> Iterator[Check]:
    path = context.data_directory if path_exists(context.data_directory) else context.directory.path
    free_mib = shutil.disk_usage(path).free >> 20
    if free_mib < context.settings.min_free_disk_mib:
        raise CeriseError(
            f"{free_mib} MiB free is below min_free_disk_mib={context.settings.min_free_disk_mib}, "
            f"so the node would shed requests; free space on the file system of {path}"
        )
    durations = []
    with tempfile.TemporaryFile(dir=path) as file:
        for _ in range(_SYNC_SAMPLE_COUNT):
            start_seconds = time.monotonic()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            durations.append(time.monotonic() - start_seconds)
    sync_seconds = statistics.median(durations)
    detail = f"{free_mib} MiB free, median fdatasync {sync_seconds * 1000:.1f} ms"
    if context.node.role is Role.REPLICA and sync_seconds > _MAX_SYNC_SECONDS:
        yield Check("disk", "warning", f"{detail}; move the data directory to a local SSD")
    else:
        yield Check("disk", "ok", detail)


def _check_file_limit(context: NodeContext) -> Iterator[Check]:
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    min_limit = _MIN_FILE_LIMIT_BY_ROLE.get(context.node.role, _MIN_FILE_LIMIT)
    if limit != resource.RLIM_INFINITY and limit < min_limit:
        yield Check(
            "file_limit",
            "warning",
            f"the hard limit of {limit} open files is below {min_limit}; set LimitNOFILE in the "
            "systemd unit, or nofile in /etc/security/limits.conf",
        )
    else:
        yield Check("file_limit", "ok", f"{limit} open files")


def _check_trainer(context: NodeContext) -> Iterator[Check]:
    if context.node.role is not Role.OPERATOR:
        return
    # Imported on use: it loads SciPy.
    from cerise.learning.custom_trainer import FILE_NAME, load_trainer

    if path_exists(context.data_directory / FILE_NAME):
        load_trainer(context.data_directory)
        yield Check("trainer", "ok", f"the function in {FILE_NAME} can be imported")


def _check_peers(context: NodeContext) -> Iterator[Check]:
    peers = [
        node for node in context.alliance.nodes if node.key_fingerprint and node != context.node
    ]
    errors: dict[str, CeriseError] = {}
    updates: list[Update] = []
    clock_offsets: list[float] = []

    async def probe_peer(peer: Node) -> None:
        start_seconds = time.time()
        try:
            update = await pull_update(context.alliance, peer, context.tls.peer_client)
        except CeriseError as error:
            errors[peer.name] = error
            return
        updates.append(update)
        # The peer read its clock during the call. This is the smallest offset that allows.
        nearest_seconds = min(max(update.time_seconds, start_seconds), time.time())
        clock_offsets.append(nearest_seconds - update.time_seconds)

    async def probe_peers() -> None:
        await asyncio.gather(*map(probe_peer, peers))

    asyncio.run(probe_peers())
    detail = f"{len(updates)} of {len(peers)} answer"
    if errors:
        # A certificate error needs attention before a peer that is merely stopped.
        name = min(
            errors, key=lambda each: (not isinstance(errors[each], AuthorizationError), each)
        )
        correction = "start the others, and open their ports in the firewall"
        yield Check("peers", "warning", f"{detail}; {correction} ({name}: {errors[name]})")
    else:
        yield Check("peers", "ok", detail)
    if any(update.manifest is not None for update in updates):
        yield Check("manifest", "warning", "peers have a higher revision; start the node to get it")
    yield _check_clock(clock_offsets)


def _check_clock(offsets_seconds: list[float]) -> Check:
    correction = "synchronize the clocks, for example with `timedatectl set-ntp true`"
    if not offsets_seconds:
        return Check("clock", "warning", "no peer to compare with; check again once one runs")
    offset_seconds = statistics.median(offsets_seconds)
    if abs(offset_seconds) > _MAX_CLOCK_OFFSET_SECONDS:
        detail = f"{offset_seconds:+.1f} s from the median of the peers; {correction}"
        return Check("clock", "error", detail)
    return Check("clock", "ok", f"within {_MAX_CLOCK_OFFSET_SECONDS:g} s of the peers")
