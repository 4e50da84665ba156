# A site named `Charger 1002` was registered as an NMI

Case `site_name_is_taken_for_nmi`, found by an independent tester (a model). One in ten such names was registered without `--register`. As an `--id`,
the other nine were refused for their check digit.

**Cause.** The parser removed spaces and converted to upper case, and any ten letters and digits with a check digit are an NMI.

**Fix.** Text with a space or in mixed case is no NMI unless it has the prefix. The tester proposed only that, but `CHARGER1002` would still have been registered by a guess.
So a name with letters never registers itself as an NMI. Once somebody registers it, it still gets the canonical ID, because a NEM12 file of the same meter must find the same budget.

**The first fix had a bug,** which a second tester (a model) found as `spaced_nmi_gets_second_budget`: `NCCC519495 5` became a name, so that meter could get a second budget under its NMI.
A space before the checksum is now accepted. Any other name that spells a registered NMI counts as a similar ID and needs `--new`, which also covers the IDs that 0.5.0 derived from names.

**Tests.** `test_name_that_spells_a_registered_nmi_gets_no_second_budget`, `test_name_with_the_form_of_an_nmi_is_its_own_id` and `test_name_with_the_form_of_an_nmi_needs_a_registration`.

**Cost.** A table that names meters by 11-character NMIs needs `--register`, as one with the usual 10 characters already did. Stored registrations are unchanged.
