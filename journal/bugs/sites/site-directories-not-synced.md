# A power loss could lose a site's new directories

KT30. It was found by reading; no power loss was run.

- **Cause.** The parents of the site, `data` and `data/history` directories were not synced after their creation.
- **Fix.** `create_private_directory` syncs each. The two databases need no common commit: a request succeeds only after both, and repeating it is harmless.
- **Cost and limits.** None.
- **Test.** `tests/site/test_readings.py::test_first_readings_sync_every_new_directory_entry`, which checks the calls. `test_commit_of_posted_readings_syncs_the_deletion_of_its_journal` checks the earlier fix, `synchronous = EXTRA`
