# A large curtailment revoked older shifts before newer ones

Case `curtailment_revokes_older_shifts_first`, found by an independent tester (a model) in the first version of [curtailment in steps](../../curtailment-steps.md). Release 0.5.0 did not have it.
A large shift was cancelled during a curtailment of 800,000. Then 52,000 older shifts that fitted were revoked, and as many newer ones stayed.

**Cause.** Spans of IDs were visited from the newest, but each span was read in ascending order and sorted only within a step. A command is dropped once the excess has ended,
so whichever victims came last were spared.

**Fix.** A span's victims are collected, and released from the newest. Considered only: spans no larger than a step, which would multiply the pages that are read twice at their borders.

**Test.** `test_cancellation_between_revocations_spares_the_oldest_victims`.

**Cost.** A span's victims, at most about a million, wait in memory until it is read. The first span stays small, so the first revocation is not later.
