# With many revoked tokens, each `token revoke` stalled all regions

`long_revocation_list_stalls_regions`, found by an independent tester (a model). With 28,000 entries, a replica stood still for 110 to 500 ms in each command, and there were ten elections.

- **Cause.** The whole list was published, pulled, decoded, verified and indexed for each new entry, mostly on the event loop. Every callback of a new manifest ran too.
- **Fix.** A pull has the digests of 16 buckets for each operator, and only differing buckets travel. The file has a line for each operator, whose decoded form and index are cached.
  Only the operators with received entries are verified. A thread reloads the file, and only the token checks are called back.
- **Result.** The case's stalls are 12 to 23 ms, against up to 20 in its control. It had one election and one late request in 897, with most nodes on two shared cores.
  With 63,680 entries and no signature checks, a new one took 170 to 220 ms of a process's CPU time, but at most 0.8 ms of one loop iteration.
- **Options only considered.** An appended file makes a change cheaper still, but release 0.5.0 could not read it. A digest for each operator alone would send 2,000 entries.
- **Cost.** A pull has up to 10 kB of digests, and a publication needs one more call. A node of release 0.5.0, or one without any entry, still gets the whole list in one step.
  A file that 0.5.0 wrote is decoded at once, until its next new entry.
- **Test.** `tests/identity/test_revocation_exchange.py`
