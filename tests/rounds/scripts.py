"""What the tests that script an aggregator share."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from cerise.rounds.log.state import ActiveRound
from cerise.rounds.signing import Signed
from tests.rounds.scripted_aggregator import ScriptedAggregator

VICTIM = 0
DISHONEST = 13
ROUND = 5

with_and_without_defence = pytest.mark.parametrize("is_defended", [True, False])


def run_script(
    directory: Path, script: Callable[[ScriptedAggregator], Awaitable[Any]], layout: str = "hybrid"
) -> Any:
    async def run_with_aggregator() -> Any:
        return await script(ScriptedAggregator(directory, layout))

    return asyncio.run(run_with_aggregator())


def select_headers(headers: dict[int, Signed], operators: Iterable[int]) -> dict[int, Signed]:
    return {operator_index: headers[operator_index] for operator_index in operators}


def assert_difference_is_victim(
    aggregator: ScriptedAggregator, larger: ActiveRound, smaller: ActiveRound
) -> None:
    difference = aggregator.open_manifest(larger) - aggregator.open_manifest(smaller)
    assert np.array_equal(difference, aggregator.get_quantized_update(VICTIM, ROUND))
