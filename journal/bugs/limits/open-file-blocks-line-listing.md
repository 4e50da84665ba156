# After 10,000 unacknowledged revocations, a line listing read all later shifts

Case `aged/open_file_blocks_line_listing`, found on real processes by an independent tester (a model). With 21 million later bookings, `line show` timed out for up to ten minutes.

- **Cause:** A view of open shifts read every file that was sealed after the `open` file, because any might supersede one of its rows.
- **Fix:** It reads only the groups whose IDs and timestamps allow that. The resend to gateways, attestations and the rewrite of `open` files use the same view.
- **Also:** The view omitted a live row that a rebuild had made `accepted` and settled again, and so listed its site. It now has every live row that can supersede a sealed one.
- **Test:** `tests/reservations/test_listing_costs.py`, which also compares the view with a scan of all shifts.
