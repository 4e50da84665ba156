# A cap on an interface tolerated only the highest limit

An independent tester (a model) found it by reading, and a test then reproduced it. A new interface with a weight of 10 revoked a shift of 1,074 GW.

- **Cause.** A cap tolerated `MAX_POWER_KW`, which a weighted sum can exceed.
- **Fix.** From cluster version 7 it tolerates any load.
- **Cost.** 4 more bytes for each step of a cap.
- **Test.** `tests/reservations/test_excess_model.py::test_new_interface_keeps_a_weighted_load_above_the_highest_limit`
