"""A mass curtailment of interfaces and sinks on real processes."""

from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology, run_cerise_json

SETTINGS = """
[training]
enabled = false
[[interface]]
name = "exports"
directions = ["north-south from north"]
weights = [0.7]
limit_mw = 150
"""


def test_no_interface_or_sink_is_exceeded(tmp_path):
    path = tmp_path / "topology.toml"
    path.write_text(format_topology(("north", "south"), settings=SLOW_MACHINE_SETTINGS + SETTINGS))
    options = "--rate", 100, "--sites", 33, "--faults", 1, "--kind", "mass-curtailment"

    report = run_cerise_json("bench", "faults", "--topology", path, "--sinks", *options)

    assert report["violations"] == []
    for name in ("interface_grants", "sink_grants", "sink_settlements"):
        assert report["coverage"][name] > 0, name
