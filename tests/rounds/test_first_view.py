"""A starting operator's first view of the round log does not come from a deposed leader."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import pytest

from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.rounds import protocol
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.runtime.context import NodeContext
from tests.support.clusters import create_cluster, format_topology


def test_deposed_leader_gives_no_first_view(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, format_topology(operator_count=10, settings="[training]"))
    directory = cluster.get_node_directory(cluster.list_nodes([Role.AGGREGATOR])[0].name)

    async def fetch_first_view(has_majority: bool) -> object:
        def request_read(callback: Callable[[bool], None]) -> None:
            callback(has_majority)

        raft = mock.Mock(is_leader=True, request_read=request_read)
        dispatcher = CallDispatcher(
            LogReplica(NodeContext(directory), raft), mock.Mock(), mock.Mock()
        )
        return await dispatcher._dispatch_call(0, protocol.Watch(protocol.View().version))

    assert isinstance(asyncio.run(fetch_first_view(has_majority=True)), protocol.View)
    with pytest.raises(UnavailableError):
        asyncio.run(fetch_first_view(has_majority=False))
