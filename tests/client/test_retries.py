"""The client against a gateway that follows a script."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from datetime import UTC, datetime, timedelta
from typing import Any, TypeVar

import msgspec
import numpy as np
import pytest

from cerise.client import AsyncClient, Shift, ShiftRequest
from cerise.client.revocations import RevocationHandler
from cerise.cluster.local import LocalCluster
from cerise.errors import InputError, UnavailableError
from cerise.identity.tls import NodeTls
from cerise.protocol import wire
from cerise.protocol.codes import Flag, InvalidField, Kind, Reason, Status
from cerise.protocol.control import ShiftFilter, ShiftPage
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.transport.tls_server import AcceptedStream, TlsServer
from tests.support.clusters import create_cluster, format_topology, issue_test_token
from tests.support.event_loop import run_with_idle_clock
from tests.support.responses import encode_responses

Result = TypeVar("Result")
# The fields of an answer, or a fault. The last step repeats for ever.
Step = dict[str, int] | str

ACCEPTED = {"status": Status.ACCEPTED, "reason": 0}
UNKNOWN = {"status": Status.UNKNOWN, "reason": 0}
OVERLOADED = {"reason": Reason.OVERLOADED}
REVOKED = {"status": Status.REVOKED, "reason": Reason.CURTAILED, "flags": Flag.UNACKNOWLEDGED}
REPLACED = REVOKED | {"reason": Reason.REPLACED}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    """A cluster directory without processes."""
    topology = format_topology(gateway_count=2, has_long_timeouts=False)
    # Under this version the scripted gateways need not prove their keys.
    return create_cluster(tmp_path_factory.mktemp("client"), topology, active_version=5)


class ScriptedConnection:
    def __init__(self, stream: AcceptedStream, steps: list[Step], received: list[bytes]) -> None:
        self._stream, self._steps, self._received = stream, steps, received
        self._is_used = self._is_in_frame = False
        self._parser = SiteFrameParser()

    def handle_data(self, data: bytes) -> None:
        for kind, payload in self._parser.parse_frames(data):
            self._handle_frame(kind, payload)

    def _handle_frame(self, kind: int, request: bytes) -> None:
        if self._is_in_frame:
            return
        if kind == SiteFrame.PING:
            self._stream.write(encode_frame(SiteFrame.PING))
            return
        if kind == SiteFrame.HELLO:
            welcome = msgspec.json.encode(wire.Welcome("north", 0))
            self._stream.write(encode_frame(SiteFrame.WELCOME, welcome))
            return
        self._received.append(request)
        step = self._steps.pop(0) if len(self._steps) > 1 else self._steps[0]
        if step == "disconnect":
            self._stream.abort()
        elif step == "accept on a new connection":
            fields = {"reason": Reason.NO_LEADER} if self._is_used else ACCEPTED
            self._stream.write(
                encode_frame(SiteFrame.ANSWERS, self._create_response(request, fields))
            )
        elif step == "accept after goaway":
            self._stream.write(encode_frame(SiteFrame.GOAWAY))
            response = encode_frame(SiteFrame.ANSWERS, self._create_response(request, ACCEPTED))
            asyncio.get_running_loop().call_later(0.3, self._stream.write, response)
        elif step == "fail the call":
            failure = msgspec.json.encode(wire.Failure(wire.FailureCode.UNAVAILABLE, "rebuilding"))
            header = request[: wire.CALL_HEADER.size]
            self._stream.write(encode_frame(SiteFrame.CALL_ERROR, header + failure))
        elif step in ("send a result slowly", "stall in a result"):
            self._is_in_frame = True
            result = msgspec.msgpack.encode(ShiftPage(bytes(800), b"", has_more=False))
            frame = encode_frame(SiteFrame.RESULT, request[: wire.CALL_HEADER.size] + result)
            for start in range(0, len(frame) if "slowly" in step else 300, 100):
                part = frame[start : start + 100]
                asyncio.get_running_loop().call_later(start / 100, self._stream.write, part)
        elif step == "accept late":
            response = encode_frame(SiteFrame.ANSWERS, self._create_response(request, ACCEPTED))
            asyncio.get_running_loop().call_later(0.3, self._stream.write, response)
        elif step in ("replace and accept", "replace and time out"):
            revocation = self._create_response(request[48:] + request[16:32], REPLACED)
            self._stream.write(encode_frame(SiteFrame.REVOCATIONS, revocation))
            response = self._create_response(
                request[:32], ACCEPTED if "accept" in step else UNKNOWN
            )
            frames = encode_frame(SiteFrame.ANSWERS, response)
            asyncio.get_running_loop().call_later(0.3, self._stream.write, frames)
        elif step == "accept and revoke":
            self._stream.write(
                encode_frame(SiteFrame.REVOCATIONS, self._create_response(request, REVOKED) * 2)
                + encode_frame(SiteFrame.ANSWERS, self._create_response(request, ACCEPTED))
            )
        elif isinstance(step, dict):
            self._stream.write(
                encode_frame(SiteFrame.ANSWERS, self._create_response(request, step))
            )
        self._is_used = True

    def handle_close(self) -> None:
        pass

    def _create_response(self, request: bytes, fields: dict[str, int]) -> bytes:
        response = np.frombuffer(
            bytearray(encode_responses(request, Status.REJECTED, Reason.NONE)), RESPONSE_DTYPE
        )
        for name, value in fields.items():
            response[name] = value
        return response.tobytes()


def run_script(
    cluster: LocalCluster,
    steps: Iterable[Step],
    use: Callable[[AsyncClient, list[bytes]], Awaitable[Result]],
    **options: Any,
) -> Result:
    """Serve `steps` on north's two gateway ports. `use` also gets the records received so far."""

    async def run() -> Result:
        remaining, received = list(steps), []
        servers = [
            TlsServer(
                node.host,
                node.port,
                NodeTls(cluster.alliance, cluster.get_node_directory(node.name)).public_server,
                lambda stream: ScriptedConnection(stream, remaining, received),
            )
            for node in map(cluster.alliance.get_node, ("north-gateway-0", "north-gateway-1"))
        ]
        try:
            async with AsyncClient(
                cluster.alliance, issue_test_token(cluster), **options
            ) as client:
                return await use(client, received)
        finally:
            for server in servers:
                server.close()

    return run_with_idle_clock(run())


def create_request(source: str = "north") -> ShiftRequest:
    start = datetime.now(UTC)
    end = start + timedelta(hours=1)
    return ShiftRequest(source=source, destination="central", power_kw=1, start=start, end=end)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([UNKNOWN, OVERLOADED, "disconnect", "silence", ACCEPTED], ("accepted", None)),
        (["silence"], ("unknown", None)),
        ([OVERLOADED], ("rejected", "overloaded")),
        ([UNKNOWN, OVERLOADED], ("unknown", None)),
        ([OVERLOADED, "disconnect", {"reason": Reason.NO_LEADER}], ("unknown", None)),
        ([UNKNOWN, {"reason": Reason.CLOCK_AHEAD}], ("unknown", None)),
        (
            [UNKNOWN, {"reason": Reason.INVALID, "validation_error": InvalidField.DISTANT_WINDOW}],
            ("unknown", None),
        ),
        ([{"status": Status.CANCELLING}, UNKNOWN, OVERLOADED], ("cancelling", None)),
    ],
)
def test_retries_repeat_the_request_and_never_hide_an_earlier_copy(
    cluster: LocalCluster, steps: list[Step], expected: tuple[str, str | None]
) -> None:
    async def request_shift(client: AsyncClient, received: list[bytes]) -> Shift:
        shift = await client.request_shift(create_request())
        assert len(received) >= len(steps)
        assert len({record[:16] + record[20:] for record in received}) == 1
        return shift

    timeout_seconds = 30 if ACCEPTED in steps else 0.7
    shift = run_script(cluster, steps, request_shift, timeout_seconds=timeout_seconds)

    assert (shift.status, shift.reason) == expected


def test_gateway_without_a_leader_is_left_for_another(cluster: LocalCluster) -> None:
    steps = [{"reason": Reason.NO_LEADER}, "accept on a new connection"]

    shift = run_script(cluster, steps, lambda client, _: client.request_shift(create_request()))

    assert shift.status == "accepted"


def test_goaway_moves_the_client_without_repeating_an_unanswered_request(
    cluster: LocalCluster,
) -> None:
    async def use(client: AsyncClient, received: list[bytes]) -> list[Shift]:
        shifts = [await client.request_shift(create_request()) for _ in range(2)]
        assert len(received) == 2
        return shifts

    shifts = run_script(cluster, ["accept after goaway", "accept on a new connection"], use)

    assert [shift.status for shift in shifts] == ["accepted"] * 2


def test_unreachable_region_is_not_mistaken_for_a_missing_shift(cluster: LocalCluster) -> None:
    request = create_request("south")

    async def use(client: AsyncClient, _received: list[bytes]) -> list[Shift]:
        return [await client.request_shift(request), await client.get_shift(request.id)]

    shifts = run_script(cluster, [{"reason": Reason.NOT_FOUND}], use, timeout_seconds=0.5)

    assert [(shift.status, shift.reason) for shift in shifts] == [("rejected", "no_gateway")] * 2


def test_revocation_is_acknowledged_only_after_the_callback_succeeds(cluster: LocalCluster) -> None:
    calls = []

    def stop_load(shift: Shift) -> None:
        calls.append(shift.id)
        if len(calls) == 1:
            raise RuntimeError("the first attempt fails")

    async def use(client: AsyncClient, received: list[bytes]) -> Shift:
        shift = await client.request_shift(create_request())
        while len(received) < 2:
            await asyncio.sleep(0.01)
        assert wire.REQUEST_RECORD.unpack(received[1])[6] == Kind.ACKNOWLEDGE_REVOCATION
        return shift

    shift = run_script(cluster, ["accept and revoke", REVOKED], use, on_revocation=stop_load)

    assert shift.status == "revoked"
    assert calls == [shift.id] * 2


def test_burst_of_revocations_runs_few_callbacks_at_once_and_is_acknowledged_in_batches() -> None:
    task_counts, batches = [], []

    async def acknowledge(keys: list[tuple[str, str]]) -> list[Shift]:
        batches.append(keys)
        await asyncio.sleep(0.01)
        return [Shift(shift_id, "revoked") for _, shift_id in keys]

    async def run() -> None:
        handler = RevocationHandler(
            lambda _: task_counts.append(len(asyncio.all_tasks())), acknowledge
        )
        for index in [*range(1000)] * 2:
            handler.handle_revocation(Shift(str(index), "revoked", source="north"))
        while sum(map(len, batches)) < 1000:
            await asyncio.sleep(0.01)

    run_with_idle_clock(run())

    assert len(task_counts) == 1000
    assert max(task_counts) <= 130
    assert len(batches) < 10


def test_cancellation_wins_over_a_later_acceptance(cluster: LocalCluster) -> None:
    async def use(client: AsyncClient, received: list[bytes]) -> list[Shift]:
        request = create_request()
        reservation = asyncio.create_task(client.request_shift(request))
        while not received:
            await asyncio.sleep(0.01)
        return [await client.cancel_shift(request.id, "north"), await reservation]

    shifts = run_script(cluster, ["accept late", {"status": Status.CANCELLED}], use)

    assert [shift.status for shift in shifts] == ["cancelled"] * 2


@pytest.mark.parametrize("step", ["replace and accept", "replace and time out"])
def test_replaced_shift_is_acknowledged_only_once_the_site_knows(
    cluster: LocalCluster, step: str
) -> None:
    replaced_id, callback_ids = create_request().id, []

    async def use(client: AsyncClient, received: list[bytes]) -> Shift:
        await client.request_shift(msgspec.structs.replace(create_request(), id=replaced_id))
        client.timeout_seconds = 0.1
        shift = await client.request_shift(
            msgspec.structs.replace(create_request(), replaces=replaced_id)
        )
        assert len(received) == 2
        while len(received) < 3:
            await asyncio.sleep(0.01)
        assert received[2][:16] == received[1][48:]
        assert wire.REQUEST_RECORD.unpack(received[2])[6] == Kind.ACKNOWLEDGE_REVOCATION
        return shift

    shift = run_script(
        cluster,
        [ACCEPTED, step, REPLACED],
        use,
        on_revocation=lambda each: callback_ids.append(each.id),
    )

    assert (shift.status, callback_ids) == (
        ("accepted", []) if "accept" in step else ("unknown", [replaced_id])
    )


@pytest.mark.parametrize(
    "fields",
    [
        {"power_kw": 0},
        {"power_kw": 1.5},
        {"start": datetime(2030, 1, 1)},
        {"destination": "mars"},
        {"destination": []},
        {"destination": ["south", "south"]},
        {"min_power_kw": 2},
        {"min_power_kw": 0},
        {"latest_start": datetime(2020, 1, 1, tzinfo=UTC)},
        {"replaces": "0" * 32},
    ],
)
def test_malformed_request_fails_before_its_batch_is_sent(
    cluster: LocalCluster, fields: dict[str, Any]
) -> None:
    async def use(client: AsyncClient, received: list[bytes]) -> list[bytes]:
        with pytest.raises(InputError):
            await client.request_shifts(
                [create_request(), msgspec.structs.replace(create_request(), **fields)]
            )
        return received

    assert run_script(cluster, [ACCEPTED], use) == []


@pytest.mark.parametrize("fault", ["silence", "disconnect"])
def test_last_attempt_of_a_call_does_not_hide_the_gateways_error(cluster, fault):
    with pytest.raises(UnavailableError, match="earlier: rebuilding"):
        run_script(
            cluster,
            ["fail the call", fault],
            lambda client, _: client.read_events(source="north"),
            timeout_seconds=1,
        )


def test_call_outlasts_its_timeout_only_while_its_result_arrives(cluster: LocalCluster) -> None:
    async def use(client: AsyncClient, received: list[bytes]) -> tuple[list[bytes], int]:
        return [rows async for rows in client.scan_shifts("north", ShiftFilter())], len(received)

    assert run_script(cluster, ["send a result slowly"], use) == ([bytes(800)], 1)
    with pytest.raises(UnavailableError):
        run_script(cluster, ["stall in a result"], use)
