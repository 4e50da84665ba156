"""`cerise bench http`."""

import json

import pytest
from click.testing import CliRunner

from cerise.bench.http import run
from cerise.cli.main import root_command
from tests.support.clusters import LONG_TIMEOUTS


def test_benchmark_checks_its_answers_against_the_line(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(run, "_TOPOLOGY", run._TOPOLOGY + LONG_TIMEOUTS)
    options = "--connections 4 --processes 1 --batch-size 20 --duration 0.5 --format json"

    result = CliRunner().invoke(root_command, f"bench http {options}")

    assert result.exit_code == 0, result.output
    report = json.loads(result.stdout)
    assert report["violation_count"] == 0
    assert report["accepted_count"] > 0
