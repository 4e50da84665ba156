"""`cerise bench http`."""

from tests.support.clusters import run_cerise_json


def test_benchmark_checks_its_answers_against_the_line() -> None:
    options = ("--connections", 4, "--processes", 1, "--batch-size", 20, "--duration", 0.5)

    report = run_cerise_json("bench", "http", *options)

    assert report["violation_count"] == 0
    assert report["accepted_count"] > 0
