"""One caller's queries do not hold up another's."""

from unittest import mock

from cerise.errors import UnavailableError
from cerise.reservations.queries.scheduler import Caller, QueryScheduler


class ScriptedQueries:
    def __init__(self):
        self.now, self.jobs, self.results = 0.0, [], []
        self.scheduler = QueryScheduler(
            mock.Mock(
                get_monotonic_seconds=lambda: self.now,
                run_job=lambda _queue, *functions: self.jobs.append(functions),
            )
        )

    def add_queries(self, operator_index, site_key, count=1, starts_listing=False):
        caller = Caller((operator_index, None), site_key, starts_listing)
        for _ in range(count):
            self.scheduler.add_query(caller, lambda: lambda: site_key, self.results.append)

    def finish_jobs(self):
        while self.jobs:
            job, handle_result = self.jobs.pop(0)
            handle_result(job())


def test_busy_site_takes_one_thread_and_alternates_with_its_operators_other_sites():
    queries = ScriptedQueries()
    queries.add_queries(0, "busy", 10)
    queries.add_queries(0, "sibling")
    queries.add_queries(1, "competitor")
    assert len(queries.jobs) == 2

    queries.finish_jobs()

    assert queries.results == ["busy", "competitor", "busy", "sibling"] + ["busy"] * 8


def test_abandoned_and_excess_queries_do_not_run():
    queries = ScriptedQueries()
    queries.add_queries(0, "busy", 20)
    assert len(queries.results) == 3
    queries.now = 5.0

    queries.finish_jobs()

    errors = [result for result in queries.results if isinstance(result, UnavailableError)]
    assert (len(errors), queries.results.count("busy")) == (19, 1)


def test_listings_of_all_sites_delay_no_operators_own_query():
    queries = ScriptedQueries()
    for operator_index in range(14):
        for site_key in range(8):
            queries.add_queries(operator_index, site_key)
    assert len(queries.jobs) == 2

    queries.add_queries(0, None)

    assert [job() for job, _ in queries.jobs] == [0, 0, None]


def test_overloaded_threads_finish_started_listings_and_drop_new_ones():
    queries = ScriptedQueries()
    queries.add_queries(0, "running")
    queries.add_queries(0, "new", starts_listing=True)
    queries.add_queries(0, "started")
    queries.now = 1.0

    queries.finish_jobs()

    assert isinstance(queries.results.pop(1), UnavailableError)
    assert queries.results == ["running", "started"]
