# A stored copy of forwarded readings got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

An independent tester (a model) found three regressions of the unreleased fix for [KT11](refusal-shows-another-meter.md), which stored a forwarded copy as unconfirmed.

| Case | Cause |
| --- | --- |
| `late_upload_grants_second_budget` | A late upload under a meter's old number gave it days in common with its new number, which became confirmed: 8 rounds on a budget of 5 |
| `removed_copy_trains_again` | `data remove` deleted the record of the copy but kept its fingerprints, so the same upload was no new copy |
| `downgrade_confirms_copy` | Release 0.3.0 confirms every name with a ledger entry |

- **Fix.** Copies are refused again. No rule about confirmation in this release could bind 0.3.0 after a downgrade.
- **Cost.** KT11 is open again.
- **Tests.** `tests/learning/test_forwarded_copies.py`, `tests/site/test_readings.py::test_operator_refuses_a_copy_and_stores_the_other_sites`
