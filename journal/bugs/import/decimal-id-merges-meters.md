# A dotted or date-like ID in a title merged two meters

Found by an independent tester (a model) as `decimal_id_merges_meters`, a regression of [the previous change to the masks](total-word-masks-meter-id.md).
`Stromverbrauch 1.01` and `Stromverbrauch 2.04` became one series without an error, as did `Meter: 12-03-2001` and `Meter: 12-04-2001`.

- **Cause.** A decimal after a quantity word was a total even without a separator or unit. A full date after a word such as `meter` was never an ID.
- **Fix.** A decimal without a unit needs `:`, `;` or `=` after its label, or a word such as `Total` at the start of its cell. A date directly after `meter` is an ID,
  unless that word ends a longer phrase and a dash, comma or cell boundary follows. An integer with a unit needs a total's label, so `Filiale;4711 kWh` and `Filiale;4712 kWh` differ.
- **Cost.** `Consumption 999.5`, `Site;2026-06-01` and a cell `512 kWh` without a known label ask for `--name` when they change.
- **Still masked.** An ID that has exactly the form of a total, such as `Verbrauch: 1.01` or `Filiale;47.11 kWh`. A later change keeps the number in `Verbrauch;1.01`, where nothing says that it is an amount.
  So a total in that form, without a unit or a thousands separator, asks for `--name`.
  Its first version missed labels of two words (`two_word_label_merges_meters`), and took `06.2026` for an ID (`month_title_refuses_next_export`).
  The second missed labels with a digit (`numbered_label_merges_meters`), and a unit that text follows (`qualified_unit_refuses_next_export`).
- **Test.** `tests/history/test_unexplained_tables.py::test_title_of_another_meter_needs_a_name`
