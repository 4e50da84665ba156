# Further sources of time for a region

Four wrong answers came from clocks, and this journal had called three of them impossible to fix. Each argument showed two executions with the same wall and
monotonic clocks. Each overlooked an input that a region can have. All results below are from the simulator.

| Wrong answer | Overlooked input | Rule |
| --- | --- | --- |
| With wall clocks 0.9% fast, log time was 65 s ahead after 2 h | An oscillator is not 0.9% off. NTP itself corrects at most 500 ppm | Slew by at most 500 ppm, on `CLOCK_MONOTONIC_RAW` |
| `confirm-time` took a time that only this region and its administrator had | The other regions | Refuse it if most reachable ones dispute it |
| All machines booted an hour slow, and cancelled a shift that had run | `adjtimex` tells whether a service has set the clock | Unsynchronized wall clocks confirm nothing |
| The same cancellation after an unreported pause | The caller's clock | A cancellation states its caller's time |

## Drift

A lower slew limit alone is not enough. A time service changes the rate of `CLOCK_MONOTONIC` together with the wall clock, so the drift would enter without
any slew. Running every timer on the raw clock was only considered: the event loop's timers use the monotonic one. Instead the member reads the
difference of the two twice a second, and subtracts its change from the log clock's offset.

The cost: a start from a wall clock that is 10 s off takes 5.5 h to correct, not 17 minutes, which is within the 30 s that every rule tolerates. A virtual machine
whose raw clock is over 500 ppm off loses the wall clocks, and its alert fires. None was measured.

## A disputed confirmation

The obvious rule, to compare with the other regions' log time, would refuse the one confirmation that is needed after a pause of all machines, when every log time
is wrong. So a running region now also shows its wall clocks, and disputes a time only if both differ from it. Release 0.4.0 ignores that field beside a running
clock, and never sends it, so its regions dispute nothing. A region that is cut off can still confirm a wrong time. Its line changes then do not read `applied`,
because the peers do not count a change from their future.

## Boot

Requiring a synchronized clock everywhere would stop every cluster on a machine without a time service, such as the demo in a container. So a member writes an
empty file when it first sees one, and the rule applies from then on. Only the leader's state counts, which avoids a new field in Raft's messages. It must be
synchronized and agree with the majority's wall clock, or have a member's uptime verify that clock. If the service is removed later, a reboot of the whole alliance needs
`confirm-time`. Only the kernel's "unsynchronized" result was seen on a real machine; the other is simulated.

## The pause that remains

An unreported pause and a wrong step of a common time server both move every wall clock and no other clock of the alliance. Following the step would cost a rebuild
of every region, so log time stays, and the alert fires. What can be avoided is a wrong answer. New IDs and line changes already carried their caller's time.
A cancellation did not, and so refunded a shift that had run.

| Option | Verdict |
| --- | --- |
| Reject every cancellation while the wall clocks disagree (only considered) | A wrong time server would stop all cancellations, also of callers with right clocks |
| Use the gateway's clock for callers without a time (only considered) | One wrong gateway would reject its sites' cancellations |
| **The caller's time, or else that of most replicas** | Rejects only if that time is beyond the admission window, and the shift has begun by it. Otherwise the settlement is the same at both times |

The time goes into a field that a cancellation did not use, so the frame is unchanged. A caller whose own clock is over a minute fast cannot cancel a shift that has
begun by that clock; it cannot book either. The site daemon states its agreed time, so that it can bring load home beside a wrong wall clock. A caller that states
no time, on machines that have never had a time service and all boot slow, is still unprotected: no input differs from a short power loss.

## Details for maintainers

**When a region takes a wall clock.** A region that is new, has restarted or was suspended must set its log time. It takes a replica's wall clock in any of these cases:

- Most other regions show that time. On a machine that has ever had a time service, that service or the uptime must show it too, unless a running region does.
  Run one wherever machines lack a hardware clock, or they may all boot at the time of their power loss.
- It has restarted within 30 s of its last entry, and no running region disagrees. One replica must verify that time by its machine's uptime,
  so it must have had the log time since its last reboot. A restored replica has not.
- You confirm the time, and most reachable regions do not dispute it.

**Objections.** If a replica's machine has had the log time since its last reboot, its region objects to wall clocks that are over 30 s behind that time plus the uptime since.
Regions that hear it take such clocks only from a running region or a confirmation, unless a replica of their own verifies them. An objection confirms no time, and a rebuild ends it.
