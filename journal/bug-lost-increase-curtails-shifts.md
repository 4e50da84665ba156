# A lost increase of a limit revoked valid shifts

KR10, `operations/known_rollback_and_recovery --lost-increase`, reproduced by an independent tester (a model). A shift of 600 MW was curtailed as soon as the rebuild ended, before the owner could repeat the limit of 800 MW.

- **Cause.** The region enforced a limit that it had itself marked as unconfirmed.
- **Fix.** An unconfirmed direction curtails only for a change with `curtail`, and no shift that was accepted after that change. The confirmation curtails whatever still exceeds a limit.
- **Why it is safe.** An earlier analysis rejected this, because the lost log may have lowered the limit again. But that limit was either `pending`, and so not in force, or `applied` after its revoked loads had stopped.
- **Cost.** An excess with another cause, such as bookings after an undetected rollback, also lasts until the owner curtails or confirms.
- **Test.** `tests/reservations/test_lost_increases.py`. Two tests that expected the immediate curtailment now confirm the direction first.
