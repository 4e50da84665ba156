# An expired certificate hid the other actions in /status

A lead of an independent tester (a model). Fixed, at no cost.

- **Cause.** The expired certificate and incompatible peers each overwrote `action`.
- **Fix.** `action` joins them with the role's action, the certificate's first.
- **Test.** `tests/cluster/test_environment.py::test_status_has_an_action_for_an_expired_certificate`
