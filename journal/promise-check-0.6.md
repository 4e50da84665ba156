# The check of the promises for 0.6.0

## The question for separate machines

The log, the Raft group's handovers and the recovery have changed since 0.5.0. A killed process keeps its page cache, so no run on one machine shows whether every acceptance is synced.
Do all answers stay true at 25,000 requests a second through real power losses of a region's majority, a whole region and every server, and does the alliance then serve again without a command?

The smallest cluster that answers it has one machine for each of the 18 replicas, so that a majority can lose power alone, and enough load machines for the rated load.

## Method

An independent tester (a model) ran e3ec6a7e once, on 18 virtual machines of 4 cores with a replica and a gateway each. The six regions were 30 ms apart. Settings were the defaults, except that training was off.

- **Load.** Five more machines each ran `cerise bench faults --cluster grid --rate 5000 --sites 1800 --duration 480 --limit-gap 15 --no-models` with a `--window` of their own. Together they sent 25,700 requests a second.
- **Power losses.** Each killed a machine's processes and dropped its unsynced writes. The nodes were started again after 5 to 6 s, and no other command was given.
  A file that was appended to without `fsync` dated each loss, and lost at least its last 36 s on every machine. The machines of one loss stopped within 0.1 s.
- **Three checks of each record:** [the benchmark's own](../docs/faults.md#checks), the [second checks](promise-check-0.5.md#method), and a separate script that compares every answer with the final listing and the lines' totals, and excuses nothing.
- **A probe on each of the 16 directions** set limits in intervals of their own, and read them back after the run. It also curtailed shifts of its own and, 2 to 4 s after `applied`, read the line, looked the shifts up and asked for more than was free.

## Results

No answer was lost or wrong, and every region served again by itself.

| Subject | Checked | Wrong |
| --- | --- | --- |
| Acceptances, cancellations, revocations and refusals against the final listing | 6,330,973; 2,458,821; 493,291; 955,560, from 12,965,756 requests | 0 |
| IDs, for a second decision | 8,429,951 | 0 |
| Line totals, by direction and interval; settlement totals | 3,840; 150 | 0 |
| The load on each line at every moment | 5,769 line changes. 33,497 times a grant filled an interval to over 95% | 0 |
| The probes' limits. The last one of an affected region was `applied` 0.02 to 0.24 s before each loss | 7,764 | 0 |
| The probes' curtailments. 49 had a loss of their region between `applied` and the read | 1,614 | 0 |
| Disk digests | 90 | 0 |
| Server logs, for a traceback | 36 | 0 |

Time to service runs from the start of the processes to the first acceptance of the slowest affected region. A late request got no decision within 200 ms, and counts toward the loss before it.
Refusals are those with `region_unreachable`, `timeout` or `expired`. Central has the most lines, and its two machines included the leader each time.

| Second | Power loss | Time to service, s | Late | Of those, sent after service resumed | Refusals |
| --- | --- | --- | --- | --- | --- |
| 61 | Two of central's three | 3.6 | 49,761 | 7,245 | 59,884 |
| 106 | South | 6.0 | 72,045 | 11,662 | 21,598 |
| 151 | Every server | 6.2 | 388,089 | 78,542 | 6,960 |
| 203 | Two of central's three | 4.7 | 56,092 | 5,626 | 66,206 |
| 247 | West | 3.8 | 62,720 | 17,132 | 16,829 |
| 290 | Every server | 5.0 | 345,055 | 79,749 | 1,300 |
| 344 | Two of central's three | 5.5 | 84,696 | 17,989 | 68,278 |
| 386 | South | 4.8 | 67,273 | 4,546 | 18,740 |
| 428 | Every server | 5.0 | 361,923 | 96,184 | 1,749 |

After a loss of every server, the backlog took another 4 to 7 s, in which 9,000 sites reconnected and the generators were up to 3.8 s behind.

**Late decisions between the losses were not traced.** Before the first loss, 0.026% were late. From 21 s after each loss until the next, 0.88% were (50,609 of 5.8 million), in short bursts that all five load machines saw alike.
The hosts withheld up to about 0.8 cores of a server on average, and seven leaders changed without a fault. No run without losses separated these causes from the restarts.

## The benchmark's checker failed one check

`cerise bench faults` exited with 1 on all five machines. `answer_status` reported 2,289 rejections with `rebuilding`, after two of the losses of every server, because it allows them for only 1 s after a region's first acceptance.
Each of those requests was scheduled at least 2.6 s before that acceptance, so none shows a region that went back to rebuilding:

- 927 were no message from a gateway. The client [returned its last rejection](../docs/client.md#failures) at its timeout of 5 s.
- 1,362 were read by one load machine while its generators were over 3 s behind.

The checker is unchanged, so it can raise this false alarm again.

`inspect-disk` first failed on three running replicas with "cannot be read now; repeat the call". The sealed files that it named were gone, as after a merge, and the repeated calls gave the expected digests.

## Can the check fail?

- Five violations were planted in each real record: a lost acceptance, a lost cancellation, a second decision, a total that was 1 kW off, and an overloaded line. The benchmark's checker found all five each time, and the script the four that it covers.
- A second, short run had replicas whose log lacked `O_DSYNC` and `O_DIRECT`. After one power loss of every server, all 18 reported that most of their group's disks were empty, corrupt or restored, and no region served again.
  That run was ended there, without a record. On one machine, the same replicas had passed a kill of a majority.

## Not checked

- A disk's own cache. The simulated power loss keeps direct writes and tears no block, so it would not notice a log that had `O_DIRECT` without `O_DSYNC`.
- Training, sinks, interfaces, standbys, shifts that are running, and a store older than eight minutes.
- A machine that stays down, a power loss during a restart, and one that is silent: peers got a reset at once.

## The question for a second run

Three fixes followed that run: the confirmation of a cold start, the deletion of files for a download, and the gateways' call slots. The first is on the path of every restart after a power loss.
Does the release's final source pass the same check? And are decisions late without any power loss, on the same machines? The same cluster answers both.

### Method of the second run

Another independent tester ran ecb7f617 once, on new machines of the same number and size, with the same load, probes and unchanged checks. Of its 300 s, the first 149 had no fault.
Each power loss dropped at least 38 s of the unsynced file. The client's change to a fleet's timers in 880781a2 came later, and was not run.

### Results of the second run

No answer was lost or wrong, and every region served again by itself. The benchmark's checker again failed `answer_status`, and no other check.

| Subject | Checked | Wrong |
| --- | --- | --- |
| Acceptances, cancellations, revocations and refusals against the final listing | 4,183,950; 1,564,908; 346,881; 505,751, from 8,182,382 requests | 0 |
| IDs, for a second decision | 5,350,056 | 0 |
| Line totals; settlement totals; line changes | 3,840; 150; 3,733 | 0 |
| The probes' limits; their curtailments, of which 15 spanned a loss | 5,231; 1,116 | 0 |
| Disk digests. Five replicas needed a second call, for the same error as before | 90 | 0 |
| Server logs, for a traceback | 36 | 0 |

The planted violations were found in all five records, as in the first run.

| Second | Power loss | Time to service, s | Late | Of those, sent after service resumed | Refusals | Late from 21 s after the loss |
| --- | --- | --- | --- | --- | --- | --- |
| 149 | Two of central's three, with the leader | 3.7 | 51,592 | 10,075 | 59,266 | 0.006% |
| 194 | South | 5.9 | 50,292 | 1,455 | 20,808 | 0.026% |
| 239 | Every server | 5.4 | 343,464 | 65,347 | 1,464 | 0.73% |

**Decisions are late without any power loss on these machines.** Before the first loss, 0.053% were (2,008 of 3.8 million), 31 were refused as above, and no leader changed.
Two seconds had 1,490 of them. In one, only a load machine whose host withheld 1.6 cores saw any. In the other, all five did, and a server's host withheld 2.3 cores.
The hosts withheld 0.5 to 1.1 cores on average from each of four servers.

**That does not explain the 0.73% in the last 40 s,** which is 14 times as much, and close to the first run's 0.88%. It again came in bursts that all five load machines saw alike.
Five regions had a different leader by then, the store was larger, and the servers' withheld time was no longer sampled. The cause is still not traced.

**`answer_status` reported three rejections with `rebuilding`, and two load machines exited with 1.** The first tester's explanation holds for each: none was a message from a gateway.
The client had read the gateway's rejection before the region's first acceptance, and returned it when the request timed out. Times are in seconds from that acceptance, on any load machine.

| Request | Power loss | Scheduled | Rejection read | Returned by the client |
| --- | --- | --- | --- | --- |
| A reservation in central | Two of central's three | -3.86 | -0.42 | +1.04 |
| A cancellation in south | Every server | -5.09 | -0.09 | +1.60 |
| A repeated reservation in south | Every server | -5.05 | -0.05 | +1.61 |

The client sent no further copy of them, and none of their IDs is in the final listing, so the rejections were true.
The first one's site was also getting `overloaded`, which pauses retries. The other two were returned 1.7 s after their timeout, during the backlog.
All 118,452 records of `rebuilding` belong to requests that were first sent before their region's first acceptance. No gateway's rejection was read over 0.87 s after it.
