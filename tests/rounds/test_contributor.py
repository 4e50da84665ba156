"""When a contribution leaves its operator, and for how long it stays valid."""

import asyncio
import dataclasses
from pathlib import Path
from unittest import mock

import pytest
from structlog.testing import capture_logs

from cerise.rounds.operator import contributor
from tests.rounds.scripted_aggregator import ROSTER, ScriptedAggregator
from tests.rounds.scripts import ROUND, run_script


@pytest.mark.parametrize(("departure_round", "is_certified"), [(ROUND, True), (ROUND - 1, False)])
def test_round_finishes_if_a_contributor_leaves_during_it(
    tmp_path: Path, departure_round: int, is_certified: bool
) -> None:
    roster = dataclasses.replace(
        ROSTER, active_indexes=ROSTER.active_indexes[1:], departure_rounds={0: departure_round}
    )

    async def script(aggregator: ScriptedAggregator):
        headers = await aggregator.collect_headers(ROUND)
        for services in aggregator.services.values():
            services.mirror.roster = roster
        return await aggregator.show_manifest(ROUND, headers, range(1, 14))

    assert (run_script(tmp_path, script).find_certificate() is not None) == is_certified


@pytest.mark.parametrize(("duration_seconds", "expected_seconds"), [(1, 30), (12, 30), (31, 60)])
def test_upload_waits_for_the_fixed_time_and_an_overrun_is_logged(
    monkeypatch: pytest.MonkeyPatch, duration_seconds: float, expected_seconds: float
) -> None:
    session, sleep = mock.Mock(), mock.AsyncMock()
    session.services = mock.Mock(
        ledger_backup=None,
        prepare_sample=None,
        trainer_executor=None,
        trainer_lock=asyncio.Lock(),
        release_interval_seconds=30,
    )
    monkeypatch.setattr(contributor, "create_upload", lambda _: None)
    monkeypatch.setattr(
        contributor, "time", mock.Mock(monotonic=iter([0, duration_seconds]).__next__)
    )
    monkeypatch.setattr(asyncio, "sleep", sleep)

    with capture_logs() as logs:
        asyncio.run(contributor._train_in_fixed_time(session))

    assert duration_seconds + sleep.call_args.args[0] == expected_seconds
    assert len(logs) == (duration_seconds > 30)
