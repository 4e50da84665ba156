import contextlib
import ssl
from datetime import timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import renew_certificates
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.errors import AuthorizationError, InputError
from cerise.identity.tls import (
    NodeTls,
    PeerIdentity,
    create_admin_context,
    create_site_context,
    get_peer_identity,
    get_server_name,
)
from tests.support.clusters import create_cluster

SERVER = "south-replica-1"
CLIENT = "central-gateway-0"


def load_tls(cluster: LocalCluster, name: str) -> NodeTls:
    return NodeTls(cluster.alliance, cluster.get_node_directory(name))


def perform_handshake(
    client_context: ssl.SSLContext, server_context: ssl.SSLContext, server_name: str = "localhost"
) -> tuple[ssl.SSLObject, ssl.SSLObject]:
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(downstream, upstream, server_hostname=server_name)
    server = server_context.wrap_bio(upstream, downstream, server_side=True)
    for side in (client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return client, server


def test_both_sides_learn_role_region_and_index(stopped_cluster: LocalCluster) -> None:
    alliance = stopped_cluster.alliance
    client_context = load_tls(stopped_cluster, CLIENT).peer_client
    # The default from Python 3.13, and what curl and browsers expect.
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT

    client, server = perform_handshake(
        client_context,
        load_tls(stopped_cluster, SERVER).peer_server,
        get_server_name(alliance.get_node(SERVER)),
    )

    assert client.version() == "TLSv1.3"
    assert get_peer_identity(client) == PeerIdentity(alliance.cluster_id, Role.REPLICA, 2, 1)
    assert get_peer_identity(server) == PeerIdentity(alliance.cluster_id, Role.GATEWAY, 1, 0)


@pytest.mark.parametrize("impostor", ["south-gateway-0", "north-replica-1", "south-replica-0"])
def test_node_cannot_answer_for_another(stopped_cluster: LocalCluster, impostor: str) -> None:
    with pytest.raises(ssl.SSLCertVerificationError, match="Hostname mismatch"):
        perform_handshake(
            create_site_context(stopped_cluster.alliance),
            load_tls(stopped_cluster, impostor).public_server,
            get_server_name(stopped_cluster.alliance.get_node(SERVER)),
        )


def test_peer_port_requires_a_certificate_of_this_alliance(
    stopped_cluster: LocalCluster, foreign_cluster: LocalCluster
) -> None:
    server_context = load_tls(stopped_cluster, SERVER).peer_server
    foreign_context = load_tls(foreign_cluster, CLIENT).peer_client
    foreign_context.load_verify_locations(cadata=stopped_cluster.alliance.ca_certificate_pem)

    with pytest.raises(ssl.SSLError, match="did not return a certificate"):
        perform_handshake(create_site_context(stopped_cluster.alliance), server_context)
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(foreign_context, server_context)
    admin_context = create_admin_context(stopped_cluster.alliance, stopped_cluster.path)
    assert get_peer_identity(perform_handshake(admin_context, server_context)[1]).role is Role.ADMIN


def test_tls_1_2_is_refused(stopped_cluster: LocalCluster) -> None:
    client_context = ssl.create_default_context(cadata=stopped_cluster.alliance.ca_certificate_pem)
    client_context.maximum_version = ssl.TLSVersion.TLSv1_2

    with pytest.raises(ssl.SSLError, match="unsupported protocol"):
        perform_handshake(client_context, load_tls(stopped_cluster, CLIENT).public_server)


def test_replaced_key_loses_its_identity(stopped_cluster: LocalCluster) -> None:
    alliance = stopped_cluster.alliance
    server_tls = load_tls(stopped_cluster, SERVER)
    nodes = tuple(
        replace(node, key_fingerprint="0" * 64) if node.name == CLIENT else node
        for node in alliance.nodes
    )

    server_tls.update_trusted_keys(replace(alliance, nodes=nodes))

    _, server = perform_handshake(
        load_tls(stopped_cluster, CLIENT).peer_client, server_tls.peer_server
    )
    with pytest.raises(AuthorizationError, match="was replaced"):
        get_peer_identity(server)


def test_renewal_replaces_an_expired_certificate_and_a_damaged_file_does_not(
    tmp_path: Path,
) -> None:
    cluster = create_cluster(tmp_path)
    renew_certificates(ClusterDirectory(tmp_path), lifetime=timedelta(seconds=-1))
    tls = load_tls(cluster, CLIENT)
    site_context = create_site_context(cluster.alliance)
    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        perform_handshake(site_context, tls.public_server)

    renew_certificates(ClusterDirectory(tmp_path))
    tls.reload_certificate()
    other_certificate = cluster.get_node_directory(SERVER).certificate_path.read_bytes()
    cluster.get_node_directory(CLIENT).certificate_path.write_bytes(other_certificate)
    with pytest.raises(InputError, match="cannot load the certificate"):
        tls.reload_certificate()

    client, _ = perform_handshake(site_context, tls.public_server)
    assert get_peer_identity(client).role is Role.GATEWAY


def test_only_public_files_are_readable_by_others(stopped_cluster: LocalCluster) -> None:
    readable_names = {
        path.name
        for path in stopped_cluster.path.rglob("*")
        if path.is_file() and path.stat().st_mode & 0o077
    }

    assert readable_names <= {"alliance.json", "ca.pem", "node.pem"}


def test_new_administrator_key_reaches_a_node_that_lacks_its_revision(tmp_path: Path) -> None:
    server_tls = load_tls(create_cluster(tmp_path), SERVER)

    alliance = renew_certificates(ClusterDirectory(tmp_path))

    _, server = perform_handshake(create_admin_context(alliance, tmp_path), server_tls.peer_server)
    assert get_peer_identity(server).role is Role.ADMIN
