# Rounds beside the reservation logs

## Problem
A round wrote 1.8 GB to the disk that holds the reservation logs (a figure taken before this work), and
acceptances were slower with rounds than without.

## Changes
| Data | Before, by its size | Now |
| --- | --- | --- |
| Each operator's copy of the model | 675 MB, synced | Written once the model stops changing |
| Two copies of each ciphertext | 361 MB, synced | Not synced, and deleted before writeback |
| Each operator's stored upload | 180 MB, synced | The same |
| Three copies of the model | 153 MB, synced | Unchanged |

`/proc/PID/io` of the 19 processes, over four rounds of the default model with 643 sites each, shows
738 MB written and 570 MB cancelled for a round, so 167 MB reach the disk. A round that stalls for longer
than the kernel's writeback delay writes its ciphertexts after all. A power loss can now cost a round
that it did not cost before.

Three alternating runs of `bench round` on a quiet machine, with the new model and checks as well:

| | Seal to publication (s) | Cryptography (s) | Operator memory (MiB) |
| --- | --- | --- | --- |
| Before | 1.26, 1.07, 1.09 | 0.150, 0.125, 0.126 | 603 to 639 |
| After | 1.27, 1.17, 1.20 | 0.151, 0.162, 0.176 | 485 to 509 |

The likely cause of the added computation is that an operator now decrypts its own body before it
signs. It was not measured alone.

## Tried and dropped
`SCHED_IDLE` for operators and aggregators starved rounds for minutes on a machine with other work,
before any gain was measured. They stay at nice 10. An I/O priority was only considered.

A later prototype left `SCHED_IDLE` when its threads waited 8 times as long as they ran, which needs root or
`LimitNICE`. Beside a busy loop on its core, on a loaded machine, it took 8 s to do so and stalled for 2 s
meanwhile, longer than an aggregator's election timeout. On 32 quiet cores, at 25,000 requests a second with a
round every 5 s, it lowered acceptance p99 in each of three alternating pairs: from 191 (disturbed), 91 and 84 ms
to 80, 64 and 77. Four rounds were published either way, and sites downloaded up to 17% fewer models. It stays
in `experiments/idle_training.patch`: the target of 52 ms is missed either way, both figures are far within the
deadline, and its stalls would cost rounds on a full machine. It has no test.
