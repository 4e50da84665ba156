# Sites' listings of 127 lines made other sites' decisions late

Case `clients/line_listings_stall_leader`, found on real processes by an independent tester (a model).

- **Cause:** Each listing built all directions in one step, and nothing limited their share of the leader's event loop.
- **Fix:** Listings of lines and sinks run in [slices of 2 ms for each tick](../../call-costs.md).
- **Cost:** A listing that needs over 2 ms takes five times as long. Sites share one queue, in which a call fails after 2 s.
- **Test:** `tests/reservations/test_listing_costs.py`, with a simulated clock.
