# The dashboard took its p99 from one gateway of each region

Dashboard finding 1, found by an independent tester (a model) in a browser. With one gateway delayed by 70 ms, it showed "≤ 7.5 ms". The shed count had the same gap.

- **Cause.** `get_health` asks whichever gateway the client prefers.
- **Fix.** The dashboard keeps a connection to every gateway, and adds their histograms. The banner names a gateway that sheds, answers `unknown`, or rejects all of at least 5 requests in a refresh.
- **Cost.** One status call a second to each gateway for each token, instead of one to each region.
- **Test.** `tests/dashboard/test_faults.py::test_p99_covers_every_gateway`
