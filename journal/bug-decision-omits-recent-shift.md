# A decision omitted a shift that another program had just booked

KT31, found by a review of the journal and documents (a model). A site that may move 2 MW decided to move 2 MW beside another program's 1.5 MW.

- **Cause:** The daemon listed its shifts once in each interval, at a random phase.
- **Fix:** It also lists before each decision. If that gets no answer, it decides with the earlier listing and lists again 5 to 10 s later, which corrects the setpoints.
- **Rejected:** Requiring that listing. When 643 clients listed at once, 5 to 98 got no answer within 2 s (three runs, one client process, loaded machine), and would have booked nothing.
- **Cost:** One more listing in each interval, and a decision up to 4 s later in an outage.
- **Test:** `tests/site/test_external_changes.py::test_decision_counts_a_shift_that_was_booked_after_the_listing`, and the two tests after it.
