# The dashboard's line report waited for a scan

Case `dashboard_report_still_scans`, found on real processes by an independent tester (a model). It took up to 0.7 s beside 350,000 revocations.

- **Cause.** The gateway replaced the caller's `include_sites` by the role's permission.
- **Fix.** A scan needs both.
- **Cost and limits.** None.
- **Test.** `test_line_report_requests_sites_only_for_roles_that_see_them`
