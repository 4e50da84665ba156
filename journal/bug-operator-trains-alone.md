# An operator that trains alone reveals its mean gradient (open)

List ID: KT4. Found by a review of the journal and documents (a model).

**Symptom.** While only one operator's sites train, the mean of the decrypted sums approaches its mean gradient.
[The earlier measurement](../docs/performance/policy.md#an-operator-that-trains-alone) was not repeated.

**Cause.** An update of pure noise counts toward the 10 of a sum. The solo allowance limits the step, but not
what is decrypted.

**Status.** Not fixed, for lack of time. No fix was tried. This design was only considered:

1. Administrators declare their operators ready, and the manifest lists at least 10 with a start round. A flag
   computed from data would reveal an operator's only site.
2. A site trains only where its own schedule meets one calendar from that round.
3. A contribution has a signed flag for that, and holders endorse only a manifest with no flag or at least 10.

It would narrow the leak without closing it, because nine tiny operators do not hide a large one.

**Test.** `tests/rounds/simulation/test_single_operator_data.py`, which is expected to fail.
