# The leader's stages

## Problem
The busiest leader spent 71% of its time in the interpreter, and an entry cost 1.6 ms (figures from the initial plan). `RegionLeader` had 45 attributes and
41 methods, and every request passed checks for clocks, rollbacks and cold starts in Python.

## Design
Four stages in `reservations/leader/stages/` replace that code: admission of a gateway's frame, proposal, delivery, and the tick.

| Choice | Reason |
| --- | --- |
| Rare states are flags, which Python sets at its tick and after each entry that it applies | Each begins or ends only there. A peer's evidence of a rollback can come with any frame, so the proposal kernel tests that itself |
| Python proposes rare content between the two halves of the same kernel | Commands, line changes and version 5 need no second composer |
| Queues move their items to the start instead of wrapping around | A ring touches all of its capacity, here about 100 MiB, and its items are not one array |
| 4,096 requests and messages in an entry, in all | It was that many from each source. Messages come first, because they finish begun work, and a quarter remains for requests |
| A full queue of responses drops them | The site gets `unknown` and repeats. A lost revocation makes the leader send that gateway its whole set again |

## The tick
With the other three stages compiled, the 10 ms tick was the leader's largest cost in Python: 0.33 ms each time with two regions, and 0.56 ms with three, mostly cache misses.

| Option | Result |
| --- | --- |
| One kernel call from an asyncio timer (considered) | Still leaves the engine 100 times a second |
| A timerfd with a stage (considered) | After a stall it could run before the input is read, and take every peer for silent |
| A `timer` stage in Raft's step, after the input | Chosen. Python's part runs 10 times a second. In 8 s of samples at 1,000 a second, the tick fell from 231 to 33 |

That figure was from a young store. After about 10 s, cancellations of sealed shifts always await some release, and Python ran at 75 of 100 ticks again, only to expire them. With that
in the kernel too, it runs 21 times a second, since it also checks the storage every 50 ms. Such a tick takes 0.6 ms on average and up to 1.2 ms (three regions, 14 operators, a busy machine), against
a target of 0.3 ms. The profile is flat but for the hints, about a third of it, which are a kernel already. Sending hints and clock readings at different ticks did not lower the maximum.

## A new leader
Creating the state of a term took 5.7 to 7.7 ms of CPU time, in the middle of every failover. Most of it was Numba typing tuples of arrays: its fast path
gives up on a tuple that contains a reference. With the compiled function cached by the tuple's layout, it takes 1.8 to 2.5 ms.

## Memory
A leader of release 0.4.0 had grown from 218 to 269 MiB in 22 minutes, for no known reason (a figure from the initial plan). I sampled each mapping of six replicas
every minute for 24 minutes, at 1,000 requests a second in two regions.

| Mapping | 0.4.0 | With the engine | Bound |
| --- | --- | --- | --- |
| A leader's cache of index pages | Grew by about 1 MiB a minute, to 11 | Grew to 24 MiB | 64 MiB |
| The heap, on every replica | Constant for 22 minutes, then 7 to 36 MiB more in one step | The same, with a step of 37 to 78 MiB | The allocator keeps up to 256 MiB that were freed |
| The whole process, at minute 7 and at the end | 280; 286 to 325 MiB | 419 to 442; 486 to 530 MiB | |

So nothing leaks. The step comes soon after the 256th snapshot, as does the first merge of merged files, so I attribute it to that merge. A merge reads a page of 32,768 rows at
a time, whatever the files' size. The engine's baseline is about 150 MiB higher, which I did not break down. No run was longer than 24 minutes.

## Overload
The target of 90% of the peak at twice the saturation rate is not confirmed. I could only give six replicas two cores of a busy machine, where they decided about 150,000 requests
a second in batches. In three bursts to 300,000 or 500,000 they decided 74,000 to 131,000 in time, with 6 to 12 elections and up to 16,500 timeouts, and were timely again about 1 s later. The
replicas starve each other there, so these runs do not show whether the leader's own overload control is at fault.
