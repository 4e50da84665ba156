# Why a saturated leader stayed saturated

## Problem
On [separate machines](separate-machines-0.5.0.md#five-and-ten-times-the-load), a successor that lost 0.3 to 1.1 cores made 74 entries a second for 30 s. A commit took 89 ms, which is
over six steps, and an iteration up to 400 ms, although no Python phase took over 24 ms.

## Reproduction
Two regions on five cores of a busy shared machine, with `--rate 90000 --batch-size 20 --stored 700000 --sites 400` under `experiments/stall_trace`. One leader's loop had a core of its own,
of which a real-time process took 72 to 78% for 12 s, in periods of 2 ms. Its handover was disabled. That gave the same picture: 60 to 90 entries a second, 60% of the requests rejected, and iterations of up to 180 ms.
`py-spy` then showed 58% of the loop's time below `RaftLoop.handle_message`, which a healthy leader never calls. The throttle exaggerates every fixed cost about three times.

**A mistake:** the first attempt offered 160,000 a second from one generator. That fell 5 s behind once requests were rejected, and hid the leader.

## Causes
1. **One step for each acknowledgement.** The first frame after a late step goes to Python, which ran a whole step for it at once. That step made the next buffered frame late too. So the steps
   followed each other without a poll, which was the long iteration, and each saw only one further acknowledgement. Python now requests one step for all frames.
   The simulator's saturated leader had hidden this, because its test requested that step itself.
2. **The backlog rule had no effect on long steps.** A leader with committed entries to apply proposed only 4 ms after its last entry, and a full step can take longer. It now also applies two entries for each that it proposes.
3. **Heartbeats in the interpreter.** After each late step, Python called `send_appends` uncompiled.

| Change | Its gain alone |
| --- | --- |
| 1 | With the busier region's leader at 0.28 cores, in two alternating pairs: the longest iteration fell from 81 and 69 ms to 49 and 48, and a commit from 15 and 12 ms to 9 and 10. Timely acceptances did not change |
| 2 | Only simulated, with steps of 12 ms: a backlog of 20 entries is still 20 after a second with either of 1 and 2 alone, and at most 5 with both |
| 3 | The handling of stalls fell from 10.5% of the loop's samples to 0.8% |

All three, with the other region's leader at 0.25 cores, in alternating runs of 4ab8e1bc and the new code. The first 1.5 s of the throttle are left out, and the host disturbed the first two pairs.

| | Before | After |
| --- | --- | --- |
| Iterations over 60 ms | 9, 7, 20, 11 | 1, 15, 0, 0 |
| The longest, ms | 124, 111, 127, 97 | 85, 109, 55, 57 |
| A commit, ms | 30, 29, 16, 21 | 16, 21, 12, 16 |
| Timely acceptances of 63,000 a second, in thousands | 20, 36, 19, 40 | 47, 27, 28, 44 |
| Reservations neither decided nor rejected in time, a second | 835, 1,062, 4,314, 1,014 | 1,410, 345, 3,800, 8,307 |

A fifth pair is not comparable, since the host withheld 17 of the machine's 32 cores from its first run. That one had the whole failure: commits of 386 ms, a backlog of 8 entries and an iteration of 1,044 ms.
So commits and iterations are shorter. These runs show no gain in throughput or in late answers: the other four cores and the disk were shared, and equal runs differed by a factor of two.

On a dedicated 32-core machine, c8f04f85 alternated with its parent, for 10 s each. Runs marked * were disturbed.

| Load | Measure | Before | After |
| --- | --- | --- | --- |
| `--rate 1000000 --batch-size 500 --sites 1200` | Decided, 1,000 a second | 789*, 792, 784 | 777*, **852, 847** |
| | Acceptance p99, ms | 209*, 353, 397 | 188*, **156, 149** |
| `--rate 150000 --burst 4` | Timely in the burst, 1,000 a second | 340*, 323*, 361 | 128*, 333, 345 |
| | No response within 200 ms, of all requests | 9%*, 10%*, 10% | 50%*, 10%, 13% |

**Batches gain 8%, and the burst of single requests nothing.** There the generators are the limit: the p99 of their lag was 0.2 to 0.4 s, and 2.2 s in the worst run.

**Wrong guesses**
- That the loop waits for the sender thread. Its idle time, which includes that wait, was 1 to 4%.
- That the backlog rule was the main cause. In the comparable runs at most 3 committed entries were unapplied. Unread acknowledgements do not show there.

## What remains
- **Cancellations take what an overloaded leader has left.** They are a quarter of the requests, are rejected last, and need nearly all row searches. The throttled leader kept searching 13,000 to 17,000 rows a second
  whether it accepted 7,000 shifts or 45,000. So a leader that lacks a third of the time it needs rejects far more than a third of the reservations.
- **The first second of an overload is late,** because the gateways' windows still hold 150 ms of the earlier throughput.
- **Python takes 55 ms of each second** on a saturated leader, mostly for a tick in every step. Only considered: a longer interval for a leader that is late by its own work.

## The stall in a saturated run's first second
[It was suspected](single-requests.md#results) to come from zero-filling the log's segments. With two regions at 200,000 to 220,000 a second on five cores, those jobs were paced as designed and took 4 to 13 ms of CPU time.
In three runs the stall began with the first seals instead. Every replica's first table has 131,072 rows, so a region's three fill within 0.2 s of each other, and each then needs about 0.1 s of a core on a machine that has none left.
With twice the rows the stall moved from 0.5 s to 1.3 s in one run; a second was overloaded from its start. It then lasts because the generators handle rejections in Python, while the leaders run 0.3 of the time.
Replicas on their own machines do not compete like that, and a larger table only postpones it, so nothing was changed.
