# A grown region was recovered as a group of three

Case `grown_region_recovers_as_three`, found by an independent tester (a model).

- **How it showed.** A region that had grown to five was recovered from an empty log. Two of its five replicas then accepted shifts.
- **Cause.** Only the founder took the member count from the manifest. Another empty log counted three, and won "unanimously" with the founder's vote.
- **Fix.** An election that relies on the founder's vote needs a candidate that counts the manifest's members. The founder's first entry records that count.
- **Not built.** Letting every empty log count the manifest's members would also make voters of a growth's learners, and would miss a follower that has the founder's older log.
- **Cost.** The recovery waits for all five replicas, as it does in a region that always had five.
- **Test.** `tests/raft/test_growth.py::test_recovery_from_an_empty_log_waits_for_all_five_members`.
