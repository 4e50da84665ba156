# After a rebuild, a line held the sum of a shift and its replacement

Case `rebuild_adds_replacement_to_old_shift`, a part of KR12, shown by an independent tester (a model). On a 400 MW line, 300 MW replaced 250 MW without an acknowledgement. After a forced recovery the line held 550 MW and refused 50 MW.

- **Cause.** Only a request or a prepare paired the two shifts. The rebuild restored each one alone, in the source and in transit regions.
- **Fix.** From cluster version 5, a reported or restored replacement is paired with its base if both hold the same line and neither is paired.
- **Cost.** A transit region also looks up the base when it hears that a replacement is revoked. The time was not measured.
- **ID order.** Shifts are resent in ID order, so a replacement with an earlier ID than its base stayed unpaired. The leader now also resends such a base just before its replacement, to the regions of the base's route.
- **Chains.** That was not enough if the backup still paired the base with its own base, or with a replacement that was refused later, and that shift's ending arrived last. An accepted replacement now takes its base from such a pair, because the source accepts it only after that pair has ended. The other shift counts alone until its ending arrives. A second resend of all replacements was only considered.
- **Tests.** `tests/reservations/test_rebuilt_replacements.py`, with chains of three and four shifts in every ID order.
