# A new import interface counted a replaced shift and its replacement as their sum

Case `new_interface_counts_replacement_twice`, found by an independent tester (a model). 300 MW, replaced by 280 MW and not yet acknowledged, counted as 580 MW, so a shift that fitted was refused.

- **Cause.** A region pairs two shifts only if they share one of its counters. The destination had none when the replacement arrived.
- **Fix.** The count finds such replacements, and the leader commits `PAIR_SHIFTS` for them before the counter opens (cluster version 7). That runs the pairing of a recovery.
- **Only considered.** Subtracting the overlap without pairing the rows: the acknowledgement would then free all 300 MW, and leave the running 280 MW uncounted.
  Pairing in every region from the start: each replacement would make its destination read an old row.
- **Cost.** A small store with such a replacement closes a new import interface for a few commits.
- **Test.** `test_new_import_interface_counts_a_replaced_shift_and_its_replacement_once`
