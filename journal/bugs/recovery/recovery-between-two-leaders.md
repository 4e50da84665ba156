# `region recover` replaced a working group that was between two leaders

An independent tester (a model) found it by reading, after a repeated command had signed three epochs in 6 s.

- **Cause.** Only a leader's status showed that a group works. Asking a second time had narrowed the window.
- **The same mistake.** Only a leader reports a rollback. A plan that was made during an election therefore took the old disks for a prefix of the lost log.
  And a leader whose manifest port was unreachable looked absent.
- **Fix.** While most voters run in the current epoch, with established disks and no `action`, the plan waits for their leader. After 20 s it fails, unless `--from` or `--discard-log` was given. `/status` gains `disk_state`.
- **Cost.** That wait. Replicas of release 0.5.0 report no `disk_state`, and are not awaited.
- **Test.** The last four tests of `tests/cluster/test_membership_states.py`
