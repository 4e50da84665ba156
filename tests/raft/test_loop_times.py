"""Which delays of a server's loop count as a slow machine."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from cerise.raft.core.slowdown import SlowdownDetector
from cerise.raft.driver import loop_times
from cerise.transport.engine import python_timer

PERIOD_NS, LOOP_CPU_NS, DELAY_NS = 30_000_000, 6_000_000, 10_000_000


@pytest.mark.parametrize(
    ("background_cores", "is_queued", "sleep_count", "expected_is_slow"),
    [
        pytest.param(0.0, True, 0, True, id="queued-behind-other-processes"),
        pytest.param(0.6, True, 0, False, id="queued-behind-own-scan"),
        pytest.param(0.6, False, 1, True, id="stopped-during-own-scan"),
        pytest.param(0.6, False, 40, False, id="awaiting-the-gil-of-own-scan"),
    ],
)
def test_wait_for_a_core_is_no_slowdown_while_own_threads_are_busy(
    monkeypatch, tmp_path, background_cores, is_queued, sleep_count, expected_is_slow
):
    statistics, path, period_count = SimpleNamespace(idle_ns=0), tmp_path / "schedstat", 0
    clocks = SimpleNamespace(
        monotonic=lambda: period_count * PERIOD_NS / 1e9,
        thread_time=lambda: period_count * LOOP_CPU_NS / 1e9,
        process_time=lambda: clocks.thread_time() + background_cores * clocks.monotonic(),
    )
    path.touch()
    monkeypatch.setattr(loop_times, "time", clocks)
    monkeypatch.setattr(loop_times, "_SCHEDULER_STATISTICS_PATH", path)
    monkeypatch.setattr(python_timer, "time", clocks)
    monkeypatch.setattr(python_timer, "_count_sleeps", lambda: period_count * sleep_count)
    monkeypatch.setattr(python_timer, "sys", SimpleNamespace(getswitchinterval=lambda: 0.0002))
    engine = SimpleNamespace(
        state=SimpleNamespace(statistics=statistics), start_python_timer=python_timer.PythonTimer
    )
    detector, verdicts = SlowdownDetector(), []

    with closing(loop_times.LoopTimer(engine)) as timer:
        for period_count in range(100):
            statistics.idle_ns = period_count * (PERIOD_NS - LOOP_CPU_NS - DELAY_NS)
            path.write_text(f"0 {period_count * DELAY_NS * is_queued} 0\n")
            detector.record_times(clocks.monotonic(), timer.read_times(), DELAY_NS / 1e9)
            verdicts.append(detector.is_slow_leader())

    assert any(verdicts) == expected_is_slow
