# A recovered round log was behind the operators

Case: `training/forced_recovery_needs_operator_restart`. Found by an independent tester (a model).

**Symptom.** After a forced recovery from a disk without the latest model, rounds aborted until the operators
restarted.

**Cause.** An operator never goes back to an older model, and the log refuses contributions on any parent but
its own latest.

**Fix.** From cluster version 5, operators report the certificate, and the leader commits it as
`RestoreModel`. A round that the log saw decrypted may have been certified and then aborted, so it needs 5
reports. For any other round, the certificate proves that the log lost entries.

**Only considered.** Letting operators go back would lose a published model, and let aggregators roll back
running operators.

**Cost.** A new call and a new log command. Until activation, operators still need the restart. Of the rounds
that the log lost, only the latest published one gets its record back, with the time of the restoration.

**Test.**
`tests/rounds/simulation/test_model_recovery.py::test_operators_supply_the_model_that_a_forced_recovery_lost`.
