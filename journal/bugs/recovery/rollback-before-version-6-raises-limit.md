# A rollback in the maintenance window lost an `applied` limit, and the line reopened

`window_rollback_raises_limit`, found by an independent tester (a model). Under version 5, a limit was lowered from 400 to 100 MW. The region then started under version 6
from older copies of its disks. `cerise region recover` named no unconfirmed line, and 300 MW was accepted.

- **Cause.** No peer stores a line change of version 5. The rolled-back log's first entry of version 6 marked its settings as replicated, although no peer had confirmed
  that log. The recovery started from that copy and was exact, so it reopened the lines.
- **Fix.** A log applies no message of a peer that contradicts it, so such a copy lacks that peer's limits. If the recovered copy lacks those of a region that has joined,
  the leader proposes the new epoch's first entry without the configuration. Under the existing rules that rebuild is inexact, and leaves the lines unconfirmed.
  It is the leader's choice, so entries of version 6 replay as before. A leader of release 0.5.0 still has the bug.
- **Considered only.** Converting the settings after the cold start would change the replay of version 6. Proposing nothing until the peers confirm the log would need
  a way to halt without an entry. Requiring the limits of only one peer would miss a change whose marker had not reached that peer.
- **Cost.** Such a recovery needs `cerise line confirm`, even if the peers had every change (the case's control). It revokes every shift in doubt with `region_recovered`, as each recovery under version 5 did.
  That includes shifts whose sites were told `accepted` just before the loss, and whose commit had reached no other region. This entry first named only undecided ones.
  The first fix also charged that cost to [copies of later versions](rollback-before-added-region-revokes-acceptance.md). [From version 7](survivor-recovery-revokes-acceptance.md), only the confirmation remains.
- **Test.** `test_rollback_before_version_6_leaves_lines_unconfirmed` in `tests/reservations/simulation/test_rollback.py`. Without the fix, all 8 of its cases accept 300 MW.
  The two tests after it check that other recoveries need no confirmation.
