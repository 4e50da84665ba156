# A region stops if its leader fails while a wiped replica refills

KR28, found by a review of the journal and documents (a model). It is open, and no fix was built. Decisions once took 11 s after these two faults. The test shows that this order stops a group, but not that it caused that run's delay.

- **Cause.** A wiped replica does not vote until it has the log. One of three replicas is then no majority.
- **What a fix needs.** Five replicas. If the wiped one voted, a follower that lacks an entry which only the leader and the wiped disk had could be elected, and lose it.
- **Until then.** The region decides nothing until the leader returns, and answers nothing wrongly.
- **Test.** `tests/raft/test_open_bugs.py::test_group_elects_a_leader_while_a_wiped_member_downloads`, an expected failure.
