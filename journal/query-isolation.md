# Queries that leave the leader its term

## The problem

With 200 million stored shifts, the listings of 1,500 site daemons caused 35 elections in two minutes. The query threads sat in a kernel that releases the GIL, so the cause was not obvious.

## The trace

A hook logged each period of over 8 ms in which a replica's loop was in Python: its CPU time, its wait for a core, its sleeps, its page faults and its callbacks. It also logged each garbage collection,
and each verdict of the [slow-machine detector](degraded-leader.md). The run had 3,000 requests a second on six cores of a busy machine, and 14 unplanned elections in 50 s.

| Cause | Evidence | Change |
| --- | --- | --- |
| **Full garbage collections of failed calls** | Eight elections followed a silence of 53 to 175 ms, each during a collection of 95 to 182 ms. In a second run, each such collection freed 45,000 to 79,000 objects: about 50 for each failed call, held by a cycle of its error, the traceback, a frame and a future | An error is passed on without its traceback |
| **The leader took its waits for the GIL for a slow machine** | Six were handovers, each after that verdict. The loop had slept up to 294 times in one period, 0.2 ms each, which is the switch interval | Those waits are measured, and count as the leader's own load |
| **Each election caused the next** | The new leader got 130 to 260 repeated calls at once, and then a listing from every daemon | [A leader change is no gap](site-shift-events.md#a-leader-change) |

In one sample of 5 s, the loop was also in Python for 45% of the time, against [4% without calls](engine-loop.md#what-each-step-gained). At the rated load the request path needs more than the rest.

**Wrong guesses:** huge page faults, since one period had 109 ms of CPU time and six faults; it was a collection. And that the scans' CPU time matters: it delays only other queries.

## Options

| Option | Result |
| --- | --- |
| Queries in another process (considered) | A view refers to the tables in memory, and every call would still pass through the loop |
| No automatic full collections, as in a gateway (considered) | The garbage would remain, and its collection would come later and take longer |
| Subtract the other threads' CPU time from a stop | It hides a real stop during a scan, which `test_loop_times.py` showed |
| **Count the loop's sleeps while it is in Python** | A wait for the GIL sleeps once in each switch interval, and a stop at most once. It costs four system calls for each return to Python |
| A fixed rate of queries (considered) | A query's cost to the loop varies with the machine and the other threads |
| Start queries only while the loop has idle time (considered) | A loop that is busy with requests would starve them, although they cost it little |
| **Delay a query's start until the loop's share in Python is a third** | A gateway has eight calls of each operator and role in progress, so this also slows the arrivals. The delay is at most 10 ms, since other work can exceed that share |

My first limits were 15% and 20 ms. A busy machine's loop exceeded that share without queries, and [each listing took several steps](bugs/sites/listing-takes-many-steps.md), so almost all listings failed.
With a quarter, 2,055 listings failed during a promotion and its handback, some of them in the outage itself.

## Result

[The runs on a quiet machine](routine-operations.md#the-listings) have no late decision and no election, even beside 500 sites that list without a pause. The gains of the changes were not measured apart.
