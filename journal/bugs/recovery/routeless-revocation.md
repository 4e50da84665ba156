# A rebuild under cluster version 4 left a revocation without a route

Cases `routeless_revocation_holds_transit_line` and `activation_leaves_revoked_shift_unsettled`, found on real processes by an independent tester (a model). A transit line held 300 MW after the acknowledgement, and the export had 0 kW in 1970. Release 0.3.0 creates the same rows.

- **Cause.** The site cancels a lost shift that was already revoked. The rebuild merges that ending into the record of the cancellation, and activation repaired only CANCELLING rows of the live table.
- **Fix, from cluster version 5.** Each leader of a recovered region scans once for CANCELLING and REVOKED rows with an empty window, sealed ones included. The directive `REQUEST_BOOKING` has the peers release each as of the cancellation, and report it. This replaces the repair in the activating entry, which depended on what each replica had in its live table.
- **Cost.** One background scan for each term, not measured. The repair follows the activation instead of being part of it.
- **Tests.** `tests/reservations/test_routeless_shifts.py`, and `test_activation_restores_the_route_of_a_revocation_from_a_version_4_rebuild` in `test_uncommitted_entries.py`.
- **A late activation.** A REVOKED row without a window counts as forgotten after `refusal_retention_seconds`, so a later activation repaired nothing. But every replica keeps the row for `retention_seconds` after its last event. The scan, the directive and the report now use it for that long (`test_late_activation_settles_a_routeless_revocation`).
- **Open.** After that the row may be deleted, and the source's totals omit the shift. A fix needs every peer to resend its shifts and totals at activation. That was not built, because a resend suspends curtailment. Expected failure: `test_activation_after_retention_settles_a_routeless_revocation`.
