# After a rebuild, a line held the sum of a shift and its replacement

Case `rebuild_adds_replacement_to_old_shift`, a part of KR12, shown by an independent tester (a model). On a 400 MW line, 300 MW replaced 250 MW without an acknowledgement. After a forced recovery the line held 550 MW and refused 50 MW.

- **Cause.** Only a request or a prepare paired the two shifts. The rebuild restored each one alone, in the source and in transit regions.
- **Fix.** From cluster version 5, a reported or restored replacement is paired with its base if both hold the same line and neither is paired.
- **Cost.** A transit region also looks up the base when it hears that a replacement is revoked. The time was not measured.
- **Open.** Shifts are resent in ID order. If the replacement's ID precedes its base's, the line can still hold the sum until the acknowledgement. That refuses shifts but overloads no line. Resending the base first should fix it; there was no time to try.
- **Tests.** `tests/reservations/test_rebuilt_replacements.py`. The open case is an expected failure of `test_rebuild_pairs_a_replacement_whose_id_precedes_its_base`.
