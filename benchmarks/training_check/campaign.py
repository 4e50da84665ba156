"""The clusters of the check, and the order of their faults."""

import random
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.training_check.deployment import Deployment, Profile
from benchmarks.training_check.faults import AGGREGATOR_FAULTS, OPERATOR_FAULTS, Faults
from cerise.bench.network import WideAreaNetwork
from cerise.config.alliance import Role
from cerise.errors import CeriseError

_SHORT_ROUNDS = """period_seconds = 10
grace_seconds = 2
collection_timeout_seconds = 20
completion_timeout_seconds = 15
key_grace_seconds = 5
hidden_width = 8
"""
_REGRESSION = _SHORT_ROUNDS + 'trainer = "regression"\n'
_MEMBERSHIP = ("add_operator", "replay_round", "remove_operator", "raise_offset", "kill_all")
PROFILES = {
    # The default settings: 300 s, 3 million parameters and the default timeouts.
    "shipped": Profile(14, "", site_count=1000),
    "policy": Profile(
        14,
        _SHORT_ROUNDS,
        'budget_period = "lifetime"\nbacklog_round_count = 60',
        site_count=200,
        changes=("replay_seal", *_MEMBERSHIP, "add_line_owner", "stop_training"),
    ),
    # 20 operators, and then 21, 20, 19, 18 without a committee, and 19.
    "committee": Profile(
        20,
        _REGRESSION,
        aggregator_count=3,
        changes=(
            "add_line_owner",
            *_MEMBERSHIP,
            "stop_training",
            "stop_training",
            "add_operator",
            "replay_seal",
        ),
    ),
    "direct": Profile(12, _REGRESSION + 'layout = "direct"', changes=_MEMBERSHIP),
    # With --old-python.
    "upgrade": Profile(
        14,
        _SHORT_ROUNDS,
        site_count=600,
        changes=("upgrade_half", "replay_round", "kill_all", "activate_version", "stop_training"),
    ),
    # It must fail `second_sum`.
    "slow-clocks": Profile(12, _REGRESSION, aggregator_count=3, changes=("replay_all_clocks",)),
}
_RECOVERY_TIMEOUT_SECONDS = 180.0


def _iterate_kinds(kinds: tuple[str, ...], generator: random.Random) -> Iterator[str]:
    while True:
        yield from generator.sample(kinds, len(kinds))


def _require_recovery(cluster: Deployment, needs_model: bool) -> None:
    """Note a failure unless all nodes run, and with `needs_model` a later round is published."""
    timeout_seconds = _RECOVERY_TIMEOUT_SECONDS
    try:
        cluster.wait_until_ready(cluster.list_names(), timeout_seconds)
    except CeriseError as error:
        cluster.write_note("failure", reason=str(error))
        cluster.start_nodes(cluster.list_names())
    timeout_seconds += 3 * cluster.alliance.topology.training.period_seconds
    if needs_model and not cluster.wait_for_model(cluster.get_clock_round() + 1, timeout_seconds):
        cluster.write_note("failure", reason=f"no model within {timeout_seconds} s")
    cluster.record_budgets()


def _inject_random_faults(
    cluster: Deployment,
    faults: Faults,
    kinds: dict[Role, Iterator[str]],
    generator: random.Random,
) -> None:
    """Inject a fault of operators, of aggregators or of both, while a round is in progress."""
    training = cluster.alliance.topology.training
    cluster.wait_for_round_start(1)
    with ExitStack() as stack:
        for role in generator.sample(list(kinds), 2 if generator.random() < 0.7 else 1):
            time.sleep(generator.uniform(0, training.get_upload_delay_seconds() + 1))
            kind = next(kinds[role])
            names = faults.choose_targets(role, kind)
            round_number = cluster.get_clock_round()
            cluster.write_note("fault", kind=kind, nodes=names, round_number=round_number)
            stack.enter_context(getattr(faults, kind)(names))
        time.sleep(generator.uniform(0.2, 1) * min(1.2 * training.period_seconds, 60))


def run_campaign(
    directory: Path, profile: Profile, seed: int, duration_seconds: float, old_python: str | None
) -> None:
    generator = random.Random(seed)
    cluster = Deployment(directory, profile, old_python)
    period_seconds = cluster.alliance.topology.training.period_seconds
    is_period_long = period_seconds > _RECOVERY_TIMEOUT_SECONDS
    with WideAreaNetwork(cluster.path, 30, has_local_proxies=True) as network, cluster:
        faults = Faults(cluster, network, generator)
        cluster.start_nodes(cluster.list_names())
        _require_recovery(cluster, needs_model=not is_period_long)
        kinds = {
            Role.OPERATOR: _iterate_kinds(OPERATOR_FAULTS, generator),
            Role.AGGREGATOR: _iterate_kinds(AGGREGATOR_FAULTS, generator),
        }
        for change in (*profile.changes, None):
            end_time = time.monotonic() + duration_seconds / (len(profile.changes) + 1)
            while time.monotonic() < end_time:
                _inject_random_faults(cluster, faults, kinds, generator)
                _require_recovery(cluster, not is_period_long and generator.random() < 0.3)
            _require_recovery(cluster, needs_model=True)
            if change is not None:
                cluster.write_note("fault", kind=change, round_number=cluster.get_clock_round())
                getattr(faults, change)()
                _require_recovery(cluster, needs_model=change.startswith("replay"))
