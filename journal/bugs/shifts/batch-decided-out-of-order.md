# A batch was decided out of order

`storage/batch_decided_out_of_order`, found by an independent tester (a model). Its last request overtook earlier ones and took their capacity.

- **Cause.** The leader deferred requests with a long search or a sealed row, but not their site's other requests.
- **Fix.** The rest of a batch follows its deferred request through the same queue, and a site has only one group of them being read.
- **Cost and limits.** Those requests wait too, and beyond 2,048 of them they are `overloaded`. A first version also delayed the site's earlier and later batches (`cold_replacement_rejects_new_shifts`).
- **Test.** `tests/reservations/simulation/test_cold_shifts.py::test_new_shift_follows_its_sites_replacement_of_a_sealed_one`
