"""The faults of `cerise bench shifts`."""

import asyncio
import itertools
import os
import signal
import time
from collections.abc import Coroutine, Sequence
from contextlib import ExitStack
from typing import Any, TypeVar

from cerise.bench.faults.control_room import ControlRoom
from cerise.bench.faults.operator_reads import OperatorReader
from cerise.bench.faults.region_loss import CALL_TIMEOUT_SECONDS, RecoverySource, RegionLoss
from cerise.bench.load.record import Observations, Record
from cerise.bench.network import WideAreaNetwork
from cerise.bench.shifts.checkout import run_python
from cerise.bench.shifts.options import ROLLING_FAULTS, Fault
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS

_Result = TypeVar("_Result")
_MAX_FAULT_SECONDS = 3.0
_THROTTLE_PERIOD_SECONDS = 0.03
_RUN_SHARE_BY_FAULT = {Fault.SLOW_MACHINE: 1 / 3, Fault.THROTTLED_MACHINE: 2 / 3}
_STALL_PERIOD_SECONDS = 1.2
# From below the election timeout to twice the deadline.
_STALL_DURATIONS_MS = (400, 20, 130, 45, 200, 80)


def get_fault_offset_seconds(fault: Fault, run_seconds: float) -> float:
    """Return when `fault` begins, from the start of the load."""
    if fault is Fault.DESTROY_REGION:
        return run_seconds / 8
    if fault is Fault.REPEATED_STALLS:
        return run_seconds / 4
    return min(2.0, run_seconds / 2) if fault in ROLLING_FAULTS else run_seconds / 2


def apply_fault(
    fault: Fault,
    region_index: int,
    cluster: LocalCluster,
    network: WideAreaNetwork | None,
    run_seconds: float,
) -> dict[str, Any]:
    """Inject and repair `fault`. Return its entry of the report, which has a `target`."""
    if fault in ROLLING_FAULTS:
        return _restart_servers(fault, cluster, run_seconds)
    gateway_name = cluster.alliance.list_nodes(Role.GATEWAY, region_index)[0].name
    if fault is Fault.REPEATED_STALLS:
        stall_seconds = run_seconds - get_fault_offset_seconds(fault, run_seconds)
        return _stall_leaders(cluster, region_index, gateway_name, stall_seconds)
    names = [gateway_name if fault is Fault.KILL_GATEWAY else cluster.wait_for_leader(region_index)]
    names += [gateway_name] * (fault in (Fault.PAUSE_MACHINE, *_RUN_SHARE_BY_FAULT))
    if fault in _RUN_SHARE_BY_FAULT:
        pids = [pid for name in names if (pid := cluster.get_pid(name)) is not None]
        throttle_processes(pids, _RUN_SHARE_BY_FAULT[fault], run_seconds / 4)
        return {"target": " ".join(names)}
    with ExitStack() as stack:
        if fault is Fault.PARTITION_REGION:
            assert network is not None
            nodes = cluster.alliance.nodes
            inside = [node for node in nodes if node.region_index == region_index]
            outside = [node for node in nodes if node not in inside]
            stack.enter_context(network.block_links(inside, outside))
            names = [cluster.alliance.topology.regions[region_index].name]
        elif fault in (Fault.PAUSE_LEADER, Fault.PAUSE_MACHINE):
            _pause_nodes(stack, cluster, names)
        else:
            cluster.kill_node(names[0])
            stack.callback(cluster.start_node, names[0], wait=False)
        time.sleep(min(run_seconds / 4, _MAX_FAULT_SECONDS))
    return {"target": " ".join(names)}


def destroy_region(
    region_index: int, source: RecoverySource, cluster: LocalCluster, observations: Observations
) -> dict[str, Any]:
    """Take any backup, change a limit, and destroy the region after another eighth of the run."""
    control_room = ControlRoom(cluster.path, observations)
    reader = OperatorReader(cluster.path, observations)
    leader_name = cluster.wait_for_leader(region_index)
    group = cluster.alliance.list_nodes(Role.REPLICA, region_index)
    group.sort(key=lambda node: node.name != leader_name)
    region_loss = RegionLoss(cluster, observations, control_room, reader, _run_call)
    with region_loss.destroy_region(group, source):
        interval = observations.initial_lines.first_interval + HORIZON_INTERVAL_COUNT - 1
        _run_call(control_room.raise_limits(region_index, interval), CALL_TIMEOUT_SECONDS)
        time.sleep((observations.end - observations.start) / 8)
        loss_time = time.monotonic()
    return {
        "target": f"{leader_name}: {source}",
        "recovery_seconds": round(time.monotonic() - loss_time, 2),
        "accepted_by_recovery_count": len(observations.recovery_accepted_numbers),
        "ended_under_load": time.monotonic() < observations.end,
    }


def read_final_state(cluster: LocalCluster, record: Record) -> None:
    """Add every stored shift to `record`, and the totals of the intervals that have not begun."""
    reader = OperatorReader(cluster.path, record.observations)
    record.stored = _run_call(reader.read_shifts(), CALL_TIMEOUT_SECONDS)
    first_interval = int(time.time()) // INTERVAL_SECONDS + 1
    window = range(first_interval, first_interval + HORIZON_INTERVAL_COUNT + 1)
    _run_call(reader.record_settlement(window), CALL_TIMEOUT_SECONDS)


def _run_call(call: Coroutine[Any, Any, _Result], timeout_seconds: float) -> _Result:
    try:
        return asyncio.run(asyncio.wait_for(call, timeout_seconds))
    except TimeoutError:
        raise UnavailableError(f"a region did not answer within {timeout_seconds:g} s") from None


def throttle_processes(pids: Sequence[int], run_share: float, duration_seconds: float) -> None:
    """Let `pids` run for `run_share` of every 30 ms, and leave them running."""
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep((1 - run_share) * _THROTTLE_PERIOD_SECONDS)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        time.sleep(run_share * _THROTTLE_PERIOD_SECONDS)


def _pause_nodes(stack: ExitStack, cluster: LocalCluster, names: Sequence[str]) -> None:
    for name in names:
        cluster.pause_node(name)
        stack.callback(cluster.resume_node, name)


def _stall_leaders(
    cluster: LocalCluster, region_index: int, gateway_name: str, duration_seconds: float
) -> dict[str, Any]:
    """Pause the gateway and the region's current leader once in each whole period."""
    start_time, stalls = time.monotonic(), list[dict[str, Any]]()
    stall_count = max(1, int(duration_seconds / _STALL_PERIOD_SECONDS))
    for stall_ms in itertools.islice(itertools.cycle(_STALL_DURATIONS_MS), stall_count):
        leader_name = cluster.wait_for_leader(region_index)
        with ExitStack() as stack:
            _pause_nodes(stack, cluster, [leader_name, gateway_name])
            time.sleep(stall_ms / 1000)
        stalls.append({"leader": leader_name, "stall_ms": stall_ms})
        time.sleep(max(0, start_time + len(stalls) * _STALL_PERIOD_SECONDS - time.monotonic()))
    return {"target": f"each leader and {gateway_name}", "stalls": stalls}


def _restart_servers(fault: Fault, cluster: LocalCluster, run_seconds: float) -> dict[str, Any]:
    load_start = time.monotonic() - get_fault_offset_seconds(fault, run_seconds)
    seconds_by_node: dict[str, float] = {}

    def record_restart(name: str) -> None:
        seconds_by_node[name] = round(time.monotonic() - load_start, 2)

    entry: dict[str, Any] = {"target": "every replica and gateway"}
    if fault is Fault.ROLLING_RESTART:
        restart_nodes(cluster, RESERVATION_ROLES, record_restart)
    else:
        restart_nodes(cluster, None, record_restart)
        command = ["-m", "cerise", "member", "activate", "--cluster"]
        run_python([*command, cluster.path], "the activation failed")
        entry = {
            "target": "every node",
            "activation_seconds": round(time.monotonic() - load_start, 2),
            "active_version": cluster.alliance.active_version,
        }
    return {
        **entry,
        "restart_seconds_by_node": seconds_by_node,
        "ended_under_load": time.monotonic() < load_start + run_seconds,
    }
