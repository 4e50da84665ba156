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

## Tried and dropped
`SCHED_IDLE` for operators and aggregators starved rounds for minutes on a machine with other work,
before any gain was measured. They stay at nice 10. An I/O priority was only considered.
