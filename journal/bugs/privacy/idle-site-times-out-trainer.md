# One unconfirmed idle site could time out the trainer in every round

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `idle_site_stops_operator_training`, found on real processes by an independent tester (a model), with 1,200 sites and two years of readings. It was never released.

- **Cause.** Each round compared an unconfirmed forwarded name with all meters, and that time was deducted from the trainer's.
- **Fix.** The operator remembers which meter the name could be, and compares those two first. Only if they now differ does it compare all.
- **Regression.** One comparison for each name took quadratic time with 2,500 unconfirmed sites (case `unconfirmed_sites_time_out_trainer`, from such a tester). Names with the same meter now share one.
- **Limits.** The first round after a start, and one with a new name, still compare all. So does every round for a name that is a shifted copy, or one in pulses.
- **Test.** `tests/learning/test_repeated_imports.py::test_round_compares_an_unconfirmed_site_with_one_other`
