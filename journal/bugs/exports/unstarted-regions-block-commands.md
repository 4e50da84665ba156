# A region that had joined but never started made `line acknowledge` and lookups fail

Found by a developer (a model), as what [the fix for listings](unjoined-region-blocks-settlement.md) had left. `line acknowledge` exited with 4, and a lookup without a source of an unknown ID was `rejected`.

- **Cause.** Neither asked the other regions whether they had ever heard from the silent one.
- **Fix.** Both now do, with the function that listings use.
- **A cancellation does not.** It would leave no tombstone in that region, which could start and accept the request afterwards. So it is still rejected, unless it names the source.
- **Cost.** A lookup that a region fails to answer makes one more call to each other region, except after `overloaded`.
- **Test.** `tests/cluster/test_added_region.py`

## Open

Two such regions with a line between them still count as down. Take two executions: they have never started, or they have started behind a partition and accepted a shift on their line.
Every other region has the same state in both, which `test_two_added_neighbors_can_have_a_shift_of_which_no_other_region_has_heard` shows. An export must not omit that shift.

| Option, only considered | Why not |
| --- | --- |
| A region admits no shift until one with a lower index has committed a message from it | A new alliance would serve nothing while its first region is down, and regions of release 0.5.0 may already have such shifts |
| The manifest records each region's first start | The authority runs no server, so a region would wait for one more command |
