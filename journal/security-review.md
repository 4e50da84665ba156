# Security review

A review by a model that did not write the code. It is not an audit: one reader, under an hour, and
no proof of the protocol.

## Scope
Read line by line against the docs and the design: `crypto`, and `rounds` apart from its trivial
modules. Read for authorization, limits and secrets: every listener, `identity`, `transport`, the
replica's server and its handling of peer messages. Not read: Raft's core and storage, the site
daemon, the importers, and the privacy accounting.

No way was found to read an update within the threat model.

## Findings in code

| Finding | Consequence | Fix |
| --- | --- | --- |
| A peer's key was compared with the manifest only in the handshake | A replaced node kept its open connections | Connections repeat the check after each new manifest |
| A client without a token could make a gateway buffer 8 MiB of `/openapi.json` | By calculation, 8 GiB over 1,024 connections | 64 KiB until authentication |
| A replica accepted a connection from any certificate, and refused only complete frames | By calculation, a competitor's node could make it hold 64 frames of 32 MiB | Other roles are disconnected at once |
| The ports between nodes bounded concurrent handshakes but not their rate | Anybody who reached a leader's port could occupy its event loop | 200 accepts a second |
| The dashboard reloaded its verifier on a new revision, which a revocation is not | It served a revoked token. Gateways still refused it | It reloads before each check |
| `insecure-test` left no trace outside the topology file | A copied test topology would have sent real gradients without privacy | Warnings in the log and in `round list`. With the policy trainer it is refused outside a local cluster |
| The quorum search compared every set of 10 with every other share before it tried one, and that counted against a fixed 1 s timeout | On a slow machine, or with 18 holders, each retry tried a single quorum, so wrong partial decryptions could abort a round that had 10 correct ones | Below |

The search now tests sets of 11 by one divided difference each, and its timeout grows with each
failure. CPU seconds on a shared machine:

| | Before | After |
| --- | --- | --- |
| Until the first quorum, 14 holders | 0.197 | 0.005 |
| Until the first quorum, 18 holders | 15.2 | 0.54 |
| Opening with 4 wrong of 14, secure parameters, mean of 10 random orders | 0.39 | 0.18 |

Only considered for `insecure-test`: requiring the regression trainer everywhere. The demo's test
trains the policy under it, on generated history.

## Findings in the docs
The code was as designed, and the pages claimed too much or left something out.

- A lying replica was said to overbook only its own region's lines. `RESTORE` and `REPORT` messages
  were applied unchecked at any time, so it can overbook any region's. `REPORT` now creates a shift
  only during a rebuild. `RESTORE` is unchanged.
- A line's owner reads its competitors' shifts on that line, and the page did not say so.
- Clients do not check a server's key against the manifest, and the administrator's certificate
  cannot be revoked.
- The norm check covers only the sum. One operator can use the whole bound.
- A model certificate needs 10 signatures at any holder count. From 16 holders, two such sets can
  share only deviating ones.
- After a restart an operator believes the aggregators about the latest model, so they can undo
  training. An operator that leaves never erases its share.
- The direct layout's flooding covers the default model only up to 16 holders. The layout cannot
  change later, and the topology is not refused in advance. This remains open.

## The security level
The modulus limits equal the classical, ternary column of the FHE security parameter tables in
`HomomorphicEncryption/SparseLWEkit`. That page does not state its error width. The Hint-RLWE
reduction was read in a survey page's statement of a theorem that it credits to a 2024 paper, not in
the papers. It gives exactly sigma 3.2 for two honest contributors. Its smoothing condition, over 3
million error coefficients, then holds with a loss of about 2^-123 by my calculation. The docs
therefore call 128 bits an estimate.

## Checked and found right

| Part | What was checked |
| --- | --- |
| Noise budget | Each formula derived again: the slack, the operator norms, the flooding width and the statistical distance. The documented figures for 14 holders match the code's output |
| Proof | One hash covers the key context (so `a`), `b`, the chunk header, `c0`, `c1` and all commitments. Challenges are uniform modulo `2N`. Accepted responses are uniform, and an abort redraws every mask |
| Labels | Derivations are length-prefixed and have distinct purposes. Each AES-CTR key yields one stream, and each AES-GCM key encrypts one message |
| Signatures | Statements, tokens, revocations and join requests share one Ed25519 key and have disjoint prefixes |
| Holders | Each checks headers, proofs, endorsements, partial decryptions and the tag, and adds the threshold ciphertexts itself. Only body sums come from aggregators |
| Key generation | It is stricter than the initial plan, since every holder must sign the list. A failed attempt keeps the epoch number, but `a` and all labels derive from the attempt's fresh keys |

## The restart rule
The rewritten rule implies the initial plan's: nine signers attest the later of their clock and their last
contribution, so none had contributed to the round. The rewritten test was not as strict. It covered
only the new case, in which the clocks decide, so nothing tested the contributions, the nonce or the
count. `tests/rounds/test_restart_rule.py` adds the initial plan's case, in which every clock is slow, and
a replay of earlier attestations. Both recover the victim's update once their condition is removed.

## Tests
- The test that kills the leader during the upload failed here. Its model had three chunks, whose
  copies reach four of five aggregators, so for one round number in five the leader got none and was
  never killed. The fixture then lost track of the model, and 20 later tests failed. The model now
  has four chunks, and the fixture accounts for every round.
- The replica's server had no authorization test. It now meets each kind of certificate.
- One key-generation trap, the changed share, also runs on real processes. The other traps that need
  a lying aggregator still run in one process, with the operators' real steps.
- The gateway's site protocol and HTTP API ran under the fuzzer for 421 s each with a 1 GiB cap:
  799,424 and 818,586 inputs, at most 261 MiB, no failure. The targets include authorization and the
  dispatcher, but no replica. The C code of httptools and msgspec is not instrumented.
- `tests/rounds` takes 213 s for 186 tests on 2 cores of a loaded, shared machine, against an aim of
  150 s. Verifying each signature once for all 14 scripted operators saved 7 s of CPU, and the faster
  search took the test with four wrong partial decryptions from 23 s to under 3 s. Most of the rest
  is rounds and starts of 19 real processes. Sharing one cluster across modules would save two
  starts, but was only considered: it makes the tests depend on their order.
