# Telling a site that another program changed its shifts

## The problem

Any program with a site's token can book or cancel its shifts. A daemon that may move 2 MW [decided to move 2 MW](bugs/sites/decision-omits-recent-shift.md) beside another
program's 1.5 MW, because it listed only once in each interval. It also looked up every running shift every 10 s, so load ran that long under a cancelled shift.

## Options

| Option | Result |
| --- | --- |
| A listing before each decision | [Tried earlier](bugs/sites/decision-listings-exhaust-call-limit.md): 341 and 681 of them failed around one decision of 650 daemons. It also finds no cancellation |
| Each gateway reports the answers that it relays (considered) | A site is connected to at most two gateways, and the other program may use any |
| A leader sends every changed record to every gateway (considered) | 64 bytes for each request and gateway, and it needs a cluster version, since an old gateway closes on an unknown frame |
| **A gateway subscribes at its leader, which reports site keys and the kind of change** | 5 bytes for each change. A replica of 0.4.0 refuses the call, and the site keeps polling |

An event that made every site list would bring the failed listings back, since all daemons book and cancel in the same second. So a daemon's own acceptances
are not reported, and the end of a marked shift causes lookups, which are requests and not calls. Only an unmarked shift causes a listing: at once, then at most every
10 s, and in a decision.

Events are hints, and no line depends on them. A new connection is a gap, after which the site lists within a random 10 s. The periodic listing stays,
and so does the poll while no gateway watches.

The leader first derived the changes from its responses, which [missed some](bugs/gateways/watch-misses-change-after-lookup.md). It now records each new status.

## Cost

A gateway without a watcher does not subscribe, and a replica without a subscriber tests one flag for each change of a shift. Otherwise a leader reports at once, and then at most every 50 ms.
These are single runs on a loaded machine:

| Measurement | Result |
| --- | --- |
| From the booking's answer to the event at another client, 100 bookings on local processes | Median 0.1 ms, maximum 39 ms |
| Selecting the changes among 1,250 answers, which is 50 ms at 25,000 a second | 21 to 26 µs at the leader |
| Matching those 1,250 at a gateway, without the writes | 32 to 38 µs if no site is watched, and 0.4 to 0.5 ms if all are |

A site whose other programs book all the time lists in every decision. If hundreds of one operator's sites do, some of those listings fail, and those sites request no shift in that decision.
That load was not run.

## Details for maintainers

**Confirming shifts.** The shifts are confirmed again in each decision, 15 s before their load starts and before each retry of `apply_command`, so the load of a site that reaches no gateway runs at home.
  Another program's cancellation frees the line before the daemon can stop the load, so withdraw the job instead. The gateways report it at once; while none does, the daemon looks up running shifts every 10 s.

## A leader change

Each election was a gap for all sites, whose listings then [caused the next](query-isolation.md). A gateway now renews its subscription every 0.5 s, and the reply has the timestamp up to which it has all reports.
It gives that to the next leader, which reads the shifts with a later acceptance or termination from the store. A new epoch, over 500,000 such shifts or a leader of release 0.5.0 is still a gap.

| Option | Result |
| --- | --- |
| Followers record the changes too (considered) | Every replica would pay for each change, and a restarted one would have none |
| A gateway subscribes at all replicas (considered) | Three reports of each change, and a proof that their ranges overlap |
| **Read them from the store** | Nothing is added to the request path. Each gateway costs a new leader one scan of the live table. Sites can hear of a change twice |
