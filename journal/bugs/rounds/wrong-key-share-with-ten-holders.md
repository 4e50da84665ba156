# With exactly 10 holders, a wrong public-key share stopped training for an epoch

KT17, recorded in the manual of 0.3.0. Every round aborted until the scheduled rotation, 2,016 rounds later.

- **Cause.** Any 10 shares fit a polynomial, so key generation cannot notice a wrong one.
- **Fix.** The leader starts another epoch when a key of 10 holders fails to open a sum and has opened none.
- **Cost and limits.** About two rounds abort. A holder that repeats the fault still stops training, since all 10 are needed, and now causes a key generation each time.
- **Test.** `tests/rounds/simulation/test_faulty_operators.py::test_key_that_ten_holders_cannot_use_is_replaced`
