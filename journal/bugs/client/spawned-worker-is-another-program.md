# The spawned workers of `python -m package` counted as another program

Case `spawned_worker_is_another_program`, found on real processes by an independent tester (a model). The main process never acknowledged a shift that its worker had booked.

- **Cause:** `multiprocessing` does not import `package.__main__` in the child, which therefore had the name `__main__.py`.
- **Fix:** The child derives the module's name from `sys.argv[0]` and `sys.path`. The parent directory's name alone was only considered: it merges `a.cli` and `b.cli`.
- **Cost:** None.
- **Test:** `test_spawned_worker_of_a_package_has_its_program_name` in `tests/client/test_request_log.py`.
