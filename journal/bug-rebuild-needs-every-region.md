# A rebuild waits for every other region

KR31, found by a review of the journal and documents (a model). It is open, and no fix was built. While one region is unreachable, the recovered region stays `rebuilding`.

- **Cause.** Any region may have the only record of a shift on the recovered region's lines. Ending the rebuild without it could overload them.
- **What a fix needs.** A rebuild for each direction, which waits only for the regions whose routes use it.
- **Until then.** The region refuses: new shifts, line changes and exports get `rebuilding` or an error. The slow rebuilds of fault seeds 1103 and 361 were not repeated.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_rebuild_ends_while_one_region_is_unreachable`, an expected failure.
