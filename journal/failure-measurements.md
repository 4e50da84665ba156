# The faults at the rated load

The [fixed timeout](fixed-election-timeout.md), the [follower copies](follower-copies.md), the [handovers](degraded-leader.md) and the [vote timeouts](vote-timeouts.md) were built on a few
busy cores. These are their first runs with six regions at 25,000 requests a second, on dedicated 32-core virtual machines. Each cell is one run of `cerise bench shifts`: late; refused with `timeout` (cores of steal time).
No run had a violation. The columns are not a comparison, since their steal times differ.

| Options | 4fc6f81b | About 2f06e24f | 1cd07817 |
| --- | --- | --- | --- |
| `kill-gateway` | | 0; 0 (5.1) | 0; 0 (3.7) |
| `pause-machine`, 80 ms | 2 late (0.02) | 1,894; 109 (12.1) | 2,935; 0 (8.0), of which 2,176 before the fault |
| `slow-machine` | | 2,411; 536 (12.7) | 0; 0 (5.9) |
| `throttled-machine` | | 2,897; 1,148 (11.0) | 0; 0 (7.1) |
| `repeated-stalls` | | 15,441; 5,451 (11.8) | 2; 0 (7.0) |
| `rolling-restart` | | 24,218; 10,150 (11.8) | 0; 0 (7.2) |
| `rolling-upgrade` from 0.4.0 | | 104,867; 2,637 (8.1) | 0; 0 (0.01) |
| `--flush-delay-ms 30` | 762; 0 (0.02) | 166,078; 723 (10.0) | 1,859; 0 (0.02) |

The last two columns have the [notices at the start of an election](takeover-cost.md#notices-from-the-start-of-the-election) and the [extension for starved cores](overload-elections.md).
Before the last, most of the machine's memory was written once and the disk was synced, which did not remove the steal time.

## What stands in the way
- **Steal time.** Only two of the last two columns' sixteen runs were undisturbed, so repeated stalls and 80 ms remain unconfirmed.
- **A failover takes 60 to 75 ms** before the successor serves: 35 and 46 ms of silence, 8 and 11 for the election, 6 for the first commit and 10 for the application's start, in two disturbed takeovers.
  At 80 ms a decision takes about 90, and a site needs up to 80 to leave a stopped gateway, which leaves about 30 ms for any other delay.
- **The application's start is flat.** In a profile its largest parts were the first tick (30%), the leader's arrays (14%) and the streams' reset (11%). Building the leader's state in advance on followers was only considered.
- **With 30 ms for each flush,** three commits and a round trip take 120 ms. Bursts of late decisions then begin with commits of 30 ms and votes that take over 150. I did not trace them.
- **Handovers on a host that steals from everybody.** With 12 cores of steal time, the rolling restart had 37 elections instead of 6. Those that I inspected were handovers, presumably to a follower that was briefly below 8%. With 7 cores it had none extra.
  Remembering a follower's stalls for some seconds would stop that, but would keep a bad leader where hosts take turns. It was only considered.

## A false violation
Two of about ten overloaded runs reported `hold_left`. The load generator had given up an acknowledgement that was rejected as `overloaded`, so the line rightly kept the replaced shift's hold. The generator is fixed.

## Stops that remain
| Situation | Why no rule ends it | The status names |
| --- | --- | --- |
| A replica crashes within 30 s of another's silence | [The silent one may only be cut off](second-restart.md) | `cerise node resume` |
| The leader fails while a wiped replica refills | The same | `cerise region recover` |
| An isolated region's administrator confirms a wrong, later time | It looks like a long outage, or like a pause that the kernel did not report, after which that confirmation must work | `cerise region recover --discard-log` |

## A leader's memory
Release 0.4.0's leader grew by 51 MiB in 22 minutes at 1,000 requests a second. In a run of 26 minutes, a leader now grew by 90 MiB in the first 8, and then by about 0.7 MiB a minute; followers grew more slowly.
In a second run, nine tenths of a leader's growth from about minute 7 to 11 was the first touch of existing mappings or a few new buffers, and the heap grew by 1 MiB. So it is probably bounded, but no run was long enough to show a plateau.

A run of 32 minutes with two regions at 1,000 requests a second also sampled the address space and `mallinfo2`. From minute 8 to 21, the heap had 344 to 347 MiB and did not grow, and no replica mapped more than 8 MiB without a change of its role.
A leader's resident memory still grew by 1.5 MiB a minute, and a follower's by none, so that is the first touch of the leader's fixed arrays, which map 280 MiB. The heap's used part grew by 0.2 MiB a minute on leaders and followers alike.
By calculation that is about what the Bloom filters of unmerged files take, which [are bounded](row-search.md). The host then stalled the machine, and the elections added 40 to 110 MiB.
The arrays of an ended term stayed mapped for minutes, but were freed. At the rated load on [separate machines](separate-machines-0.5.0.md#three-gateways-in-a-region), the busiest leader had 738, 784, 807, 817 and 820 MiB after 1, 5, 9, 13 and 15 minutes. **So the growth slows, but no plateau has been observed.**
