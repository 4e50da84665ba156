# A disk from before cluster version 5 imposed its uncommitted endings

The remainder of [`uncommitted_replacement_ends_shift`](uncommitted-replacement-ends-shift.md), found by an independent tester (a model). After a forced recovery, a running shift read `replaced` although its replacement was refused, and a cancellation was settled at the time of an uncommitted attempt.

- **Cause.** The disk has no commit index. The source sent its endings to all participants, where the earlier ending wins and none is ever removed.
- **Fix.** If a recovery's first entry is also the log's first of version 5, the disk's open endings are unverified. The source resends those shifts without them. A report of the same ending confirms it. A later ending, a later replacement or the replacement's refusal withdraws it. The others are sent when the rebuild ends. Only the source ever removes an ending, so merges still commute.
- **Rejected on paper.** Letting the later ending win would prefer a cancellation that a site repeats during the rebuild. Dropping the log after the snapshot would lose confirmed decisions.
- **Cost.** One register. Such a cancellation stays `cancelling` until the rebuild ends. The source's event feed repeats the acceptance of a shift whose ending was withdrawn.
- **Given up.** If no region retains the refusal or the later ending, the records equal those of a committed entry. A rebuild that starts under version 4 must decide as 0.3.0 does.
- **Not covered.** Endings that the disk shows as acknowledged or attested, or whose shift also has an uncommitted acceptance.
- **Tests.** `tests/reservations/test_uncommitted_entries.py`, from `test_committed_time_replaces_that_of_an_uncommitted_cancellation` on. Its `Survivor` now ends with an entry of version 4, like the disk that it stands for. The fix was not run on real processes. Expected failure: `test_version_4_rebuild_keeps_the_base_of_a_refused_replacement`.
