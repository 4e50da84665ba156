# During a backlog, line reports made other sites' listings fail

`line_reports_starve_site_listings`, found by an independent tester (a model). With 350,000 open revocations and 200 sites that read the line report, 3% of their operator's listings failed.

- **Cause.** Since [an earlier fix](line-show-names-stale-sites.md), every line report waited for a scan of the sealed revocations, and held one of the 8 calls that an operator's sites share on a gateway.
- **Fix.** Only control and operator tokens can see sites, so the gateway requests the scan only for them (`ListLines.include_sites`). The dashboard skips it too.
- **Limits.** Every caller still waits through a gateway of 0.3.0, and while a clock step has recycled a curtailment's intervals, because the scan then determines whether that change is pending.
- **Tests.** `tests/reservations/simulation/test_revocation_backlog.py::test_line_report_without_sites_awaits_no_scan` and `tests/gateway/test_call_limits.py::test_line_report_requests_sites_only_for_roles_that_see_them`
