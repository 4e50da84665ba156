# Aggregator clocks that were ahead stopped training

KT22, found by a review of the journal and documents (a model). The aggregators restarted a day ahead, and then with right clocks. No model followed.

- **Cause.** They opened a round of the next day, and neither round numbers nor log time went back. The restarted group also refused any clock behind its last entry.
- **Fix.** The group takes a time on which a majority's clocks agree. From cluster version 5, deadlines use that clock, and an entry carries it while log time is ahead. The leader deletes future rounds that have no manifest, and restarts a deadline that began in the future. Operators wait for their own clocks, so they signed nothing for those rounds; their signing records would refuse a second choice anyway.
- **Only considered.** Opening a round only when ten operators' clocks have reached it leaves log time, and so every deadline, stopped.
- **Cost and limits.** A slow majority deletes the records of rounds that aborted since the last seal, and its correction takes 60 s to adopt. A sealed round is never deleted, so training still waits if ten operators were ahead too: sites must not see versions go back.
- **Test.** `tests/rounds/simulation/test_clock_correction.py`
- **If all clocks were ahead,** a model of that later round is certified. That was given up here, and [fixed later](../../round-offset.md).
