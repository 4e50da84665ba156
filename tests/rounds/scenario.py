"""The file through which a test directs the instrumented nodes of its own cluster."""

from pathlib import Path

import msgspec

SCENARIO_FILE_NAME = "scenario.json"
# The operator's steps, in order.
STEPS = ("train", "upload", "sum", "endorse", "decrypt", "certify", "store")


class Scenario(msgspec.Struct, frozen=True, kw_only=True):
    """Nodes read it again at every hook."""

    # A round opens only while the last opened round is at most this.
    open_after_round: int = -2
    # Replacements for fields of TrainingSettings, which the leader's deadlines use.
    settings: dict[str, float] = {}
    # Node name -> (step, signal number). The process signals itself on reaching the step.
    signals: dict[str, tuple[str, int]] = {}
    # Node name -> a deviation that `instrumented_node` implements.
    deviations: dict[str, str] = {}
    is_recording: bool = False
    # False removes the holders' comparison of public-key shares with their commitments.
    checks_commitments: bool = True


def read_scenario(cluster_path: Path) -> Scenario:
    return msgspec.json.decode((cluster_path / SCENARIO_FILE_NAME).read_bytes(), type=Scenario)


def write_scenario(cluster_path: Path, scenario: Scenario) -> None:
    temporary_path = cluster_path / f"{SCENARIO_FILE_NAME}.tmp"
    temporary_path.write_bytes(msgspec.json.encode(scenario))
    temporary_path.replace(cluster_path / SCENARIO_FILE_NAME)
