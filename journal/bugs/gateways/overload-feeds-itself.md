# An overload raised its own target latency, and its repeats outlasted it

A developer (a model) found these in simulated time, while tracing a benchmark's collapse. [Sustained overload](../../sustained-overload.md#the-collapse-after-100-seconds) has the measurements and the failed attempts.
**They were not that collapse's trigger, and they are open: the fixes below were undone,** and are in `experiments/repeat_share.patch` with their tests.
In the only valid pair of real runs they decided 40,000 a second in time instead of 50,000, and 37% of the first second's results were late instead of 1%. Steal time may explain that.
But they added a protocol rule and a simulated regression to the request path, and no independent tester had tried them.

| Cause | Fix |
| --- | --- |
| While it sheds load, a gateway samples its usual latency only at its lowest limit. But a headroom of 1,024 counted as lowest, although it was the queue. After half a minute the median of those samples rose from 44 ms to 106, and stayed there | The headroom first shrinks to its minimum. The limit for urgent requests also stays within the deadline's throughput |
| Repeats of rejected cancellations had the priority of new ones. They displaced those, and their rejections paused reservations for 5 s after the overload | They get a share of the admitted requests and what is spare, and pause nothing. The client repeats them together |
| A sudden overload showed only in late answers | A rising latency with a growing number of open requests counts as overload, once those need 120 ms |

- **Cost:** The site protocol has one more rule, and a client whose tags do not increase has its cancellations taken for repeats during an overload. When an overloaded region's own latency rises above 130 ms,
  the window closes further before it adapts: 7% of the capacity was timely in those 5 s, instead of 26%. One pair of real runs may show that loss.
- **Tests:** The last four in `tests/gateway/test_sustained_overload.py`, `tests/gateway/test_backlog.py`, and the last two in `tests/client/test_overload.py`. `test_overload_bugs.py` has what remains.
