"""Case `pipelined_request_overtakes_replacement`.

A leader keeps a request behind a replacement that waits for the disk only if the gateway has marked
it. tests/reservations/simulation/test_cold_batches.py shows both orders.
"""

import json
from unittest import mock

import numpy as np

from cerise.gateway.http.application import create_application
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.kernels import forwarding
from cerise.native.frames import take_frames
from cerise.protocol.records import REQUEST_DTYPE
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK
from cerise.protocol.shifts import create_shift_id
from cerise.runtime.context import NodeContext
from tests.fuzz.gateway_targets import _Replicas
from tests.gateway.scripted_dispatcher import LEADER_SLOT, create_services
from tests.gateway.test_http import create_body
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true


async def list_forwarded_masks(cluster, path, *bodies):
    """Pipeline `bodies`, and return the `route_mask` of the two requests that the leader gets."""
    context = NodeContext(cluster.get_node_directory("north-gateway-0"))
    with mock.patch("cerise.gateway.services.ReplicaGroup", lambda *_: _Replicas()):
        services = create_services(context)
    dispatcher, token = services.dispatcher, issue_test_token(cluster)
    dispatcher.set_leader(LEADER_SLOT)
    connection = create_application(services, RoundEndpoints(context)).create_connection(
        mock.Mock()
    )
    headers = f"authorization: Bearer {token}\r\ncontent-type: application/json"
    messages = [
        f"POST {path} HTTP/1.1\r\n{headers}\r\ncontent-length: {len(body)}\r\n\r\n{body}"
        for body in map(json.dumps, bodies)
    ]
    connection.handle_data("".join(messages).encode())
    await wait_until_true(lambda: dispatcher.in_flight_count == 2)
    forwarding.forward_requests(dispatcher.states, dispatcher.frames)
    payload = b"".join(each for _, _, each in take_frames(dispatcher.frames))
    return np.frombuffer(payload, REQUEST_DTYPE)["route_mask"].tolist()


@run_in_loop
async def test_request_that_is_pipelined_behind_a_replacement_is_marked_to_follow_it(tmp_path):
    cluster = create_cluster(tmp_path)
    bodies = [create_body(replaces=create_shift_id()), create_body()]
    batch_masks = await list_forwarded_masks(cluster, "/v1/shift-batches", {"shifts": bodies})
    assert batch_masks[1] == CONTINUES_BATCH_MASK

    masks = await list_forwarded_masks(cluster, "/v1/shifts", *bodies)

    assert masks == batch_masks


@run_in_loop
async def test_request_behind_no_replacement_is_not_marked(tmp_path):
    bodies = create_body(), create_body(replaces=create_shift_id())

    assert await list_forwarded_masks(create_cluster(tmp_path), "/v1/shifts", *bodies) == [0, 0]
