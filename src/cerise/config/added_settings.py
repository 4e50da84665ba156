"""Keeps every manifest readable by the clients of earlier releases.

Release 0.1.0 refuses an unknown setting, and would then miss key revocations. It ignores unknown
keys of the topology, so a manifest stores every later setting under `added_settings`. To add a
setting, give its field a default. Never give a setting of 0.1.0 a value that 0.1.0 refuses.
"""

from typing import Any

import msgspec

from cerise.config.topology import Topology

_KEY = "added_settings"
# Every table of settings, with the fields that release 0.1.0 knows. Never add a field here.
_ORIGINAL_FIELDS = {
    "reservations": """admission_window_seconds prepare_timeout_ms deadline_ms retention_seconds
        refusal_retention_seconds snapshot_interval_seconds max_route_count""",
    "raft": "heartbeat_ms election_timeout_ms",
    "training": """enabled period_seconds collection_timeout_seconds grace_seconds
        completion_timeout_seconds key_grace_seconds key_rotation_round_count layout parameter_set
        hidden_width trainer""",
    "privacy": """unit epsilon delta noise_multiplier backlog_first_round backlog_round_count
        import_delay_hours""",
    "sharing": "",
}


def separate_added_settings(topology: dict[str, Any]) -> None:
    """Convert the JSON object of a Topology to the form that a manifest stores."""
    topology[_KEY] = {}
    for table, original_fields in _ORIGINAL_FIELDS.items():
        names = [name for name in topology[table] if name not in original_fields.split()]
        if names:
            topology[_KEY][table] = {name: topology[table].pop(name) for name in names}


def merge_added_settings(topology: dict[str, Any]) -> None:
    """Undo `separate_added_settings`, and drop the settings of later releases."""
    added = msgspec.convert(topology.pop(_KEY, {}), dict[str, dict[str, Any]])
    # An earlier manifest must not get the defaults, which would spend more than it promised.
    added.setdefault("privacy", {"budget_start": "backlog"}).setdefault("budget_period", "lifetime")
    for field in msgspec.structs.fields(Topology):
        if field.name in added and field.name in _ORIGINAL_FIELDS:
            original = msgspec.convert(topology.get(field.name, {}), dict[str, Any])
            known_names = added[field.name].keys() & field.type.__struct_fields__
            topology[field.name] = original | {
                name: added[field.name][name] for name in known_names
            }
