# `line show` named the sites of the previous call

`line_show_names_stale_sites`, found by an independent tester (a model). With over 8,192 open revocations, it omitted a site, and later named two that had acknowledged.

- **Cause.** A call started a scan of the sealed revocations, but responded from the previous one.
- **Fix.** A call waits for a scan that starts after it. Concurrent calls share one.
- **Cost.** Only while a line is curtailed and open shifts are sealed: a line report, which a site's clock check uses too, takes up to two scans, and is unavailable while such a file awaits its repair. Constant calls keep one thread busy instead of a tenth.
- **Test.** `tests/reservations/simulation/test_revocation_backlog.py::test_line_report_names_the_current_sites_of_sealed_revocations`
