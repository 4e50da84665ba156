# An aggregator's backup had no complete model

Case `aggregator_backup_lacks_models`, found by an independent tester (a model). The manual asks for a backup of one of the five aggregators. After the loss of all five disks and a restore,
the rounds read as published, but 3 of 3 models lacked chunks. A forced recovery from one surviving disk had the same effect.

**Cause.** Each chunk was stored on three of the five, in rotation, so one disk had 60% of each model.

**Fix.** A publication still waits for three copies. Afterwards every aggregator fetches every chunk, which deletes the rotation from the repair.
Considered only: a backup that fetches the missing chunks. It would need credentials and running peers, and would not help a forced recovery.

**Test.** `test_each_aggregator_stores_whole_models_for_its_backup`. The test of every disk's loss now ends with five copies instead of three.

**Cost,** by calculation: the models take 5/3 of the disk space, and each aggregator fetches 40% of a model after each publication. A backup in those seconds lacks the newest model, which the operators have.
