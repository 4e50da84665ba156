# A raised limit started early

`control/raised_limit_starts_early`, found by an independent tester (a model). 400 MW were accepted in the last minutes of a 100 MW limit.

- **Cause.** Every range was rounded outward.
- **Fix.** The call names its partly covered intervals. The leader omits those that it would raise or reopen, at either end. Quotas have no range.
- **Cost and limits.** Up to 5 minutes less capacity at each end. Clients and gateways of 0.3.0 still round outward.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_partly_covered_interval_has_the_lower_limit`
