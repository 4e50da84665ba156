# The repair of a corrupt page dropped `timeout` refusals

Case `page_repair_drops_timeout_refusals`, found by an independent tester (a model), who flipped one bit in a leader's newest file of acceptances.
After the repair, 19 of 19 refused IDs read `not_found` there, and 10 repetitions were accepted. The replicas diverged, and the next leader halted the region as rolled back.

**Cause.** Since cluster version 6, a refusal that a recovery may need is stored with the acceptances, for their retention. The repair still inferred
the statuses to fetch from the file's category, and asked its peer for everything but refusals.

**Fix.** It also fetches every status that the lost page's zone map has. No format changes.

**Test.** `test_repair_restores_the_refusals_that_are_stored_with_acceptances` compares all rows before and after, for a lost page and a lost footer.
The earlier tests had only `capacity` refusals, which are in files of their own.

**Cost.** The repair of such a page also copies the ordinary refusals of its range.
