"""A member remembers that its machine has had a time service."""

from types import SimpleNamespace

from cerise.raft.driver import time_service


def test_unsynchronized_clock_counts_only_after_a_synchronized_one(tmp_path, monkeypatch):
    scheduler = SimpleNamespace(run_in_background=lambda function, callback: callback(function))
    actual_states = []
    for is_synchronized in (False, True, False, None):
        monkeypatch.setattr(time_service, "is_clock_synchronized", lambda x=is_synchronized: x)
        service = time_service.TimeService(tmp_path, scheduler)
        actual_states.append(service.read_status().is_synchronized)

    assert actual_states == [None, True, False, None]
