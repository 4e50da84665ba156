# `policy budget` reported epsilon 0 from the authority's directory

Case `authority_directory_reports_no_budget`, found by an independent tester (a model). With `--cluster AUTHORITY --operator oak`, the budget read 0 although oak had spent 0.20,
and an import stored private readings where they never trained.

**Cause.** Any directory with a manifest and no node directories counted as a site's, and `--operator` was ignored. All 12 commands with a store shared that, and so did a fleet's directory.

**Fix.** A directory owns a history only if it has an operator's `node.json`, or a `site.toml` and no `--operator` is given.

**Test.** `test_directory_of_no_such_owner_is_refused`. Two tests had used a directory with only a manifest, and now add a `site.toml`.

**Cost.** Readings that were imported into such a directory must be imported again, into the right one.
