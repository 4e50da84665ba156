# A decision omitted a shift that another program had just booked

Superseded by [site-shift-events.md](../../site-shift-events.md): gateways report such changes.

KT31, found by a review of the journal and documents (a model). A site that may move 2 MW decided to move 2 MW beside another program's 1.5 MW.

- **Cause:** The daemon listed its shifts once in each interval, at a random phase.
- **Failed attempt:** It also listed before each decision, and again 5 to 10 s later if that got no answer. All sites decide in the same second, so this [exhausted the operator's call limit](decision-listings-exhaust-call-limit.md) in plain use. It is undone.
- **Rejected:** Requiring that listing. When 643 clients listed at once, 5 to 98 got no answer within 2 s (three runs, one client process, loaded machine), and would have booked nothing.
- **Given up:** The next periodic listing corrects the setpoints, at most one interval after the booking. Both shifts are booked, so no line is overloaded. Listings that are spread over time always leave such a window.
- **Test:** `tests/site/test_external_changes.py::test_decision_counts_a_shift_that_was_booked_after_the_listing`, an expected failure.
- **The rest of KT31 is intended:** The daemon neither acknowledges nor cancels an unmarked shift, because another program may run its load. A shift of a lost 0.2.0 directory looks the same, so only `adopt_unmarked_shifts` can claim it (`tests/site/test_bookings.py::test_unmarked_shift_counts_but_is_neither_run_nor_released`).
