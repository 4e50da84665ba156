# Searching for old rows one entry ahead

## The problem
At 250,000 requests a second, a third of them name an old shift, and every region of its route searches for it. The two busiest leaders need 52,000 and 57,000 rows a second.
On [30 servers](separate-machines-0.5.0.md#if-one-log-cannot-carry-it) south's loop ran 0.87 of the time, 0.3 of it for the rows of the 72% that were not rejected. [One machine](where-the-time-goes.md#ten-times-the-load-on-one-machine) showed the same.

## The loop's limit
| Work at that rate on an aged store | Cores | How it was counted |
| --- | --- | --- |
| Searching 57,000 rows | 0.6 | 11 µs each, as measured on both kinds of machine |
| Admitting, proposing and applying the records | 0.45 | `benchmarks/leader_cost.py`: 1.8 µs for each request of the alliance. It is four times [its roofline](batch-roofline.md#what-stands-in-the-way) |
| Frames, writes and Python | 0.1 to 0.3 | The rest. It falls as entries grow |

So the first two exceed one core, whatever the entries' size. A search on the loop cannot become cheap enough. With two pages read and verified, each for 1.8 µs, and 2.5 µs of filters and decoding, its limit is about 6 µs, or 0.35 cores.

## Options
*Leaders alone* is `benchmarks/leader_cost.py --rate 250000 --batch-size 1 --entry-ms 2 --duration 30` on a busy machine, with two variants at a time. It gives thread CPU time, in ns for each request of the alliance. So young a store has 4.5 µs for a row.

| Option | The busiest loop; its proposals | Its searching threads | Result |
| --- | --- | --- | --- |
| Search on the loop, as before | 2,336; 1,040 | 0 | |
| Defer every row to the eight threads that wait for the disk (a read budget of 0) | 2,516; 840 | 731 | No gain. Deferrals enter the log, and a delayed request has a queue, a scan and perhaps a ReadIndex |
| **One thread searches one entry ahead** | 2,009; 527, and 1,917; 498 | 931, 906 | Chosen. Proposals no longer depend on the store's age |
| Followers search | | | Only considered. Their loops run 0.37, so the same 0.6 would fill one, and each row would cost two more messages and a round trip. A thread is nearer |
| Keep the likely targets in memory | | | Only considered. Nine in ten are uniform over all standing shifts: by calculation 2 GB of rows after five minutes, and 0.4 GB more each minute |
| A release carries what its receiver needs | | | Only considered, [as before](cold-shifts.md#later-the-loop-reads-and-slow-messages-are-deferred): after a forced recovery it could release twice. The source would still search |
| The source announces each cancelled key to the route | | | Only considered. It spares the participants one entry's wait, but not the source, and adds a frame to each peer for each entry |
| Map the files instead of reading them | | | Only considered. A page that is not in memory would block the loop, and mapped pages count as the node's memory |

## The design
Before each entry, the leader looks at the requests and messages that have arrived since the last. If they name 16 or more old shifts, it gives those keys to a thread, and the entry takes only what it had looked at before.
The next entry finds the rows in a ring. At the rated load an entry has about 5, so the loop searches as before and nothing waits.

A result is only the value of the search for that key in the current files, and it is dropped when the files change. The tables in memory are still consulted first. So no rule, format or replicated state changes, and no cluster version is needed.
If a key was not foreseen, its page is not cached, or the thread is late, the loop searches or defers as it did. The thread is late after 5 ms plus 15 µs for each key that it has finished.
A site gets 1,000 keys a second, as on the loop, so that one site's flood does not make others wait for the thread.

**The price** is one more entry in each of an acceptance's three commits: a batch's typical wait rose from 0.1 ms to 1.2 on a young store, and to 2.6 on an aged one.
The searches also take more CPU time on a young store, as the table shows, partly because the thread's cache is smaller than the loop's.

### The thread's cache
48 million rows in 120 files, as after five minutes, with all pages in Linux's cache. Jobs had 100 standing shifts, and a busy machine ran each size once or twice:

| Index pages in the thread's cache | Reads for a row | µs for a row | The same in the first 40,000 rows |
| --- | --- | --- | --- |
| 256 MiB, the first version | 1.5 | 7.0 | 10.6 |
| 64 MiB | 2.3 | 7.3 | 9.7 |
| **16 MiB** | 3.0 | 8.2 | 8.4 |
| 16 MiB, in which index pages do not evict the pages that list them | 2.9 | 8.1 | 8.6 |

A successor starts with an empty cache, and on the shared machines the first touch of a page took 2 to 13 µs. With the large cache it would be slowest just when it has a backlog.
Of the 8.2 µs, Linux's reads take 55%, checksums 9%, and the Bloom filters 10%.

**Wrong guesses**
- That a cache which holds the whole index would halve a search. Its pages miss the processor's caches as Linux's do.
- That index pages evict the pages that list them. Those were mostly cached already, and the further reads are presumably for false positives of 36 filters.

**Mistakes**
- The timeout first grew with the keys of a job, finished or not. A hung thread then held a flood's rejections for 25 ms, which an existing test found.
- The first test of a stale result passed without the invalidation. It used a lookup, whose key the leader had looked at again, and so replaced.

## The question for separate machines
At 250,000 requests a second, [one 32-core machine](where-the-time-goes.md#ten-times-the-load-on-one-machine) has no spare cores: its load generators are 0.91 busy before any trouble, and the leaders wait for a core a third of the time.
So it cannot say whether the servers carry that load for five minutes once the searches have left the leaders' loops, nor what fills next.
The smallest cluster that answers it has a machine for each of the 18 replicas, one for each 10,000 to 12,000 requests a second of a region's gateways, and 20 for the load.
The first runs were spoilt by [crashes](bugs/storage/merged-totals-decoded-as-rows.md), so it was asked again. A third cluster tried a second thread, and no lookahead on the same machines.

## On 43 servers
The layout is in [the manual](../docs/performance/scale.md#ten-times-the-load-on-43-servers). The load had 9,000 sites, and the lines ten times their default limits. Kernels were compiled for Zen 3, so that one build ran on every machine.
Each shard checked all answers of its sites, after numbering its shifts densely so that its checker fitted in memory. After each run but the first, the shards' accepted shifts equalled the lines' totals in all 8,000 cells.
**No run had a violation, and every run was disturbed.** No machine was selected. Each row is one run of 250,000 requests a second from an empty store.

| Run | Code; machines | Seconds | Acceptance p50; p99, ms | Late | In the first 90 s | After 300 s | The busiest loop; the busiest search threads at the end, cores | Changes of leader |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | a450258c, with the large cache; Zen 5 | 81 | 57; 195 | 0.96% | | | 0.62; 0.32 | 4, one after a crash |
| 2 | The same | 361 | 63; 174 | **1.2%** | 0.14% | 1.4% | 0.62; 0.60 | 8. Four replicas crashed |
| 3 | 20c9205d; other Zen 5 | 391 | 78; 215 | **5.5%** | 0.35% | 14% | 0.73; 0.77 | 1 |
| 4 | 5697c2de with two threads; Zen 4 | 361 | 73; 206 | **4.4%** | 0.16% | 4.9% | 0.72; 1.08 | 5 |
| 5 | That code without any lookahead; those machines | 121 | 95; 591 | 16% | 11% | | 0.92, of which searches take 0.36 to 0.44 | 4 |

**The target of 0.1% is missed.** Runs 4 and 5 show the lookahead's gain alone, although the hosts withheld more during run 5. With it, no loop grew with the store's age.

- **Run 2** had 0.17% late in its first 210 s. Most of the rest came while a region with a crashed replica had to wait for a survivor that had lost two cores, or around central's two failovers.
- **In run 3 the one thread saturated.** South's leader had a slower machine, with little steal time: its loop ran 0.78 from the start, against 0.62 in run 2. A row took 7 µs at first and 16 after five minutes, when a batch waited 12 ms for its entry.
  Both the smaller cache and that machine contributed. Central's leader, whose loop was as fast as in run 2, took 13 µs for a row instead of 11.
- **Two threads** each take half of a job of over 64 keys. On the slower Zen 4 a row took 18 to 21 µs, which one thread could not have carried, and a batch waited 3 ms.
  They are `experiments/two_lookahead_threads.patch`. It passes the tests of the leader's reads, and has not run at the rated load or in batches.
- **In run 4, nine tenths of the late requests** fell in 15 s around one handover, and in 90 s with three more, while followers of south and central lost up to three cores.

### What stands in the way
1. **A busy region's change of leader.** 0.1% of a run is 90,000 requests, or 0.8 s of south's. A failover cost 33,000 to 88,000 in its worst second, and a handover 89,000 to 219,000. These hosts caused one every 45 to 390 s. Why a successor needs seconds was not traced.
2. **The search still grows with the store,** from 5.5 to 11 µs in five minutes on the fastest machines. By calculation that comes from the index outgrowing the cache, and from the false positives of about 40 filters.
3. **The hosts.** The quietest periods of 30 s had 0.006% and 0.02% late.

Gateways are not the limit: their loops ran 0.3 to 0.5, at about 11,000 requests a second each. The largest replica needed 1.6 GB.

## On one machine
A dedicated 32-core machine ran fe276f2b and 7ab33811 in turn, three times each. The second also has other changes of that day. No run was disturbed, or had a violation.

| Load | Before | After | The floor |
| --- | --- | --- | --- |
| The rated load for 20 s: acceptance p99, ms | 47.0, 43.3, 42.8 | 42.0, 46.0, 43.9 | 42.8, 41.8, 41.4 |
| Its server cores | 7.1, 6.6, 6.6 | 6.7, 6.6, 6.5 | 5.8, 5.8, 5.6 |
| 1,000,000 a second in batches of 500: decided, 1,000 a second | 657, 791, 797 | 725, 735, 750 | |
| Its acceptance p99, ms | 822, 304, 159 | 158, 165, 152 | |

**Batches may have lost 7%, and the cause was not isolated.** With the leaders alone, the lookahead leaves their loops' time as it was (787 and 854 ns against 759 and 893), and adds 120 ns on its thread.
Gateways now also shed earlier, and the load bounds add about 150 ns to the busiest replica's maintenance. 250,000 single requests were not run again on one machine, whose generators are the limit there.
