"""An operator's real model server in the test's event loop, with certificates made to order."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass, replace
from unittest import mock

import numpy as np

from cerise.client import AsyncClient
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import create_initial_state
from cerise.protocol.shifts import encode_reference
from cerise.rounds.certificates import ModelStatement, create_file_reference
from cerise.rounds.distribution.server import ModelServer
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import Certificate, Signer
from cerise.runtime.context import NodeContext
from cerise.site.clock import Clocks

PERIOD_SECONDS = 300


@dataclass
class AdjustableClocks:
    """The real clocks plus offsets. Time that passes moves both; setting the clock moves one."""

    passed_seconds: float = 0.0
    wall_error_seconds: float = 0.0
    log_error_seconds: float = 0.0

    def patch_log_time(self, monkeypatch) -> None:
        """Let `passed_seconds` pass for a running region too, as far as a site can tell.

        The log time that the site reads includes it, and the time in its cancellations does not.
        """

        def encode_real_time(kind, shift_id, _time_seconds):
            return encode_reference(kind, shift_id, time.time())

        async def read_log_time(client, region):
            seconds = await read_real_time(client, region)
            return seconds and seconds + self.passed_seconds + self.log_error_seconds

        read_real_time = AsyncClient.read_log_time_seconds
        monkeypatch.setattr(AsyncClient, "read_log_time_seconds", read_log_time)
        monkeypatch.setattr("cerise.client.async_client.encode_reference", encode_real_time)

    def create_clocks(self) -> Clocks:
        return Clocks(
            lambda: time.time() + self.passed_seconds + self.wall_error_seconds,
            lambda: time.monotonic() + self.passed_seconds,
        )


def create_model_data(seed: int, hidden_width: int = 8) -> bytes:
    state = create_initial_state(ModelLayout(hidden_width))
    noise = np.random.default_rng(seed).normal(0, 0.05, len(state.average_parameters))
    return encode_compact_model(replace(state, average_parameters=noise.astype(np.float32)))


def create_signer(cluster: LocalCluster, operator_index: int) -> Signer:
    key = load_signing_key(find_signing_key_path(cluster.path, cluster.alliance, operator_index))
    return Signer(cluster.alliance.cluster_id, operator_index, key)


def certify_model(
    cluster: LocalCluster, version: int, data: bytes, signer_indexes: Iterable[int] = range(10)
) -> Certificate:
    statement = ModelStatement(
        epoch=1,
        round_number=version,
        parent_digest=bytes(32),
        manifest_digest=bytes(32),
        contributor_indexes=tuple(range(10)),
        training_file=create_file_reference(b""),
        inference_file=create_file_reference(data),
    )
    signed = [create_signer(cluster, index).sign_statement(statement) for index in signer_indexes]
    return Certificate(signed[0].payload, {each.operator_index: each.signature for each in signed})


async def publish_model(cluster: LocalCluster, server: ModelServer, version: int) -> bytes:
    data = create_model_data(version)
    await server.publish_model(certify_model(cluster, version, data), data)
    return data


def get_current_round(cluster: LocalCluster) -> int:
    return create_schedule(cluster.alliance).get_round_number(time.time())


@contextlib.asynccontextmanager
async def serve_models(
    cluster: LocalCluster,
    server_type: type[ModelServer] = ModelServer,
    start_round: int = 0,
    max_earlier_version: int | None = 0,
) -> AsyncIterator[ModelServer]:
    """Run the model server of operator 0, whose clock showed `start_round` at its start.

    The other operators have attested `max_earlier_version`, unless it is None.
    """
    node = cluster.list_nodes([Role.OPERATOR])[0]
    context = NodeContext(cluster.get_node_directory(node.name))
    start_seconds = create_schedule(cluster.alliance).get_start_seconds(start_round) + 1
    with mock.patch("time.time", return_value=start_seconds):
        server = server_type(context)
    if max_earlier_version is not None:
        server.limit_earlier_versions(max_earlier_version)
    task = asyncio.create_task(server.run())
    await asyncio.sleep(0)
    try:
        yield server
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
