# Trainers that started to fail left one gradient in a sum

Superseded by [sample-independent training](../../sample-independent-training.md).

`failing_trainers_leave_lone_gradient`, found by an independent tester (a model). The custom trainers of nine operators raised in two of every three rounds. At each onset, a sum with only the tenth's gradient, and all ten operators' noise, was decrypted.

- **Cause.** A failed trainer's update was pure noise. The activity is smoothed, so key holders still counted it as a gradient. A trainer that returned NaN was counted for good.
- **Fix.** The default trainer computes each gradient that a custom one does not return. Each site still adds one clipped gradient, so the accounting is unchanged. From cluster
  version 5 a header also has the round's own noised count, and holders refuse a sum whose counts, without the best, are e^5 times likelier without samples than as expected.
  That also covers the default trainer and the end of a phase.
- **Measured.** With simulated counts of 14 operators of 643 sites, the test alone lowers the decrypted sums from 100% of 2,000 isolated failures to none, and from 55% of
  intermittent ones to 0.3%. [Other sizes](../../../docs/performance/policy.md#operators-that-stop-together).
- **Cost.** A detected onset aborts one round. Without a failure no round aborted before; now 0.00% do at that size, 1.0% with 300 sites each, and 1.8% with 10 operators of 200.
  After a timeout the default trainer may take half of the time that is left for the encryption.
- **Failed attempt.** The operator first called its custom trainer on a synthetic site, and withheld its gradient if that failed. This missed failures on sampled sites, and the call
  used the sample's time. Correct but slow trainers then timed out, and caused the same leak without any fault (`probe_consumes_trainer_timeout`, found by another tester). It was undone.
- **Second failed attempt.** A threshold of e^1 instead of e^5, with 10 operators of 200 sites, decrypted 3 of 200 simulated onsets instead of 45. It aborted 11.5% of healthy rounds instead of 1.6%,
  and 38% instead of 55% learned. At e^-1 none was decrypted, and 20% learned. Neither was kept.
- **Given up.** If the default trainers of most operators time out in one round, or their sites stop, the test can miss it: 22% of onsets with 10 operators of 200 sites, against 54% before.
  Such an operator sends exactly what a working one sends for an empty sample. Any output that marks both reveals whether a site was sampled, and any threshold on
  the noised counts that refuses all such rounds refuses the healthy ones of that size too. A much larger minimum size would bound the rate, and stop smaller alliances from learning; it was not built.
- **Tests.** `tests/rounds/simulation/test_single_operator_data.py::test_trainers_that_start_to_fail_leave_no_single_gradient` and `tests/learning/test_trainer_failures.py`,
  whose `test_counts_of_small_operators_show_the_failure_of_default_trainers` is an expected failure.
