# A degraded machine stops leading

[What a handover costs](handover-cost.md) changes how long waits count, and when the 30 s of exclusion end.

## Problem
Which faults of a leader's machine harm decisions, now that its loop is compiled? Three regions of three replicas, 30 ms apart, ran on four cores of a busy machine, at 3,000 requests a second. Each fault lasted 5.4 s. Each row is one run.

| Fault of the leader | Before | After |
| --- | --- | --- |
| 30 ms, or 400 ms, more for each of its log writes | No change in latency | The same; no rule |
| It shares one core with two busy loops | No change in latency | The same; no rule |
| Stopped for 20 ms in 30 | Handover | Handover after 0.27 s |
| Stopped for 10 ms in 30 | It stayed. At this load that adds 8 ms. Near saturation, on separate machines, 68% were late (a figure from the initial plan) | Handover after 0.63 s |
| 20% of its packets to other regions lost | It stayed: 1,978 late, 2,026 timeouts | Handover after 1.1 s: none late, no timeout |
| 20% of its packets from other regions lost | Not run | Handover after 1.0 s: none late, 2 timeouts |
| 20% lost by all three members | Not run | No handover: 2,966 late, 2,453 timeouts |
| Everything to one region lost | Handover after 4.4 s: 1,486 late, 6,500 refused | Handover after 0.56 s: 194 late, 737 refused |

The benchmark's delay proxies end TCP, so a lost packet costs 24 ms there and no congestion window shrinks. Through them, 20% loss seemed almost harmless (no decision late). The figures above
are from a TUN device that delays packets, with an MTU of 1,500.

A commit needs the second fastest disk of three, whichever member leads. So a handover for slow writes gains nothing.

## Stops
The [earlier detector](starved-leader.md) subtracted the process's CPU time since the last tick from a late timer. Ticks are now 48 ms apart instead of 6, and row threads add CPU time,
so work from long before a stop hid it. And it ignored every leader above half a core, which is exactly the one that a loss of a third harms.

| Change | Why |
| --- | --- |
| A stall is the timer's delay, but at most the loop thread's elapsed time minus its idle time and its CPU time | It needs no clock reading in each step. The engine's idle time now ends when its timer expires |
| Above half a core, only the wait in the kernel's run queue is ignored | That wait may be the leader's own load. Steal time, a stop and a blocking read are not |
| Below half a core, that wait counts two thirds, so it takes 30% | Added after 16 busy loops on all four cores moved a leadership: the leader had reached 23% when a follower had 6%. Within seconds the six replicas that were sampled had 31 to 41%. At half, a leader that other processes slow by a third would stay |
| The threshold is 20% instead of 25% | A third is then reached in 0.55 s instead of 0.9 s (computed) |
| A leader above 8% tells its followers, which then keep a timer 1 ms ahead | A follower's timer is 5 to 10 ms ahead, so it missed stops of 10 ms, and an equally slow machine looked fast |
| A successor's log may be at most two heartbeats behind the commit index | The transfer waits for its write. With a 150 ms disk on the only fast machine, the group stopped |

Considered: count every withheld microsecond, not only delays over 4 ms. A leader wakes far more often than a follower, so on one busy machine it would always look worse.

A mistake: the CPU share was first averaged over 0.5 s, like the stalls. A sudden overload then passed 20% of stalls before it passed half a core, and moved the leadership.

## Loss
| Option | Outcome |
| --- | --- |
| Hand over whenever decisions time out, and remember it | Considered. It rotates the leadership whenever another region is down |
| Shorter idle timeouts for the [connection lists](bugs/replication/unreachable-leader-keeps-leading.md) | Considered. They cannot see partial loss, and a follower that has not yet noticed an outage looks healthy |
| TCP's retransmission counts | Considered. A follower sends four packets a second, which proves nothing, and a tunnel hides the loss |
| Every member pings all the time | Considered. 500 calls a second on each leader, in Python |
| Ping the other region's leader | Considered. The leader's connection carries the stream, so its own queue would look like loss |
| **While a stream is impaired, every member sends the same pings to the other regions' followers** | Chosen |

The trigger is the harm: a peer that is not responsive, or frames that were stuck, at three checks 50 ms apart. Each member then sends ten pings, 10 ms apart, to each follower of each other region,
on the idle connection which that follower has opened. A ping is delayed if it takes 35 ms longer than the fastest to its target. A follower's advantage is the share of the leader's pings that were delayed, if none of its own to that region were,
and it is no worse toward any other region. It takes over when its advantages in consecutive comparisons add up to 1.

A leader whose own timers are late compares nothing. A member that has handed over is no successor for 30 s, as after stops.

## Another leader, and the gateways
These took the connection lists' 5 s, because their connections carry load and were never pinged. A queue can delay a ping, but hardly all ten for over 150 ms while the leader's timers are
punctual. So they are now pinged too while they are silent, and only total loss counts there. My first version pinged them in every comparison, and a starved leader then handled more pings than entries.
A leader now also stops its pings once its own timer is late, since it would discard the result. The trigger for gateways is a ping of the leader's own every 0.2 s, since an idle gateway sends only a keepalive every 0.25 s.

| Link blocked; real processes, three idle regions, one trial each | Handover before, s | After |
| --- | --- | --- |
| Leader and both gateways; one way | 5.0; 4.9 | 0.49; 0.42 |
| Two leaders; one way | 4.2; 4.0 | 0.50; 0.45 |

Considered: gateways that tell the followers of a silent leader. It needs a new message, and the followers' reports to reach a leader that may be the one that is deaf.

## Left
- A new leader that never reached a gateway still takes about 5 s, by the connection lists. So does any loss while followers run 0.4.0.
- A processor that is merely slower, or steal time that the guest books as CPU time, looks like overload.
- Slow reads of sealed rows on the leader's disk move nothing. Followers read none, so there is nothing to compare.
- The stalling machine's gateway stays in use while it answers within the sites' timeouts.

## Details for maintainers

**When a leader hands over.**

- The leader's machine is stopped for over a fifth of the time, as by a busy host. Waiting for a core takes 30%: It hands over within about half a second, to a follower that is stopped for under 8% and writes as fast as the majority. A leader that is only overloaded stays, and so does one whose processor is merely slower
- The leader loses packets to or from another region, or is cut off from its leader or from all gateways: All members ping those nodes, and it hands over to a follower that loses none and is no worse toward any others. That takes about half a second at total loss, and 1 to 2 s at 20%
- The fault follows the leadership: A member that has handed over for stops or loss is no successor in such a handover for 30 s
- The leader has a corrupt sealed file, or cannot write one: It hands over to a follower without such a fault
- A leader lacks such connections from its start, or an aggregator those to 10 operators: It hands over within about 5 s, if a follower has them, and more in total
