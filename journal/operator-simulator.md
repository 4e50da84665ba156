# Simulating real operators and aggregators

## Problem
The round log's simulator has no cryptography and no chunks. The tests on real processes have both,
but are not reproducible. So no seeded run checked what an operator decrypts or which sum it signs.

## Decision
Run the product's asyncio code on an event loop that is driven by the Raft simulator's queue. The
simulator replaces links, clocks, entropy, worker threads and fsync, and keeps real files. A checker
reads every call that an operator sends, and recomputes every model from the plaintext updates.

| Option | Status | Result |
| --- | --- | --- |
| 14 operators in every seed | Built first | 12.6 core-seconds a seed, with the waits for bug 3 below. The secret sharing took 29% of one profile |
| 11, 12 or 14 operators, by seed | Built | 6.2 core-seconds a seed on an overloaded 32-core machine. A share has 10 or 55 seeds instead of 715 |
| Rewrite the operator without I/O | Only considered | Probably faster to simulate, but its steps read best as sequential coroutines |
| Fake cryptography | Only considered | It could not show that a sum is right |

Each signature and proof is verified once in a run, not once in each process.

## The first version passed, and proved little
It passed 24 of 24 seeds. It tested progress only after every fault had healed. And it allowed 120 s
for each retained model to have three copies, in which time new models had replaced all 12.

With a minority that fails for good, 20 s for the copies, disks that stall worker threads, crashes
that keep temporary files, and a check that no honest operator is refused, 66 of 80 seeds failed.
None revealed an update or published a wrong sum. Each bug has a scripted test that fails without
its fix.

| | Bug | Fix |
| --- | --- | --- |
| 1 | With three aggregators, one failure stopped every round: a model needed three copies | A majority is enough to publish |
| 2 | A follower with a stalled disk stopped every round. Its connections stayed alive, so each upload waited for the 120 s call timeout | A chunk call fails once no disk job has finished for 5 s. A disk error also sends the caller elsewhere |
| 3 | Nothing replaced lost copies of a model, so replacing disks in turn could lose it | Each aggregator fetches the chunks that are assigned to its slot |
| 4 | The leader took a body's size from one unverified copy. If that was truncated, it refused and named an honest operator | Only bytes that match the signed digest can refuse a contribution |
| 5 | A crash during a write left a temporary file, up to a whole ciphertext, for ever | The operator deletes them when it starts |

For bug 2, a shorter timeout in the caller was only considered: it cannot tell a stalled disk from a
slow link. A deadline for each job would fail a long queue on a slow disk. For bug 3, counting copies
across the group was only considered: each short outage would copy all 12 models. The cost of the
choice is that a chunk has two copies while its third aggregator is down.

## Readiness came before the repair
Publishing with two copies of three was reviewed again and kept. Losing both takes two of three
disks, which loses the log too, and the default five aggregators publish with three copies.

The review found a loss elsewhere. The simulated test replaced disks in turn, but waited until it
counted three copies, which no administrator can see. With five real aggregators, each was ready
0.5 s after it started with an empty disk, and its first repair came after 5 s. Replacing each disk
once the previous node was ready lost the published model. The repair now starts when the log has
caught up, and readiness waits for it. It also runs at each publication. A chunk that no aggregator
has does not block readiness, or a forced recovery could leave every node unready for good. On two
busy cores, the median of eight starts of the default alliance went from 16 s (13 to 19) to 19 s
(13 to 23).

## Three failures in 9,600 seeds
All three failed a check of progress after healing.

| Seed | Bug | Fix |
| --- | --- | --- |
| 3000229 | A holder whose disk was full when it stored its share kept polling and reported nothing, so the attempt waited for the 30 s timeout. It was that holder's third failure, and its 90 s exclusion began only then, 29 s after healing | The holder abandons the attempt at once |
| 3008326, 3008551 | In the simulator: a planned stop crashes its node 20 ms later. As the last fault, it did so after healing, and the aggregator stayed down for 18 s or more of the 20 s allowed for repair. Every chunk kept two copies | Healing finishes a planned stop and starts the node. The check is unchanged |

## Determinism
Four orders did not follow from the seed: two loops over sets of bytes in the operator, directory
listings, and the modification times by which the key store sorts. The loops are now ordered, and the
simulator sets the other two. Seeds 0 to 23 gave identical calls, replies and times in two processes
with different hash seeds, file systems and orders of the seeds.

A cold Numba cache also changed a run: the compiler draws UUIDs, which consumed the seeded entropy.
UUIDs now use real entropy.

## Evidence
- Seeds 0 to 1,399 after the fixes: 6,155 rounds published, 5,359 aborted, no violation. The first
  200 ran before scheduled key rotation was added.
- The random runs caught each of the 12 planted bugs within seeds 0 to 5. The tests use scripted
  faults instead, which cost about a second for each bug.
