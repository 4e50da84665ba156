# The dashboard did not name aggregators and operators that are low on disk

Dashboard finding 3, found by an independent tester (a model) in a browser. They showed as "up", and each round listed the 12 healthy operators as missing.

- **Cause.** Only replicas reported their disks to a token holder.
- **Fix.** The reply to a manifest pull carries `has_free_disk`. A gateway collects it for `GET /v1/disks`, which the dashboard reads. A round without any contribution says so and names no operator.
- **Only considered.** The admin port has the value, but listens on each node's loopback address.
- **Cost.** While a dashboard is open, one gateway makes a TLS handshake with each aggregator and operator every 5 s. Its effect on latency was not measured. Release 0.3.0 ignores and omits the field, so it needs no activation, and such a node is never shown as low on disk.
- **Test.** `tests/dashboard/test_disks.py`, and `tests/dashboard/test_captions.py::test_round_without_any_contribution_blames_no_operator`
