# The spawned workers of `python -m package` counted as another program

Cases `spawned_worker_is_another_program` and `spawned_worker_is_another_program_again`, found on real processes by independent testers (models). The main process never acknowledged a shift that its worker had booked.

- **Cause:** The worker computed its program's identity again, from other inputs. `multiprocessing` does not import `package.__main__` in the child, and passes on the parent's later directory, variables and `sys.argv`.
- **Fix:** The worker inherits its parent's result in an environment variable. The variable's name has a digest of the `authkey` of `multiprocessing`, which no other subprocess has. A worker whose parent has not imported the client uses that parent's `sys.argv`.
- **Failed attempts:** Deriving the module's name from `sys.argv[0]` and `sys.path`, and then comparing `sys.argv` and the variables at import. The process's private `_config` was only considered: a worker gets it after it has imported the main module.
- **Cost:** Importing the client sets one environment variable.
- **Test:** `test_spawned_worker_of_a_package_has_its_program_name`, the two tests after it, and `test_subprocess_is_another_program` in `tests/client/test_request_log.py`.
