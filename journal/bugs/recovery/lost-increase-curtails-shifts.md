# A lost increase of a limit revoked valid shifts

KR10, `operations/known_rollback_and_recovery --lost-increase`, reproduced by an independent tester (a model). It is given up after a failed attempt. A shift of 600 MW is curtailed as soon as the rebuild ends, before the owner can repeat the limit of 800 MW. Promise L12 describes that.

- **Cause.** Only the lost log has the higher limit, so the region enforces the older one.
- **Failed attempt.** In c187a90, an unconfirmed direction curtailed only for a change with `curtail`, and the confirmation curtailed the rest. That made [previews and confirmations wrong](../limits/unconfirmed-curtailment-differs-from-preview.md), and was undone.
- **Test.** `tests/reservations/test_known_recovery_issues.py::test_shift_under_a_lost_increase_stays_accepted`, an expected failure.
