"""One fault of each kind on real processes, and forged copies of that run's record."""

import json

import pytest

from cerise.bench.faults.catalog import FAULT_KINDS
from cerise.bench.faults.report import check_record
from cerise.bench.load.record import load_record
from tests.faults.forgeries import FORGERIES
from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology, run_cerise, run_cerise_json

TRAINING_SETTINGS = """
[[aggregator]]
region = "north"
[[aggregator]]
region = "central"
[[aggregator]]
region = "south"
[training]
period_seconds = 3
grace_seconds = 1
key_grace_seconds = 3
collection_timeout_seconds = 6
completion_timeout_seconds = 15
parameter_set = "insecure-test"
hidden_width = 8
trainer = "regression"
"""


@pytest.fixture(scope="module")
def short_run(tmp_path_factory):
    """The record's directory and the report of a run that exited with 0."""
    directory = tmp_path_factory.mktemp("faults")
    topology_path = directory / "topology.toml"
    topology_path.write_text(
        format_topology(operator_count=10, settings=SLOW_MACHINE_SETTINGS + TRAINING_SETTINGS)
    )
    options = ("--rate", 100, "--sites", 33, "--gap", 0.7, "--topology", topology_path)
    report = run_cerise_json("bench", "faults", *options, "--record", directory / "record")
    return directory / "record", report


def test_no_promise_is_broken_by_any_kind_of_fault(short_run):
    _, report = short_run
    assert report["violations"] == []
    assert sorted(fault["kind"] for fault in report["faults"]) == sorted(FAULT_KINDS)
    for name in ("accepted_answers", "cancelled_answers", "limit_changes", "disk_audits"):
        assert report["coverage"][name] > 0, name
    assert report["coverage"]["model_uses"] > 0
    assert report["coverage"]["recomputed_models"] > 0


@pytest.mark.parametrize("forge", FORGERIES, ids=lambda forge: forge.__name__)
def test_forged_record_fails_its_check(short_run, forge):
    record = load_record(short_run[0])
    forge(record)

    violations = check_record(record, should_check_times=False).violations

    expected_check = forge.__name__.removeprefix("forge_").partition("__")[0]
    assert expected_check in {violation.check for violation in violations}


def test_saved_record_takes_a_timeline(short_run, tmp_path):
    directory, report = short_run
    observations = load_record(directory).observations
    start = observations.unix_offset_seconds + observations.start + 1
    path = tmp_path / "timeline.json"
    path.write_text(json.dumps([{"kind": "power-loss", "start": start, "end": start + 2}]))

    actual = run_cerise_json("bench", "faults", "check", directory, "--timeline", path)

    assert actual["coverage"] == report["coverage"]
    assert [(each["kind"], each["start_seconds"]) for each in actual["faults"]] == [
        ("power-loss", 1)
    ]
    path.write_text('[{"kind": 1}]')
    result = run_cerise("bench", "faults", "check", directory, "--timeline", path, exit_code=2)
    assert "kind" in result.stderr


def test_inspected_disk_has_the_expected_digest(short_run):
    directory, report = short_run
    nodes = directory / "cluster" / "nodes"
    digests = [
        run_cerise_json("bench", "faults", "inspect-disk", path, report["marker"])["digest"]
        for path in nodes.glob("south-replica-*")
    ]
    assert digests.count(report["expected_disk_digests"]["south"]) >= 2
