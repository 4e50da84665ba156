# `line acknowledge` missed a line that its manifest lacked

Case `control/stale_manifest_hides_revocation`, found on real processes by an independent tester (a model). The command said `applied`, and the shift kept its line.

- **Cause:** It listed the directions before the first connection brought the newer manifest.
- **Fix:** The previews are repeated until no gateway has brought another topology. The client's listings now compare the topology too, and not only the number of regions.
- **Cost:** One more round of previews after a change of the topology.
- **Test:** `tests/gateway/test_previous_manifest.py::test_acknowledgement_frees_a_line_that_the_manifest_lacks`.
