# Beside a dead and a slow follower, no acceptance was timely

A lead of an independent tester (a model), with durable writes of 20 ms. It was never released.

- **Cause.** Three fixes added up. The source commits [three times](bug-recovery-drops-confirmed-entries.md) for an acceptance, where release 0.3.0 waited for one commit, and a log write is [two durable writes](bug-corrupt-last-block-loses-limit.md). Pipelined entries also kept the follower writing, so each commit first waited for the write before it.
- **Fix.** Once commits have taken 25 ms or more for 0.1 s, the leader keeps a batch open until the previous one is applied, unless that was large (`leader/pipelining.py`). The other writes stay, because each prevents a loss.
- **Measurement.** One simulated run each, with log writes of 40 ms at the source's follower, and 200 requests 5 ms apart:

  | Version | Accepted within 200 ms | Median |
  | --- | --- | --- |
  | 0.3.0 | 200 | 103 ms |
  | Before acceptances awaited their commit record | 186 | 174 ms |
  | Before this fix | 0 | 274 ms |
  | With it | 157 | 188 ms |

- **Cost and limits.** With log writes of 30 ms all 200 are timely, and with 60 ms none is. Replicas that are 25 ms apart also lose pipelining, although it would help them.
- **Test.** `tests/reservations/simulation/test_slow_follower.py`
