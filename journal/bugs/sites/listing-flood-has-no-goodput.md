# While hundreds of sites listed without a pause, nearly all listings failed

Found by a developer (a model) with `flood-small` and `flood-large` of `benchmarks.stored_shifts`.

**How it showed.** With 500 such sites and 200 million shifts, 90 to 99% of the listings failed, although the leader's query threads were busy.

**Cause.** A site awaits a page for 2 s. A gateway's queue for its 8 slots was first in, first out, and also 2 s long, so a call got its slot just before its caller left.
The leader drops a first page after 0.5 s for that reason. But the gateway repeated it for up to 4 s, and each repetition looked new.

**Fix.** A listing's first page that has waited 0.25 s in the gateway yields to all other calls, and the newest of those goes first. Later pages never yield, so started listings finish.
That constant starved sites when pages were fast: an independent tester (a model) saw 458 errors where arrival order had served all (`overdue_listings_starve`). The limit is now 1.75 s less twice a call's recent duration, and at least 0.25 s. The table predates that.
All 240 sites are then served, but near saturation 2 to 7% of the listings still fail, and up to 31% in slower runs, where arrival order had failed none. That is the cost of the goodput in a flood.
The gateway no longer repeats a first page that the leader has dropped, if other calls await its slot.

| 500 sites for 10 s, six cores of a shared machine, one run each | Before | After | 28 or 14 sites, which need no queue |
| --- | --- | --- | --- |
| Listings of sites with few shifts | 1,192 | 1,928 | 2,011 |
| Listings of 7,000 shifts, page cache not prepared | 2 | 25 | |
| The same, all files cached | Not run | 451 | 483 |

Those runs were of a first version, which never repeated a dropped page. One slow step would then have failed an HTTP listing in an idle region, so the condition was added.
Beside the rated load on a quiet machine, the final version gave 615 to 641 and 61 to 69 listings in 8 s, against 202 and 28 in 10 s before.

**Considered only.** Newest first for all calls: a few sites that list without a pause would starve the others. A shorter queue: a burst that the leader can serve in 2 s would get errors. A deadline in the call: a new field for every client.

**Tests.** `tests/gateway/test_listing_overload.py` runs a gateway's calls and the leader's scheduler in simulated time. With 36 and 110 sites of one operator, 0 to 11% of the leader's time gave complete listings before, and 93 to 99% after.

**Cost.** In an overload, a listing can fail after 0.5 s where it waited for 4 s, and the sites are not served in the order of their arrival.
