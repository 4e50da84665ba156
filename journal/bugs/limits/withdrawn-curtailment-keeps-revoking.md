# A withdrawn curtailment kept revoking under a cap

Found by an independent tester (a model) as `withdrawn_curtailment_keeps_revoking`. 97,000 shifts were revoked after their limit had been restored.

- **Cause.** The kernel rechecked each selected shift against the limits, and took an exceeded cap in another interval for a curtailment.
- **Fix.** The ledger has each cap's tolerance, and the kernel uses [the definition](../../excess-definition.md) that the selection uses.
- **Cost.** 8 KiB for each counter. It needs cluster version 7.
- **Test.** `tests/reservations/test_excess_model.py::test_every_user_of_the_excess_agrees_with_the_model`
