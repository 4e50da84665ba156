# Trainers that start to fail leave one gradient in a sum

`failing_trainers_leave_lone_gradient`, found by an independent tester (a model). It is open. The custom trainers of nine operators raised in two of every three rounds. At each onset, a sum with only the tenth's gradient, and all ten operators' noise, was decrypted.

- **Cause.** The activity is smoothed, so key holders count the first update after a failure as a gradient.
- **Failed attempt.** The operator first called its custom trainer on a synthetic site, and withheld its gradient if that failed. This missed failures on sampled sites, and the call
  used the sample's time. Correct but slow trainers then timed out, and caused the same leak without any fault (`probe_consumes_trainer_timeout`, found by another tester). It was undone.
- **Only considered.** Marking a failure on the real sample would reveal that a site was sampled. A test on one round's noised counts would abort healthy rounds:
  110 sites count half a standard deviation. A probe with its own time would have to run before the round.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_trainers_that_start_to_fail_leave_no_single_gradient`, an expected failure.
