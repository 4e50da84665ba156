# A limit that 0.5.0 refused was applied under cluster version 7

Found by an independent tester (a model) as `old_refusal_is_applied_after_upgrade`. A limit of 300 MW was refused before the upgrade. Repeated with another token, or after a recovery, it replaced a curtailment to 50 MW.

- **Cause.** Only new refusals became tombstones. The old ones stayed in a table of the own region, whose key included the actor and the reason.
- **Fix.** That table has the tombstones' key, in every version. From version 7 the leader commits its content as tombstones, 32 in an entry, and repeats no refusal before other regions store it. Converting the table at the activation without an entry (considered only) is wrong, since replicas may know different refusals.
- **A trap.** 0.5.0 recorded another token's repetition of an applied change as invalid. Without the actor in the key, the applied change would read invalid, so a refusal that equals the record is ignored.
- **Cost.** An entry of version 7 may have `old_refusals`. A refusal that a recovery lost before the activation stays lost.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_refusals_from_before_version_7_stay_refusals`, and the two after it
