"""An HTTP response that waits never says `accepted` after the gateway has seen the revocation."""

import json
import time
import weakref
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from cerise.gateway.http.shifts import ShiftEndpoints
from cerise.gateway.late_revocations import LateRevocations
from cerise.gateway.revocations import RevocationRegistry
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import NO_DIRECTION, Flag, Reason, Status
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.shifts import ShiftCodec, create_shift_id, parse_shift_id
from tests.reservations.support import create_alliance

SITE_KEY = 7


def create_record(shift_id, status, site_key=SITE_KEY, **fields):
    record = np.zeros(1, RESPONSE_DTYPE)
    record[["id_high", "id_low"]] = parse_shift_id(shift_id)
    fields |= {"site_key": site_key, "status": status, "power_kw": 1, "interval_count": 1}
    fields |= {"route": NO_DIRECTION, "limiting_direction": NO_DIRECTION}
    for name, value in fields.items():
        record[name] = value
    return record.tobytes()


def start_request(method_name, shift_ids):
    """Return the registry, the request's sender, and a function that creates the response."""
    services = mock.Mock(
        codec=ShiftCodec(create_alliance().topology), revocations=RevocationRegistry(lambda: None)
    )
    services.sink_names.call_with_names = lambda _records, callback: callback()
    window = {"start": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "duration_seconds": 300}
    items = [{"id": each, "destination": "region1", "power_kw": 1, **window} for each in shift_ids]
    body = json.dumps({"shifts": items} if len(items) > 1 else items[0])
    request = mock.Mock(
        principal=SimpleNamespace(role=TokenRole.SITE, operator_index=0, site_index=SITE_KEY),
        body=b"",
        path_parameters={"id": shift_ids[0]},
        parse_body=lambda decoder: decoder.decode(body),
    )
    getattr(ShiftEndpoints(services), method_name)(request)
    sender = services.dispatcher.submit_requests.call_args.args[0]
    return (
        services.revocations,
        sender,
        lambda: json.loads(request.respond.call_args.args[0]().body),
    )


@pytest.mark.parametrize("flags", [Flag.UNACKNOWLEDGED, 0])
def test_batch_shows_a_revocation_that_came_while_it_awaited_another_item(flags):
    shift_ids = [create_shift_id() for _ in range(3)]
    registry, sender, create_response = start_request("request_shifts", shift_ids)
    revocation = {"status": Status.REVOKED, "reason": Reason.CURTAILED, "flags": flags}

    sender.receive_responses(create_record(shift_ids[1], Status.ACCEPTED, tag=1))
    sender.receive_responses(create_record(shift_ids[0], Status.ACCEPTED, tag=0))
    registry.apply_revocations(create_record(shift_ids[1], **revocation))
    registry.apply_revocations(create_record(shift_ids[0], site_key=SITE_KEY + 1, **revocation))
    sender.receive_responses(create_record(shift_ids[2], Status.REFUSED, tag=2))

    actual = [(each["id"], each["status"]) for each in create_response()["shifts"]]
    assert actual == list(zip(shift_ids, ["accepted", "revoked", "refused"], strict=True))


@pytest.mark.parametrize(
    ("method_name", "expected_status"),
    [
        ("request_shift", "revoked"),
        ("get_shift", "revoked"),
        ("acknowledge_revocation", "accepted"),
    ],
)
def test_pipelined_response_is_created_when_it_is_sent(method_name, expected_status):
    shift_id = create_shift_id()
    registry, sender, create_response = start_request(method_name, [shift_id])

    sender.receive_responses(create_record(shift_id, Status.ACCEPTED))
    registry.apply_revocations(create_record(shift_id, Status.REVOKED, reason=Reason.CURTAILED))

    assert create_response()["status"] == expected_status


def test_revocations_are_freed_although_requests_keep_overlapping():
    revocations = LateRevocations()
    first = revocations.get_cursor(SITE_KEY)
    revocations.add_revocation(SITE_KEY, b"first")
    revocations.add_revocation(SITE_KEY, b"second")
    reference, second = weakref.ref(first.next_cursor), revocations.get_cursor(SITE_KEY)

    del first

    assert (reference(), second.record) == (None, b"second")
