# A ZIP archive with Deflate64 ended in a traceback

Seen by an independent tester (a model). `line load` printed a `NotImplementedError`.

- **Cause.** Python's `zipfile` raises it for a method that it lacks.
- **Fix.** The archive's methods are checked first, also for imports of history.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_archive_with_an_unsupported_compression_is_an_error`
