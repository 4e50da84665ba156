# A rebuild waits for every other region

KR31, found by a review of the journal and documents (a model). It is given up, by the argument below and without an attempt in code. While one region is unreachable, the recovered region stays `rebuilding`.

- **Cause.** Any region may have the only record of a shift on the recovered region's lines. Ending the rebuild without it could overload them.
- **Why the rebuild cannot end.** North loses a shift to south that central holds. In one execution its COMMIT reached only south. In another, north never decided it. North and central are equal in both, but O16 requires `accepted` and an export row in the first, and O17 a revocation and no row in the second.
- **Not built.** Admitting new shifts on the directions that no unreachable region can have booked, while lookups and exports still wait.
- **Until then.** The region refuses: new shifts, line changes and exports get `rebuilding` or an error. The slow rebuilds of fault seeds 1103 and 361 were not repeated.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_rebuild_ends_while_one_region_is_unreachable`, an expected failure.
