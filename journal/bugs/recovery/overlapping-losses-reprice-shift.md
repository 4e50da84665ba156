# After overlapping losses a shift cost 50 times its listed price

Case `overlapping_losses_reprice_shift`, found by an independent tester (a model).

- **How it showed.** Only the source had a sink's offer, because the transit region was cut off from the destination. Source and destination lost their disks, and the transit region restored the shift. The next offer set its price.
- **Cause.** A row has no price, and the acceptance reached a region that the offer had not.
- **Fix.** From cluster version 7, a region forwards each offer that is new to it to every third region. The offer precedes the destination's vote, and so the forwarded one precedes the source's decision in each stream.
  A region that can restore an acceptance therefore restores its price too.
- **Not built.** Failing the settlement of such a shift (the initial plan) would fail that period for good. It also cannot detect the loss of a lower price that had replaced a known one.
  Voting no until every transit region has the offer would refuse shifts after each change of price.
- **Cost.** With R regions, an offer takes R − 1 messages from its owner and (R − 1)(R − 2) more. A forwarded one has no audit record and no past steps.
- **Limit.** An offer that was made before the activation is not forwarded. A transit region that has been cut off from its owner ever since still lacks it.
- **Test.** `tests/reservations/test_sinks.py::test_price_survives_with_a_shift_whose_transit_region_never_heard_its_destination`.
