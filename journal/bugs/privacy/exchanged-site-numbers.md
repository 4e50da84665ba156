# Meters that exchanged site numbers trained on each other's budgets

Superseded by [declared privacy IDs](../../privacy-ids.md).

A lead of an independent tester (a model), reproduced in a unit test. Two sites forwarded their histories under each other's numbers in one batch, and both went on training.

- **Cause.** Each upload replaced the fingerprints that would have identified the other.
- **Fix.** When a site replaces several days, their fingerprints are kept. Another name's upload that matches them is refused.
- **Cost.** At most one more row of 232 bytes for each site and 28 days.
- **Limits.** Sites that exchange numbers and forward only later readings send the same bytes as two sites whose loads changed. That is a meter under two names, which the guarantee excludes.
- **Test.** `tests/learning/test_forwarded_copies.py::test_meters_that_exchange_site_numbers_do_not_train_under_them`
