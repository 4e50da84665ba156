"""Two checks of one running cluster at the same time, each in its own window."""

from concurrent.futures import ThreadPoolExecutor

from cerise.bench.load.record import load_record
from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import format_topology, run_cerise_json, run_cluster


def test_concurrent_runs_in_two_windows_find_no_violation(tmp_path):
    settings = f"{SLOW_MACHINE_SETTINGS}\n[training]\nenabled = false"
    topology = format_topology(("north", "south"), settings=settings)
    directories = [tmp_path / f"record-{index}" for index in range(2)]

    def check_window(index):
        options = ("--rate", 50, "--sites", 32, "--duration", 4, "--limit-gap", 0.5)
        options += ("--window", index, "--seed", index, "--record", directories[index])
        return run_cerise_json("bench", "faults", "--cluster", tmp_path / "cluster", *options)

    with run_cluster(tmp_path / "cluster", topology), ThreadPoolExecutor() as executor:
        reports = list(executor.map(check_window, range(2)))

    first, second = (load_record(directory).observations for directory in directories)
    assert max(first.start, second.start) < min(first.end, second.end)
    for report in reports:
        assert report["violations"] == []
        for name in ("accepted_answers", "cancelled_answers", "limit_changes"):
            assert report["coverage"][name] > 0, name
