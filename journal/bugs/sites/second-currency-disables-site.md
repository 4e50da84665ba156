# Prices in a second currency stopped the daemon

`second_currency_disables_site`, found by an independent tester (a model), and reproduced from its name. It did not start, and a running one lost all prices.

- **Cause.** One check refused the whole history.
- **Fix.** The site uses the currency of its home price, and one series for each region. It logs the others.
- **Cost and limits.** None.
- **Test.** `tests/site/test_daemon_faults.py::test_second_currency_leaves_the_home_prices_in_use`
