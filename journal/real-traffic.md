# The benchmark's traffic, and what its report explains

## Problem
The benchmark cancelled only shifts under a second old, whose rows are in memory. Real sites cancel minutes
or hours later, when the row is in a sealed file. An earlier measurement of 107a49e on 18 machines, with
an independent client and not repeated here, had a p99 of 100 ms and no late decision with young
cancellations, and 170 to 265 ms with 10,000 to 66,000 late with old ones. The report could not tell such
a result from a host that withheld cores.

## Choices
| Choice | Reason and cost |
| --- | --- |
| A reference names a uniformly random standing shift; one in ten names the latest | Ages then grow with the store, without a parameter. A fixed age distribution, only considered, does not scale from a 20 s run to a large store. The shares (25% cancellations, 5% lookups, 10% flexible) are assumptions |
| `--stored` books through the gateways | It works on separate machines and on another version's servers, and the checker covers those shifts. It takes 10 s and 1 GB of the checker's memory for each million. `benchmarks/stored_shifts` writes files directly, and remains the tool for hundreds of millions |
| A flood has its own process, and repeats no `overloaded` request | Its rate then does not depend on the servers, and it cannot delay the ordinary sites' generators |
| A late request's stage comes from what its site saw | It needs no tracing in the servers, so it works on old versions. It cannot separate a socket queue from a stalled process. The servers' histograms, read before and after the load, add the stages inside a region |
| Snapshots are found by listing the leader's directory | Polling the leader's metrics, only considered, would run on the event loop that is being measured. The figure is missing for separate machines |
| Servers export a steal counter | The existing ratio covers 5 s and has no unit of cores. Servers of 0.2.0 lack the counter, so `disturbed` is null for them on separate machines |
| `--servers` passes only settings that differ from the defaults | The first version passed all. It failed as soon as a setting was added, and would have given old servers the new defaults |

## Two checks that could not fail
- The checker ignored every `expired` refusal, because such an ID may later have a cancellation's record.
  That also hid `expired` for a booked shift. Now only a record without power may coexist with one.
- Fault runs without flexible requests did not read the settlement totals.

A test plants both bugs in real nodes.

## Revocations in the next frame
With replacements in the traffic, most entries revoke a few shifts. Each such entry cost the leader a second
write to every gateway. The revocations now join that gateway's next frame. The gain was not measured alone.
