# A recovery decided a refused ID from a fast clock again

What was left of `recovery_accepts_refused_shift`, which an independent tester (a model) found. Its [first fix](recovery-accepts-refused-shift.md) had an expected failure for it.

- **How it showed.** A site's clock was 30 s ahead. Its shift was refused, the source was recovered, and a repetition of the ID was accepted.
- **Cause.** No other region stored the refusal, and the new group's admission floor, 1 s after the end of its rebuild, was below the ID's time.
- **Fix.** From cluster version 7, the refusal of an ID that is over 100 ms ahead of the log is protected like a timeout. It goes to the regions of its route, or to a witness, and is answered once one of them has applied it.
  That covers refusals by the first line, no votes, and flexible requests that have no route yet.
- **Cost.** Such a refusal takes one more round trip and one message for each region of its route, and is kept for `retention_seconds` instead of an hour. Any other refusal costs one comparison.
- **Test.** `test_refused_id_stays_refused_after_a_recovery` and the three after it in `tests/reservations/simulation/test_leases.py`, and the scenario `region-loss-clocks`: 115 seeds with 265 recoveries and 14,269 IDs from fast clocks had no violation. With real processes, two IDs that were 55 s ahead kept their refusal.

| Option | Assessment |
| --- | --- |
| A floor after the whole admission window (only considered) | Nothing is admitted for 60 s after each recovery |
| The peers store the highest refused ID time, for the floor (only considered) | One site's clock would delay every site after a promotion, by up to the admission window |
| Reject such an ID with `clock_ahead` instead of refusing it (only considered) | A clock that is 0.2 s ahead would never get a refusal or its cause |
| One witness, on or off the route (built first) | It needed a queue record without a route, and a second rule for choosing witnesses. With no responsive peer at that moment, nothing was sent |
| The regions of the route, as for a release | Chosen. The resend and the replacement of witnesses already handle it |
