# A renewal during an export doubled its rows and totals

Case `renewal_doubles_export`, found by an independent tester (a model). `member renew` ran while `shift export` waited for a gateway. It was never released.

- **Cause.** The export plans again after its scans, to find new regions, and compared scans by their token. A renewed token, or that of a line's new owner, looked like a new scan.
- **Fix.** A scan is identified by its region, direction, query and operator.
- **Cost and limits.** None.
- **Test.** `tests/cluster/test_departed_export.py::test_renewal_during_an_export_repeats_no_scan`
