"""A gateway that follows the group in its manifest, and gives up at a deadline."""

import itertools

import msgspec
import numpy as np

from cerise.errors import UnavailableError
from cerise.protocol.codes import NO_DIRECTION, Flag, Kind, Reason, Status
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind, Leadership
from tests.reservations.simulation.nodes import get_gateway_name
from tests.reservations.simulation.region_loss.record import Answer
from tests.reservations.support import change_fields

_REQUEST_TIMEOUT_SECONDS = 0.5
_RETRY_SECONDS = 0.1
_CALL_TIMEOUT_SECONDS = 1.5


class Gateway:
    """Callbacks get None, or an UnavailableError for a call, if the outcome is unknown."""

    def __init__(self, deployment, region, index, handle_revocation):
        self._simulation, self._index = deployment.simulation, index
        self._name = get_gateway_name(region, index)
        self._endpoint = self._simulation.add_endpoint(
            self._name, self._handle_message, zone=f"region{region}"
        )
        self._handle_revocation = handle_revocation
        self._tags = itertools.count(1)
        # By tag: (shift, request, sent_seconds, callback). By `id` of the call: (call, callback).
        self._requests, self._calls = {}, {}
        self.group, self.time_ms = None, 0
        self.follow_group(deployment.groups[region])

    def follow_group(self, group):
        groups = self._simulation.groups
        if self.group is None or groups.index(group) > groups.index(self.group):
            self.group, self._leader, self._term = group, None, -1
            # Otherwise a group's answers would take a link between regions.
            self._simulation.network.register(self._name, group.name, self._handle_message)
            self._fail_calls()

    def submit(self, shift, kind, callback):
        fields = {"kind": kind, "tag": (tag := next(self._tags))}
        if kind == Kind.CANCEL:
            fields["start_interval"] = self._simulation.get_true_time_ms() // 1000
        request = change_fields(shift.request, **fields)
        self._requests[tag] = shift, request, self._simulation.now, callback
        self._simulation.call_later(_REQUEST_TIMEOUT_SECONDS, self._finish_request, tag, None)
        self._repeat_request(tag)

    def call(self, call, callback):
        """Calls bypass the network's faults, so that they reach a leader in order."""
        if self._leader is None:
            self._simulation.call_later(0.001, callback, UnavailableError("no leader"))
            return
        self._calls[id(call)] = call, callback
        self._simulation.call_later(0.001, self._leader.receive_message, self._name, ("call", call))
        error = UnavailableError("timeout")
        self._simulation.call_later(_CALL_TIMEOUT_SECONDS, self._finish_call, call, error)

    def _send_request(self, tag):
        shift, request, *_ = self._requests[tag]
        if self._leader is not None:
            if request["kind"] == Kind.RESERVE:
                shift.reserving_groups.add(self.group)
            elif request["kind"] == Kind.CANCEL:
                shift.cancelling_groups.add(self.group)
            self._endpoint.send(self._leader.name, ("requests", self._index, request.tobytes()))

    def _repeat_request(self, tag):
        if tag in self._requests:
            self._send_request(tag)
            self._simulation.call_later(_RETRY_SECONDS, self._repeat_request, tag)

    def _finish_request(self, tag, answer):
        if tag in self._requests:
            self._requests.pop(tag)[-1](answer)

    def _finish_call(self, call, result):
        if id(call) in self._calls:
            self._calls.pop(id(call))[1](result)

    def _fail_calls(self):
        for call, _ in list(self._calls.values()):
            self._finish_call(call, UnavailableError("the leader changed"))

    def _handle_message(self, source_name, message):
        if not source_name.startswith(f"{self.group.name}-"):
            return
        if len(message) == 2:
            self._finish_call(*message)
            return
        kind, slot, payload = message
        if kind == FrameKind.LEADERSHIP:
            self._handle_leadership(slot, msgspec.msgpack.decode(payload, type=Leadership))
        elif kind != FrameKind.RESET_REVOCATIONS:
            for response in np.frombuffer(payload, RESPONSE_DTYPE):
                self._handle_response(kind, response)

    def _handle_leadership(self, slot, leadership):
        if leadership.is_leader and leadership.term >= self._term:
            self.time_ms = leadership.time_ms
        if leadership.is_leader and leadership.term > self._term:
            self._leader, self._term = self.group.nodes[slot], leadership.term
            self._endpoint.send(self._leader.name, ("connect", self._index))
            self._fail_calls()
            for tag in self._requests:
                self._send_request(tag)

    def _handle_response(self, kind, response):
        tag, id_low = response[["tag", "id_low"]].item()
        if kind == FrameKind.REVOCATIONS:
            # The frame may have been long under way, so it follows no other answer.
            if (answer := self._create_answer(response, 0.0, None)).is_unacknowledged:
                self._handle_revocation(id_low, answer)
        elif tag in self._requests and response["status"] != Status.PENDING:
            shift, request, sent_seconds, _ = self._requests[tag]
            if shift.id_low == id_low:
                answer = self._create_answer(response, sent_seconds, Kind(request["kind"].item()))
                self._finish_request(tag, answer)

    def _create_answer(self, response, sent_seconds, kind):
        limit = response[["limiting_direction", "limiting_interval", "free_kw"]].item()
        return Answer(
            sent_seconds,
            self._simulation.now,
            self.group,
            Status(response["status"]),
            Reason(response["reason"]),
            bool(response["flags"] & Flag.UNACKNOWLEDGED),
            response[["power_kw", "start_interval", "destination"]].item(),
            tuple(each for each in response["route"].tolist() if each != NO_DIRECTION),
            response["validation_error"].item(),
            limit if limit[0] != NO_DIRECTION and limit[1] != 0 else None,
            kind,
        )
