# An uncertain replacement stayed open for 60 s

Case `history/uncertain_replacement_stays_open`, found on real processes by an independent tester (a model). It is KR21. The replaced ID was never recorded, and a gateway was killed with the first copy.

- **Cause:** The rejection was not stored. The replaced shift could still arrive, and the lost copy be accepted after it, so no rejection was final.
- **Fix:** From cluster version 5, such a request whose ID is over 2 s old is refused with `replacement_pending`, which is stored. If the replaced ID is too old to arrive, it gets the final error `replaced_not_accepted`. A first attempt is still `invalid`.
- **Cost:** A row for each such refusal. A site whose clock is behind gets it at the first attempt. Before activation the bug remains.
- **Test:** `tests/reservations/test_replacement.py::test_repeated_replacement_of_an_unrecorded_shift_gets_a_final_response`.
