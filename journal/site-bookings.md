# Sites: bookings that match the load

## Problem

Running release 0.2.0's daemon on a cluster showed three faults.

| Steps | Result |
| --- | --- |
| Revoke the token, then curtail the coming shift | 3 MW started on a 0 MW line. The client had only logged that revocations could no longer arrive |
| Lose the disk and post the same job | 4 MW booked by a site that can move 2 MW |
| Delete a job 5 minutes before its shift | Cancelled 9 minutes later, with 0.158 MWh settled. One decision marked a shift as unused, and only the next one cancelled it |

Reading the code showed two more. The daemon acknowledged the revocation of any shift under its token,
also of one whose load another program ran. And it shrank a running shift before the equipment had the
smaller setpoint, although the client acknowledges a replacement at once.

## Whose shift is it?

| Option | Outcome |
| --- | --- |
| Every shift of the token (considered) | Cancels the bookings of the owner's scripts. It remains as `adopt_unmarked_shifts`, for a lost 0.2.0 directory, whose IDs have no mark |
| A field in the request (considered) | Changes the wire, log and store formats |
| 32 fixed bits in the ID (chosen) | No server changes. 42 random bits remain for each millisecond and site, and the servers hash the whole ID |

## When to list

A listing is a query that a region runs one at a time for each operator, and all sites decide in the
same second. So a listing in every decision (considered) would queue in front of the requests. A daemon
lists when it starts, when an input changes, and at a random phase of each interval. The price is that
another program's booking can go unnoticed for one interval, after which the daemon shrinks its own.
The load of 9,000 sites' listings was [measured later](bugs/sites/listings-of-all-sites-unmeasured.md).

A site requests nothing until its latest listing has succeeded.

## When to release

Waiting for the equipment before every cancellation (considered) would settle future shifts for no load
while `apply_command` fails. Instead the site records each shift that appears in the last confirmed
setpoints or in any attempt since, as a failed command may have done half its work. Only those wait.
Until the first success of a process, every shift of the running and the next interval counts as in use.

Release runs after each plan, after each confirmed setpoint, and when a setpoint ends.

## Equipment that keeps failing

The rule above left a fault. A site whose `apply_command` never succeeded went on booking an hour ahead,
every attempt marked one more interval as possibly in use, and all of it was settled for no load.

After 60 s of failures the site now requests nothing, cancels the shifts that were in no attempt, and
shortens the others to the end of the last attempted interval, at their full power. The time of the first
failure is stored, so a restart does not book again. Giving up at the first failure (considered) would lose
an hour of scarce capacity to one bad second. Cancelling the attempted intervals too (considered) could
free a line under running load, so up to two intervals are still settled, and after a restart two more
of a shift that still stands.

## A wrong guess

The first tests expected one shift for a job at constant power and found two, of 2,000 and 1,999 kW. A
job's energy has a slack of 1e-9, which exceeded the planner's absolute rounding. Rounding up by 0.05 kW
made the planner's property test fail with a shift above its load, so the rounding is now relative.

## Result

With daemons started by the command line on a running cluster, in real time: the site with the revoked
token ran its 3 MW at home, the new directory held 2 MW in all, the deleted job's shifts were gone when
the request returned, and beside a script's 1,500 kW the daemon booked 500 kW.
