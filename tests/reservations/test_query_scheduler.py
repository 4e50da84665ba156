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

    def add_queries(self, operator_index, site_key, count=1):
        caller = Caller((operator_index, None), site_key)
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
