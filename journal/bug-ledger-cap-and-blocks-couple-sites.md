# A full ledger and the block unit let one site exclude another (open)

The rest of KT7, found by a review of the journal and documents (a model). One site's presence changes whether others train, so it can change an update by more than its own gradient. No fix was built.

## The ledger's 16,384 entries

- **Cause.** The encrypted ledger has a fixed size, to hide the number of sites. The site that takes its last entry excludes the next.
- **What a fix needs.** Admitting each site regardless of the others admits any number of them. So it needs a ledger without a size limit, or entries that sites share by hash, which couples their start rounds instead.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_one_site_does_not_exclude_another_from_a_full_ledger`, an expected failure.

## `unit = "block"`

- **Cause.** Exemptions cover hours, not sites, so an early site spends the rounds of a later one.
- **What a fix needs.** Exemptions by name would give a second budget to an undetected copy, which is the same input as a similar new meter. No exemptions at all would keep every late import from training.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_one_site_does_not_spend_the_block_rounds_of_another`, an expected failure.
