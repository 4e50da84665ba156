# Attesting a line that region 0 did not know freed that region's import interface

Case `unknown_line_attestation_frees_interface`, found by an independent tester (a model). Region 0 had missed the manifest revision that added a line between two other regions.
A shift over that line into region 0 was curtailed, and only that line attested. Region 0's interface was freed too, and took 200 MW under a limit of 100.

**Cause.** The table of each direction's importing region is filled with 0, so every unknown direction entered region 0.

**Fix.** From cluster version 7, only a known direction can be an import. Considered only: filling the table with `NO_REGION`. About 20 kernels shift a mask by its values.
By reading, the others look up a route that the region itself chose, or run in a rebuild, which the newest manifest starts.

**Test.** `test_attestation_of_a_line_that_a_region_lacks_leaves_its_interface_booked`. No cost.
