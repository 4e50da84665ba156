"""The `sh` and `python` blocks of the documentation run as written.

The README has the default timers. Other pages run beside other tests, with longer timeouts.
"""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import click
import pytest

from cerise.cli.main import root_command
from cerise.cluster.local import LocalCluster
from cerise.cluster.placement import place_nodes
from cerise.cluster.precompile import precompile_kernels
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology
from tests.support.documentation import PAGE_NAMES, list_code_blocks, run_examples

# Pages that continue each other, and what they must print.
EXPECTED_OUTPUT_BY_PAGES = {
    ("docs/cli.md",): ["status  accepted", '"ready"'],
    (
        "docs/shifts.md",
        "docs/client.md",
        "docs/control-room.md",
        "docs/sinks.md",
        "docs/http-api.md",
    ): [
        '"hall-1","south","birch","PO-1187","alder"',
        "status  accepted",
        "status  cancelled",
        "accepted ",
        "coast-imports in coast: applied",
        "275.5 MW  applied",
        "for the whole window: 1000 MW",
        '"status":"accepted"',
        '"status":"cancelled"',
    ],
    ("docs/deployment.md",): ["status  accepted", '"status":"accepted"'],
    # 32 operators, five aggregators, and each region's three replicas and two gateways.
    ("docs/topology.md",): ["with 47 nodes"],
    ("docs/data-import.md", "docs/privacy.md"): ["[166. 156.]", "epsilon"],
    ("docs/site-api.md",): ['"added_count":1', '"region":"south","power_kw":2000', "site-8"],
    ("docs/fleets.md",): ["site 2  ", "Decided for 3 sites", "['accepted', 'accepted']"],
    ("docs/sites.md",): ['"nightly-batch"', "violations  none", "rejected: {}"],
}
# The tests of these pages' packages run their examples, on fixtures that they share.
SEPARATELY_TESTED_PAGES = {"docs/cryptography.md", "docs/policy.md", "docs/rounds.md"}
# Their commands take minutes, so only their options are checked.
MEASUREMENT_PAGE_PATTERN = re.compile(r"docs/(performance/|benchmarks|faults)")


@pytest.fixture
def example_directory(tmp_path: Path) -> Iterator[Path]:
    precompile_kernels([Role.REPLICA])
    yield tmp_path
    for manifest_path in tmp_path.glob("*/alliance.json"):
        LocalCluster(manifest_path.parent).stop()


@pytest.mark.skipif(shutil.which("curl") is None, reason="the examples use curl")
@pytest.mark.parametrize("page_names", EXPECTED_OUTPUT_BY_PAGES, ids=lambda names: names[0])
def test_examples_run(page_names: tuple[str, ...], example_directory: Path) -> None:
    output = run_examples(page_names, example_directory)

    for expected_text in EXPECTED_OUTPUT_BY_PAGES[page_names]:
        assert expected_text in output, output


@pytest.mark.exclusive
def test_readme_example_runs_unmodified(example_directory: Path) -> None:
    output = run_examples(["README.md"], example_directory, has_long_timeouts=False)

    assert "status  accepted" in output, output
    assert "north-central" in output, output


def test_no_page_has_untested_examples() -> None:
    tested_names = SEPARATELY_TESTED_PAGES.union(["README.md"], *EXPECTED_OUTPUT_BY_PAGES)

    assert [
        name
        for name in PAGE_NAMES
        if list_code_blocks(name, "sh", "python")
        and name not in tested_names
        and not MEASUREMENT_PAGE_PATTERN.match(name)
    ] == []


def find_unknown_words(arguments: list[str]) -> list[str]:
    """Return the subcommand or the options among `arguments` that the command line lacks."""
    command: click.Command = root_command
    words = list(arguments)
    while isinstance(command, click.Group) and words and not words[0].startswith("-"):
        subcommand = command.get_command(click.Context(command), words[0])
        if subcommand is None:
            return words[:1]
        command, words = subcommand, words[1:]
    options = {name for each in command.params for name in (*each.opts, *each.secondary_opts)}
    return [word for word in words if word.startswith("--") and word not in options]


def test_unknown_subcommands_and_options_are_found() -> None:
    assert find_unknown_words(["shift", "book"]) == ["book"]
    assert find_unknown_words(["shift", "request", "--power", "1MW", "--speed"]) == ["--speed"]


@pytest.mark.parametrize("page_name", PAGE_NAMES)
def test_documented_commands_and_options_exist(page_name: str) -> None:
    for _, code in list_code_blocks(page_name, "sh", "text", ""):
        for line in re.findall(r"(?:^|[ (])cerise ([^|&)#\n]*)", code.replace("\\\n", ""), re.M):
            assert find_unknown_words(line.split()) == [], line


def test_topology_examples_are_valid() -> None:
    topologies = [parse_topology(code) for _, code in list_code_blocks("docs/topology.md", "toml")]

    assert [len(place_nodes(topology)) for topology in topologies] == [10, 11]
