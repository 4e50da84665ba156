# An acknowledgement after a recovery revokes an accepted shift

KR11, `operations/known_rollback_and_recovery --disown`, reproduced by an independent tester (a model). It is given up, because no fix is possible.

- **Two executions.** In the first, the lost log revoked the shift and told only the site, which stopped its load and acknowledges. In the second, nothing was revoked, and the site acknowledges by mistake. The backup, the peers and the request are equal, because an acknowledgement has only the ID. The first must give `revoked`, or a stopped load would be settled. The second should give `accepted`.
- **What the region does.** It takes the site's word that the load has stopped, and responds `revoked` with `region_recovered`.
- **Test.** `tests/reservations/test_known_recovery_issues.py::test_acknowledgement_after_a_recovery_revokes_no_accepted_shift`, an expected failure.

Superseded by [protected outcomes](../../protected-outcomes.md) under cluster version 6, where an acknowledgement never revokes. That [billed stopped loads](recovery-undoes-revocation.md), so version 7 has this rule again.
