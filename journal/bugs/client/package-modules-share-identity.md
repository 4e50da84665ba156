# `python -m app.monitor` freed the running load of `python -m app.loads`

Case `package_modules_share_identity`, found on real processes by an independent tester (a model). It was a regression from 2ab26893.

- **How it showed:** If `app/__init__.py` imported the client, the monitor acknowledged the other module's shift. Another operator got 100 MW on a 100 MW line while 300 MW ran.
- **Cause:** The client read `sys.argv` at import. While Python imports the parent packages, that has `-m` in place of the module. A program can also remove its arguments from it.
- **Fix:** The client reads `sys.orig_argv`.
- **Cost:** The interpreter's options, such as `-u`, now distinguish programs too.
- **Test:** `test_modules_of_a_package_that_imports_the_client_are_different_programs` and `test_arguments_that_are_removed_before_the_import_distinguish_programs` in `tests/client/test_request_log.py`.
