# A node that was restarted for its new address stayed on the old one

Case `restarted_node_keeps_old_address`, found by an independent tester (a model). After `member apply` and the documented restart, a gateway reported ready on its old port, and sites got `no_gateway`.

**Cause.** The authority publishes to the new address, so this node missed the revision. It pulled it during its start, after it had chosen its address.

**Fix.** A node that learns of a new address in that pull executes itself again, unless its disk refused the revision. A running node with an outdated address has an `action`.
It does not restart by itself, because all replicas of a region could then restart at once.

**Test.** `test_node_that_learns_its_new_address_at_its_start_listens_there`. The cost is a second start in that case.
