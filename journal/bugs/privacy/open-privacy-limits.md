# Two privacy bugs that were given up

Superseded by [declared privacy IDs](../../privacy-ids.md).

Found by a review of the journal and documents (a model). Of that review's others, [KT6](regular-load-copy.md) is fixed and [KT11](refusal-shows-another-meter.md) is open.

## One site can delay another's start

- **Cause.** A forwarded name is unconfirmed while it has no day in common with a meter that trains. Its late start shows in the noised count.
- **Why no fix is possible.** Site 1 stops and site 2 begins. The operator receives the same bytes whether site 2 is a new meter, which should start as if site 1 did not exist, or
  [site 1 renumbered](renumbered-site-second-budget.md), which must not start. Only a rule that never starts a site by itself treats both correctly.
- **Failed attempt.** That rule: every forwarded name was unconfirmed. No forwarded site then trained without a command, unlike in 0.3.0, and 27 tests failed.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_one_site_does_not_delay_another`, an expected failure.

## An operator that loses every ledger never trains again

- **Cause.** Without a current ledger, any name may have spent its budget.
- **Why no fix is possible.** An empty disk gets the import and confirmation of site `b`. Whether `b` is new or trained under that same name before the loss, every disk and message
  is the same, and the confirmation, which denies only another name, is true. Training would spend a budget twice in the second case, which dishonest aggregators can cause by
  withholding their copy. The operator refuses, as documented, and sets `cerise_privacy_ledger_missing`. Nothing was built.
- **Test.** `tests/rounds/simulation/test_site_ledger.py::test_confirmed_site_trains_after_the_loss_of_every_ledger`, an expected failure.
