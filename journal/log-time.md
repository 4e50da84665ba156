# Log time under wrong clocks

Superseded in part by [further sources of time](time-sources.md).

## Problem
Log time was the latest time that a majority of a region's wall clocks had reached, and never decreased.
Two of three clocks ten days ahead for one second made every booking `forgotten`, and every new request
too, for ten days. One hour ahead refused everything and settled shifts that had not run. The replicas of
a region probably share a time server, so a majority is no protection.

## Options
| Option | Outcome |
| --- | --- |
| Limit how fast log time advances | Considered. A real outage of days would take days to catch up, and a lasting error still arrives |
| Let log time decrease, and undo its effects | Considered. The ledger's ring has recycled the intervals, stamps are both event cursors and settlement times, and IDs that were refused as expired could then be accepted |
| **Run on monotonic clocks, and step only after a confirmation** | Chosen. The state machine and the stored formats keep a time that never decreases, and a wrong clock costs no request at all |
| Serve by the old time while a restarted region waits | Considered. After a real outage, a cancellation would be stamped before a shift that has run, and erase its energy. The region rejects requests instead |

The clock passes to followers in every append, so it survives failovers and rolling restarts. Only a restart
of the whole group loses it.

## Who confirms
Another region's running clock is evidence that does not depend on wall clocks. It breaks a tie, so one of
three regions can restart while a second is down. It also outweighs regions that have only wall clocks.

If every wall clock steps together, either the time source is wrong or the whole alliance was frozen, as a
cluster on one virtual machine can be. Never following such a step (considered) is safer, but leaves that
cluster down until a command. Release 0.2.0 followed it after 60 s, and deletion then waited a day.

A process that wakes from a pause reads old messages, in which every clock seems to be behind. A step
backwards therefore waits until such readings have expired.

A review found that the allowance for short restarts also let in slow clocks. A machine without a hardware clock
boots at its last saved time, so an outage of minutes looked like none, and a cancellation erased energy that had
flowed. A restarted region now listens for 1 s, and any other region's running clock overrules the allowance. A
region that is also cut off still follows such clocks.

## The way back
A region whose log time is already ahead is rebuilt from an empty log by the existing forced recovery, since
every accepted shift is also stored in another region. That needed no new rule in the state machine. It
loses what any forced recovery loses, including the line changes, which is why the lines stay closed until
their owners confirm them.

## Safety without a right clock
The rules above make a wrong log time rare, but the limits still relied on them. A review's tests of 107a49e
overloaded a line in two ways:

| Steps | Result | Cause |
| --- | --- | --- |
| A new transit region starts with two clocks 2 h fast, and its line is set to 0 MW | `applied`, with 300 MW on the line | An empty log adopted any time. Prepares booked past intervals, which no change reaches. Once `ahead`, the region refused changes and still voted yes |
| An offline site is curtailed, and all clocks step by 6 h for 75 s | All 107 revocations were released | The step was followed after 60 s, and expiry used it |

No rule can prevent a wrong time: a restart of every region with fast clocks looks exactly like an outage.
Entries of version 4 therefore keep the limits for any log time.

### The argument
Let `L` be the owner's current interval. Sites run their shifts by true time. The claim is that once a limit
is reported as applied, the loads stay within it in each of its intervals from the caller's present on.

1. **A change reaches every interval from `L` on.** It is applied only when their reservations fit, and each
   later booking is checked against it. Neither needs `L` to be right.
2. **Nothing is booked before `L`.** A source always rejected such a start. Now a transit region votes no.
3. **No change is answered if its caller means an interval before `L`.** Shifts that were booked before a
   step lie there. A limit carries the caller's time, and the leader checks each repetition too. A region that is
   behind reaches more intervals than the caller means, which is safe.
4. **A reservation ends only by its site, by a person's statement, or after its end.** Expiry and deletion use
   log time less its steps, which advances with the monotonic clock. The steps count again after 48 h and 10 min
   on that clock, when everything booked before them has ended. A shift booked after a step has an ID that
   agrees with the new time, so its site runs by that time too.
5. **A region that takes no changes books nothing,** since its owner could not stop the bookings. Its leader sets the
   region's own bit in the entry's `unreachable_mask`, so applying reads only the log.

What it assumes, and so what can still go wrong:
- The caller's clock is right, since it defines "from now on". For HTTP and for clients of 0.2.0 that is the
  gateway's clock. A slow one blocks a limit without a start, with an error that names the way around it.
- Errors of up to 30 s are tolerated, so a limit can be reported as applied that much early.
- Drift is not a step. Wall clocks that all drift together lead log time by up to 1%, or 14 minutes a day.
- A log that was discarded has no earlier time to measure a step from, so the revocations that its rebuild
  restores do not expire for two days. At first they did ([consensus-review.md](consensus-review.md)).
- After a step of over 21 h the ledger has recycled the intervals, so `line show` takes a change's state
  [from the open shifts](bugs/limits/long-step-hides-pending-limit.md). Its revocations stay, and repeating the change is still rejected by step 3.

### Options
| Option | Outcome |
| --- | --- |
| Let a change reach the intervals that a step skipped | Considered. It needs no caller's clock, but for two days after every real outage it would revoke shifts that have run |
| Never expire a revocation | Considered. Each one of an offline site would stay open, and be pushed, for good |
| A second lag for expiry, beside the one for deletion | Considered. Deletion needed the longer wait too: after a day it deleted shifts of the second day that a rebuild would then lack |
| Keep a change pending for any excess in the intervals that may not have ended | Tried. A change made just before the end of an interval stayed pending for 30 s with nothing to revoke, and the simulator reported no progress. Only unacknowledged revocations count there |
| Let a new region adopt its clocks if nobody objects for 1 s | Considered. Its links take longer than that to come up. It now waits like a region after a long outage, so the first region of an alliance is not ready alone |

A new region had no way to hear the others: readings travelled with the streams, which exist only after the first
entry. They now go to every replica in the manifest, ten times a second.

### Fewer rules
Wall clocks alone no longer step a running region, which reverses the choice under "Who confirms". Following
a wrong step costs a rebuild of every region, and ignoring a right one costs a `confirm-time`. Three rules
remain for five. A suspended machine, which the kernel reports, counts as restarted. The four values of `clock` stay, because programs read them.

Two tolerances were wrong. Two clocks that are each within 10 s of the true time can differ by 20 s, so regions at
+6 s and -6 s never confirmed each other. And `confirm-time` took the first clock within 120 s, twice the admission window; it
takes the closest within 30 s.

### Evidence
`run_clock_scenario` steps most or all clocks of one or all regions, with or without a restart or a wrong
confirmation, and checks the loads in true time. None of 150 seeds fails. With entries of version 3, 8 of 60
release a running shift, and without the caller's time 11 of 60 overload a line. Steps 2 and 5 have only scripted
tests, because step 3 alone prevents the overload in these runs.

On real processes, with the hooks of `bench/faults`:

| Steps | Result |
| --- | --- |
| A new transit region with two clocks 2 h fast | Takes the true time from its third clock |
| The same region is confirmed at +2 h, and then corrected | A shift in 30 minutes is `expired`, and the limit is rejected. Once `ahead`, it refuses every shift |
| 107 revocations of an offline site; all clocks +6 h for 75 s | Log time does not move |
| Then every region restarts at +6 h, is corrected and is rebuilt | All 107 stay unacknowledged, and the repeated limit is `pending` |
| Two clocks 90 s fast, and `confirm-time` with the true time | Log time is right, and a shift is accepted |
| Regions at +6 s and -6 s, one restarted | `synchronized` within 2 s of its election |
