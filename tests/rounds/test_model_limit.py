"""A topology is accepted exactly if its operators can encrypt its model."""

from pathlib import Path

import pytest
from click.testing import CliRunner
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cerise.cli import init
from cerise.config.training import COMMITTEE_SIZE, MAX_HOLDER_COUNT, THRESHOLD, TrainingSettings
from cerise.crypto import PARAMETER_SETS
from cerise.crypto.chunks import RESERVED_COUNT
from cerise.crypto.parameters import derive_noise_budget
from cerise.errors import InputError
from cerise.learning.model.layout import MAX_HIDDEN_WIDTH, ModelLayout
from cerise.rounds.keys.messages import needs_committee
from cerise.rounds.roster import create_roster
from tests.rounds.simulation.alliance import _create_manifest
from tests.support.clusters import format_topology


@pytest.mark.parametrize("operator_count", [*range(THRESHOLD, MAX_HOLDER_COUNT + 1), 32])
def test_width_limit_of_the_direct_layout_is_that_of_the_noise_budget(operator_count: int) -> None:
    parameters = PARAMETER_SETS["secure"]
    holder_count = operator_count if operator_count <= MAX_HOLDER_COUNT else COMMITTEE_SIZE
    budget = derive_noise_budget(parameters, holder_count, THRESHOLD, operator_count)
    block_count = budget.max_block_count
    max_width = max(
        width
        for width in range(1, MAX_HIDDEN_WIDTH + 1)
        if RESERVED_COUNT + ModelLayout(width).parameter_count
        <= block_count * parameters.ring_degree
    )

    TrainingSettings(hidden_width=MAX_HIDDEN_WIDTH).check_operator_count(operator_count)
    TrainingSettings(layout="direct", hidden_width=max_width).check_operator_count(operator_count)
    if max_width < MAX_HIDDEN_WIDTH:
        settings = TrainingSettings(layout="direct", hidden_width=max_width + 1)
        with pytest.raises(InputError, match=f"at most {max_width},"):
            settings.check_operator_count(operator_count)


@pytest.mark.parametrize("hidden_width", [850, 851, 1120, 1953, 2509, 3077])
def test_key_covers_the_model_however_many_of_32_operators_have_joined(hidden_width: int) -> None:
    """Case `partly_joined_alliance_crashes_operators`."""
    parameters = PARAMETER_SETS["secure"]
    settings = TrainingSettings(layout="direct", hidden_width=hidden_width)
    settings.check_operator_count(32)
    manifest = _create_manifest([Ed25519PrivateKey.generate() for _ in range(32)], 3, settings)

    for joined_count in range(THRESHOLD, 33):
        keys = manifest.operator_public_keys[:joined_count] + (b"",) * (32 - joined_count)
        roster = create_roster(replace(manifest, operator_public_keys=keys))

        holder_count = COMMITTEE_SIZE if needs_committee(roster) else joined_count
        budget = derive_noise_budget(parameters, holder_count, THRESHOLD, joined_count)
        value_count = RESERVED_COUNT + ModelLayout(hidden_width).parameter_count
        assert value_count <= budget.max_block_count * parameters.ring_degree


@pytest.mark.parametrize("operator_count", [17, 18])
def test_init_refuses_the_default_model_in_the_direct_layout(
    tmp_path: Path, operator_count: int
) -> None:
    topology_path, directory = tmp_path / "topology.toml", tmp_path / "grid"
    topology_path.write_text(
        format_topology(operator_count=operator_count, settings='[training]\nlayout = "direct"')
    )

    result = CliRunner().invoke(init.command, [str(directory), "--topology", str(topology_path)])

    assert isinstance(result.exception, InputError)
    assert f'layout="direct" with operator_count={operator_count}' in str(result.exception)
    assert not directory.exists()
