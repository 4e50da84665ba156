"""Simulated sites against real aggregators and operators."""

import asyncio
from pathlib import Path

from cerise.config.alliance import Role
from cerise.rounds.blocking import call_aggregators
from cerise.site.controller import Decision
from cerise.site.simulator import SiteSimulator
from tests.site.support import get_current_round
from tests.support.clusters import format_topology, run_cerise, run_cluster
from tests.support.event_loop import run_in_loop, wait_until_true

TRAINING = """[training]
period_seconds = 2
grace_seconds = 0.2
collection_timeout_seconds = 4
completion_timeout_seconds = 20
parameter_set = "insecure-test"
hidden_width = 8
trainer = "regression"
"""
DAILY_ROUND_COUNT = 43_200


def list_phases(directory: Path) -> list[str]:
    """Return the outcomes of the last two finished rounds."""
    report = call_aggregators(directory, lambda client: client.list_rounds(3), 60)
    return [summary.phase for summary in report.rounds if summary.finished_ms][:2]


async def skip_one_day(directory: Path, topology: str) -> None:
    """Raise `round_offset_days`, and check that it cannot fall again."""
    for day_count, exit_code in ((1, 0), (0, 2)):
        setting = f"[training]\nround_offset_days = {day_count}"
        (directory / "topology.toml").write_text(topology.replace("[training]", setting))
        await asyncio.to_thread(
            run_cerise, "member", "apply", "--cluster", directory, exit_code=exit_code
        )


@run_in_loop
async def test_all_sites_fall_back_after_consecutive_aborts_and_recover(tmp_path: Path) -> None:
    topology = format_topology(operator_count=10, settings=TRAINING)
    with run_cluster(tmp_path, topology, [Role.AGGREGATOR, Role.OPERATOR]) as cluster:
        latest: dict[str, Decision] = {}
        version_by_site: dict[str, int] = {}
        stale_ages = []

        def record_decision(site: str, decision: Decision) -> None:
            latest[site] = decision
            if decision.model_version is not None:
                version_by_site[site] = decision.model_version
            elif decision.fallback_reason == "stale" and site in version_by_site:
                stale_ages.append(decision.current_round - version_by_site[site])

        simulator = SiteSimulator(
            tmp_path,
            10,
            power_cap_kw=1,
            interval_minutes=5,
            step_seconds=0.5,
            on_decision=record_decision,
        )

        def list_reasons() -> list[str | None]:
            return [decision.fallback_reason for decision in latest.values()]

        stop_event = asyncio.Event()
        task = asyncio.create_task(simulator.run(stop_event))
        await wait_until_true(lambda: list_reasons() == [None] * 10)
        # Nine operators cannot publish, and the tenth's site is cut off as well.
        names = [node.name for node in cluster.list_nodes([Role.OPERATOR])]
        cluster.pause_node(names[-1])
        await wait_until_true(lambda: list_reasons() == ["stale"] * 10)
        assert cluster.get_node_status(names[0])["fallback_site_count"] == 1
        while await asyncio.to_thread(list_phases, tmp_path) != ["aborted"] * 2:
            await asyncio.sleep(0.2)
        assert list_reasons() == ["stale"] * 10
        resumed_round = get_current_round(cluster)
        cluster.resume_node(names[-1])
        await wait_until_true(lambda: list_reasons() == [None] * 10)
        await skip_one_day(tmp_path, topology)
        await wait_until_true(
            lambda: min(version_by_site.values()) > resumed_round + DAILY_ROUND_COUNT
        )
        stop_event.set()
        await task
    report = simulator.get_report()
    assert report.highest_model_version >= resumed_round - 3
    # A decision can take longer than a round, so none need fall in the round with age 3.
    assert max(report.decision_counts_by_model_age) <= 3 < min(stale_ages)
    assert report.violation_count == 0
