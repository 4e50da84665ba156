# A full ledger and the block unit let one site exclude another

Superseded by [declared privacy IDs](../../privacy-ids.md).

The rest of KT7, found by a review of the journal and documents (a model). One site's presence changes whether others train, so it can change an update by more than its own gradient. Both were given up.

## The ledger's 16,384 entries

- **Cause.** The encrypted ledger has a fixed size, to hide the number of sites. The site that takes its last entry excludes the next.
- **Failed attempt.** Without the limit the test passes. But the encrypted ledger then grows by 10 bytes for each site above 16,384, which shows the aggregators the exact count, without noise.
- **Why no fix is possible.** If no site affects another's start, the ledger must hold any number of independent start rounds, which no fixed size can. A size that grows
  shows the presence of the site that makes it grow. Entries that sites share by hash couple their start rounds instead.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_one_site_does_not_exclude_another_from_a_full_ledger`, an expected failure.

## `unit = "block"`

- **Cause.** Exemptions cover hours, not sites, so an early site spends the rounds of a later one.
- **Failed attempt.** Without exemptions the test passes, but readings that are imported late lose their rounds. Three tests of `tests/learning/test_late_imports.py` failed.
- **Only considered.** Exemptions by name would give a second budget to an undetected copy, and need a new ledger format.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_one_site_does_not_spend_the_block_rounds_of_another`, an expected failure.
