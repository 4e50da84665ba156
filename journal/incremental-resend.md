# Resending only what changed

## Problem
After a recovery, each end of a stream resent every retained shift: 14.4 s for 300,000 in one process, and so hours at the rated load, even from a copy that was one second old.

## Design
Each stream carries a *watermark* once a second: its sender's epoch and timestamp. A reset stream starts with each end's newest watermark of the other. The other then resends
its open rows and those with a later timestamp, which the zone maps find. The rule comes from a model of the recovery, and the conditions below from reading the product.

`python -m benchmarks.resend_cost` loses one second of 15,000 shifts. One run each on two busy cores, without Raft or a network:

| Stored shifts | Full resend | With watermarks |
| --- | --- | --- |
| 300,000 | 14.4 s, 315,012 messages | 0.61 s, 30,012 messages |
| 3 million | Not run | 0.84 s |
| 30 million | Not run | 0.85 s |

**Wrong guess:** that a stream without new messages needs no watermark. Its peer then asked for everything since the stream's last message, and the source scanned its whole store to find
nothing: 6.6 s for 9 million rows. Now any new message causes a watermark in every stream. An idle region still sends none, or two regions would keep each other writing.

| Choice | Why | Only considered |
| --- | --- | --- |
| The state machine sends watermarks by log time | No entry needs Python, and every scripted test with a time step takes this path | A leader command |
| A watermark counts once no earlier message is deferred | A reset drops deferred messages | A barrier, which would make prepares wait for disk reads each second. Ignoring it while anything is deferred, which starves with a cold cache |
| The resend waits for the peer's first message | A peer that restarted the stream in cluster version 5 sends no request | Waiting for the request itself, which deadlocks at the activation |
| Rows are always incremental, and only the totals depend on retention | An unchanged row adds nothing, however old the watermark | A full resend below the retention floor |
| Totals are sent if the watermark, or the window of a changed row, is older than half the retention | A revocation that is acknowledged long after its window is forgotten at once, at either end | Comparing only the watermark with the floor |

## Changes without a timestamp
The model gave every change a timestamp. The product has two without one.

- **A release goes to a new witness.** So the watermark stays before the oldest unprotected outcome.
- **A site acknowledges a revocation whose lines were all attested.** The row is open in the copy, so it is resent, and the other end answers with its released row.

One gap remains. If such an acknowledgement reached only a witness, and first the witness and then the source are recovered from earlier copies while the source cannot reach its route,
the shift reads as unacknowledged again. Its capacity and settlement are the same, since the attestations had released it.

## When everything is resent
From an empty disk, a halted log or a disk without commit records, and when the watermark's epoch is neither the sender's nor that of the copy from which it started.

## Checks
`tests/reservations/test_watermarks.py` has a test for each condition. With all of them removed at once, those 8 tests and 7 of 35 region-loss seeds failed. The simulator sends watermarks every 5 to 200 ms, since its runs are short.

## Details for maintainers

**What is resent.** 2. **They send north its shifts and line changes back,** so they must all be reachable: any of them may alone store an accepted shift. The leader's status names the `awaited_regions`. Meanwhile north rejects every request with
   `rebuilding`, refuses other regions' shifts through its lines, interfaces and sinks with `line_closed`, and serves no line listings, line changes, events or exports.
   It passes curtailments on at once, so a site may get one for a shift that it has cancelled. The cancellation stands.
   They resend only what changed since the copy, at 25 to 55 s for each million shifts or refusals. That is everything for an empty disk, a rolled-back
   one, or a copy from before an earlier recovery of north or the last but one of another region.
