# Further counters: interfaces and sinks

A region booked only the line directions that leave it. Two features need it to check one more limit in the same entry: an
[interface](../docs/control-room.md#interfaces), which limits a weighted group of directions, and a [sink](../docs/sinks.md), which is an operator's offer to host load.
Both are *further counters*. `capacity/counters.py` lists a shift's charges in a region, and booking, checking, curtailment and recovery loop over them.

## Decisions

| Question | Choice | Only considered |
| --- | --- | --- |
| Numbers of interfaces | Down from 253, so hints, votes and refusals keep their byte | From 256: new message layouts |
| An interface's load | Its own cells, with each charge rounded up | The weighted sum of its lines' cells: a destination has none, and rounding would not be additive |
| An interface's refusal | `capacity` with the member line, and the interface in a spare byte | A new reason, which clients of 0.4.0 cannot name |
| A shift's sink | 16 bits of the name's CRC-32, in the last bytes of the route. Rows, messages and recoveries keep their layouts, and a route has at most 7 lines | Sequential numbers, which need a directory lookup before the first request |
| Unknown names | The request has 31 bits of the CRC. The source checks them against its copy of the other regions' line changes | The destination's vote: a misspelled name could book another sink |
| The price at the acceptance | An interval's price is fixed while it is booked, and from a minute before it begins | A price in each row; immutable offers with numbers |
| Equal settlements | Both parties read the destination, which sums integers | Each reads its own region, and they compare |

The design asked for 4,096 sinks in a region and an opaque reference. A sink has a dense ring of 48 KiB that each snapshot copies, so the limit is 32 for each operator.
A request has no free bytes, so the shift's ID serves as the reference. A source has no hints of sinks: a flexible request gets `contended`, and its repetition takes the next start.

## Rules that a recovery needs

A destination used to guard no capacity, so it could vote yes while it was rebuilt. The region-loss simulator got interfaces and sinks first (`region-loss-counters`).

1. A destination that is being rebuilt, or gets a resend, refuses the shifts that it counts with `line_closed`. It also refuses expired IDs, as a transit region does.
2. A release that no other region stores yet keeps the export interfaces held, as it keeps the line.
3. A replacement pairs with its old shift on any shared counter, also in the destination. A recovery restores the pair.
4. The attestation of the entering line frees the destination's interfaces and sink (flag 32).
5. A restored shift is admitted against all of its counters.
6. A new interface counts the stored shifts, and its initial limit is a cap. So does a sink that is created during a rebuild, or after an inexact recovery.
7. A region takes no offer during a cold start or a rebuild, because it may lack the bookings that fix a price.

Each rule was removed once, except the recounts, which have direct tests, and the offers in a rebuild, which share the guard of all line changes. Simulator scripts fail without the guard of rule 1,
without rule 2, and without the copies of an interface's limit. Unit tests fail without rule 3, rule 4, the expiry and the guard of a cold start. Nothing failed without the guard against a
repeated prepare or without rule 5, so each got a test. The existing test of a transit region's repeated prepare passed without its rule too, because a resend now waits for a request. It is repaired.

## Results

| Check | Result |
| --- | --- |
| `region-loss-counters`, 240 seeds, 518 recoveries | No failure |
| `bench faults --sinks` with four interfaces and longer timers: 30 kinds of fault, three of them recoveries | 32,213 interface and 8,722 sink grants, 1,061 and 144 refusals, 700 settlement rows. One `export_changed`, see below |
| The same with recoveries from an empty disk, a backup and a survivor, three mass curtailments and three kills | 13,923 and 3,450 grants, 548 and 122 refusals. No violation |
| A client of 0.4.0 against a cluster with both | It lists lines, events and exports, and reads an interface's refusal as `capacity` of the line. A sink's refusal, which it cannot request, has no reason |
| Applying requests that use neither, in ns for each record | 160 before and 154 after interfaces; 150 before and 152 after sinks |

The costs are medians of five alternating processes. Each replayed the same entries four times, and summed each entry's least CPU time. The processes spread from 134 to 193 ns,
so a difference below 10% is invisible. With the features, a record took 159 ns (sinks) and 164 (interfaces) instead of 149, in `benchmarks/apply_cost.py` at 800,000 requests a second.
That is one more pass over the shift's cells, like a further line, and no further message or round trip. At the rated load it is below 0.1% of a core, so no speed work followed.
The rated p99 needs an idle machine with 32 cores: `cerise bench shifts`, with and without `--sinks` and that topology.

## Wrong turns

- `choose_route` checked the counters before it had set the route, so a second route was checked with the first one's weights. A unit test and the simulator both found it.
- Seed 107 of the simulator failed because its checker assumed that the destination of a one-line route never votes no. The checker now exempts only shifts that the destination counts.
- `export_changed` failed for a shift that was pending in the export just before its source was lost. Its destination voted no, which stores nothing, so no region had it afterwards.
  That loss is documented. The check had relied on every destination storing every prepare, and now exempts the pending shifts that their destination counts.
- A `[[interface]]` with one direction is booked by the region that it leaves. A checker test assumed the other end.
- The first two runs of `bench faults` shared three cores with other work. Of 4,986 large shifts only 138 were accepted, so they showed little. The next one used longer timers.

## Open

- A daemon has one sink for each region, and plans its accepted shifts as if they cost nothing more.
- Interfaces have no site shares.
- A shift has one attestation for each line, so `line attest` on an interface attests its lines. The interface's owner alone may not, because that would free lines that others own.
- A gateway reaches only its own region, so `/v1/capacity` cannot include a sink. The Python client reads both regions.
