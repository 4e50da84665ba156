"""The checker finds bugs that are planted in real processes."""

import os
from pathlib import Path

from cerise.bench.faults import actions, session
from cerise.bench.faults.report import check_record
from cerise.bench.faults.run import run_local_faults
from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology


def find_violations(
    tmp_path, monkeypatch, bug_directory_name, options, gap_seconds, kinds, region_names
):
    topology_path = tmp_path / "topology.toml"
    settings = f"{SLOW_MACHINE_SETTINGS}\n[training]\nenabled = false"
    topology_path.write_text(format_topology(region_names, settings=settings))
    paths = [str(Path(__file__).with_name(bug_directory_name)), os.environ.get("PYTHONPATH")]
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, paths)))
    record = run_local_faults(options, topology_path, len(kinds), gap_seconds, kinds)
    return check_record(record, should_check_times=False).violations


def find_failed_checks(tmp_path, monkeypatch, bug_directory_name, options, gap_seconds, kind):
    violations = find_violations(
        tmp_path, monkeypatch, bug_directory_name, options, gap_seconds, (kind,), ("north", "south")
    )
    return {each.check for each in violations}


def test_expired_booking_and_inflated_totals_are_found_without_flexible_requests(
    tmp_path, monkeypatch
):
    options = session.RunOptions(rate=300, site_count=32, seed=3, is_flexible=False)

    checks = find_failed_checks(
        tmp_path, monkeypatch, "planted_answer_bugs", options, 1.0, "wipe-disk"
    )

    assert {"one_decision", "refusal_booked", "settlement_total"} <= checks


def test_lost_writes_and_inflated_limits_are_found(tmp_path, monkeypatch):
    # The lost writes may halt the stream between the regions, so the run may never settle.
    monkeypatch.setattr(session, "SETTLE_TIMEOUT_SECONDS", 3.0)

    options = session.RunOptions(rate=300, site_count=32, seed=3)
    checks = find_failed_checks(tmp_path, monkeypatch, "planted_bugs", options, 6.0, "kill-all")

    assert {"not_on_majority", "acceptance_lost", "limit_change_lost", "limit_exceeded"} <= checks


def test_wrong_attestations_late_repairs_and_a_stopped_majority_are_found(tmp_path, monkeypatch):
    monkeypatch.setattr(actions, "RECOVERY_TIMEOUT_SECONDS", 3.0)
    # This seed hangs the disk, instead of filling it, and attests on the first line of a transit.
    options = session.RunOptions(rate=300, site_count=33, seed=191)
    kinds = ("mass-curtailment", "corrupt-page", "disk-and-pause")

    violations = find_violations(
        tmp_path,
        monkeypatch,
        "planted_recovery_bugs",
        options,
        0.5,
        kinds,
        ("north", "central", "south"),
    )

    assert {"released_early", "attestation_lost"} <= {each.check for each in violations}
    failures = " ".join(each.detail for each in violations if each.check == "no_recovery")
    assert "were not repaired" in failures
    assert "no commit without" in failures
