# A request that was deferred for a lease ended as `unknown`

Case `deferred_request_ends_unknown`, found by an independent tester (a model). It was a regression of [the lease](../../final-answers.md), and is in no release.

- **How it showed.** With `prepare_timeout_ms = 1500`, 26 of 101 requests to an isolated region ended as `unknown` after the client's whole timeout, although none was stored.
  With the defaults, it took an election in that region. The rejection's `detail` also advised a new ID, even for a lookup, which could book a shift twice.
- **Cause.** A leader without a lease asks for a repetition while a peer still counts as reachable. The gateway took every repetition for a further copy that may have
  taken effect, and so withheld the rejection that followed. The text was that of the refusal with the same reason.
- **Fix.** A `pending` response without a route has stored nothing, so its repetition is no further copy. The rejection has its own text, which advises the same ID.
  A request that was also sent to another leader still ends as `unknown`, since that copy may be stored.
- **Test.** `test_repeat_is_rejected_only_if_no_copy_was_stored` in `tests/gateway/test_repeats.py`, and `test_only_a_refusal_by_an_unreachable_region_advises_a_new_id`.
- **Cost.** One byte of a gateway's slot, which was padding.
