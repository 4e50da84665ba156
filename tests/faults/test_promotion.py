"""A region loses its machines under load, and its standby serves and hands the log back."""

from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology, run_cerise_json


def test_promotion_breaks_no_promise(tmp_path):
    path, settings = tmp_path / "topology.toml", "[training]\nenabled = false\n"
    path.write_text(
        format_topology(
            ("north", "south"), standby_region="south", settings=SLOW_MACHINE_SETTINGS + settings
        )
    )
    options = "--rate", 100, "--sites", 33, "--faults", 1, "--kind", "promote-standby"

    report = run_cerise_json("bench", "faults", "--topology", path, *options)

    assert report["violations"] == []
    assert [fault["target"] for fault in report["faults"]] == ["north-replica-standby"]
    assert report["coverage"]["accepted_answers"] > 0
