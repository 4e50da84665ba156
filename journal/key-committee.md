# A committee of key holders for 32 operators

## Problem
Every operator held a share, and the seeds grow with the subsets of the holders: 2,002 with 14 and 48,620 with 18. So at most 18 operators could train.
The initial plan measured a first partial decryption at 2.0 s with 18 holders, against 0.07 s with 14.

## Design
Above 18 operators, 14 *holders* generate the key and decrypt partially. Every *member* does everything else as before: it contributes, verifies the manifest, endorses it, opens the sum and signs the model.

| Question | Choice | Only considered |
| --- | --- | --- |
| Who endorses | All members, with a quorum of 19 of 32 | The committee alone. It verifies less, but dishonest aggregators can run two disjoint committees of ten, and get two certified models for one round |
| Who counts toward that quorum | Every member of the roster, present or not | Those present at key generation, which the relay chooses |
| How other members get the tag seed | In the epoch's certificate | A further phase, which a slow member would miss or delay. A long-term encryption key, which needs a new manifest field |
| Who is in the committee | The relay takes 14 of those present, in an order that each epoch changes | A choice that operators verify. Any committee has at most the four deviating operators, and the relay can already omit anyone |

The sender's X25519 key derives from the tag seed itself. So all holders compute the same ciphertexts, and ten signatures authenticate them.
A member that restarts before the certificate has lost its exchange key, and causes another epoch, like a holder without its share.

A member outside the committee does not check the shares of the public key. At least six honest holders that signed the certificate did.

## Cost
The grid has 1.2 bits fewer, the body noise bound is 484 of 512, and the statistical security 51.3 bits. The first bound is why 32 is the limit.

`cerise bench round --operators 32 --rounds 2 --round-trip-ms 30` took 4.0 s from seal to publication, with exact models, 3 million parameters and 32 contributors.
That is one run at the lowest priority, on 32 cores with a load average of 70. An operator's peak memory was 547 MiB.

## Limits
- Rounds abort while five holders are down, even if 27 members run. The key [now rotates by itself](bugs/rounds/five-holders-stop-training.md) then.
- Quorums of two epochs intersect only if their rosters are similar. While many operators are added at once, dishonest aggregators can keep the old members on the old key, and
  get two models for one round ([fixed since](roster-quorums.md)). No update is exposed, since each operator encrypts once in a round and each sum has ten.
- The search for a faulty operator still leaves out four at a time, so it takes longer.

## Checks
Sixteen seeds of the operator simulator with 20 operators passed. Its checker now derives the endorsement quorum from the number of members.
