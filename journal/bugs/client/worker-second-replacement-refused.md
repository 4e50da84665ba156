# A worker's second replacement was refused

`worker_second_replacement_refused`, found by an independent tester (a model). It got `replacement_pending`. It was never released.

- **Cause.** A process that replaced another one's shift left the acknowledgement to that one, and its next replacement did not wait for it.
- **Fix.** It also acknowledges, once the requester's callback has returned, and its next replacement waits for that.
- **Cost and limits.** That replacement, a listing and `close()` wait for the other process's callback, up to the client's timeout.
- **Test.** `tests/client/test_blocking_client.py::test_second_replacement_follows_the_acknowledgement_of_another_process`
