"""A list of revocations ends only with the whole set of the gateway's latest leader."""

import math
from unittest import mock

import msgspec
import pytest

from cerise.errors import UnavailableError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.http.revocations import RevocationEndpoints
from cerise.gateway.kernels import stages
from cerise.gateway.precompile import create_detached_state
from cerise.native.buffers import copy_to_array
from cerise.native.stages import NEEDS_PYTHON, OK, Stage
from cerise.protocol.replica_wire import FrameKind, Leadership
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import Request
from tests.gateway.scripted_dispatcher import ScriptedDispatcher, create_services
from tests.gateway.test_revocations import Subscriber, create_records
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop

TIME_MS = 1_800_000_000_000


class Gateway:
    def __init__(self, path):
        cluster = create_cluster(path)
        context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        context.lease_expiry_seconds = math.inf
        with mock.patch("cerise.gateway.replicas.Link"):
            self.services = create_services(context)
        self.services.codec = mock.Mock(decode_responses=lambda records: [0] * bool(records))
        self.principal = self.services.verifier.verify_signature(issue_test_token(cluster))
        self.records = create_records([1], get_site_key(self.principal))

    def announce_leader(self, connection, term, epoch=0):
        payload = msgspec.msgpack.encode(Leadership(epoch, term, True, 0))
        connection.peer.index = term
        self.services.replicas._handle_leadership(connection, FrameKind.LEADERSHIP, payload)

    def send_revocations(self, connection, *payloads):
        """None stands for RESET_REVOCATIONS."""
        for payload in payloads:
            kind = FrameKind.RESET_REVOCATIONS if payload is None else FrameKind.REVOCATIONS
            self.services.replicas._handle_revocations(connection, kind, payload or b"")

    async def read_page(self, query=""):
        request = Request({}, {}, query.encode(), self.principal, print)
        response = await RevocationEndpoints(self.services).list_revocations(request)
        return msgspec.json.decode(response.body)

    async def count_revocations(self):
        """Follow the cursors to the end of the list."""
        pages = [await self.read_page()]
        while cursor := pages[-1].get("next_cursor"):
            pages.append(await self.read_page(f"cursor={cursor}"))
        return sum(len(page["shifts"]) for page in pages)


@pytest.mark.parametrize(
    ("leadership", "source", "delay_seconds", "expected_status"),
    [
        (Leadership(0, 1, True, TIME_MS + 20), 1, 0.02, OK),
        (Leadership(0, 1, True, TIME_MS + 300), 1, 0.3, NEEDS_PYTHON),
        (Leadership(0, 1, True, TIME_MS), 2, 0.02, NEEDS_PYTHON),
        (Leadership(0, 1, False, TIME_MS), 1, 0.02, NEEDS_PYTHON),
        (Leadership(0, 2, True, TIME_MS), 1, 0.02, NEEDS_PYTHON),
        (Leadership(1, 1, True, TIME_MS), 1, 0.02, NEEDS_PYTHON),
        (Leadership(0, 1, True, 0), 1, 0.02, NEEDS_PYTHON),
    ],
)
def test_kernel_takes_only_the_leaders_repeated_announcements(
    leadership, source, delay_seconds, expected_status
):
    dispatcher = ScriptedDispatcher()
    dispatcher.set_leader(1)
    first = Leadership(0, 1, True, TIME_MS)
    dispatcher.record_announcement(msgspec.msgpack.encode(first), TIME_MS, 0.0)
    stage = Stage(stages.receive_announcement, create_detached_state(dispatcher))

    payload = copy_to_array(msgspec.msgpack.encode(leadership))
    assert stage(payload, source, 0, int(delay_seconds * 1e9)) == expected_status
    assert dispatcher.state.leader_time == pytest.approx(delay_seconds * (expected_status == OK))


@pytest.mark.parametrize("has_reset", [False, True])
@run_in_loop
async def test_list_is_unavailable_until_the_new_leader_has_sent_all(tmp_path, has_reset):
    gateway, old, new = Gateway(tmp_path), mock.Mock(), mock.Mock()
    gateway.announce_leader(old, 1)
    gateway.send_revocations(old, None, b"")
    gateway.announce_leader(new, 2)
    gateway.send_revocations(new, *[None, gateway.records] * has_reset)

    with pytest.raises(UnavailableError, match="being loaded"):
        await gateway.count_revocations()
    gateway.send_revocations(new, None, gateway.records, b"")
    assert await gateway.count_revocations() == 1


@pytest.mark.parametrize("epoch", [0, 1])
@run_in_loop
async def test_site_gets_the_known_revocations_while_a_new_leader_sends_all(tmp_path, epoch):
    """A recovery starts another history."""
    gateway, old, new = Gateway(tmp_path), mock.Mock(), mock.Mock()
    gateway.announce_leader(old, 1)
    gateway.send_revocations(old, None, gateway.records, b"")
    gateway.announce_leader(new, 2, epoch)
    gateway.send_revocations(new, None)

    subscriber = Subscriber(gateway.services.revocations, get_site_key(gateway.principal))

    assert subscriber.list_ids() == ([1] if epoch == 0 else [])
    if epoch == 0:
        assert len((await gateway.read_page())["shifts"]) == 1
    gateway.send_revocations(new, b"")
    assert await gateway.count_revocations() == 0


@run_in_loop
async def test_list_includes_the_frames_that_the_kernel_has_collected(tmp_path):
    gateway, leader = Gateway(tmp_path), mock.Mock()
    gateway.announce_leader(leader, 1)
    gateway.send_revocations(leader, None, b"")
    stage = Stage(stages.receive_revocations, create_detached_state(gateway.services.dispatcher))
    records = copy_to_array(gateway.records)

    assert stage(records, 2) == stage(records[:0], 1) == stage(records[:63], 1) == NEEDS_PYTHON
    assert stage(records, 1) == OK
    gateway.services.require_lease()
    assert await gateway.count_revocations() == 1

    # A reset that follows collected frames removes them.
    assert [stage(records, 1) for _ in range(257)] == [OK] * 256 + [NEEDS_PYTHON]
    gateway.send_revocations(leader, None, b"")
    gateway.services.require_lease()
    assert await gateway.count_revocations() == 0


@run_in_loop
async def test_deposed_leader_does_not_restore_a_revocation(tmp_path):
    gateway, old, new = Gateway(tmp_path), mock.Mock(), mock.Mock()
    gateway.announce_leader(old, 1)
    gateway.announce_leader(new, 2)
    gateway.send_revocations(new, None, b"")
    gateway.send_revocations(old, gateway.records)

    assert await gateway.count_revocations() == 0


@run_in_loop
async def test_leader_whose_frames_were_ignored_must_send_them_again(tmp_path):
    gateway, old, new = Gateway(tmp_path), mock.Mock(), mock.Mock()
    gateway.announce_leader(new, 2)
    gateway.services.replicas._drop_leader(new)
    gateway.announce_leader(new, 2)
    new.close.assert_not_called()

    gateway.services.replicas._drop_leader(new)
    gateway.announce_leader(old, 1)
    gateway.announce_leader(new, 2)
    new.close.assert_called_once()
