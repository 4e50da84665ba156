"""Which shifts a lower limit revokes."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest

from cerise.protocol.codes import Status
from cerise.protocol.control import SetLimit
from cerise.reservations.node.line_service import serve_change
from cerise.reservations.queries.scheduler import QueryScheduler
from cerise.reservations.store import shift_store
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import create_change


def curtail_line(region, limit_kw):
    region.commit(changes=[create_change(SetLimit, limit_kw=limit_kw, curtail=True)])
    region.run_bulk_work()


@pytest.mark.parametrize("gap_ms", [0, 50_000])
def test_newer_shifts_stay_if_they_fit_once_an_older_one_is_revoked(gap_ms):
    grid = ScriptedGrid(limit_kw=1_200_000)
    _, central, south = grid.regions
    shifts = []
    for power_kw in (1_100_000, 30_000, 30_000, 30_000):
        shifts.append(grid.book_shift(central, south, power_kw))
        grid.time_ms += gap_ms

    curtail_line(central, 1_000_000)

    assert list(map(central.get_status, shifts)) == [Status.REVOKED] + [Status.ACCEPTED] * 3


@pytest.mark.parametrize("seed", range(10))
def test_remaining_shifts_fit_and_no_revoked_one_would(seed):
    generator, grid = random.Random(seed), ScriptedGrid()
    _, central, south = grid.regions
    shifts = []
    for _ in range(30):
        start, count = START_INTERVAL + generator.randint(3, 8), generator.randint(1, 4)
        power_kw = generator.choice([1, 7, 30, 200])
        request = grid.book_shift(
            central, south, power_kw, start_interval=start, interval_count=count
        )
        shifts.append((request, dict.fromkeys(range(start, start + count), power_kw)))
        grid.time_ms += generator.choice([0, 0, 500, 20_000])
    limit_kw = generator.randrange(200)

    curtail_line(central, limit_kw)

    kept_kw, revoked = Counter(), []
    for request, load_kw in shifts:
        if central.get_status(request) == Status.ACCEPTED:
            kept_kw.update(load_kw)
        else:
            revoked.append(Counter(load_kw))
    assert revoked and max(kept_kw.values()) <= limit_kw
    assert all(max((kept_kw + load_kw).values()) > limit_kw for load_kw in revoked)


def test_curtailment_spares_a_shift_that_fits_beside_a_replacement():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    base = grid.book_shift(central, south, 300)
    other = grid.book_shift(central, south, 100, operator_index=1)
    central.submit(grid.create_request(south.index, 100, replaces=base))
    curtail_line(central, 200)
    assert central.get_status(other) == Status.ACCEPTED


def test_curtailment_revokes_the_last_accepted_shift():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    second = grid.create_request(south.index, 400)
    grid.time_ms += 10_000
    first = grid.book_shift(central, south, 400)
    grid.time_ms += 1000
    grid.decide(central, second)
    curtail_line(central, 500)
    assert central.get_status(first) == Status.ACCEPTED


def test_late_request_does_not_revoke_a_finished_shift():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    shift = grid.book_shift(north, south, 300, start_interval=START_INTERVAL + 1)
    curtail_line(central, 0)
    for _ in range(900):
        grid.time_ms += 1000
        north.commit()
        central.commit()

    grid.exchange_messages()

    assert (north.get_status(shift), grid.count_open_shifts()) == (Status.ACCEPTED, 0)


class StubLeader:
    """Commits each change at once, and runs background jobs only in `finish_jobs`."""

    def __init__(self, region):
        self.jobs, self.results, self._region = [], [], region
        self.queries = QueryScheduler(self)
        self.commands = SimpleNamespace(
            submit_change=lambda change, callback: callback(*region.commit(changes=[change]))
        )
        self.commit_records = SimpleNamespace(call_after_record=lambda callback: callback(True))
        self.get_monotonic_seconds = region.get_monotonic_seconds

    def serve_change(self, change):
        serve_change(self._region.machine, self, change, self.results.append)

    def run_job(self, _queue, job, handle_result):
        self.jobs.append((job, handle_result))

    def finish_jobs(self):
        """Return the number of jobs that have run."""
        job_count = 0
        while self.jobs:
            job, handle_result = self.jobs.pop(0)
            handle_result(job())
            job_count += 1
        return job_count


def test_lower_limit_copies_each_live_row_once_on_the_event_loop(monkeypatch):
    monkeypatch.setattr(shift_store, "MAX_CARRIED_ROW_COUNT", 0)
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 100)
    curtail_line(central, 99)
    central.take_snapshot()
    for _ in range(20):
        grid.book_shift(central, south, 1, start_interval=START_INTERVAL + 20)
    assert central.machine.store.has_sealed_open_rows
    select_rows, copied_counts, leader = shift_store.select_rows, [], StubLeader(central)

    def count_copied_rows(*arguments):
        copied_counts.append(len(rows := select_rows(*arguments)))
        return rows

    monkeypatch.setattr(shift_store, "select_rows", count_copied_rows)

    leader.serve_change(create_change(SetLimit, limit_kw=0, curtail=True))

    assert copied_counts == [20]
    leader.finish_jobs()
    assert [result.shift_count for result in leader.results] == [20]


def test_retries_of_a_lower_limit_share_the_running_count():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    for _ in range(3):
        grid.book_shift(central, south, 100)
    leader, change = StubLeader(central), create_change(SetLimit, limit_kw=100, curtail=True)

    for _ in range(4):
        leader.serve_change(change)
    leader.serve_change(create_change(SetLimit, limit_kw=0, curtail=True))

    assert leader.finish_jobs() == 2
    assert [result.shift_count for result in leader.results] == [2, 2, 2, 2, 3]
    leader.serve_change(change)
    assert leader.finish_jobs() == 1
