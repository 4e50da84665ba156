# A subprocess that set its parent's `authkey` freed the parent's running load

Case `shared_authkey_merges_programs`, found on real processes by an independent tester (a model). It was a regression from 495f5ac6.

- **How it showed:** `loads.py` started `monitor.py`, and both set one `multiprocessing` key. The monitor acknowledged, and another operator got 100 MW on a 100 MW line while 300 MW ran.
- **Cause:** Any process took its identity from the variable that its `authkey` names. Only workers were assumed to have their parent's key.
- **Fix:** Only a process that `multiprocessing` has started reads the variable. It refuses a value that is in the initial environment of an ancestor that is not a worker, since that one only passed it on.
- **Wrong guess:** The first condition seemed enough. It misses a subprocess that imports the client only in its own workers.
- **Cost:** A spawned worker reads `/proc` for each client that it creates. If an ancestor's entry there is unreadable, the key alone decides.
- **Test:** `test_subprocess_with_the_same_authkey_is_another_program` in `tests/client/test_request_log.py`.
