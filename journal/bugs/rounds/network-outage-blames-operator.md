# A network outage got a correct operator suspended

Case: `training/network_outage_blames_operator`. Found by an independent tester (a model).

**Symptom.** In the direct layout, a 5 s outage aborted the round, and the search for a faulty operator named
one.

**Cause.** Partial decryptions that could not be downloaded counted as a failed opening. The guard, equal body
sums from most aggregators, always held without body chunks.

**Fix.** A holder tries to open the sum only with 10 partial decryptions. A disconnected aggregator no longer
counts toward the guard.

**Cost.** None.

**Test.**
`tests/rounds/simulation/test_round_liveness.py::test_outage_during_the_download_of_partial_decryptions_blames_no_operator`.
