# A follower's download stopped the leader's merges

`storage/snapshot_download_stops_merging`, found by an independent tester (a model). During a long download the leader had 852 files against its follower's 64, and 23% of lookups of sealed shifts failed.

- **Cause.** A download delays each save by 120 s, maintenance waited for the save, and it then merged only one group of each tier.
- **Fix.** Maintenance waits for a save only until the next table is sealed, and merges every full group.
- **Cost.** Merged files stay on disk until the delayed save.
- **Tests.** `tests/reservations/test_background_jobs.py::test_files_are_merged_while_saves_are_delayed` and `::test_every_full_group_of_a_tier_is_merged`
