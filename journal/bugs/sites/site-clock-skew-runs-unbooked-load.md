# A site with a wrong clock ran remote load outside its booking

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

A lead of an independent tester (a model), reproduced in a test. A site whose clock was 45 s off kept 2 MW remote.

- **Cause:** A region accepts IDs within 60 s of its log time, and earlier bookings stand at any difference. Equipment on the site's clock then starts before the booked window, or stops after it. A fast site also releases a shift early.
- **Fix:** With its periodic listing and each revision, the site compares its wall and scheduling clocks with the log time in the region's line report. Beyond 20 s, no shift carries load, nothing is requested, and the shifts are cancelled once the equipment has confirmed that.
- **Cost and limits:** One more call with a listing, at most once a minute while the clocks agree. A region whose log time is wrong makes its sites give up their shifts too. A step that the daemon ignores is noticed only at the next listing.
- **Test:** `tests/site/test_external_changes.py::test_load_runs_at_home_while_the_clock_differs_from_the_log_time`.
