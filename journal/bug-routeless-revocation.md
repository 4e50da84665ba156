# A rebuild under cluster version 4 leaves a revocation without a route (open)

Cases `routeless_revocation_holds_transit_line` and `activation_leaves_revoked_shift_unsettled`, found on real processes by an independent tester (a model). A transit line held 300 MW after the acknowledgement, and the export had 0 kW in 1970. Release 0.3.0 creates the same rows.

- **Cause.** The site cancels a lost shift that was already revoked. The rebuild merges that ending into the record of the cancellation, and activation repairs only CANCELLING rows.
- **Not attempted.** Repairing REVOKED rows too. In two campaigns, `shift_count` also exceeded the rows, once by exactly the number of repaired cancellations. That is not traced and has no test.
- **Test.** `tests/reservations/test_uncommitted_entries.py::test_activation_restores_the_route_of_a_revocation_from_a_version_4_rebuild`, an expected failure.
