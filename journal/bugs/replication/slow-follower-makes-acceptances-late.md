# Beside a dead and a slow follower, no acceptance was timely

Superseded by [deriving a lost decision](../../derived-decisions.md): from cluster version 6, no response awaits its commit record.

A lead of an independent tester (a model), with durable writes of 20 ms. It was never released.

- **Cause.** Three fixes added up. The source commits [three times](../recovery/recovery-drops-confirmed-entries.md) for an acceptance, where release 0.3.0 waited for one commit, and a log write is [two durable writes](corrupt-last-block-loses-limit.md). Pipelined entries also kept the follower writing, so each commit first waited for the write before it.
- **Failed attempt (80705c3).** Once commits had taken 25 ms or more for 0.1 s, the leader kept a batch open until the previous one was applied. A leader cannot tell a slow disk from a distant follower, for which pipelining helps. An independent tester (a model) put replicas 28 ms apart, and shifts that fitted got `unknown` without any fault (`distant_replicas_lose_pipelining`). That is worse than lateness after two faults, so it was undone.
- **Measurement.** One simulated run each, with log writes of 40 ms at the source's follower, and 200 requests 5 ms apart:

  | Version | Accepted within 200 ms | Median |
  | --- | --- | --- |
  | 0.3.0 | 200 | 103 ms |
  | Before acceptances awaited their commit record | 186 | 174 ms |
  | Without the attempt | 0 | 274 ms |
  | With it | 157 | 188 ms |

- **State.** Given up. The further writes stay, because each prevents a loss.
- **Test.** `tests/reservations/simulation/test_slow_follower.py`
