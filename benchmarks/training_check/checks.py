"""Runs every check on a capture, and counts what the capture has."""

from collections import Counter, defaultdict

from benchmarks.training_check import decryption_checks, model_checks, secrecy_checks
from benchmarks.training_check.record import PARTIAL, Traffic

_CHECKS = (
    secrecy_checks.check_messages,
    secrecy_checks.search_secrets,
    secrecy_checks.check_masks,
    secrecy_checks.check_noise,
    decryption_checks.check_decryptions,
    decryption_checks.check_seeds,
    model_checks.check_models,
    model_checks.check_model_order,
    model_checks.check_budgets,
)


def find_violations(traffic: Traffic) -> dict[str, list[str]]:
    violations = defaultdict(list)
    for check in _CHECKS:
        for name, description in check(traffic):
            violations[name].append(description)
    for note in traffic.capture.list_notes("failure"):
        violations["no_recovery"].append(note["reason"])
    return violations


def summarize_traffic(traffic: Traffic) -> dict[str, object]:
    capture, published = traffic.capture, model_checks.list_published(traffic)
    partials = [chunk for chunk in traffic.chunks.values() if chunk.kind == PARTIAL]
    keys = [next(iter(shares.values())).public_key for shares in traffic.shares.values()]
    return {
        "faults": len(capture.list_notes("fault")),
        "faults_by_kind": Counter(note["kind"] for note in capture.list_notes("fault")),
        "frames": len(capture.list_events("frame")),
        "aggregator_files": len(capture.aggregator_paths),
        "contributions": len(traffic.statements["Header"]),
        "contributions_with_gradient": sum(
            decryption_checks.has_gradient(traffic, header)
            for header in traffic.statements["Header"]
        ),
        "partial_decryptions": len(partials),
        "rounds_with_a_contribution": len({number for _, number in traffic.updates}),
        "rounds_with_two_manifests": sum(len(each) > 1 for each in traffic.manifests.values()),
        "decrypted_rounds": len({chunk.round_number for chunk in partials}),
        "published_rounds": len(published),
        "distinct_models": len({each["training_file"]["digest"] for each in published}),
        "sum_sizes": sorted({len(each["contributor_indexes"]) for each in published}),
        "keys": Counter(f"{len(key.holders)} of {len(key.members)}" for key in keys),
        "max_epsilon": max((note["epsilon"] for note in capture.list_notes("budget")), default=0),
    }
