# Moving ciphertexts and models

## Problem
The target is 2 s from the seal to the publication. The cryptography after the seal takes about
0.07 s per holder, so the time is in bytes. At 3 million parameters every holder needs 13 MB of
capsules and 12 MB of sums, and the model is 51 MB in three copies, because the optimizer state is
part of it.

## Storing the model
Medians of three rounds, alternated three times on a busy shared machine (load 24 to 65 on 32
cores), with 14 operators and no delay.

| Option | Decrypted to published (s) | Aggregator CPU per run (s) |
| --- | --- | --- |
| Each holder uploads whatever is missing | 1.90, 1.53, 1.30 | 43, 57, 57 |
| Holders claim four missing chunks at a time (chosen) | 0.68, 0.62, 0.38 | 20, 23, 24 |

Claims are work stealing: the fastest holders upload most, and a paused one delays only the chunks
that it has claimed, by 2 s. A claim first lasted a fixed 2 s. By calculation, an aggregator behind
100 Mbit/s needs 2.5 s for its share, so every claim would have lapsed and been uploaded twice. Each
arriving chunk now renews its sender's claim.

Only considered:
- A fixed stripe per operator needs a fallback for absent ones, which is the claim again.
- One uploader would send 153 MB, 12 s at 100 Mbit/s.
- Aggregators could compute the model themselves and need no upload. They would then hold the
  optimizer state, 480 MB twice at 30 million parameters, against a limit of 1 GiB.

## Verifying proofs before the seal
Holders fetch and verify each capsule when its header appears. I expected a clear gain.

| Option | Sealed to endorsed (ms), same runs |
| --- | --- |
| After the seal | 403, 302, 298 |
| As headers arrive (chosen) | 345, 302, 169 |

That is within the noise, because on one machine all 14 headers arrive together and the seal follows
at once. It shows when there is a gap: on a quiet machine the step took 233 to 430 ms with all 14,
and 97 to 149 ms after a grace period. Real operators finish at different times, so it stays.

## Sums
Body chunk `i` of every operator goes to the same two aggregators, so a sum needs no transfer. Sums
are computed on demand by whichever aggregator is asked, and have no state to recover. A holder
whose tag check fails asks each aggregator in turn for all sums, so one honest aggregator suffices.

The leader checks a body chunk from its size and first 128 bytes. Fetching every body would bring
168 MB to one aggregator before the seal.

## Memory
With the default thread pool (32 threads) an aggregator peaked at 442 MiB at 30 million parameters,
and reached 388 MiB even with a tiny model. With 8 threads it peaked at 342 MiB, and stayed near
250 MiB with the tiny model. These were separate runs on different machines and lengths, and I
attribute the difference to one malloc arena per thread without having confirmed it.

## What remains
At 30 million parameters over 90% of the time follows the decryption: the Adam step, two hashes of
480 MB and 1.5 GB of uploads, with 14 holders sharing one machine. It meets the 15 s target, so I
did not tune it. Slow links were not measured.

## The layouts through a whole round
Both layouts use the same round code, and differ only in how many chunks are threshold ciphertexts.
So the direct layout was not built first, but measured afterwards: 97 s from seal to publication on
6 busy cores (37 s to verify and endorse, 48 s to decrypt, 13 s to open and store), and 174 MB per
operator. The hybrid layout takes about 1 s and 12.9 MB, and is the default.
