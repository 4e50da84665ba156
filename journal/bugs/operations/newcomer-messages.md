# Misleading messages, exit codes and sentences that a newcomer met

An independent tester (a model) followed the manual from the start, and listed 30. None had a case script. Tests are in `tests/cluster/test_messages.py` unless named.

| It showed as | Cause and fix |
| --- | --- |
| `member move` without an approved move exited with 0, and said to stop the other machine | A finished move looks the same. A replica that never moved is now an error, and otherwise the message says that no move was under way |
| `member apply` right after the last start said that the growth had not finished | It asked once. A repetition now waits 30 s for replicas that have joined (`test_growth_wait.py`) |
| `cluster start --timeout` advised `node resume`, and killed the nodes | The timeout preceded that of the action. Nodes with an action now stay up, and other timeouts say that they were stopped (`test_readiness_wait.py`) |
| `cluster status` printed an empty table for remote nodes | Now an error that names `node status` and the dashboard, as do the messages that pointed to it |
| A failed upload exited with the code for corrupt files | Now 4, also when the pipe breaks (`test_backup_archive.py`) |
| A call to a region without a leader said that the gateway "did not respond within 0.7 s" | That was the last attempt's time. A gateway returns a PING only while it has a leader, so the message now names both causes (`tests/dashboard/test_faults.py`). The first fix assumed that it always does, and changed nothing on a real cluster. Only considered: a quick error from the gateway, which would keep a client from trying another one |
| Two copies in one file got advice that needs a stored series | It now says to import one (`tests/history/test_duplicates.py`) |
| No command showed a control room's token ID | `token list --role` |
| `site run --once` exited with 0 after ignoring `jobs.toml` | It now decides, and then exits with 2 (`tests/site/test_messages.py`) |
| A site without usable prices said nothing | It logs `regions_without_price` at each change, and an import without `--region` says so (the same file) |
| The OCPP example gave `bus%203` nothing, and refused transactions | It decodes the name, and answers those calls (`tests/site/test_api.py`) |
| Messages named the wrong thing: shifts for an aggregator, interval numbers, no option, reserved power for a price, an unknown operator, unreached nodes, privacy IDs without training | Each text was corrected |

The manual was corrected on wheels, the registration of NEM12 meters, repeated acknowledgements, prices with equal headers, loopback ports, the replacement of an operator's node,
the bookings of `--once`, the fields of `GET /v1/jobs` and the command line of 0.4.0.

A rolling restart of 11 operators aborted a round. That follows from the rule that an operator skips the round in which it starts, and was not rerun. The help of `cluster restart` promised otherwise, and now says so.

**Cost.** Four exit codes changed. The changelog lists them.
