# HiGHS could corrupt `--format json`

Found by an independent reviewer (a model). It prints a line to standard output in some integer programs.

- **Cause:** Native code shares the process's descriptor 1.
- **Fix:** `site run` and `fleet run` point that descriptor at standard error, and print through a duplicate.
- **Only considered:** Restoring the descriptor after each solve. The C library flushes its buffer at the exit.
- **Cost:** None measured.
- **Test:** `tests/site/test_daemon_limits.py::test_native_output_stays_out_of_the_json_result`.
