# The export omitted an operator that had left

Case `export_omits_departed_operator`, found by an independent tester (a model). After `active = false`, the export and summary of a cluster directory lacked that operator's shifts, and exited with 0.

- **Cause.** The export scans with each operator's token, and silently skipped the tokens that no longer work.
- **Fix.** A departed operator's shifts are read on their first line, with its owner's token. If the directory lacks one, the export exits with 5.
- **Cost.** One more scan for each direction and departed operator. A refusal may have no line, so `--include-refused` exits with 5 in such a directory unless `--operator` or a token is given.
- **Test.** `tests/cluster/test_departed_export.py`
