# `force-recover --discard-log` could not be repeated

`operations/full_disk_discard_log_cannot_repeat`, found by an independent tester (a model). After a full disk or SIGKILL, the repetition said that the directory "holds no Raft log".

- **Cause.** The command set the log aside before it wrote the new epoch.
- **Fix.** It first writes the new log under `replacement/`, and renames that into place last. A repetition that finds it continues from it.
- **Cost.** None.
- **Test.** `tests/raft/test_force_recovery.py::test_interrupted_discard_can_be_repeated`
