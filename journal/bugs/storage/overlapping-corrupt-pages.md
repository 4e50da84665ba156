# Corrupt pages with different shifts were never repaired

Case `disjoint_corrupt_pages_are_never_repaired`, found on real processes by an independent tester (a model). With one flipped bit on each replica, or on two with the third down, nothing was repaired in 145 s, and a curtailment revoked nothing.

- **Cause.** A repair asks for its page's zone. The pages of a group span the same IDs and often the same windows, so each peer's query needed its own corrupt page, and failed.
  The existing test gave every page other windows.
- **Fix.** If no peer answers, the replica asks with `allows_gaps`. A peer then skips its corrupt pages, and omits each shift whose digest is in their index, since its readable copy may be outdated.
  The repair ends only once a row has arrived for every lost entry of the replica's own index. Release 0.5.0 ignores the field, and fails as before.
- **Test.** `tests/reservations/simulation/test_repair.py`: pages that differ are repaired, and files stay if a shift, or only its cancellation, is lost everywhere.
- **Limits.** A digest is the site and 15 bits of a keyed hash. A row that every running replica has lost counts as found if another shift of that site and zone, from another group, has its digest:
  1 in 32,768 for each such shift. If a group's index is corrupt too, or the peers have deleted a lost row after its retention, the repair still waits.

| Option, only considered | Why not |
| --- | --- |
| Bisect the zone, as for totals | No smaller zone avoids the peer's page |
| Look the rows up by key | The index has only digests, with a seed for each group |
| Complete once the row count is reached | Rows of other files would be counted too |
