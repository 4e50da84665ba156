"""The demonstration's result: what each of the five promises was checked against."""

from typing import Any, Literal

import msgspec

from cerise.demo.monitors import CiphertextMonitor, LineMonitor, ModelMonitor
from cerise.site.simulator import SimulationReport

_OVERLOAD = "line_overload"
_REQUEST_KEYS = (
    *(f"{name}_count" for name in ("request", "accepted", "refused", "unknown", "late")),
    *("accepted_p99_ms", "refused_p99_ms", "longest_gap_ms"),
)


class PromiseCheck(msgspec.Struct, frozen=True):
    """`evidence` says what was examined. A check that examined nothing is `not_exercised`."""

    number: int
    promise: str
    status: Literal["held", "violated", "not_exercised"]
    violation_count: int
    evidence: str


class DemoReport(msgspec.Struct, frozen=True):
    """`requests` comes from the load generator, and `sites` from the sites that plan their load."""

    parameter_count: int
    requests: dict[str, float | None]
    sites: SimulationReport
    contributor_count_by_model: dict[int, int]
    aborted_round_count: int
    killed_leader: str
    paused_operators: list[str]
    promises: list[PromiseCheck]
    violation_count: int


def summarize_requests(history: dict[str, Any]) -> dict[str, float | None]:
    """Return the main figures of a `cerise bench shifts` report."""
    return {key: history.get(key) for key in _REQUEST_KEYS}


def check_promises(
    history: dict[str, Any],
    sites: SimulationReport,
    models: ModelMonitor,
    ciphertexts: CiphertextMonitor,
    lines: LineMonitor,
) -> list[PromiseCheck]:
    """Return the five checks. `history` is the report of `cerise bench shifts`."""
    counts = models.contributor_counts.values()
    overload_count = history["violations"].get(_OVERLOAD, 0)
    model_decision_count = sum(sites.decision_counts_by_model_age.values())
    rows = [
        (
            "A model comes from at least 10 operators, and a retry gives the same bytes",
            len(counts),
            models.violation_count,
            f"{len(counts)} models fetched and verified against their certificates, which name "
            f"{min(counts, default=0)} to {max(counts, default=0)} distinct operators. Each round "
            "was retried and reported the same digest.",
        ),
        (
            "No plaintext update or small partial sum crosses the network",
            ciphertexts.chunk_count,
            ciphertexts.violation_count,
            f"{ciphertexts.chunk_count} chunks sampled from the aggregators' disks: update bodies "
            "tested for uniform bytes, sums for at least 10 contributors. This is no packet "
            "capture; the test suite searches recorded traffic.",
        ),
        (
            "An accepted shift survives the crash of a minority of replicas",
            history["accepted_count"],
            history["violation_count"] - overload_count,
            f"{history['accepted_count']} acceptances checked for one consistent outcome. With "
            "the leader still dead, every unanswered request and a random sample were looked up.",
        ),
        (
            "Accepted shifts never exceed a line limit",
            history["refused_count"],
            overload_count + lines.violation_count,
            "Every line's load recomputed from the load generator's answers, and the regions' own "
            f"totals polled. {history['refused_count']} refusals, p99 {history['refused_p99_ms']} "
            f"ms. {history['late_count']} of {history['request_count']} answers took over 200 ms; "
            "that depends on this machine and is not counted as a violation.",
        ),
        (
            "Sites use models in increasing order, at most 3 rounds old",
            model_decision_count,
            sites.violation_count,
            f"{model_decision_count} decisions by a model of age up to "
            f"{max(sites.decision_counts_by_model_age, default=0)}, and "
            f"{sites.fallback_decision_count} by the local policy. Also checked: deadlines, power "
            "caps, and an acceptance for every remote load.",
        ),
    ]
    return [
        PromiseCheck(
            number,
            promise,
            "violated" if violation_count else "held" if examined_count else "not_exercised",
            violation_count,
            evidence,
        )
        for number, (promise, examined_count, violation_count, evidence) in enumerate(rows, 1)
    ]
