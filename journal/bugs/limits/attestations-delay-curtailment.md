# Attestations delay a curtailment while a region rebuilds (partly fixed)

`attestations_delay_curtailment`, found by an independent tester (a model). It is a regression of [the wait for a source's backlog](transit-attestation-omits-revoked-shift.md), which was kept because an attestation otherwise omits revoked shifts.

- **Cause.** A rebuilding region is reachable but confirms nothing, so each attestation waits as long as it may, in one of the operator's call slots.
- **Fix.** The wait is 0.45 s instead of 1 s, so that no client gives up its link.
- **Open.** A curtailment on the same client took 12 s behind 100 attestations, instead of 0.6 s. Another client is not delayed. Skipping the wait for such a region was not tried.
- **Tests.** In `tests/reservations/simulation/test_late_revocations.py`, `test_wait_for_a_backlog_is_shorter_than_an_attempt_of_a_client`, and the expected failure `test_attestation_does_not_wait_for_a_rebuilding_source`.
