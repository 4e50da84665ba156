# The round protocol

## Problem
A round needs agreement on one manifest and one model among aggregators that may crash, while
privacy must hold even if all aggregators lie. Raft gives the first and nothing of the second.

## Decision
The log orders everything small: headers, endorsements, digests of partial decryptions and model
signatures. Operators mirror it by a long poll and believe only its signatures. Every step of an
operator is idempotent and runs from the mirrored state, so a restart and a retry are the normal
path and have no code of their own.

| Option | Status | Result |
| --- | --- | --- |
| All statements through the log | Built | About 0.1 s for endorsements and 0.2 s for partial decryptions at a 30 ms round trip. A killed leader loses nothing |
| Statements in the leader's memory | Only considered | Saves about three commits, but each needs a resend path after a leader change |
| Links between operators | Only considered | 91 more links, and an open port at every competitor |
| Abort a round when its period ends | Only considered | A machine too slow for the period would publish nothing, for ever |
| One open round with its own deadlines | Built | A slow round delays the next, and numbers skip. Benchmarks run rounds back to back on a 1 s period |

A round that fewer than 10 operators have joined ends with its period. Otherwise the first round
after a start, which every operator skips, would block the next for the whole collection timeout.

## Bug: the restart rule as designed gave no protection
The initial plan has a restarted operator collect 9 signatures, over a fresh nonce, that the signers
*contributed* to no later round. Its argument: an endorsed round had 9 other contributors, and two
sets of 9 among 13 share an honest operator. I built that, and its test passed.

Writing the list of what is not protected showed the gap. A second endorsement helps only if six
holders sign twice, so with four dishonest ones there are two restored ones, and each attests for
the other from its old disk. Aggregators can also keep four honest operators out of the first
manifest, and those attest truthfully. That is 4 + 1 + 4 = 9, in exactly the cases where the rule
matters. The first test had let all 14 contribute, which is not the adversary's best move.

Now a signer attests the later of its last contribution and its *clock's* round. The attempt then
needs 10 operators that are dishonest or have slow clocks. Liveness is unchanged, because an
operator already skipped the round on its own clock. The test runs three variants, and recovers the
victim's update exactly under the old rule and under none.

Only considered: requiring more than 9 signatures, which stops training with four operators down.

## Bug: one fast clock stopped training for a day
The leader opened the round that its own clock showed. Reading the simulator's list of faults showed
the consequence: a leader that is a day ahead opens a round that no operator's clock reaches, and
round numbers never go back. The leader now limits its clock to within 1 s of the log's time, which
a majority has reached. The old behaviour is one of the simulator's five planted bugs. An operator
that started with a fast clock had the same fault, and now follows its clock down.

## Evidence
- 400 simulator seeds with 3 and 5 aggregators: 1,957 rounds published, 321 aborted, no violation.
  The simulated operators have no cryptography, and chunks are not simulated.
- The trap tests run the operators' real steps and cryptography in one process, against a scripted
  aggregator. With real processes a lying aggregator would have needed a second implementation of
  the log. Deviations that need no false view (bad proofs, wrong partial decryptions, altered sums)
  also run on real processes.
- Test nodes fork from one process that has loaded Numba, so that a test can afford to kill and
  restart nodes at every step.
