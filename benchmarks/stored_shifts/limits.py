"""The control room's operations. All but the outage change intervals beyond the rated load's."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial

from benchmarks.stored_shifts.generation import NORTH_TO_SOUTH
from benchmarks.stored_shifts.run import TIMEOUT_SECONDS, Run, check_equal
from cerise.bench.load.line_state import get_interval_time
from cerise.bench.load.record import LineUpdate
from cerise.client import LimitChange, ShiftRequest
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.lines import LineInterval
from tests.gateway.support import create_client
from tests.support.clusters import wait_until

LINE = "north-south --from north"
_OUTAGE_INTERVAL_COUNT = 144
_INTERVALS_PER_HOUR = 3600 // INTERVAL_SECONDS
_CURTAILED_LEAD_HOURS = 30
# A site of the one operator that has no stored shifts, and no part in the rated load.
_PROBE_SITE = {"operator_index": 14, "site_index": 0}


def get_start(lead_hours: int) -> datetime:
    interval = int(time.time()) // INTERVAL_SECONDS
    return get_interval_time(interval + lead_hours * _INTERVALS_PER_HOUR)


def read_interval(run: Run, start: datetime, name: str = "north-south") -> LineInterval | None:
    """Return one interval of a direction that leaves north, or of an interface."""
    with create_client(run.cluster, TokenRole.VIEWER) as client:
        listing = client.list_lines(start, 1, "north")
    check_equal("unavailable_regions", listing.unavailable_regions, {})
    statuses = listing.lines + listing.interfaces
    return next((each.intervals[0] for each in statuses if each.line == name), None)


def change_line(command: str, run: Run) -> None:
    run.run_command(f"line {command} --operator op0")


def lower_limit(options: str, run: Run, lead_hours: int = 28, exit_code: int = 0) -> None:
    """Set an hour's limit to a tenth of its load."""
    start = get_start(lead_hours)
    limit = f"--limit {read_interval(run, start).booked_kw // 10}kW --start {start.isoformat()}"
    with run.time_step():
        run.run_command(
            f"line set-limit {LINE} --operator op0 --duration 1h {limit} {options}",
            exit_code=exit_code,
        )


def curtail_line(run: Run, line: str, change: LimitChange) -> None:
    """Report the seconds until the change's answer, and until its first revocation's event."""
    with (
        create_client(run.cluster, TokenRole.CONTROL) as control,
        create_client(run.cluster, TokenRole.CONTROL) as reader,
        ThreadPoolExecutor() as executor,
    ):

        def send_change() -> None:
            with run.time_step():
                control.change_line(line, "north", change)

        def read_revocations() -> list:
            nonlocal cursor
            batch = reader.read_events(cursor, line=line, source="north", limit=5000)
            cursor = batch.cursor
            return [each for each in batch.events if each.shift.reason == "curtailed"]

        cursor = reader.read_events(since="now", line=line, source="north").cursor
        start_time, sending = datetime.now(UTC), executor.submit(send_change)
        events = wait_until(read_revocations, TIMEOUT_SECONDS)
        sending.result()
    run.figures["first_seconds"] = round((events[0].time - start_time).total_seconds(), 2)
    if change.start <= start_time:
        run.figures["unstarted"] = sum(each.shift.start > each.time for each in events)


def curtail_hour(run: Run) -> None:
    """Revoke 3% of an hour's load, and wait until the rest fits."""
    start = get_start(_CURTAILED_LEAD_HOURS)
    limit_kw, end = int(0.97 * read_interval(run, start).booked_kw), start + timedelta(hours=1)
    with run.time_step("last_seconds"):
        change = LimitChange(limit_kw=limit_kw, start=start, end=end, curtail=True)
        curtail_line(run, "north-south", change)
        wait_until(lambda: read_interval(run, start).booked_kw <= limit_kw, TIMEOUT_SECONDS)


def start_outage(run: Run) -> None:
    """Curtail every shift of the next 12 hours."""
    first = int(time.time()) // INTERVAL_SECONDS
    update = LineUpdate("limit", NORTH_TO_SOUTH, first, _OUTAGE_INTERVAL_COUNT, 0)
    update.sent_time, update.status = time.monotonic(), "pending"
    run.observations.line_updates.append(update)
    start, end = (get_interval_time(first + each) for each in (0, _OUTAGE_INTERVAL_COUNT))
    curtail_line(run, "north-south", LimitChange(limit_kw=0, start=start, end=end, curtail=True))


def measure_revocations(run: Run) -> None:
    open_count = run.count_open_shifts()
    time.sleep(run.seconds)
    run.figures["open"] = run.count_open_shifts()
    run.figures["per_second"] = round((run.figures["open"] - open_count) / run.seconds)


def curtail_other_line(run: Run) -> None:
    """Revoke one shift from north to east."""
    start = get_start(_CURTAILED_LEAD_HOURS)
    window = {"start": start, "end": start + timedelta(seconds=INTERVAL_SECONDS)}
    with create_client(run.cluster, **_PROBE_SITE) as site:
        request = ShiftRequest(source="north", destination="east", power_kw=1000, **window)
        check_equal("the probe's status", site.request_shift(request).status, "accepted")
    curtail_line(run, "north-east", LimitChange(limit_kw=0, curtail=True, **window))


def acknowledge_revocations(run: Run) -> None:
    run.run_command("line acknowledge --operator op0 --site 7")


def attest_site(run: Run) -> None:
    run.run_command(f"line attest {LINE} --operator op0 --for op1 --site 7")


def attest_operator(operator: str, run: Run) -> None:
    run.run_command(f"line attest {LINE} --operator op0 --for {operator} --all-sites")


OPERATIONS = {
    "limit-preview": partial(lower_limit, "--curtail --preview"),
    "limit-refuse": partial(lower_limit, "--on-excess refuse", exit_code=3),
    "limit-cap": partial(lower_limit, "--on-excess cap"),
    "limit-curtail": curtail_hour,
    "limit-acknowledge": acknowledge_revocations,
    "limit-attest-site": attest_site,
    "limit-attest-all": partial(attest_operator, "op2"),
    "limit-close": partial(change_line, f"close {LINE} --start +47h --duration 30m"),
    "limit-quota": partial(change_line, f"set-quota {LINE} --for op3 --quota 1000000MW"),
    "limit-raise": partial(
        change_line, f"set-limit {LINE} --start +26h --duration 10h --limit 2000000MW"
    ),
}
