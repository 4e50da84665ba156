# 18 operators got no key through uplinks of 25 Mbit/s

Case `slow_link_prevents_key_generation`, found by an independent tester (a model). Four attempts in a row failed in the commitment phase, each with 15 to 17 honest culprits.

**Cause.** The seeds of 18 holders are 119 MB, all sent by the leader. That takes 38 s on such a link, and every attempt had the same timeout of 30 s for a phase.

**Fix.** At most four holders deviate. If more are silent at the timeout, it doubles for the next attempt, up to 240 s. A certificate resets it. No message changes.

Only considered: a timeout from the number of holders needs an assumed bandwidth, and makes every silent holder cost that long. A committee after a failure would let the relay choose the key's grid.

**Test.** `test_key_is_generated_although_each_delivery_outlasts_the_first_timeout`. In one run of the case, the second attempt gave all 18 a share, and a model followed three minutes after the start.

**Cost and limits.** On such a link, each rotation first loses one attempt, whose log line still lists the late holders. After five holders stop within one attempt, a silent holder costs 60 s in the next.
One reply must still arrive within a call's 120 s, which by calculation needs 8 Mbit/s with 18 holders.
