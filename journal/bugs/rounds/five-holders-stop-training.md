# Five stopped committee holders stopped training

`known_five_holders_stop_training` and `backoff_outlasts_key_rotation`, shown by an independent tester (a model). With 19 of 24 operators running, every round aborted with 9 partial
decryptions. A rotation by hand after eight such rounds then waited for the decryption backoff.

- **Cause.** No rule made a new epoch due when holders were absent.
- **Fix.** The leader requests a rotation once a round of the latest committee aborts with some partial decryptions, but fewer than ten. That is long before the backoff begins.
  The relay could always rotate at will, so this adds no trust.
- **Cost.** The round that shows the absence still aborts, and so may the one in which the key is generated.
- **Test.** `tests/rounds/simulation/test_committee_rounds.py::test_key_rotates_when_five_holders_stop`
