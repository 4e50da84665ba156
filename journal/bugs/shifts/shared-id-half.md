# One site's cancellations blocked a stream

`storage/shared_id_half_blocks_stream`, found by an independent tester (a model). Other operators were refused for 37 to 55 s.

- **Cause.** Deferred messages were ordered by the low half of the ID, which the site's IDs shared.
- **Fix.** They are ordered by the whole ID and the site.
- **Cost and limits.** Not measured.
- **Test.** `tests/reservations/test_deferred_order.py`
