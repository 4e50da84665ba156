# A rejected cancellation took effect

Case `clients/rejected_cancellation_takes_effect`, found on real processes by an independent tester (a model). Without `source`, one unreachable region made it `rejected`, and the later request was `cancelled`.

- **Cause:** That region's rejection outranked the others' tombstones.
- **Fix:** It is `unknown` unless every region rejected it.
- **Test:** `tests/client/test_uncertain_responses.py::test_cancellation_that_a_region_recorded_is_not_rejected`.
