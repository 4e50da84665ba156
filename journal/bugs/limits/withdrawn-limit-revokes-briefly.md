# A withdrawn limit's victims were revoked for another 0.15 s

Case `withdrawn_limit_revokes_for_100_ms`, found by an independent tester (a model). After one of two limits was withdrawn, up to 512 older shifts were revoked in place of newer ones.

- **Cause.** The leader compared a scan with the limits only every 100 ms. The rest of a loaded command also followed the change into the log. Replicas let those keys pass, because another of their intervals was still exceeded.
- **Fix.** The entry with a limit returns the loaded keys to their queue. That counter releases none until the limit is applied, and is compared with it before its next command.
- **First attempt.** The comparison alone passed the existing test, whose commands commit at once. By reading, it left up to 512 keys.
- **Considered.** Holding the change until the keys are proposed: an unreadable file would then block a limit. Dropping the keys: the most urgent victims would wait for the next scan.
- **Tests.** `test_withdrawn_limit_revokes_nothing_more`, and `test_changed_limit_is_followed_by_exactly_its_victims` with Raft.
- **Cost.** A counter's revocations pause for the commit of each new limit on it.
