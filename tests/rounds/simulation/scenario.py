"""One seed: real operators and aggregators under random faults, then two checks of progress.

After healing, everything must recover. Then a minority fails for good, and a round must publish.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import msgspec

from cerise.errors import InputError, UnavailableError
from cerise.rounds.client import RoundClient
from tests.rounds.simulated_log import require
from tests.rounds.simulation.alliance import (
    ADMINISTRATOR_NAME,
    SETTINGS,
    SimulatedAlliance,
    simulate_alliance,
)
from tests.rounds.simulation.checker import QUORUM
from tests.rounds.simulation.faults import (
    MODEL_COPY_COUNT,
    PERMANENT_FAULT_KINDS,
    AggregatorFaults,
    OperatorFaults,
    count_model_copies,
    disable_aggregator,
)
from tests.rounds.simulation.nodes import ClientMachine, get_address

FAULT_SECONDS = 20.0
# Two attempts at key generation may time out, at 30 s each, and exclude a holder for 30 s more.
RECOVERY_SECONDS = 120.0
# Far below the 48 s in which new models replace all retained ones.
REPAIR_SECONDS = 20.0
# The round that a fault hits may abort, and so may the next, while a stalled disk goes unnoticed.
MINORITY_SECONDS = 30.0
_CHECK_INTERVAL_SECONDS = 0.25
# A key share has 10 seeds with 11 operators, 55 with 12 and 715 with 14.
_OPERATOR_COUNTS = (11, 12, 12, 14)
_COMMITTEE_OPERATOR_COUNT = 20


async def run_administrator(alliance: SimulatedAlliance, mean_gap_seconds: float) -> None:
    """Retry rounds, download models and rotate the key, at random."""
    generator, checker = alliance.simulation.random, alliance.checker
    client = RoundClient(
        alliance.manifest, cast(Any, None), get_address=get_address, timeout_seconds=3
    )
    while True:
        await asyncio.sleep(generator.uniform(0, 2 * mean_gap_seconds))
        with contextlib.suppress(UnavailableError, InputError):
            if generator.random() < 0.04:
                await client.rotate_key(timeout_seconds=3)
            elif rounds := (await client.list_rounds(3)).rounds:
                summary = await client.retry_round(generator.choice(rounds).round_number)
                checker.check_retried_round(summary)
                if summary.phase == "published":
                    _, _, data = await client.fetch_model(summary.round_number)
                    checker.check_downloaded_model(summary.round_number, data)


def find_missing_progress(alliance: SimulatedAlliance, healed_round: int) -> str | None:
    """Return what the alliance has not recovered since `healed_round`, or None."""
    checker = alliance.checker
    models = {key: item for key, item in checker.model_by_round.items() if key > healed_round}
    if any(alliance.directory.glob("operator-*/*/*.tmp")):
        return "an operator keeps the temporary file of an interrupted write"
    if not models:
        return "no model is published"
    if all(len(model.contributor_indexes) < len(alliance.operators) for model in models.values()):
        return "no model has an update from every operator"
    if min(checker.served_round_by_operator.values()) < max(models):
        return "an operator does not serve the latest model"
    if not alliance.group.is_converged():
        return "the aggregators have not converged"
    return None


def wait_for_progress(
    alliance: SimulatedAlliance, find_problem: Callable[[], str | None], timeout_seconds: float
) -> None:
    """Run until `find_problem` returns None, or raise InvariantError with its result."""
    simulation = alliance.simulation
    deadline = simulation.now + timeout_seconds
    while (problem := find_problem()) is not None:
        require(simulation.now < deadline, f"{problem} after timeout_seconds={timeout_seconds:g}")
        simulation.run_for(_CHECK_INTERVAL_SECONDS)


def wait_for_model(alliance: SimulatedAlliance, timeout_seconds: float = MINORITY_SECONDS) -> int:
    """Run until a round that has not yet begun is published, and return its number."""
    models, clock_round = alliance.checker.model_by_round, alliance.get_clock_round()
    wait_for_progress(
        alliance,
        lambda: None if max(models, default=-1) > clock_round else "no new model is published",
        timeout_seconds,
    )
    return max(models)


def wait_for_recovery(alliance: SimulatedAlliance) -> None:
    """Run without faults until everything has recovered, and check the final state."""
    find_problem = partial(find_missing_progress, alliance, alliance.get_clock_round())
    problem = f"a retained model has fewer than {MODEL_COPY_COUNT} copies"
    wait_for_progress(
        alliance,
        lambda: None if alliance.group.is_converged() else "the aggregators have not converged",
        RECOVERY_SECONDS,
    )
    wait_for_progress(
        alliance,
        lambda: problem if count_model_copies(alliance) < MODEL_COPY_COUNT else None,
        REPAIR_SECONDS,
    )
    wait_for_progress(alliance, find_problem, RECOVERY_SECONDS)
    states = [node.application.replica.state for node in alliance.group.nodes]
    require(all(state == states[0] for state in states), "the replicas diverged")
    alliance.checker.check_final_state(states[0])


def start_administrator(alliance: SimulatedAlliance, mean_gap_seconds: float = 1.5) -> None:
    administrator = ClientMachine(
        alliance, ADMINISTRATOR_NAME, partial(run_administrator, alliance, mean_gap_seconds)
    )
    alliance.clients.append(administrator)
    administrator.start()


def run_faults(alliance: SimulatedAlliance, fault_seconds: float) -> Counter[str]:
    """Inject random faults and heal them. Return their counts by kind."""
    simulation = alliance.simulation
    # In one run of four, faults also hit the first key generation.
    simulation.run_for(simulation.random.choice([0.1, 3.5, 3.5, 3.5]))
    start_administrator(alliance)
    operator_faults = OperatorFaults(alliance, simulation.random.choice([0.7, 2, 4]))
    aggregator_faults = AggregatorFaults(alliance, simulation.random.choice([1, 2, 4]))
    aggregator_faults.run(fault_seconds)
    aggregator_faults.heal()
    operator_faults.heal()
    return aggregator_faults.counts + operator_faults.counts


def disable_minority(alliance: SimulatedAlliance) -> Counter[str]:
    """Disable as many aggregators and operators as a round tolerates. Return the fault counts."""
    generator, nodes = alliance.simulation.random, alliance.group.nodes
    counts: Counter[str] = Counter()
    # An epoch that waits for its first round may lack some operators, and then tolerates fewer.
    epochs = alliance.get_leader_state().epochs
    holder_count = min(len(item.summary.holder_indexes) for item in epochs)
    for node in generator.sample(nodes, len(nodes) // 2):
        kind = generator.choice(PERMANENT_FAULT_KINDS)
        counts[f"permanent_{kind}"] += 1
        disable_aggregator(alliance, node, kind)
    for operator in generator.sample(alliance.operators, holder_count - QUORUM):
        generator.choice([operator.crash, operator.pause])()
    return counts


def run_seed(seed: int, fault_seconds: float = FAULT_SECONDS) -> tuple[Counter[str], str]:
    """Return the counts of faults and outcomes, and a digest of all calls with their times.

    Odd seeds have 5 aggregators and even ones 3. One seed in 7 uses the direct layout, and one in
    5 rotates its key every third round. One in 50 has a committee.
    """
    settings = msgspec.structs.replace(SETTINGS, layout="direct" if seed % 7 == 6 else "hybrid")
    if seed % 5 == 4:
        settings = msgspec.structs.replace(settings, key_rotation_round_count=3)
    operator_count = _OPERATOR_COUNTS[seed // 2 % len(_OPERATOR_COUNTS)]
    if seed % 50 == 49:
        operator_count = _COMMITTEE_OPERATOR_COUNT
    with simulate_alliance(seed, 3 + seed % 2 * 2, operator_count, settings) as alliance:
        counts = run_faults(alliance, fault_seconds)
        wait_for_recovery(alliance)
        counts += disable_minority(alliance)
        wait_for_model(alliance)
        outcomes = alliance.checker.outcome_by_round.values()
        counts.update(summary.phase for summary in outcomes)
        counts["key_epochs"] = len({summary.epoch for summary in outcomes})
        counts["simulated_seconds"] = round(alliance.simulation.now)
        return counts, alliance.traffic_hash.hexdigest()


def run_random_scenario(seed: int, fault_seconds: float = FAULT_SECONDS) -> Counter[str]:
    """Run one seed. Return the counts of faults and outcomes."""
    return run_seed(seed, fault_seconds)[0]
