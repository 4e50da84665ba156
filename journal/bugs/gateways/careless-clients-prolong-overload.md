# Overload outlasted a burst if all clients ignored their pauses

Found by a review of the journal and documents (a model). Clients before 0.3.0 repeat each rejection for 5 s.

- **The cause that was recorded first** was that a rejection costs as much as a decision, so that only refusing such clients could help. The test agreed, but it could not have passed:
  it charged each request a whole read, in the order of sending, whatever the gateway did. Really one read takes all of a connection's frames.
- **Cause.** With that corrected, the gateway still accepted nothing for 7 s. It stops rejecting for its own socket delay once 30% of the reads are from careless connections, but it recognised those
  only by a read *within* their pause. Once the socket delay exceeded the longest pause of 0.5 s, no read was. The careless share stayed at 0 to 25%, the limit fell to 0, and the repeats kept the delay high.
- **Fix.** The gateway remembers one request of each connection that it rejected with a pause of over 50 ms. The protocol gives such a request up, so its return marks the connection, for 5 s.
  That evidence does not depend on time. Persistent and uncertain requests of current clients return too, which is why it lasts 5 s and not 60.
- **Simulated.** The share of timely acceptances from 1 to 3 s after a fourfold burst:

  | Sites; a further frame's share of a read's cost | Before | After |
  | --- | --- | --- |
  | 200; 12% | 100% | Not run |
  | 200; 20% | 0.9% | 100% |
  | 1,000; 12% | 0% | 100% |
  | 200; 40% | Not run | 5% |
  | 200; 60% | Not run | 2% |

  So the result depends on that share, which was not measured. Clients that obey their pauses get 100% up to a share of 60%, and 0% at 100%.
  They get 90% in the first model, which therefore stays as a test of its own.

- **If the region is the bottleneck,** the repeats also competed with new requests until their timeouts, and filled the window with a queue. Now, while 30% of the reads are careless,
  a careless connection's frame whose tag is not above its last rejected one is admitted only while the queue is short. In `tests/gateway/test_saturated_region.py`, a region decides
  1,500 frames a second, and gets 750, then 3,000 for three seconds. The timely decisions of each second from the burst's start were:

  | Clients | Burst | After it |
  | --- | --- | --- |
  | Current | 1,375, 1,488, 1,555 | 730, 750, 750 |
  | Old, before | 1,268, 802, 656 | 202, 258, 308 |
  | Old, after | 1,557, 1,385, 1,395 | 747, 750, 750 |

  The time in a request's ID (considered) would depend on the sites' clocks. The price is that an old client's repeat of an `unknown` request also waits for the overload's end.
- **Test.** `tests/gateway/test_burst_recovery.py::test_most_decisions_are_timely_a_second_after_a_burst_of_old_clients`, the second row.
