# Cancelled energy wrapped around

`storage/cancelled_energy_overflows`, found by an independent tester (a model). After 15,400 cancellations of 2,000,000 MW for one interval, `cancelled_mwh` was negative.

- **Cause.** An interval's cancelled or replaced energy is a 64-bit sum of kW ms, which no line limit bounds.
- **Fix.** That sum is still exact modulo 2^64. A further total estimates it from each power without its low 12 bits, and a summary derives the number of overflows from the difference. Estimates add up like other totals, so sealing, merging, repair and rebuilding are unchanged. Release 0.3.0 takes them for an unknown reason without energy, so they need no activation.
- **Rejected.** An unsigned sum only doubles the range. A wider column changes the sealed files and the stream messages.
- **Cost and limits.** Cancelled or replaced shifts of 4,096 kW or more can double the number of totals. The range is 4,096 times as large: 58 million cancellations of the largest power, for one operator, route and interval. Totals that 0.3.0 has sealed have no estimate.
- **Test.** `tests/reservations/test_large_totals.py::test_sum_beyond_64_bits_is_exact`
