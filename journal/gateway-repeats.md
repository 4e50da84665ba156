# Repeats at the gateway

**Problem.** On separate machines, repeats raised a stalled leader's input to 2.2 times the offered rate (from the initial plan). Nothing counted them by origin.

## Who sends a request again

| Origin | Before | Now |
| --- | --- | --- |
| The gateway answers `unknown` after 185 ms, and the site repeats 5 to 500 ms later | A new copy each time, although the leader still had the first. A leader that was 0.6 s behind got up to four | Merged |
| A site finds its gateway silent, and repeats on the other | One copy, five times in a row at most | Unchanged. The leader merges the two gateways' copies |
| The leader changes | One copy, which the new leader needs | Unchanged |
| Two copies displace each other at the leader | Up to five, after 10, 20 and 40 ms | Unchanged in the gateway |

`cerise_gateway_repeats_total{origin}` counts all but the second, which one gateway cannot see.

## Merging
An expired reservation or cancellation keeps its slot's content, and a table maps its sender and tag to that slot. A repeat gets a slot and a deadline of its own,
but is not sent, and takes the first copy's decision. Admission looks at the table only within a second of an expiry, so ordinary traffic pays one comparison.

**Merging by shift ID would give wrong answers.** The first copy's answer may have left the leader before the repeat was sent. A site could then cancel through the other
gateway, ask again, and get `accepted`. So a repeat is merged only if its connection, tag and bytes are equal. It is then the same request for the site, which could not tell the two answers apart anyway.
Lookups are never merged, and a rejection of the first copy makes the gateway send the repeat, because neither is a lasting state. HTTP requests have no such identity, and are left to the leader.

A leader that drops a request without losing its leadership or connection would make the repeats wait, so a merge ends 1 s after the first copy arrived.

| Option | Outcome |
| --- | --- |
| Keep the decision for a repeat that has not arrived yet | Considered. It saves the repeats that are in their backoff when a stall ends, but the answer would be older still |
| Extend the first copy's slot instead of taking another | Considered. Deadlines are cursors over the arrival order, which that breaks |
| Send receipts while the leader is silent but its machine acknowledges | Considered. It would save the copies on the other gateway, but a receipt every 50 ms costs a gateway about as much, and the leader merges the copies |

**On real processes,** all replicas of one region were stopped three times for 0.6 s, at 3,000 requests a second in two regions (one run, shared machine). Its gateways merged 2,396 repeats.
Sites sent 2,709 copies to their other gateway, and the leader merged 1,302. No answer was wrong.

## One gateway takes over its region
In a simulation, a gateway and the leader fail together, the election takes 60 ms, and the region can decide three times its load.

| The region's requests a second | Rejected before | Twice the throughput's share for 0.4 s | **Twice the limit at the failover, as a floor for 0.4 s** |
| --- | --- | --- | --- |
| 10,500 | 0 | 0 | 0 |
| 52,500 | 2,451 | 0 | 0 |
| 105,000 | 10,032 | 532 | 0 |

The first column is from a leader that answered each frame as a whole. The second option failed because the estimated throughput decays during the election, and it
later allowed 51,000 requests in flight. A region that was already shedding load gets no floor, since overload can cause elections.
Without an election, the existing allowance for fast decisions was enough.
