# Old shifts that are not in the page cache

## The problem
After the [hour-long run](scale.md), random lookups caused elections. Page faults inside the event loop
were the guess. `benchmarks/cold_shifts.py` (in commit 3fab97d) confirmed it by counting the major faults of the replicas'
main threads: one site sending frames of 4,000 cold IDs stopped a region for the whole run.

Every figure below is from 10,000 ordinary requests in 5 s, on 6 cores of a machine with a load average
of 35 to 99. Each has three runs, alternating with the version that it is compared to.

| The site sends | Late answers before | After | Elections before | After | Loop faults before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Single lookups | 0 | 0 | 0 | 0 | 26,000-27,000 | 0, 1, 0 |
| Single cancellations | 0 | 0 | 0 | 0 | 22,000-23,000 | 0 |
| Lookup batches | 5,914, 5,912, 5,891 | 0 | 6, 4, 6 | 0 | 68,000-80,000 | 0 |
| Cancellation batches | 8,261, 8,068, 8,343 | 0 | 8, 7, 10 | 0 | 136,000-145,000 | 0 |
| The same, cold only at the destination | 3,987, 3,990, 3,992 | 0 | 3, 2, 3 | 0 | 86,000 | 0 |

Beside single lookups the ordinary p99 went from 90, 114 and 103 ms to 53, 60 and 54. Beside single
cancellations it did not change: 58, 69 and 65 against 57, 66 and 63. Beside batches the old p99 means
nothing, because it counts only the few acceptances.

## What each part gains
Cancellation batches:

| Version | Late answers | Ordinary p99, ms | Elections | Loop faults |
| --- | --- | --- | --- | --- |
| Only deferring committed entries | 7,906, 7,666, 7,845 | | 1, 1, 1 | 0 |
| Only the leader's queue | 0 | 98, 95, 101 | 0 | 22,000-23,000 |
| Both, in the earlier series | 0 | 69, 79, 84 | 0 | 0 |

The queue gives most of the gain. Deferral alone keeps the loop running, but every request still waits
behind the entry. Its remaining elections are probably the handover of a leader that has deferred for
2 s, which exists so that a hung disk cannot stop a region; that was not traced. Deferral stays because
the source's queue cannot protect a follower or a participant with a slower disk.

`mincore` tells which keys need a thread. Remembering its answers for a second lowered the check from
13 to 1.9 µs a key, in a file of 500,000 rows.

## What failed
- **Pacing cancellations at a fixed 2,500 a second.** With a cached source and a cold destination it
  left 1,573, 1,168 and 1,385 late answers. The source cannot know the other disk's speed, so it now
  waits for the releases: no late answer, and about 200 cancellations a second.
- **Queueing every frame with more than 64 old IDs.** Cached lookups in frames of 500 fell to
  3,900-4,600 a second, since each group of 16 costs a round trip to a thread. Checking up to 512 keys
  in the loop gives 19,000-29,000.

## What it costs
- Those cached lookups ran at 44,000-63,000 a second before any of this, and the ordinary p99 beside
  them was 56-71 ms, against 71-89 now. Single cold lookups fell from 480-510 a second to 350-400.
- Without old IDs, the test takes 2.5 µs for an entry of 3 operations, 4.2 µs for 60 and 7.2 µs for
  3,000, and 1.7 to 4.2 µs for each gateway frame.
- The runs above made that test with a Numba kernel. With no old requests, the ordinary p50 was higher
  than the old version's in 7 of 9 pairs of runs, by a median of 0.6 ms, while the machine's load moved
  both between 42 and 52 ms. The test now uses no kernel: 50.5, 54.6 and 58.1 ms against the old
  version's 52.6, 55.3 and 53.5, at a load average of about 160. Only a quiet machine can settle it.

## Considered, not built
- Lookups by ReadIndex would spare the followers, but cancellations need the log anyway.
- Several reads in flight, or a sparse index of each file, would raise the rate of cold requests.
- Reading when a stream message arrives would overlap a participant's read with its commit.

## The ordinary path on a quiet machine
Three alternating runs of `benchmarks/shifts.py`, before and after this change together with those in
[answer-times.md](answer-times.md). No difference exceeds the noise.

| Measure, ms | Before | After |
| --- | --- | --- |
| `accepted`, p50 | 44.2, 42.9, 42.0 | 42.1, 43.1, 42.1 |
| `accepted`, p99 | 54.5, 50.4, 73.0 | 48.0, 51.8, 48.7 |
| `refused`, p99 at the source | 6.2, 5.9, 6.1 | 5.8, 7.2, 6.3 |
| `singles` at 170,000 a second, p99.9 | 171, 112, 118 | 122, 124, 120 |
| `batches` at 600,000 a second, p99 | 123, 105, 102 | 99, 114, 104 |

## Later: rows in the entry
All of the above was replaced, and its benchmark by `benchmarks/stored_shifts`. It served 350 to 700 cold
lookups a second. By the review of release 0.1.0, 7,900 a second after a power loss made 158,477 ordinary
requests late in 25 s, because every replica deferred its entries while it read.

Now only the leader reads, with eight threads, before it proposes. It answers what changes nothing after a
ReadIndex, by running the ordinary request kernel on a scratch table, so the answers' logic stands once.
For anything else it puts the rows into the entry, with the stamp at which it read them. A replica ignores
a row that its tables or a file sealed since then may have, so loading one never changes the state, and
Raft needs no deferral. A row that the leader had in memory is not sent; each replica therefore keeps its
last sealed table, because it may have frozen at another moment. If all that fails, the kernel reads the
file itself, which is slow and still right.

One table was not enough. At 500,000 requests a second a table fills in about a second, so cancellations
that follow their shifts by 0.6 s took the paced path for cold rows and were rejected as overloaded. A row
that changed in the last 3 s of log time now counts as being in memory, and each replica keeps the sealed
tables of a slightly longer time, at most eight. At usual rates that is still one table.

The pacing of cancellations by the participants' releases stayed, with 512 in flight instead of 16.

## Later: the loop reads, and slow messages are deferred
The benchmark had cancelled only shifts under a second old. With cancellations of every age, most of them
sealed, the design above missed the deadline without any fault: on 18 machines, 7,933 of a million decisions
were late in 40 s, 6,582 of them while a participant read a row, and the acceptance p99 was 166 ms (one run,
disturbed by 0.55 cores of steal time). A corrupt page was the extreme case: its stream stopped until the repair.

Two things were wrong. Every read went through a thread, although the page was nearly always in memory, and
each handover takes the GIL from the loop twice. And a message that waited held up every prepare behind it.

| Option | Result |
| --- | --- |
| A release carries what its receiver needs | Considered only. The receiver also needs its own stamp of the acceptance, whether it counted the shift toward a site's share, and whether it is curtailing it. After a forced recovery, the source's view of these is wrong, and releasing twice would overload a line |
| Keep every unfinished shift in memory | Considered only. At the peak rate that is billions of rows |
| Read on the loop, and block on a miss | Considered only. A cold cache would cause elections again, as at the top of this entry |
| Defer every sealed row to a thread | Considered only. It needs one mechanism, but adds an entry's time to each replacement, which the acceptance p99 would show |
| Read on the loop with `RWF_NOWAIT`, and defer the rest | Chosen |

**Reading on the loop.** A lookup searched every file whose ID range covered the key, with an `open`, three
reads and a `close` for each. It now skips recent files by their key filters, and keeps verified index pages in
a direct-mapped cache, so a typical row costs one `open` and one read. The budget counts pages and not rows,
because the number of overlay files grows with the store. A site gets 8 rows of an entry; without that, a flood
would push every other site onto the slow path.

A lookup that is read on the loop goes through the log, unlike a slow one. The ReadIndex path costs a scratch
table and a round of heartbeats for each group, which is more than a row in an entry.

**Deferring.** The entry names the sequences that wait. They move from the stream into replicated state, so the
sender may trim them and a new leader finds them. Order is kept by the low half of the ID, for a shift and for
the one that it replaces. Ordering by site would have been simpler, but one corrupt page would then block all of
that site's shifts. `RESEND_FINISHED` waits for everything before it.

When a stream restarts after a forced recovery, its deferred messages are dropped. Applying them later would be
wrong: the participant could report a shift as held and release it afterwards, while the source keeps it. A
dropped message is the same as one in flight, since nothing was confirmed for it.

A wrong guess: the page cache was first one for the process. File IDs are random in a server, but the simulator
seeds them, so it now belongs to a leader's term.

## Later: floods and a cold cache
Beside one site's 25,000 lookups or cancellations a second, the acceptance p99 was 59 to 80 and 66 to 72 ms, against a limit
of 64. No read was on the loop. But a profile of the leader showed a third of its time in the slow path itself: each batch of 100
cost a ReadIndex, two thread jobs and a Python step for every request. And every cancellation became a deferred message
in each region of its route, at any rate that the site chose.

| Option | Result |
| --- | --- |
| Queue a site's batch as one piece, and start one group for each tick | Chosen. A group costs about the same at any size |
| A token bucket for each site: 2,048, then 12,800 lookups or 3,200 cancellations a second | Chosen. The rest of a flood is rejected as `overloaded`, and the client repeats it |
| Read first, and use a ReadIndex only for what stays out of the log | Chosen. A cancellation or replacement never needed it |
| A window of 128 unreleased cancellations for each site | Considered only. An ordinary batch of 500 would take four round trips and expire |
| Defer messages in a kernel | Considered only. It would serve the whole flood, but the rows would still go through up to three more logs |

The three were measured together, with the next two changes but before the shared index pages. `cerise bench shifts --duration 12`
on 32 cores, in turn; * marks over 0.5 cores of steal time, and † a run with an election:

| Acceptance p99, ms | Before | After | The flood's decisions a second, before; after |
| --- | --- | --- | --- |
| No flood, `--stored 1000000` | | 104*†, 76*†, 61† | |
| `--flood lookups` | 61 | 53, 86*†, 53 | 25,000; 15,900 to 20,500 |
| `--flood cancellations` | 78 | 56, 76†, 67† | 23,900; 10,600 to 12,900 |
| `--stored 1000000 --cold-cache` | 1,336*† | 1,743*†, 150†, 172*† | |

Each run without an election met the limit. The runs without a flood had elections too, so the flood is not shown to cause them.

**The cold cache had never been measured, and failed.** `--cold-cache` evicts the cluster's shift files ten times a second. By estimate,
the six leaders then miss 17,000 rows a second. The virtual disk, which also takes all 18 logs, did 26,000 to 40,000 random reads a second.

| Change | Gain alone |
| --- | --- |
| A job requests one level of pages for all its rows, and then waits once | 1,024 cold rows in groups of 256: 0.59 to 0.68 s became 0.12 to 0.17 s; in groups of 8, 0.22 s. It did not rescue the run above |
| No readahead for single pages | Not measured. With `read_ahead_kb` at 8,192, a miss after cached pages could read megabytes on the loop |
| Threads use the loop's index pages, and hand it theirs. The checksum replaces a lock | One read for each row instead of three, while the index fits 64 MiB. Threads had read all three again, and the loop never got a cold page |
| Only reservations, prepares and votes start a read at once | One job for each peer and tick, not for each peer and entry. A cold cancellation takes up to 10 ms longer in each region |
| A miss costs half of the loop's read budget | Linux submits the read even with `RWF_NOWAIT`: 16 to 22 µs, where the budget assumed 2.4 |

The last three changes were made after that benchmark, and their gain in latency is not measured.
Two regions on four busy cores, at 2,000 requests a second, then had a p99 of 94 and 104 ms cold and of 190 and 112 ms warm, with every answer right.
That is too noisy to judge the target.

## Later: kernels, and threads without the GIL
Three Python classes did all of the above, with a step for each entry, deferred message and job. A compiled leader cannot call them, and once the store
exceeds the page cache the slow path is the steady state. [The search itself](row-search.md) has its own entry.

One function now gets a row: from a sealed table, from a ring of the latest 32,768 reads, on the loop, or by queueing a read. A delayed request, message or directive
holds no read of its own. It only asks again when a job has finished, or at a tick. That removed the groups, jobs and callbacks of each class, and a prefetch is the same call with its result ignored.

| Choice | Reason |
| --- | --- |
| The loop still reads cached pages, for a tenth of its time instead of half | At 5,000 rows a second, nearly every row would otherwise wake a thread and wait for the next entry. Reading all on threads was considered only |
| Eight lanes, each with one job, one semaphore and one state word | No lock and no queue that two threads share. A pipe of slot numbers was considered, but would have put system calls into the simulator |
| Not io_uring | Considered only. Each page of a search names the next, so the search would become a state machine, and threads are needed anyway where io_uring is forbidden |
| A job starts through a function pointer | It is `sem_post` in a server, and a callback in the simulator, which so keeps control of the timing |
| Lookups still use a ReadIndex, started by Python once in a tick | Logging them would seal each row again, on every replica |
| A cached row is reused if no file sealed since its read may have the key | That is the test which every replica applies to a carried row. If it fails while an operation waits, the row is used anyway, since slow reads could otherwise repeat forever |

Two limits were raised by calculation, not by measurement, since the loop now leaves more to the threads. Jobs start once for each entry, so one may take up to 256 rows instead of 64.
And 2,048 unreleased cancellations allowed about 45,000 a second, so there may be 6,144.

Three first versions failed a test:

- A request got its start time on arrival, and was queued if that preceded its expiry. In a flood every request then started just before it expired, and the tick rejected it first. A site got 5,800 lookups a second
  instead of 12,800. The start must now lie in the first half of the wait.
- The sites that waited shared all 512 reads, so one site took them all, and the next waited for a whole read. One share now stays free.
- A message's read started only when the earlier messages of its shifts were applied. A long chain then took one read's time for each message.

**Replacements.** The source read the replaced shift, and only then did each transit region read it: 222 ms with reads of 90 ms. The source now sends the key when it starts its own read, in a frame
that is neither logged nor repeated. The destination gets none, since it does not need the base to vote.
