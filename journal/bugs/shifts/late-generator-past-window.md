# A late load generator got `past_window`, which the checker took for a wrong status

One benchmark run at 250,000 requests a second had [1,092 `answer_status` violations](../../measurements-0.5.0.md#single-requests), whose statuses were not kept. A developer (a model) found it.

- **Cause:** The workload. A shift could start in the run's interval 0, which may begin just after the run does, and then ends in its 301st second. A request that was scheduled before then and sent after then
  was rightly rejected as `invalid` with `past_window`. That needs a run which starts within a minute before an interval, lasts over 300 s, and has a generator that is behind by less than the 60 s in which an ID expires.
- **Reproduction:** 2,000 requests a second from 5 s before an interval, with the generator stopped from second 280 to 312: 125 violations, all `rejected/invalid/past_window`, and no other. After the fix, the same run had none.
  **That the original 1,092 were the same is inferred,** since neither their statuses nor that run's start time are known. It lasted 340 s and had late generators, and one start in five meets the condition.
- **Wrong guess:** An earlier trial stopped a generator for 400 s, saw only `expired`, and so dismissed this cause. An expired ID is refused before its window is looked at.
- **Fix:** A schedule's earliest start is an interval that outlasts the request's ID. The checker is unchanged, and so are the schedules of runs under 239 s.
- **Cost:** None.
- **Test:** `test_late_request_expires_before_its_start_is_past` in `tests/bench/test_shift_workloads.py`.
