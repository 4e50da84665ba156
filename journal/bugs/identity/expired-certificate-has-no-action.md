# An expired certificate had no `action` in `/status`

A lead of an independent tester (a model). The node was not ready and needed an administrator.

- **Cause.** `/status` only set `is_certificate_expired`.
- **Fix.** Its `action` names the renewal. It replaces any other action, since no peer accepts the node until then.
- **Cost.** None.
- **Test.** `tests/cluster/test_environment.py::test_status_has_an_action_for_an_expired_certificate`
