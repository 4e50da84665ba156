"""The probe of the nodes' cluster versions, in a process that gets too little CPU time."""

import asyncio
import contextlib
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import uvloop
from msgspec.structs import replace

from cerise.cluster.versions import fetch_node_versions
from tests.support.clusters import create_cluster

TIMEOUT_SECONDS = 0.2
NODE_COUNT = 48


def test_timeout_during_a_handshake_logs_no_exception(tmp_path):
    cluster = create_cluster(tmp_path)
    node = cluster.alliance.nodes[0]
    directory = cluster.get_node_directory(node.name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory.certificate_path, directory.key_path)
    errors = []

    def respond(listener, delay_seconds):
        with contextlib.suppress(OSError), listener.accept()[0] as connection:
            time.sleep(delay_seconds)
            context.wrap_socket(connection, server_side=True).close()

    async def probe_nodes(host, port):
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, details: errors.append(details["message"]))
        nodes = (replace(node, host=host, manifest_port=port),) * NODE_COUNT
        alliance = replace(cluster.alliance, nodes=nodes)
        probe = asyncio.create_task(fetch_node_versions(alliance, TIMEOUT_SECONDS))
        while not probe.done():
            time.sleep(TIMEOUT_SECONDS / 4)
            await asyncio.sleep(0)
        assert node.name in probe.result()

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(NODE_COUNT) as pool:
        listener.settimeout(1)
        for index in range(NODE_COUNT):
            pool.submit(respond, listener, 1.5 * TIMEOUT_SECONDS * index / NODE_COUNT)
        uvloop.run(probe_nodes(*listener.getsockname()))

    assert errors == []
