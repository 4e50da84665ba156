"""Timers under which a whole cluster and its load make progress on two cores."""

SLOW_MACHINE_SETTINGS = """
[raft]
heartbeat_ms = 50
election_timeout_ms = 400
[reservations]
prepare_timeout_ms = 500
deadline_ms = 600
snapshot_interval_seconds = 1
"""
