# A scaled copy of a regular load got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

KT6, found by a review of the journal and documents (a model). A load that repeated every day was imported again at three times its size, and both names trained.

- **Cause.** The shape check subtracts the previous day, which leaves nothing of such a load.
- **Fix.** A day that equals the previous one is indexed by its normalized profile, at any shift by whole hours. Like an exact copy it needs 8 distinct values, so meters on one on/off timer still import.
- **Cost.** Different meters that are estimated from one daily profile need `--allow-duplicates`, and sites cannot forward them.
- **Limits.** See [stores of 0.3.0](upgraded-store-misses-regular-copy.md) and [coarse rounding](rounded-regular-copy-is-stored.md).
- **Tests.** `tests/learning/test_open_privacy_bugs.py::test_scaled_copy_of_a_regular_load_does_not_train`, `tests/history/test_regular_copies.py`
