"""Rounds and models over HTTP, from real aggregators."""

import contextlib
import ssl
import urllib.request
from pathlib import Path

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.gateway.services import format_gateway_url
from cerise.identity.tokens import TokenRole
from tests.gateway.support import TIMEOUT_SECONDS, call_api
from tests.rounds.training_cluster import run_training_cluster
from tests.support.clusters import issue_test_token, run_cerise, wait_until


def test_downloaded_model_passes_verification(tmp_path: Path) -> None:
    with run_training_cluster(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        # A TrainingCluster can start only aggregators and operators.
        supervisor = LocalCluster(cluster.path)
        # The gateway's lease needs most replicas of its own region and of another.
        replicas = [cluster.alliance.list_nodes(Role.REPLICA, index) for index in range(2)]
        names = [node.name for nodes in replicas for node in nodes[: len(nodes) // 2 + 1]]
        for name in ("north-gateway-0", *names):
            supervisor.start_node(name, wait=False)
            stack.callback(supervisor.stop_node, name)
        version = cluster.run_round().round_number
        token = issue_test_token(cluster, TokenRole.OPERATOR)

        def list_rounds() -> object:
            with contextlib.suppress(ConnectionRefusedError):
                status, document = call_api(cluster, token, "GET", "/v1/rounds")
                return status != 503 and document
            return None

        assert wait_until(list_rounds)["latest_model_round"] == version
        _, model = call_api(cluster, token, "GET", "/v1/models/latest")
        assert call_api(cluster, token, "GET", f"/v1/models/{version + 10**6}")[0] == 404
        url = format_gateway_url(cluster.alliance.get_node("north-gateway-0"))
        context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        for resource, name in (("file?kind=training", "m"), ("certificate", "m.certificate.json")):
            with opener.open(
                f"{url}/v1/models/{version}/{resource}", timeout=TIMEOUT_SECONDS
            ) as file:
                (tmp_path / name).write_bytes(file.read())

        assert (tmp_path / "m").read_bytes() == cluster.fetch_model()
        assert (tmp_path / "m").stat().st_size == model["training_file"]["size_bytes"]
        assert (model["version"], len(model["contributor_indexes"])) == (version, 14)
        run_cerise("model", "verify", "--cluster", cluster.path, tmp_path / "m")
