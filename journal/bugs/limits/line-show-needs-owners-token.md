# `line show` and `line schedule` demanded a competitor's token

Case `line_show_needs_owners_token`, found by an independent tester (a model) on an operator's own machine. Both commands exited with 5, although every role may read a line's totals.

**Cause.** They tried only the tokens of each direction's owner, which only a local cluster's directory has.

**Fix.** Without the owner's token they use any stored one. **Test:** `test_line_is_read_without_its_owners_token`. No cost.
