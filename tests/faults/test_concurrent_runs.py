"""Two checks of one running cluster at the same time, each in its own window."""

from contextlib import ExitStack

import msgspec

from cerise.bench.faults.report import check_record
from cerise.bench.faults.session import ClientSession, RunOptions
from cerise.bench.load.record import load_record
from tests.support.clusters import format_topology, run_cerise_json, run_cluster


def test_concurrent_runs_in_two_windows_find_no_violation(tmp_path):
    path, record_directory = tmp_path / "cluster", tmp_path / "record"
    options = ("--rate", 50, "--sites", 32, "--duration", 4, "--limit-gap", 0.5)
    options += ("--window", 1, "--seed", 1, "--record", record_directory)

    with run_cluster(path, format_topology(("north", "south"))), ExitStack() as stack:
        # This run spans the command's, however long that takes to start.
        outer_options = RunOptions(rate=50, site_count=32, seed=0, limit_gap_seconds=0.5)
        session = ClientSession(stack, path, outer_options)
        inner_report = run_cerise_json("bench", "faults", "--cluster", path, *options)
        outer_record = session.finish_run()

    outer, inner = outer_record.observations, load_record(record_directory).observations
    assert outer.start < inner.start < inner.end < outer.end
    outer_report = msgspec.to_builtins(check_record(outer_record, should_check_times=False))
    for report in (outer_report, inner_report):
        assert report["violations"] == []
        for name in ("accepted_answers", "cancelled_answers", "limit_changes"):
            assert report["coverage"][name] > 0, name
