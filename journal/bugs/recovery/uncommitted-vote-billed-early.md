# A forced recovery billed a shift from an uncommitted vote

`uncommitted_vote_billed_early`, found on real processes by an independent tester (a model). A shift read `unknown` for 15 s, and after the source's recovery was settled from the start of that time.

- **Cause.** The recovery applied the uncommitted entry with the last vote, at that entry's time.
- **Fix and cost.** The recovery [drops uncommitted entries](uncommitted-replacement-ends-shift.md). The shift is revoked with `region_recovered` and is not settled. The disk cannot tell this from an acceptance that committed in the last moment and reached no peer, so that one is revoked too.
- **Open.** It remains for a disk from before cluster version 5.
- **Test.** `tests/reservations/simulation/test_uncommitted_suffix.py::test_shift_whose_vote_never_committed_is_not_settled`
