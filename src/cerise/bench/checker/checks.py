"""Applies every check that does not depend on answer times."""

from concurrent.futures import ThreadPoolExecutor

from cerise.bench.checker import cap_checks, line_checks, operator_checks, shift_checks
from cerise.bench.checker.attestation_checks import check_attestation_events
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.model_checks import check_models
from cerise.bench.checker.replacement_checks import check_replacements
from cerise.bench.checker.violations import Violation

_HISTORY_CHECKS = (
    line_checks.check_limits,
    shift_checks.check_responses,
    shift_checks.check_grants,
    shift_checks.check_decisions,
    shift_checks.check_stored_shifts,
    shift_checks.check_disks,
    check_replacements,
    operator_checks.check_events,
    check_attestation_events,
    operator_checks.check_settlement,
    operator_checks.check_sink_settlement,
    operator_checks.check_recovered_shifts,
    line_checks.check_closures_and_quotas,
    line_checks.check_line_totals,
    line_checks.check_line_readings,
    line_checks.check_line_updates,
    line_checks.check_refusals,
    cap_checks.check_cap_admissions,
    cap_checks.check_cap_revocations,
    cap_checks.check_schedules,
)
_THREAD_COUNT = 4


def find_violations(history: ShiftHistory) -> list[Violation]:
    observations = history.observations
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        results = list(executor.map(lambda check: list(check(history)), _HISTORY_CHECKS))
    return [
        *(violation for violations in results for violation in violations),
        *check_models(observations.models),
        *(Violation("no_recovery", 1, text) for text in observations.recovery_failures),
    ]
