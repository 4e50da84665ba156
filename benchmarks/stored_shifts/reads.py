"""The operations that change nothing, and the requests for stored shifts."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import pyarrow.compute
import pyarrow.parquet

from benchmarks.stored_shifts.daemons import collect_listings, start_daemons
from benchmarks.stored_shifts.limits import LINE, get_start, read_interval
from benchmarks.stored_shifts.load import StoredSites
from benchmarks.stored_shifts.run import Run, check_equal
from cerise.errors import UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import Kind
from tests.gateway.support import create_client
from tests.support.clusters import issue_test_token, run_cerise

_LOOKUP_RATE = 7900
CANCELLATION_RATE = 5000
_SITE_INDEX = 7
_FLOOD_SITE_COUNT = 500
# The rated load books nothing this far ahead.
_EXPORT_LEAD_HOURS = 27


def run_command(text: str, run: Run) -> None:
    run.run_command(text)


def _write_site_token(run: Run) -> Path:
    path = run.cluster.path / "site.token"
    path.write_text(issue_test_token(run.cluster, site_index=_SITE_INDEX))
    return path


def list_site_shifts(run: Run) -> None:
    listing = run.run_command("shift list --from north --token-file", _write_site_token(run))
    run.figures["rows"] = len(listing["shifts"])


def flood_listings(busy_count: int, run: Run) -> None:
    """Further sites list without a pause. The first `busy_count` have thousands of shifts."""
    with ExitStack() as stack:
        workers = start_daemons(stack, run.cluster, _FLOOD_SITE_COUNT, busy_count, is_flood=True)
        with run.time_step():
            time.sleep(run.seconds)
        failures = [each.row_count is None for each in collect_listings(workers)]
    run.figures.update(listed=failures.count(False), failed=failures.count(True))


def read_events(options: str, run: Run) -> None:
    run.figures["rows"] = len(run.run_command(f"events {options}")["events"])


def read_site_events(run: Run) -> None:
    read_events(f"--token-file {_write_site_token(run)}", run)


def start_site(run: Run) -> None:
    directory = run.cluster.path / f"site-{time.monotonic_ns()}"
    options = "--kind data_center --power-cap 5MW --movable 2MW --apply-command true --token-file"
    cluster_option = ("--cluster", run.cluster.path)
    run_cerise("site", "init", directory, *options.split(), _write_site_token(run), *cluster_option)
    run_cerise("site", "run", directory, "--once")


def export_rows(command: str, run: Run) -> pyarrow.Table:
    path = run.cluster.path / "export.parquet"
    with run.time_step():
        run.run_command(command, "--output", path)
    table = pyarrow.parquet.read_table(path)
    run.figures["rows"] = table.num_rows
    path.unlink()
    return table


def export_interval(run: Run) -> None:
    start = get_start(_EXPORT_LEAD_HOURS).isoformat()
    export_rows(f"shift export --operator op3 --start {start} --duration 5m", run)


def export_line(run: Run) -> None:
    start = get_start(_EXPORT_LEAD_HOURS)
    table = export_rows(f"shift export --operator op0 --line {LINE} --at {start.isoformat()}", run)
    interval, power_kw = read_interval(run, start), pyarrow.compute.sum(table["power_kw"]).as_py()
    check_equal("the exported power_kw", power_kw, interval.booked_kw + interval.held_kw)


def send_stored_requests(run: Run, kind: Kind, rate: int, *expected: str) -> None:
    """Send `kind` for stored shifts. Only `expected` and temporary answers are right."""
    requests = run.take_requests(rate)
    with closing(StoredSites(run.cluster, requests)) as sites, run.time_step():
        counts = sites.send_requests(requests, kind, rate)
    wrong_outcomes = set(counts) - {*expected, "overloaded", "no_leader", "unknown"}
    check_equal("the set of other outcomes", wrong_outcomes, set())
    run.figures["undecided"] = len(requests) - sum(counts.get(each, 0) for each in expected)


def look_up_shifts(run: Run) -> None:
    send_stored_requests(run, Kind.LOOKUP, _LOOKUP_RATE, "accepted", "revoked")


def cancel_shifts(run: Run) -> None:
    # A shift whose window has passed meanwhile stays accepted.
    outcomes = ("cancelling", "cancelled", "accepted", "revoked")
    send_stored_requests(run, Kind.CANCEL, CANCELLATION_RATE, *outcomes)


def poll_events(run: Run) -> None:
    """One site reads its events from the start with a short timeout, while an operator reads."""

    def poll_as_site() -> None:
        with create_client(run.cluster, timeout_seconds=0.1) as site:
            while time.monotonic() < end_seconds:
                with suppress(UnavailableError):
                    site.read_events(source="north")

    with (
        ThreadPoolExecutor() as executor,
        create_client(run.cluster, TokenRole.OPERATOR, 1) as operator,
    ):
        end_seconds = time.monotonic() + run.seconds
        polling, durations_seconds, cursor = executor.submit(poll_as_site), [], None
        while (start_seconds := time.monotonic()) < end_seconds:
            cursor = operator.read_events(cursor, source="north").cursor
            durations_seconds.append(time.monotonic() - start_seconds)
        polling.result()
    run.figures["seconds"] = round(max(durations_seconds), 2)


OPERATIONS = {
    # These come first, because they need none of the indexes that a replica builds after its start.
    "export-sink": partial(export_rows, "sink export --operator op1"),
    "export-interval": export_interval,
    "export-summary": partial(export_rows, "shift export --summary --start -1d --end +2d"),
    "export-line": export_line,
    "idle": lambda run: time.sleep(run.seconds),
    "line-list": partial(run_command, "line list --duration 48h"),
    "line-show": partial(run_command, f"line show {LINE} --start +20h --duration 15m"),
    "capacity": partial(run_command, "capacity --from north --to south"),
    "sink-list": partial(run_command, "sink list --operator op1"),
    "shift-list": list_site_shifts,
    "site-start": start_site,
    "flood-small": partial(flood_listings, 0),
    "flood-large": partial(flood_listings, _FLOOD_SITE_COUNT),
    "events-oldest": partial(read_events, "--operator op3"),
    "events-now": partial(read_events, "--operator op3 --since now"),
    "events-line": partial(read_events, f"--operator op0 --line {LINE}"),
    "events-site": read_site_events,
    "events-polling": poll_events,
    "lookups": look_up_shifts,
    "cancellations": cancel_shifts,
}
