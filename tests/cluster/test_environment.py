"""A node in a container, beside a stalled log collector, or with a corrupt or expired file."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest
from msgspec.structs import replace

import cerise
from cerise.runtime.admin import start_admin_server
from cerise.runtime.context import NodeContext
from cerise.runtime.lock import check_data_owner, claim_data_directory
from cerise.runtime.monitor import NodeMonitor
from tests.support.clusters import create_cluster, run_cerise, wait_until

NAME = "north-gateway-0"
PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]
# A role that logs more than a pipe holds, becomes ready and then ignores the stop request.
PROGRAM = """
import asyncio, pathlib, sys
from cerise.config.layout import NodeDirectory
from cerise.runtime import process

async def run_role(context):
    for _ in range(1000):
        context.logger.info("filler", text="x" * 1000)
    context.set_readiness(lambda: True)
    await asyncio.Event().wait()

process.STOP_TIMEOUT_SECONDS = 0.1
process.run_node(NodeDirectory(pathlib.Path(sys.argv[1])), lambda _context: run_role)
"""


@pytest.mark.parametrize("prefix", [[], PID_NAMESPACE], ids=["ordinary", "pid-1"])
def test_node_with_a_full_stderr_pipe_serves_and_stops(tmp_path: Path, prefix: list[str]) -> None:
    if subprocess.run(["env", *prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create a PID namespace")
    cluster = create_cluster(tmp_path)
    command = [*prefix, sys.executable, "-c", PROGRAM, cluster.get_node_directory(NAME).path]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
        stack.callback(process.kill)
        wait_until(lambda: cluster.get_node_status(NAME).get("ready"))
        status = wait_until(lambda: cluster.get_node_status(NAME))
        assert (status["pid"] == 1, status["version"]) == (bool(prefix), cerise.__version__)

        os.kill(cluster.get_pid(NAME), signal.SIGTERM)

        assert process.wait(60) == 1


@pytest.mark.parametrize("length", [0, 13, -3])
def test_truncated_owner_file_is_written_again(tmp_path: Path, length: int) -> None:
    directory = create_cluster(tmp_path).get_node_directory(NAME)
    content = directory.data_owner_path.read_bytes()
    directory.data_owner_path.write_bytes(content[:length])

    assert not check_data_owner(directory)
    claim_data_directory(directory)

    assert directory.data_owner_path.read_bytes() == content


def test_node_is_not_ready_once_its_certificate_expires(tmp_path: Path, monkeypatch) -> None:
    context = NodeContext(create_cluster(tmp_path).get_node_directory(NAME))
    NodeMonitor(context).check_files()
    context.set_readiness(lambda: True)
    assert context.is_ready()

    later_seconds = time.time() + 20 * 365 * 86_400
    monkeypatch.setattr(time, "time", lambda: later_seconds)

    assert not context.is_ready()


@pytest.mark.parametrize("is_expired", [False, True])
def test_status_has_an_action_for_an_expired_certificate(tmp_path: Path, is_expired: bool) -> None:
    context = NodeContext(create_cluster(tmp_path).get_node_directory(NAME))
    context.node = replace(context.node, admin_port=0)
    context.certificate_expiry_seconds = time.time() + (-1 if is_expired else 3600)
    context.get_role_status = lambda: {"action": "resume the group"}
    context.tls.list_incompatible_peers = lambda _alliance: ["north-replica-0"]

    async def fetch_status() -> dict:
        async with await start_admin_server(context) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/status"
            with await asyncio.to_thread(urllib.request.urlopen, url) as response:
                return await asyncio.to_thread(json.load, response)

    action = asyncio.run(fetch_status())["action"]
    assert ("member install" in action) == is_expired
    assert "resume the group" in action
    assert "refusing north-replica-0" in action


def test_version_option() -> None:
    assert run_cerise("--version").stdout == f"cerise {cerise.__version__}\n"
