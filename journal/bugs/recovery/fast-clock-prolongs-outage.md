# Refusals of IDs from a fast clock prolonged an outage

Case `fast_clock_prolongs_outage`, found by an independent tester (a model) in [the protection of such refusals](refusal-of-future-id-is-lost.md).
After 1.5 million `region_unreachable` refusals of IDs that were 0.5 s ahead, every site's shifts to the returned region were refused for another 30 s, instead of 0.2 s.

- **Cause.** Each refusal went to every region of its route, and so into the outbox of the one that was down. Nothing bounded that backlog, and a region is unreachable until it has drained.
- **Fix.** The refusal omits unreachable regions if a reachable one or a witness can store it. Their positions are marked as unsent, so that an acknowledgement of earlier messages protects nothing.
- **Failed attempt.** At first an omitted region never got the refusal. If the only witness had just stopped, the ID stayed `unknown` and its site's listings failed until that returned
  (`unsent_refusal_stays_unknown`, from another tester). The command that replaces a witness now also sends it to the omitted regions that respond.
- **Cost.** None.
- **Test.** `test_refusal_of_an_id_that_is_ahead_adds_nothing_to_a_silent_regions_backlog`

A tester also found that a frame took 1,024 such refusals, although each books and frees its whole window in a participant (`future_refusals_stall_destination`: steps of 0.4 s in a rebuild with 40 interfaces).
They now cost as much as other outcomes. `test_refusal_costs_its_receiver_as_much_as_a_release` shows that.
