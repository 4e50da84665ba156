# With quarter-hour prices, `sink export` never completed

Case `control/sink_export_fails_with_prices`, found on real processes by an independent tester (a model). Its attempts caused 44 elections.

- **Cause:** A page had a total for each site and price, a million in all, which the event loop added up and encoded.
- **Fix:** The query integrates the price over each shift. A page has [at most two totals](../../call-costs.md) for each sink, site and day, and a step at most 32,768 of those keys. The loop adds up only a few thousand totals.
- **Wrong guess:** That one total would do. It has a price and no amount, so clients of 0.5.0 would have billed a rounded mean. The first test asked for that, and now asks for two and the exact amount.
- **Still open:** The export reads every shift of its period.
- **Test:** `tests/reservations/test_export_costs.py`, also against a sum over intervals with amounts beyond 64 bits.
