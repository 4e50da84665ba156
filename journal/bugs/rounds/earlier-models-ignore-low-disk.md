# An operator's earlier models grew on a disk that was low

Suspected from reading, and reproduced by a developer (a model) on the operator's model store. It kept adding up to ten [earlier models](recovery-drops-published-models.md) below `min_free_disk_mib`,
on the disk that its signing record and its ledger need.

**Cause.** The store did not know the node's disk state.

**Fix.** Below the limit, the store overwrites its older file instead of moving it, and deletes one earlier model with each save. The latest two stay.
Checkpoints are still written: there is at most one a day, and votes to undo a damaged model have no other source.

**Test.** `test_earlier_models_are_released_while_the_disk_is_low`.

**Cost.** If every operator is low on disk, a forced recovery of the aggregators restores only the latest two models.
