# An election restarted the count for a new interface or site share

Found by a developer (a model) with `benchmarks.stored_shifts`. With 200 million shifts and 11 elections, a count was unfinished after 80 s. An import interface is closed until it ends.

- **Cause:** Only the leader counted, and its result belonged to its term.
- **Fix:** [Every replica counts](../../background-recounts.md#after-an-election), and a new leader commits the corrections that remain.
- **Cost:** Each replica and standby now reads the unfinished shifts, with one core.
- **Tests:** `tests/reservations/simulation/test_recount_election.py` and `tests/reservations/test_recounts.py`.
