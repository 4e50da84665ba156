# A node from a backup of cluster version 5 advised an outage

Reported by a developer (a model). A node that was restored from such a backup exited with "the alliance's active cluster version is 5", although the alliance had long run a later one.
It advised going back to an earlier release, or stopping every node.

- **Cause.** The backup has its own manifest, and the message took that for the alliance's.
- **Fix.** The message speaks of this manifest, and first names `cerise member install`.
- **Test.** `test_backup_of_a_retired_version_starts_with_the_manifest_that_its_error_asks_for` in `tests/compatibility/test_activation.py`
