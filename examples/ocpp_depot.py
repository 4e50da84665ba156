"""Sends a depot's setpoints to its chargers over OCPP 1.6. It needs `ocpp` and `websockets`.

    python examples/ocpp_depot.py depot/setpoints.json 9000

A charger connects to ws://127.0.0.1:9000/NAME, where NAME is its vehicle's job, percent-encoded.
Every ID tag is accepted, so put a proxy that authenticates the chargers in front of that address.
"""

import asyncio
import itertools
import json
import sys
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from ocpp.routing import on
from ocpp.v16 import ChargePoint, call, call_result
from websockets.asyncio.server import ServerConnection, serve
from websockets.exceptions import ConnectionClosed

POLL_SECONDS = 0.5
ACCEPTED = {"status": "Accepted"}
TRANSACTION_IDS = itertools.count(1)


def create_profile(setpoints: list[dict[str, Any]], job_name: str) -> dict[str, Any]:
    """Return the job's charging profile. The charger is off wherever no setpoint applies."""
    first_start = datetime.fromisoformat(setpoints[0]["start"])
    watts_by_offset = {}
    for setpoint in setpoints:
        watts = round(1000 * setpoint["job_power_kw"].get(job_name, 0))
        for name, limit in (("start", watts), ("end", 0)):
            offset = datetime.fromisoformat(setpoint[name]) - first_start
            watts_by_offset[int(offset.total_seconds())] = limit
    return {
        "charging_profile_id": 1,
        "stack_level": 0,
        "charging_profile_purpose": "TxDefaultProfile",
        "charging_profile_kind": "Absolute",
        "charging_schedule": {
            "start_schedule": setpoints[0]["start"],
            "charging_rate_unit": "W",
            "charging_schedule_period": [
                {"start_period": offset, "limit": watts}
                for offset, watts in watts_by_offset.items()
            ],
        },
    }


class Charger(ChargePoint):
    @on("BootNotification")
    def accept_boot(self, **_fields: object) -> call_result.BootNotification:
        now = datetime.now().astimezone().isoformat()
        return call_result.BootNotification(now, interval=300, status="Accepted")

    @on("Heartbeat")
    def answer_heartbeat(self) -> call_result.Heartbeat:
        return call_result.Heartbeat(datetime.now().astimezone().isoformat())

    @on("Authorize")
    def accept_tag(self, **_fields: object) -> call_result.Authorize:
        return call_result.Authorize(ACCEPTED)

    @on("StartTransaction")
    def start_transaction(self, **_fields: object) -> call_result.StartTransaction:
        return call_result.StartTransaction(next(TRANSACTION_IDS), ACCEPTED)

    @on("StopTransaction")
    def stop_transaction(self, **_fields: object) -> call_result.StopTransaction:
        return call_result.StopTransaction()

    @on("StatusNotification")
    def ignore_status(self, **_fields: object) -> call_result.StatusNotification:
        return call_result.StatusNotification()

    @on("MeterValues")
    def ignore_meter_values(self, **_fields: object) -> call_result.MeterValues:
        return call_result.MeterValues()

    async def follow_setpoints(self, path: Path) -> None:
        """Send the profile until the charger accepts it, and again whenever it changes."""
        accepted = None
        while True:
            setpoints = json.loads(path.read_bytes())["setpoints"]
            if setpoints and (profile := create_profile(setpoints, self.id)) != accepted:
                result = await self.call(call.SetChargingProfile(0, profile))
                accepted = profile if result and result.status == "Accepted" else None
            await asyncio.sleep(POLL_SECONDS)


async def run_server(path: Path, port: int) -> None:
    async def serve_charger(connection: ServerConnection) -> None:
        charger = Charger(unquote(connection.request.path.strip("/")), connection)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(charger.start())
                tasks.create_task(charger.follow_setpoints(path))
        except* ConnectionClosed:
            print(f"{charger.id} has disconnected", file=sys.stderr)

    async with serve(serve_charger, "127.0.0.1", port, subprotocols=["ocpp1.6"]) as server:
        print(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}", flush=True)
        await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(run_server(Path(sys.argv[1]), int(sys.argv[2])))
