# Millions of open shifts

## The problem
A shift is open while it awaits a vote, a release or a site's acknowledgement. Every snapshot copied all open
rows and all unacknowledged messages on the event loop, and a new leader sent all revocations in one step.
By the review of release 0.1.0, 1.3 million revocations made over half of other operators' requests fail,
and ten minutes of cancellations for a dead region a fifth.

## Options
| Option | Verdict |
| --- | --- |
| A second hash table for long-lived rows, with incremental snapshots | Only considered. It needs incremental rehashing, and memory still grows |
| Sealing open rows like any other | Built. Beyond 8,192, open rows go to their own files, and are read back like any sealed row |

Listing them is then a merge of those files with the files sealed since, which may supersede them. A rewrite
every ten minutes keeps that merge short. Until then no later file may expire, or the outdated open copy
would come back.

The leader sends revocations at 512 a tick, from a page read some time before. A record that was acknowledged
meanwhile would overwrite the gateway's newer state, so each is checked against the tables as it is sent.

A peer's backlog moves from the ring to one file at each snapshot, and is read back two files ahead of the
sender. [The measurements](earlier-figures.md#beside-the-store) cover both cases.

## What it costs
With sealed open rows, the list of sites in a line report comes from a background scan, and can be ten times
that scan's duration out of date. After a leader change with 3 million revocations, a gateway has the last
of them after a minute.

## The region's return
The first ten-minute runs passed the outage and failed after it. With 262,144 releases in flight, both leaders
read rows on all their threads: for 214 and 223 s on 8 cores, 172,000 and 198,000 of about 440,000 other requests
were late. A backlog that has waited for 3 s now has 384 messages in flight. One shorter run, with 200,000
cancellations on 28 busy cores, then had none late. The price is half the rate, so 3 million take seven minutes.
