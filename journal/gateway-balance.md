# Sites that collect on one gateway

## Problem
In [a fault check](fault-checker.md#the-repeat-with-four-load-machines), losing a follower's machine
stopped the busiest region's acceptances for 1.3 s, without an election. The record pointed at the
gateways: two other followers' machines failed with 0 and 1 unanswered requests, so their gateways had
no sites, and in another run one machine's failure cut off every site of five regions.

Clients moved to the next gateway after a failure and never back. Sampling each gateway confirmed it:
two restarts took a region's 300 sites from 97/111/92 to 0/208/92 to 0/0/300. After a region's power
loss, the first gateway to listen gets them all. If that is on the leader's machine, the machine that
has the most work gets three times its share of sites, and its next failure hits every site.

## Options

| Option | Outcome |
| --- | --- |
| **Each client keeps a random order of the gateways, and returns to the first that works** | Chosen. It needs no coordination, spreads a failed gateway's sites over all others, and fills an added gateway |
| Gateways exchange their counts, and send GOAWAY to the excess | Considered. It would steer other clients too, but only those that obey GOAWAY, and needs a new message |
| A maximum connection age | Considered. It pays for handshakes all the time, and converges slowly |
| **Followers of a silent peer get frames once per tick** | Chosen. After 50 ms of silence, a leader sent every entry's frame to all of the peer's replicas. Congestion looks like silence, so a congested leader tripled its frames |
| One connection for both streams of two replicas, as Raft has (296d2e7) | Reverted. The guess was that pure TCP acknowledgements were half of the stream packets. The leader's machine had 11,462 packets a second before and 11,348 after |
| A standby connection, and a second copy of a slow request | Considered. It would hide the 0.7 s that a silent gateway costs, but doubles the load when a region is slow |

## Result
18 virtual machines of 3 cores and 25,000 requests a second. In the busiest region, two machines'
processes are killed and restarted in turn. Then busy loops take 40% of the leader's cores for 10 s,
during which a follower's machine is killed. The variants were interleaved. The same machine led each
time, and its host took another 0.1 to 0.6 cores.

| Variant | Sites on the leader's machine | Unanswered at the second kill | Answers over 230 ms in the last phase |
| --- | --- | --- | --- |
| Before | 300 | 1,245; 1,251; 1,371 | 2,764; 6,788; 3,216 |
| Returning clients alone | 111-125 | 250; 599; 338 | 558; 1,318; 2,219 |
| Frames per tick alone (one run) | 300 | 1,567 | 8,119 |
| That and the shared connection (one run) | 300 | 1,327 | 2,551 |
| **Returning clients and frames per tick** | 122-128 | 330; 344; 294 | 902; 175; 363 |
| Those and the shared connection | 111-133 | 301; 432; 270 | 9; 169; 1,394 |

Returning is a clear gain. The frames per tick show none alone, and their gain beside it overlaps the
noise. The chosen variant still had 5,512 to 12,183 late or undecided answers in the last phase, against
10,182 to 16,406: half a machine cannot carry that region. Two of its runs also had 4,282 and 8,774 in
the earlier phases, more than any run before (61 to 1,441), while the host took up to 0.9 cores. That led
to [handing leadership over](starved-leader.md). The full stop of 1.3 s was not reproduced.

The checker's sites now return too, so miss counts from before and after come from different workloads.
A second reader confirmed that they follow the client and that no request escapes the record.

## Answers without a leader
Without a quorum, 1.1% of answers arrived after 200 ms, because the gateway held every request for
185 ms. Most had never been sent, and a leader that appears after 150 ms has no time left for a
wide-area round trip. They are now rejected at 150 ms. Requests that were sent still wait.
