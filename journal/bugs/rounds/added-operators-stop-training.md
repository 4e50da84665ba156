# Added operators that did not run stopped training

`added_operators_stop_training`, found by an independent tester (a model), whose script is lost. Rounds aborted after operators were added to the manifest and not started.

- **Cause.** The restart rule needs attestations from all but 4 members, and evaluated that against the current manifest in every round. So additions revoked the permission of running operators.
- **Fix.** A process keeps its permission. The rule concerns what an earlier process signed, in which later members had no part.
- **Limit.** An operator that starts while more than 4 members are down still waits for them, as docs/security.md says.
- **Test.** `tests/rounds/test_restart_rule.py::test_added_operators_do_not_revoke_a_confirmed_restart`
