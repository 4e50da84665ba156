# Key generation over an untrusted relay

**Problem.** 14 operators must agree on 2,002 seeds and one public key through aggregators that they
don't trust, with up to 4 absent, and any process may restart with an old disk.

## Where the messages live

| Option | Assessment |
| --- | --- |
| Every message in the round log (only considered) | Survives a leader change, but puts about 7 MB per epoch in the log and its snapshots, and a participant must then persist its secrets to resume |
| A mailbox in the leader's memory; only the certificate in the log (built) | A leader change restarts the attempt |

A restart is cheap. With secure parameters and all parties in one process on a busy machine, an epoch
costs 0.12 s of CPU and 3.6 MB of traffic per operator at 14 holders, and 2.8 s and 18 MB at 18. The
largest message at 18 is 7.0 MB, and it would be 14 MB at 19. So the limit is 18 holders, not the
initial plan's "about 20".

## Two departures from the initial plan

- **A failed attempt keeps its epoch number.** The initial plan starts a new epoch so that seeds never meet
  a second `a`. That needs a durable counter, which an old disk rolls back. Here the attempt is named
  by the digest of all holders' single-use exchange keys, and `a` and every label derive from it.
  Those keys exist only in memory, so a restarted holder cannot sign twice for one attempt.
- **Every holder, not any 10, must finish each phase.** A holder that drops out causes a new attempt
  without it. Absent operators cost one grace period; one that goes silent midway costs 30 s more.
  Continuing with the rest would avoid that wait, but leaves holders on the list who may have no
  share (only considered).

## Bugs found

- One holder that committed to a share off the polynomial blocked key generation for ever. Everybody
  abandoned the attempt, nobody was named, and the relay retried with the same holders in a tight
  loop. Holders now locate the outliers with the search that recovers from wrong partial
  decryptions, and a failure without a culprit delays the next attempt.
- That search, in the direct layout, once returned the right sum and blamed three honest holders. The
  wrong partials differed only in the padding, which the tag does not cover, and 20 wrong
  coefficients pass the noise bound for about one quorum in 3,000. Padding must now decrypt to zero.

## An epoch that only one operator knows

An operator refuses every epoch up to the highest that it has a certificate of, and the relay proposed one above the fifth highest report. So a certificate of a high epoch, shown to at most four
operators, excluded them for good. The report blamed ten former members that backdate `first_round`. A dishonest relay needs none: it chooses the epoch, and honest holders certify it.

| Option | Outcome |
| --- | --- |
| Require five current members among the signers | Only considered. It leaves the relay's variant, and can erase a stored key after departures |
| The relay proposes one above the highest report | Only considered. One report of 2^62 would end key generation |
| **The same, up to the current round plus 1,000, which also bounds a valid certificate's epoch by its `first_round`** | Built. Signers' clocks or departures bound `first_round`, so the limit passes any valid epoch within three rounds |

Epochs rise by at most one in a round, so the keys of earlier releases are valid. A stored certificate above the limit is erased at the start.
A dishonest operator can now raise the epoch number to the limit, and so influence an honest relay's choice of committee. No guarantee depends on that choice.

## Fuzzing

15 parser targets ran for 180 s each with coverage guidance under a 1 GiB cap; the peak was about
200 MiB. It found two inputs with a matching CRC-32 and an empty body, one log frame and one
snapshot manifest, that raised a decoding error instead of counting as damage. Both are fixed.

My own check was wrong once: it assumed that an accepted log frame must be one of the originals, and
the fuzzer learned a valid CRC from the comparison. The target now recomputes the checksum. Seeded
mutation also showed that deep nesting makes a bare msgspec decoder raise `RecursionError`; the
targets for log entries and calls count that as a refusal. Guidance is weak where msgspec does the
parsing, because its C code is not instrumented: the Raft message target sees only 5 edges.

## Details for maintainers

**The phases.** The aggregators' leader relays the holders' signed statements. It can delay a key, but cannot weaken one, because each holder
checks every statement of a phase before the next:

1. **Proposal.** Each holder posts a single-use X25519 key. `a` derives from all of them, so nobody chooses it.
2. **Seeds.** The holders exchange encrypted contributions to their common seeds.
3. **Commitment and list.** Each signs the hash of its share of `b`, and then the list of all hashes, so the last cannot choose `b`.
4. **Reveal.** Each checks that all shares lie on one polynomial.
5. **Certification.** Each stores its key share and signs the public key. The round log commits 10 signatures.

**Failed attempts.** The leader logs `key_generation_failed`
with the suspects, and leaves out for up to an hour those that fail repeatedly. With exactly 10 holders, a wrong share of `b`
shows only when the epoch's first sum fails to open. The leader then starts another epoch.
