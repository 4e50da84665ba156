# Sites that listed their shifts at once could not request any

KT32, a possible stop found by a review of the journal and documents (a model). A later measurement showed it.

- **Measurement.** 1,500 clients, one region's share of 9,000 sites, made a daemon's calls to a real cluster with two gateways, and each had 12 shifts. Everything shared four cores at a load average of 75 to 100. When all connected and listed at once, 1,291 to 1,500 listings failed (five runs). On open connections, 696 to 918 did (three runs). Spread over 21 s, none did (three runs), and every listing was complete.
- **Cause.** A site requests nothing after a failed listing. It listed again only at its random phase, or in its next decision, which all sites make in the same second. So a common start or change of prices after that phase cost the next interval's shifts too.
- **Fix.** A failed listing is repeated after a random 5 to 30 s while a gateway is connected. In two runs with that delay, all 1,500 and 1,291 repetitions succeeded, each within 0.1 s.
- **Cost and limits.** Up to 86 listings a second in a region whose listings keep failing. A plan whose own listing fails still requests nothing, and runs its load at home. The daemons themselves were not run at this scale.
- **Test.** `tests/site/test_confirmation.py::test_failed_listing_is_repeated_before_the_next_decision`.
