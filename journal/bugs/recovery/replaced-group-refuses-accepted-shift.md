# A replaced group refused an ID that its successor had accepted

Case `replaced_group_refuses_accepted_shift`, found by an independent tester (a model).

- **How it showed.** North was cut off and its standby promoted. The standby's gateway answered `accepted` for an ID, and an old gateway `refused`.
- **Cause.** A group cannot tell its replacement from a partition, and refused from its own state. Its `not_found`, `expired` and `invalid` were as final, and as wrong.
- **Fix.** From cluster version 7, those answers need a lease from another region, and the new group waits until the old lease has ended. An isolated region answers `rejected` with `region_unreachable`.
  [The decision](../../final-answers.md) has the options, costs and limits. It does not cover [two replaced groups](replaced-groups-grant-each-other-leases.md).
- **Test.** `request_at_replaced_group` and `look_up_at_replaced_group` in `tests/reservations/simulation/region_loss/scripts.py`, and `tests/reservations/simulation/test_leases.py`.
