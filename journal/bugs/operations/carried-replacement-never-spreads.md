# A key replacement never spread from the new node

`carried_replacement_never_spreads`, found by an independent tester (a model). The node stayed unready, and its peers kept the old key.

- **Cause.** Gossip only pulled, and the manifest port refused a key that the old revision does not list.
- **Fix.** That port accepts every certificate of the authority that is not revoked, as documented. A node sends its manifest to a peer that reports a lower revision, and a replacement asks every peer.
- **Cost and limits.** The reply to a pull has a field that 0.3.0 ignores. A node of 0.3.0 gets the revision from an upgraded peer.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_replacement_spreads_from_the_new_node`
