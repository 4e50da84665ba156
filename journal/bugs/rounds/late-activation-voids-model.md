# A model that was signed during the activation could become invalid

A lead of an independent tester (a model), shown in the simulator. It was never released. A model was published under cluster version 5, and stopped verifying after the late departure of a signer without an update.

- **Cause.** The log required one [member list](leaver-without-update-voids-model.md) fewer for each signer that did not have the activating manifest yet. A verifier always needs five.
- **Fix.** A certificate that is completed at cluster version 5 counts a signer that did not contribute only if ten signers list it. One that was complete before keeps the old rule.
- **Cost.** While the manifest is in transit, a round aborts if fewer than ten of its contributors sign and fewer than ten signers have the manifest. The log's active round has one more field.
- **Test.** `tests/rounds/simulation/test_partial_activation.py`
