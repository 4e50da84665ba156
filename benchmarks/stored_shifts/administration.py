"""The administrator's operations: restarts, backups, and changes of the topology."""

import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager

from benchmarks.promotion import STANDBY, lose_machines
from benchmarks.stored_shifts.generation import NORTH, SOUTH
from benchmarks.stored_shifts.limits import get_start, read_interval
from benchmarks.stored_shifts.reads import CANCELLATION_RATE, send_stored_requests
from benchmarks.stored_shifts.run import TIMEOUT_SECONDS, Run, check_equal, use_cores
from cerise.bench.faults.promotion import list_lost_nodes
from cerise.bench.load.record import Fault
from cerise.protocol.codes import Kind
from tests.support.clusters import run_cerise_json, wait_until

# If a leader change is a gap, the daemons list their shifts within this time.
_LISTING_SECONDS = 11
_INTERFACE = """interface = [{ name = "exports", limit_mw = 2000000, owner = "op0", \
directions = ["north-south from north", "north-east from north"] }]
"""
_SITE_SHARE = "sharing = { site_percent = 50 }\n"
_SHORT_RETENTION = "reservations = { retention_seconds = 3600 }\n"


@contextmanager
def _record_fault(run: Run, kind: str, region: int) -> Iterator[None]:
    """Tell the checker of a fault that stops `region` during the block."""
    start_time = time.monotonic()
    try:
        yield
    finally:
        run.observations.faults.append(Fault(kind, start_time, time.monotonic(), "", (region,)))


def restart_follower(run: Run) -> None:
    run.cluster.stop_node(name := run.find_follower())
    run.start_nodes(name)


def restart_leader(run: Run) -> None:
    with run.time_step():
        run.cluster.stop_node(name := run.find_leader())
        run.start_nodes(name)
    time.sleep(_LISTING_SECONDS)


def kill_leader(run: Run) -> None:
    with run.time_step():
        run.cluster.kill_node(name := run.find_leader())
        run.start_nodes(name)
    time.sleep(_LISTING_SECONDS)


def kill_region(run: Run) -> None:
    with run.time_step(), _record_fault(run, "kill-region", NORTH):
        run.cluster.kill_node(*run.list_replicas())
        run.start_nodes(*run.list_replicas())
    time.sleep(_LISTING_SECONDS)


def interrupt_destination(run: Run) -> None:
    """Cancel stored shifts while south is down. Report the time until they have finished."""
    open_count = run.count_open_shifts()
    with _record_fault(run, "kill-region", SOUTH):
        run.cluster.kill_node(*run.list_replicas(SOUTH))
        outcomes = ("cancelling", "accepted", "revoked")
        send_stored_requests(run, Kind.CANCEL, CANCELLATION_RATE, *outcomes)
        with run.time_step():
            run.start_nodes(*run.list_replicas(SOUTH))
            wait_until(lambda: run.count_open_shifts() < open_count + 1000, TIMEOUT_SECONDS)


def _stop_and_wipe(run: Run, name: str) -> None:
    run.cluster.stop_node(name)
    shutil.rmtree(run.cluster.get_node_directory(name).data_directory)


def _start_and_compare(run: Run, *names: str) -> None:
    """Start the nodes. The first must then have as many acceptances as the leader has now."""
    accepted_count = run.cluster.get_node_status(run.find_leader())["accepted_count"]
    run.start_nodes(*names)
    get_status = run.cluster.get_node_status
    wait_until(
        lambda: get_status(names[0]).get("accepted_count", 0) >= accepted_count, TIMEOUT_SECONDS
    )
    run.figures["mb"] = run.measure_store_mb(names[0])


def wipe_follower(run: Run) -> None:
    _stop_and_wipe(run, name := run.find_follower())
    with run.time_step():
        _start_and_compare(run, name)


def back_up_follower(run: Run, is_encrypted: bool = False) -> None:
    """Back up, verify, restore and rejoin. Report the size of the files that were not restored."""
    name = run.find_follower()
    node_path = run.cluster.get_node_directory(name).path
    directory, writing_options, reading_options = run.cluster.path / "backups", (), ()
    directory.mkdir()
    path = directory / "backup"
    try:
        if is_encrypted:
            key = run_cerise_json("node", "create-backup-key", directory / "key")
            writing_options = ("--recipient", key["recipient"])
            reading_options = ("--identity", directory / "key")
        with use_cores(run.server_cores):
            with run.time_step("backup_seconds"):
                run_cerise_json("node", "backup", node_path, path, *writing_options)
            with run.time_step("verify_seconds"):
                run_cerise_json("node", "verify-backup", path, *reading_options)
            _stop_and_wipe(run, name)
            with run.time_step("restore_seconds"):
                run_cerise_json("node", "restore", path, node_path, *reading_options)
    finally:
        shutil.rmtree(directory)
    restored_paths = set(run.list_files(name))
    with run.time_step("rejoin_seconds"):
        _start_and_compare(run, name)
    run.figures["mb"] = run.measure_store_mb(name, restored_paths)


def _apply_topology(run: Run, text: str) -> None:
    """Return once each replica of north has adopted `text`."""
    (run.cluster.path / "topology.toml").write_text(text)
    run.topology_text = text
    run.run_command("member apply")
    revision, get_status = run.cluster.alliance.revision, run.cluster.get_node_status
    wait_until(
        lambda: all(
            get_status(name).get("manifest_revision") == revision for name in run.list_replicas()
        ),
        TIMEOUT_SECONDS,
    )


def _add_counter(run: Run, text: str, kills_leader: bool = False) -> None:
    """Report the time until `text` binds new shifts, and until it has counted the stored ones."""

    def count_recounts() -> int:
        paths = [run.cluster.get_node_directory(name).log_path for name in run.list_replicas()]
        return sum(path.read_text().count("recount_finished") for path in paths)

    recount_count = count_recounts()
    with run.time_step("count_seconds"):
        with run.time_step():
            _apply_topology(run, run.topology_text + text)
        if kills_leader:
            time.sleep(run.seconds)
            run.cluster.kill_node(name := run.find_leader())
            run.start_nodes(name)
        wait_until(lambda: count_recounts() > recount_count, TIMEOUT_SECONDS)


def add_interface(run: Run) -> None:
    start = get_start(35)
    expected_kw = sum(read_interval(run, start, x).booked_kw for x in ("north-south", "north-east"))
    _add_counter(run, _INTERFACE)
    time.sleep(1)
    check_equal("booked_kw", read_interval(run, start, "exports").booked_kw, expected_kw)


def shorten_retention(run: Run) -> None:
    """Report what a follower deletes."""
    store_mb = run.measure_store_mb(name := run.find_follower())
    with run.time_step():
        _apply_topology(run, run.topology_text + _SHORT_RETENTION)
    time.sleep(run.seconds)
    run.figures["deleted_mb"] = store_mb - run.measure_store_mb(name)


def insert_standby(topology_text: str) -> str:
    north = 'name = "north",'
    return topology_text.replace(north, f'{north} standby_region = "east",', 1)


def add_standby(run: Run) -> None:
    """The standby's links have no delay, and the load's sites do not learn of its gateway."""
    _apply_topology(run, insert_standby(run.topology_text))
    _start_and_compare(run, STANDBY, "north-gateway-standby")


def promote_standby(run: Run) -> None:
    """Lose north's machines. Report the time until the standby serves, and until the handback."""
    nodes = list_lost_nodes(run.cluster, run.cluster.alliance.get_node(STANDBY))
    with _record_fault(run, "promote-standby", NORTH):
        with use_cores(run.server_cores), lose_machines(run.cluster, nodes), run.time_step():
            result = run.run_command("region recover north --confirm")
        check_equal("source_node", result["source_node"], STANDBY)
        with run.time_step("handback_seconds"):
            wait_until(lambda: run.find_leader() != STANDBY, TIMEOUT_SECONDS)


OPERATIONS = {
    "add-interface": add_interface,
    "share-add": lambda run: _add_counter(run, _SITE_SHARE),
    "share-remove": lambda run: _apply_topology(run, run.topology_text.replace(_SITE_SHARE, "")),
    "share-kill-leader": lambda run: _add_counter(run, _SITE_SHARE, kills_leader=True),
    "retention": shorten_retention,
    "restart-follower": restart_follower,
    "restart-leader": restart_leader,
    "kill-leader": kill_leader,
    "kill-region": kill_region,
    "kill-destination": interrupt_destination,
    "wipe": wipe_follower,
    "backup": back_up_follower,
    "archive": lambda run: back_up_follower(run, is_encrypted=True),
    "standby-add": add_standby,
    "standby-promote": promote_standby,
}
