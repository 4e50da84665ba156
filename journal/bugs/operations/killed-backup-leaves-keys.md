# A killed backup left private keys in a hidden directory

A defect of `node backup` and `node restore`, found by an independent tester (a model). Nothing ever deleted it.

- **Cause.** Only an exception or Ctrl-C removed the temporary directory.
- **Fix.** SIGTERM and SIGHUP remove it too. A running command locks it, and the next backup or restore into the same parent deletes unlocked ones.
- **Cost and limits.** After SIGKILL or a power loss, the directory stays, with mode 0700, until that next command.
- **Test.** `tests/cluster/test_interrupted_backup.py`
