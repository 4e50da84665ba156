"""Checks of the published models and of the sites' use of them: promises 1, 2 and 5."""

from collections.abc import Iterator
from itertools import pairwise

from cerise.bench.checker.violations import Violation
from cerise.bench.load.record import ModelRecord, RoundObservation

_MIN_OPERATOR_COUNT = 10
_MAX_AGE_ROUNDS = 3


def _list_failed_checks(observation: RoundObservation) -> list[str]:
    contributor_lists = observation.contributor_lists if "published" in observation.outcomes else ()
    results = {
        "contributor_count": any(
            len(set(indexes)) < max(len(indexes), _MIN_OPERATOR_COUNT)
            for indexes in contributor_lists
        ),
        "signature_count": any(n < _MIN_OPERATOR_COUNT for n in observation.valid_signature_counts),
        "small_sum_decrypted": any(
            n < _MIN_OPERATOR_COUNT for n in observation.decrypted_sum_sizes
        ),
        "round_outcome": len(observation.outcomes) > 1 or len(observation.contributor_lists) > 1,
        "model_bytes": max(len(observation.training_digests), len(observation.inference_digests))
        > 1,
        "model_sum": observation.recomputed_digest not in (None, *observation.training_digests),
    }
    return [check for check, has_failed in results.items() if has_failed]


def check_models(models: ModelRecord) -> Iterator[Violation]:
    for round_number, observation in models.rounds.items():
        for check in _list_failed_checks(observation):
            yield Violation(check, 1, f"round {round_number}: {observation}")
    published = sorted(item for item in models.rounds.items() if "published" in item[1].outcomes)
    for (_, parent), (round_number, child) in pairwise(published):
        if not child.parent_digests <= parent.training_digests:
            yield Violation("model_parent", 1, f"round {round_number} has another parent")
    for name, readings in models.budgets.items():
        spent = [each.epsilon_spent or 0.0 for each in readings]
        if spent != sorted(spent) or spent[-1] > (readings[-1].epsilon or 0.0):
            yield Violation("privacy_budget", 1, f"{name}: {readings}")
    highest_versions: dict[int, int] = {}
    for use in models.uses:
        if use.version is not None:
            if use.version < highest_versions.get(use.site, 0):
                yield Violation("site_version_order", 1, repr(use))
            if use.current_round - use.version > _MAX_AGE_ROUNDS:
                yield Violation("site_model_age", 1, repr(use))
            highest_versions[use.site] = max(use.version, highest_versions.get(use.site, 0))
