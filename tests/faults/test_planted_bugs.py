"""The checker finds bugs that are planted in real processes."""

import os
from pathlib import Path

from cerise.bench.faults import session
from cerise.bench.faults.report import check_record
from cerise.bench.faults.run import run_local_faults
from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology


def test_lost_writes_and_inflated_limits_are_found(tmp_path, monkeypatch):
    topology_path = tmp_path / "topology.toml"
    settings = f"{SLOW_MACHINE_SETTINGS}\n[training]\nenabled = false"
    topology_path.write_text(format_topology(("north", "south"), settings=settings))
    paths = [str(Path(__file__).with_name("planted_bugs")), os.environ.get("PYTHONPATH")]
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, paths)))
    # The lost writes may halt the stream between the regions, so the run may never settle.
    monkeypatch.setattr(session, "SETTLE_TIMEOUT_SECONDS", 3.0)

    options = session.RunOptions(rate=300, site_count=32, seed=3)
    record = run_local_faults(options, topology_path, 1, 6.0, ("kill-all",))

    checks = {each.check for each in check_record(record, should_check_times=False).violations}
    assert {"not_on_majority", "acceptance_lost", "limit_change_lost", "limit_exceeded"} <= checks
