# A new site share ignored earlier shifts

`operations/site_share_ignores_earlier_shifts`, found by an independent tester (a model). A site held half of a line when `site_percent = 25` was applied, and was granted another quarter.

- **Cause.** Whether a shift counted toward its site's share was decided once, at booking. A lower `beyond_hours`, and a share that was removed and set again, had the same gap.
- **Fix.** From cluster version 5, every shift counts that ends in a shared interval. The entry that extends the shared intervals, or activates version 5 under a share, recounts the usage from the store (`state/site_shares.py`).
- **Failed attempt.** Refreshing the row's flag at each change missed the flag of its paired shift, so a release subtracted too much. Version 5 no longer reads the flag.
- **Considered.** Always counting costs 4 KiB for each site and direction, also without a share. A background recount leaves a period in which the share is exceeded.
- **Cost.** The recount blocks every replica of the region: 1.2 s for a million shifts of 9,000 sites in the shared intervals, with the files in memory. That can cause an election. A replica that meets a corrupt page in it exits and takes a snapshot from a peer.
- **Test.** `tests/reservations/test_sharing.py::test_new_site_share_counts_earlier_shifts` and the three after it.
