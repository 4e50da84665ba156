# Readings from a site to its operator

A site's inputs were files, the importer refused readings every 10 s or with jitter, and an operator had to
collect the meters of 643 sites itself.

**Raw readings are kept beside the history** ([at first for a week](bugs/import/late-samples-overwrite-or-vanish.md)). Averaging on arrival (considered) cannot tell a
repeat from a new reading, or place a late one between two others.

| How a site knows what to send | Verdict |
| --- | --- |
| A queue with acknowledgements (considered) | Misses imported files and corrections, and an operator restored from a backup never gets its gap again |
| The time of the last reading sent (considered) | Misses late readings |
| Digests of 28-day periods on both sides (built) | No state. Costs a whole period, up to 64 kB, for each upload |

The store's check for copied meters reads every site's hashes, so uploads of one second share a transaction, which
is halved until a refusal is isolated. With 6,500 sites uploading every 15 minutes the operator used 0.42 cores,
and 76 s for the first 56 days of all. Nothing was tuned further.

Hourly means only (considered) would be 12 times smaller and are all that training reads. They were dropped
because a new site would see nothing at its operator for an hour.

The series is named by the token's site number. A name from the site or from the token's subject (considered) would
let one meter appear under several names, each with a privacy budget.

The privacy review showed that this was not enough: a meter that the operator had imported as `depot-7` trained
again as `site-7` (epsilon 4.26 instead of 3), whenever the two periods did not overlap. The operator cannot know
which imported meter a site is, so such a series is now stored but trains only once the operator confirms it.
