# A new site with a failing apply_command kept its whole booking

Case `connectors4/new_failing_site_keeps_bookings`, found on real processes by an independent tester (a model). 2 MW stayed booked for 80 minutes instead of 10. No release had the bug.

- **Cause:** Since [the fix for a second restart](second-restart-releases-running-shift.md), a site without state assumes that a former process had the longest interval. That `unknown_until` also applied to shifts that no former process knew.
- **Fix:** It does not apply to shifts that this process booked, or to their replacements.
- **Cost:** Their IDs are only in memory. After a restart without any success, `unknown_until` applies to the shifts that remain.
- **Test:** `tests/site/test_bookings.py::test_new_site_whose_equipment_never_succeeds_releases_its_shifts`.
