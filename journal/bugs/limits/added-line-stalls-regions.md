# Adding a line beside long schedules stopped every region

`added_line_stalls_regions`, found by an independent tester (a model). With a year of quarter hours on three lines, about 100 decisions were late, and both regions had elections.

- **Cause.** A new counter made its owner send all settings again. Each peer merged them with one write for each step. Every revision also derived all cells of all counters and sinks.
- **Fix.** From cluster version 7, the owner sends and derives only the new counters. Steps are merged in blocks of 256, and a block that is known, or overlaps nothing, needs no single writes.
  The ledger grows in reserved address space. The case now has no late decision and no election.
- **A trap.** A rebuilding region must not record the manifest's initial limit before its peers have reported theirs, since both have the same version. It still sends everything afterwards.
- **Still open.** A new stream, as in a recovery or for a new region, gets all settings in one entry. Parts would need a replicated cursor, and a rule for a recovery that finds half a copy.
- **Cost.** 140 MB of address space in each replica, and 512 MB more with site shares. Only written pages take memory.
- **Tests.** `tests/reservations/test_step_costs.py` and `tests/reservations/simulation/test_step_costs.py`
