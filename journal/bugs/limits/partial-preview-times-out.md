# The preview of a limit above 0 timed out with 200 million shifts

Found by `benchmarks/stored_shifts` (`limit-preview`), in all three runs.

**Cause.** The count of 1.7 million victims took 77 steps, of which 50 only read the victims again to count them. Nothing bounded a preview's first two passes,
and a committed limit was answered after 64 steps, which took 6 to 20 s on busy cores.

**Fix.** The victims are the shifts that the first pass removes and the second does not admit, so the last pass now reads only those that are listed. That count took 0.74 s of CPU time instead of 1.8.
After 1.5 s, a count [proves](../../curtailment-proofs.md) some victims, and takes a lower bound from the stored load: the excess, divided among the largest shifts. It ends after 3 s in any case.
Beside 2,000 requests a second on four cores, the command took 2.1 and 2.3 s.

**Tests.** `test_slow_count_ends_in_time_with_a_lower_bound`. Both tests against the naive model check the count of every step.

**Cost.** A count that needs over 1.5 s is a lower bound, and its list may be short or empty. The command still takes three times as long as with 20 million, where it counts a tenth as many.
