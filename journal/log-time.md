# Log time under wrong clocks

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
cluster down until a command. It is followed after 60 s, and deletion then waits a day.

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
