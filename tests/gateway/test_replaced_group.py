"""A gateway follows no leader of a group that its manifest has replaced."""

from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cerise.config.alliance import RegionRecovery
from cerise.gateway.replicas import ReplicaGroup
from cerise.protocol.replica_wire import FrameKind, Leadership
from tests.support.clusters import create_cluster

EPOCH = 9


@pytest.fixture
def context(tmp_path):
    alliance = create_cluster(tmp_path).alliance
    context = mock.Mock(alliance=alliance, node=alliance.get_node("north-gateway-0"))
    context.get_address = lambda node: (node.host, node.port)
    with mock.patch("cerise.gateway.replicas.Link", lambda *_: mock.Mock()):
        yield context


def announce_leader(group, epoch):
    connection = mock.Mock()
    payload = msgspec.msgpack.encode(Leadership(epoch, 1, True, 0))
    group._handle_leadership(connection, FrameKind.LEADERSHIP, payload)
    return connection


@pytest.mark.parametrize(("region_index", "is_replaced"), [(0, True), (1, False)])
def test_new_epoch_ends_the_connections_to_the_old_group(context, region_index, is_replaced):
    group = ReplicaGroup(context, mock.Mock(), mock.Mock(), mock.Mock())
    (adopt_alliance,) = context.on_alliance_change.call_args.args

    adopt_alliance(replace(context.alliance, recoveries=(RegionRecovery(region_index, EPOCH),)))

    assert [link.connection.close.called for link in group._links] == [is_replaced] * 3
    assert announce_leader(group, EPOCH - 1).close.called == is_replaced
    assert group.has_leader != is_replaced
    announce_leader(group, EPOCH)
    assert (group.has_leader, group.epoch) == (True, EPOCH)
